package search

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/transport"
)

// maxJobsPerWorker leaves half of the processors to the pipeline. It is read before the tuning
// governor changes GOMAXPROCS.
var maxJobsPerWorker = min(max(runtime.GOMAXPROCS(0)/2, 1), 8)

// job asks a worker to scan one block.
type job[Parameters any] struct {
	BlockName  string        `json:"block_name"`
	Block      state.Object  `json:"block"`
	Times      TimeRange     `json:"times"`
	Timeout    time.Duration `json:"timeout"` // Includes the wait for a slot.
	Parameters Parameters    `json:"parameters"`
}

type jobResponse[Result any] struct {
	Result      Result `json:"result"`
	IsTruncated bool   `json:"truncated"`
	// BucketTimeout is the error of a job that failed with object.ErrBucketTimeout.
	BucketTimeout string `json:"bucket_timeout,omitempty"`
}

type server struct {
	environment *state.Environment
	objects     *object.Client
	// Scans of uploaded blocks have their own slots, so an outage of the bucket delays no other scan.
	slots, bucketSlots *semaphore
	lastBucketTimeout  atomic.Pointer[error]
}

// ServeJobs makes a worker scan blocks for query nodes. It starts no background work.
func ServeJobs(environment *state.Environment, objects *object.Client) {
	worker := &server{environment: environment, objects: objects, slots: newSemaphore(environment.Scheduler, maxJobsPerWorker)}
	worker.bucketSlots = newSemaphore(environment.Scheduler, maxJobsPerWorker)
	handleJobs(worker, transport.MethodSearchTraces, scanForTraces)
	handleJobs(worker, transport.MethodListTags, scanForTags)
	handleJobs(worker, transport.MethodPreviewRules, new(previewScanner).scanBlock)
}

// runInSlot calls scan with a slot for block. A timeout of the bucket also fails the jobs that were waiting.
func (worker *server) runInSlot(block *state.Object, timeout time.Duration, scan func() error) error {
	slots, previous := worker.slots, worker.lastBucketTimeout.Load()
	if block.IsUploaded() {
		slots = worker.bucketSlots
	}
	if !slots.acquire(timeout) {
		return fmt.Errorf("all %d scan slots were in use for %s", maxJobsPerWorker, timeout)
	}
	defer slots.release()
	if latest := worker.lastBucketTimeout.Load(); latest != previous && block.IsUploaded() {
		return *latest
	}
	err := scan()
	if errors.Is(err, object.ErrBucketTimeout) {
		worker.lastBucketTimeout.Store(&err)
	}
	return err
}

func handleJobs[Parameters, Result any](worker *server, method transport.Method, scanBlock func(*blockScan, Parameters) (Result, error)) {
	environment := worker.environment
	transport.HandleJSON(environment.Network, method, func(request job[Parameters]) (response jobResponse[Result], err error) {
		deadline := environment.Scheduler.Uptime() + request.Timeout
		scan := &blockScan{times: request.Times}
		var timeoutError error // An interrupted evaluator returns no error itself.
		paced := context.Background()
		scan.checkDeadline = func() error {
			_ = paced.Err() // It is never canceled, but sleeps while the node's reads exceed their share.
			if platform.YieldOnlyProcessor(); environment.Scheduler.Uptime() > deadline {
				timeoutError = fmt.Errorf("the scan exceeded its timeout of %s", request.Timeout)
			}
			return timeoutError
		}
		request.Block.Name = request.BlockName
		err = worker.runInSlot(&request.Block, request.Timeout, func() (err error) {
			scan.table, err = worker.objects.OpenTableForScan(&request.Block, request.Block.SelectWhole())
			if err == nil {
				var finishTask func()
				paced, finishTask = environment.ReadLimiter.StartTask(paced)
				defer finishTask()
				response.Result, err = scanBlock(scan, request.Parameters)
			}
			return err
		})
		if errors.Is(err, object.ErrBucketTimeout) {
			return jobResponse[Result]{BucketTimeout: err.Error()}, nil
		}
		response.IsTruncated = scan.isTruncated
		return response, cmp.Or(err, timeoutError)
	})
}
