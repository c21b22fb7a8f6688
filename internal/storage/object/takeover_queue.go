package object

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

// takeoverConcurrency is the number of one scope's copies that move at once. It lets the read, the transfer, the write
// and the commit of different copies overlap.
const takeoverConcurrency = 4

// selectTakeoverConcurrency leaves most of the network to a pipeline that catches up. Repairs never stop, because an
// overload can last, and the objects may have only one copy.
func selectTakeoverConcurrency(snapshot *state.Snapshot) int {
	if snapshot.IsCatchingUp() {
		return 1
	}
	return takeoverConcurrency
}

// takeover asks its receiver to become Entry.Holders[Index].
type takeover struct {
	Key      string        `json:"key"`
	Revision meta.Revision `json:"revision"`
	// Entry is the stored form of the catalog entry.
	Entry []byte `json:"entry"`
	Index int    `json:"index"`
	// FreesSpace is true if the receiver must not become nearly full, so that no copy moves back.
	FreesSpace bool `json:"frees_space,omitempty"`

	name     string
	size     int64
	receiver *state.Worker
}

// takeoverQueue holds the takeovers of the latest audit of one scope.
type takeoverQueue struct {
	pending []takeover
	// cursor is the name of the object that was started last. A new plan continues after it. Otherwise a few unreadable
	// objects would use all the time between two audits, and later ones would keep one copy.
	cursor string
	// failure is that of a takeover since the latest audit.
	failure error
	// hasFailed is true, by node ID, for the receivers of those.
	hasFailed map[string]bool

	// The plan is outdated once the planner describes the workers differently.
	holderIDs         []string
	includesReceivers bool
	description       string
}

// planTakeovers replaces the pending takeovers by those of objects, which are sorted by name. It returns the number of
// objects that need a new holder and have no candidate.
func (queue *takeoverQueue) planTakeovers(planner *takeoverPlanner, objects []*state.Object, otherBytes map[string]int64) (blockedCount int) {
	scopeBytes := map[string]int64{}
	for _, object := range objects {
		for _, id := range object.Holders {
			scopeBytes[id] += object.Size
		}
	}
	planner.divideExcess(scopeBytes, otherBytes)
	planner.positions, planner.hasFailed = computePositions(planner.view), queue.hasFailed
	*queue = takeoverQueue{cursor: queue.cursor, hasFailed: map[string]bool{}, holderIDs: slices.Sorted(maps.Keys(scopeBytes))}
	first := max(slices.IndexFunc(objects, func(object *state.Object) bool { return object.Name > queue.cursor }), 0)
	for _, object := range slices.Concat(objects[first:], objects[:first]) {
		planned, shouldMove := planner.planTakeover(object)
		queue.includesReceivers = queue.includesReceivers || shouldMove
		if planned.receiver != nil {
			planner.excessBytes[object.Holders[planned.Index]] -= object.Size
			planned.Key, planned.Revision, planned.Entry = object.Key, object.Revision, state.Encode(object)
			planned.name, planned.size = object.Name, object.Size
			queue.pending = append(queue.pending, planned)
		} else if slices.ContainsFunc(object.Holders, planner.needsReplacement) {
			blockedCount++
		}
	}
	queue.description = planner.describeWorkers(queue.holderIDs, queue.includesReceivers)
	return blockedCount
}

// discardIfOutdated reports whether the workers have changed since the plan, and then discards it.
func (queue *takeoverQueue) discardIfOutdated(planner *takeoverPlanner) bool {
	isOutdated := planner.describeWorkers(queue.holderIDs, queue.includesReceivers) != queue.description
	if isOutdated {
		queue.pending = nil
	}
	return isOutdated
}

// runTakeovers starts takeovers for up to MaintenanceInterval. A failed one waits for the next plan.
func (queue *takeoverQueue) runTakeovers(client *Client, concurrency int) (hasMovedCopy bool, err error) {
	environment := client.environment
	deadline := environment.Scheduler.Uptime() + MaintenanceInterval
	var mutex sync.Mutex
	var failureCount int
	takeNext := func() (next takeover, isPresent bool) {
		mutex.Lock()
		defer mutex.Unlock()
		if len(queue.pending) == 0 || failureCount >= maxFailuresPerPass || environment.Scheduler.Uptime() >= deadline {
			return next, false
		}
		next, queue.pending = queue.pending[0], queue.pending[1:]
		queue.cursor = next.name
		return next, true
	}
	laneCount := min(len(queue.pending), concurrency)
	_ = platform.RunParallel(environment.Scheduler, laneCount, laneCount, func(int) error {
		for next, isPresent := takeNext(); isPresent; next, isPresent = takeNext() {
			// The receiver may wait for its turn, try both holders, and write.
			outcome, err := transport.CallJSON[takeoverOutcome](environment.Network, next.receiver.FormatTarget(),
				transport.MethodTakeOverCopy, MaintenanceInterval+(copyCount+1)*computeTimeout(next.size), next)
			mutex.Lock()
			switch {
			case err != nil:
				failureCount, queue.hasFailed[next.receiver.ID] = failureCount+1, true
				queue.failure = cmp.Or(queue.failure, fmt.Errorf("copy object %s to %s: %w", next.name, next.receiver.ID, err))
			case outcome == outcomeBusy:
				queue.pending = append(queue.pending, next)
			case outcome == outcomeCommitted:
				hasMovedCopy = true
			}
			mutex.Unlock()
		}
		return nil
	})
	return hasMovedCopy, queue.failure
}
