package combine

import (
	"slices"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
	"github.com/spanfold/spanfold/internal/transport/hedge"
)

// findAlternate returns the next usable worker in combiner's zone, or nil. It is the same for all members, so their
// flushes are still combined.
func findAlternate(view *state.View, combiner *state.Worker) *state.Worker {
	start := slices.IndexFunc(view.Workers, func(worker *state.Worker) bool { return worker.ID == combiner.ID })
	for offset := 1; offset < len(view.Workers); offset++ {
		worker := view.Workers[(start+offset)%len(view.Workers)]
		if worker.Zone == combiner.Zone && !worker.Unreachable && !worker.Draining && !worker.Disk.IsFailing && !worker.IsSlow {
			return worker
		}
	}
	return nil
}

// selectResponsiveCombiner returns the alternate of a combiner that is slow to answer, before the coordinator finds it slow.
// It hedges an empty call, because two combiners with the same flush would conflict, and one would repeat its whole group.
func (client *Client) selectResponsiveCombiner(combiner *state.Worker) (*state.Worker, error) {
	environment := client.environment
	alternate := findAlternate(environment.View.Get(), combiner)
	if alternate == nil {
		return combiner, nil
	}
	if client.hedger.IsSlow(combiner.ID, environment.Scheduler.Uptime()) {
		combiner, alternate = alternate, combiner
	}
	buildCall := func(worker *state.Worker) hedge.Call[*state.Worker] {
		return func(cancellation *transport.Cancellation) (*state.Worker, error) {
			_, err := environment.Network.CallCancelable(cancellation, worker.FormatTarget(), transport.MethodAwaitOutput, callTimeout)
			return worker, err
		}
	}
	return hedge.Request[*state.Worker]{
		Node: combiner.ID, Primary: buildCall(combiner), SelectBackup: func() hedge.Call[*state.Worker] { return buildCall(alternate) },
	}.Run(environment.Scheduler, &client.hedger)
}
