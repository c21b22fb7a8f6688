package search

import (
	"cmp"
	"fmt"
	"runtime"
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
}

type server struct {
	environment *state.Environment
	objects     *object.Client
	slots       *semaphore
}

// ServeJobs makes a worker scan blocks for query nodes. It starts no background work.
func ServeJobs(environment *state.Environment, objects *object.Client) {
	worker := &server{environment: environment, objects: objects, slots: newSemaphore(environment.Scheduler, maxJobsPerWorker)}
	handleJobs(worker, transport.MethodSearchTraces, scanForTraces)
	handleJobs(worker, transport.MethodListTags, scanForTags)
	handleJobs(worker, transport.MethodPreviewRules, new(previewScanner).scanBlock)
}

func handleJobs[Parameters, Result any](worker *server, method transport.Method, scanBlock func(*blockScan, Parameters) (Result, error)) {
	environment := worker.environment
	transport.HandleJSON(environment.Network, method, func(request job[Parameters]) (response jobResponse[Result], err error) {
		deadline := environment.Scheduler.Uptime() + request.Timeout
		if !worker.slots.acquire(request.Timeout) {
			return response, fmt.Errorf("all %d scan slots were in use for %s", maxJobsPerWorker, request.Timeout)
		}
		defer worker.slots.release()
		scan := &blockScan{times: request.Times}
		var timeoutError error // An interrupted evaluator returns no error itself.
		scan.checkDeadline = func() error {
			if platform.YieldOnlyProcessor(); environment.Scheduler.Uptime() > deadline {
				timeoutError = fmt.Errorf("the scan exceeded its timeout of %s", request.Timeout)
			}
			return timeoutError
		}
		request.Block.Name = request.BlockName
		if scan.table, err = worker.objects.OpenTableForScan(&request.Block, request.Block.SelectWhole()); err != nil {
			return response, err
		}
		response.Result, err = scanBlock(scan, request.Parameters)
		response.IsTruncated = scan.isTruncated
		return response, cmp.Or(err, timeoutError)
	})
}
