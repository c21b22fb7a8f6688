package cut

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

func buildWorkers(ids ...string) (workers []*state.Node) {
	for _, id := range ids {
		workers = append(workers, &state.Node{Process: state.Process{ID: id}, Roles: []string{state.RoleWorker}})
	}
	return workers
}

func TestSlowStreamIsNotChargedWhilePartitionLoads(t *testing.T) {
	for isLoading, expected := range map[bool]time.Duration{false: time.Second, true: 0} {
		snapshot, poll := newLateSnapshot()
		snapshot.FindStream(1).EvaluatedPosition, snapshot.Coordinator.Assignments = 20, []string{"a"}
		poll.reports = map[string]*state.Report{"a": {IsLoadingPartition: isLoading}}
		if actual := findLateStreams(snapshot, poll)[2]; actual != expected {
			t.Errorf("isLoading=%t: the lateness is %s, expected %s", isLoading, actual, expected)
		}
	}
}

func TestSlowStreamThatMissesOnePollKeepsReleasesConfirmed(t *testing.T) {
	snapshot, poll := newLateSnapshot()
	poll.streams[2] = streamAnswer{startUptime: poll.startUptime - state.Tick}
	next := &state.Coordinator{LateStreams: map[state.StreamID]time.Duration{2: time.Hour}}
	if actual := findRelease(next, snapshot, poll, coveredUptimes{}); actual.isUnconfirmed {
		t.Errorf("the release is %+v, expected a confirmed one", actual)
	}
}

func TestScatteredTimeoutsExcludeNoWorker(t *testing.T) {
	for otherLinkCount, expected := range map[int]string{0: "a", 20: ""} {
		snapshot, poll := newLateSnapshot()
		snapshot.Nodes = buildWorkers("a", "b", "c")
		links := map[link]time.Duration{{"a", "b"}: 0, {"a", "c"}: 0}
		for index := range otherLinkCount {
			links[link{fmt.Sprint("x", index), fmt.Sprint("y", index)}] = 0
		}
		if actual, _ := selectExcludedNode(snapshot, poll, links); actual != expected {
			t.Errorf("otherLinkCount=%d: the excluded node is %q, expected %q", otherLinkCount, actual, expected)
		}
	}
}

// witnessNetwork answers only probes for other nodes.
type witnessNetwork struct {
	transport.Network
	reachesSuspect bool
}

func (network witnessNetwork) Call(_ string, method transport.Method, _ time.Duration, _ ...[]byte) ([]byte, error) {
	if method != transport.MethodProbeNodes {
		return nil, errors.New("timeout")
	}
	return fmt.Append(nil, network.reachesSuspect), nil
}

func TestCoordinatorResignsOnlyIfAnotherWorkerReachesMore(t *testing.T) {
	for _, expected := range []bool{false, true} {
		environment := &state.Environment{Scheduler: platform.NewSystemScheduler()}
		environment.Network, environment.Self.ID = witnessNetwork{reachesSuspect: expected}, "a"
		current := &term{
			environment: environment, hasAnswered: map[string]bool{"d": true, "e": true},
			missedPolls: map[string]int{"d": maxMissedPolls, "e": maxMissedPolls},
		}
		if actual := current.isIsolated(&state.Snapshot{Nodes: buildWorkers("a", "b", "c", "d", "e")}); actual != expected {
			t.Errorf("isIsolated is %t, expected %t", actual, expected)
		}
	}
}
