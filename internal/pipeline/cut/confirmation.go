package cut

import (
	"fmt"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// confirmationTimeout allows for the next tick, and for an answer that only the tick after it uses.
	confirmationTimeout  = 5 * state.Tick / 2
	confirmationInterval = 20 * time.Millisecond
)

// oldestAnswer says that each of nodes has answered a poll that began at the process uptime startTime or later.
type oldestAnswer struct {
	nodes []*state.Node
	// nodeID has answered no later poll.
	nodeID    string
	startTime time.Duration
}

// awaitAnswers returns the state.HashProcesses of the nodes once each has answered a poll that began after the call.
func (coordinator *Coordinator) awaitAnswers(struct{}) (uint64, error) {
	scheduler := coordinator.environment.Scheduler
	for startTime := scheduler.Uptime(); ; platform.Sleep(scheduler, confirmationInterval) {
		oldest := coordinator.oldestAnswer.Load()
		switch {
		case oldest == nil:
			return 0, errNotCoordinator
		case oldest.startTime >= startTime:
			return state.HashProcesses(oldest.nodes), nil
		case scheduler.Uptime() >= startTime+confirmationTimeout:
			return 0, fmt.Errorf("node %s has answered no poll within %s", oldest.nodeID, confirmationTimeout)
		}
	}
}
