package query

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/base/cpulimit"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	// workerCallTimeout is long, because heartbeats end a call to a dead worker, and a slow one must get no further work.
	workerCallTimeout = time.Minute
	// A node serves up to maxWorkerCallCount calls, of which all but a few wait.
	maxWorkerCallCount = 512
)

var errWorkerOverloaded = fmt.Errorf("is serving its limit of %d calls of queries; retry later", maxWorkerCallCount)

// workerCall is a computation on the objects of one partition. Any node can run it, and one with a copy of them should.
type workerCall struct {
	snapshot  *state.Snapshot
	partition int
	// holders replace the worker of the partition's merge if that does not answer.
	holders []string
	method  transport.Method
	request []byte
	// handle is this node's handler of method. Its response is not empty.
	handle workerHandler
}

type workerHandler func(ctx context.Context, request []byte) (response []byte, err error)

// serveWorkerCalls registers handle. A call beyond maxWorkerCallCount gets an empty response at once.
func (service *Service) serveWorkerCalls(method transport.Method, handle workerHandler) {
	var callCount atomic.Int64
	service.environment.Network.Handle(method, func(request []byte) ([]byte, error) {
		defer callCount.Add(-1)
		if callCount.Add(1) > maxWorkerCallCount {
			return nil, nil
		}
		ctx, finishTask := service.Limiter().StartTask(context.Background())
		defer finishTask()
		return handle(ctx, request)
	})
}

// callWorker runs call on the first worker that can, or else on this node. It fails if a worker refuses it for its load.
func (service *Service) callWorker(ctx context.Context, call workerCall) (response []byte, err error) {
	environment, candidates := service.environment, call.holders
	if id := call.snapshot.Coordinator.FindStepWorker(state.KindMerge, call.partition); id != "" {
		candidates = slices.Concat([]string{id}, call.holders)
	}
	var cancellation transport.Cancellation
	defer context.AfterFunc(ctx, func() { cancellation.Cancel(context.Cause(ctx)) })()
	for index, id := range candidates {
		worker := call.snapshot.FindNode(id)
		if worker == nil || !worker.HasRole(state.RoleWorker) || !call.snapshot.IsReachable(id) || slices.Contains(candidates[:index], id) {
			continue
		}
		if worker.Process == environment.Self.Process {
			break
		}
		cpulimit.Exclude(ctx, func() {
			response, err = environment.Network.CallCancelable(&cancellation, worker.FormatTarget(), call.method, workerCallTimeout, call.request)
		})
		if err == nil && len(response) == 0 {
			return nil, fmt.Errorf("worker %s %w", id, errWorkerOverloaded)
		}
		if err == nil || ctx.Err() != nil {
			return response, errors.Join(ctx.Err(), err)
		}
	}
	return call.handle(ctx, call.request)
}
