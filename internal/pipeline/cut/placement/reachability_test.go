package placement

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

func TestScatteredBrokenLinksExcludeNoWorker(t *testing.T) {
	for otherLinkCount, expected := range map[int]string{0: "a", 20: ""} {
		snapshot, poll := &state.Snapshot{Nodes: buildWorkers("a", "b", "c")}, &polling.Result{}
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

type failingHeartbeats struct{}

func (failingHeartbeats) Watch(string) transport.Liveness { return transport.LivenessDead }

func TestCoordinatorResignsOnlyIfAnotherWorkerReachesMore(t *testing.T) {
	for _, expected := range []bool{false, true} {
		environment := &state.Environment{Scheduler: platform.NewSystemScheduler()}
		environment.Network, environment.Self.ID = witnessNetwork{reachesSuspect: expected}, "a"
		current := &Reachability{environment: environment, heartbeats: failingHeartbeats{}, hasAnswered: map[string]bool{"d": true, "e": true}}
		poll := &polling.Result{Unreachable: []string{"d", "e"}}
		if actual := current.IsIsolated(&state.Snapshot{Nodes: buildWorkers("a", "b", "c", "d", "e")}, poll); actual != expected {
			t.Errorf("IsIsolated is %t, expected %t", actual, expected)
		}
	}
}

func TestLargeClusterExcludesWorkerOnlyForLastingBrokenLink(t *testing.T) {
	snapshot := &state.Snapshot{Nodes: buildWorkers("worker")}
	for index := range 3000 {
		snapshot.Nodes = append(snapshot.Nodes, &state.Node{Process: state.Process{ID: fmt.Sprint("collector-", index)}})
	}
	reachability, now := NewReachability(&state.Environment{}, nil), time.Duration(0)
	runTicks := func(duration time.Duration, brokenLinks ...string) (excludedNode string) {
		for end := now + duration; now < end && excludedNode == ""; now += state.Tick {
			poll := &polling.Result{EndUptime: now, LastReports: map[string]*state.Report{"worker": {BrokenLinks: brokenLinks}, "collector-0": {}}}
			reachability.UpdateExclusion(snapshot, poll)
			excludedNode = poll.ExcludedNode
		}
		return excludedNode
	}
	target := snapshot.Nodes[1].FormatTarget()
	for range 3 {
		runTicks(10 * time.Second)
		if actual := runTicks(20*time.Second, target); actual != "" {
			t.Fatalf("after a failure of 20 s the excluded node is %q, expected none", actual)
		}
	}
	if actual := runTicks(15*time.Second, target); actual != "worker" {
		t.Errorf("after a failure of 35 s the excluded node is %q, expected the worker", actual)
	}
}

func TestLongTickDoesNotResetLastingBrokenLink(t *testing.T) {
	snapshot := &state.Snapshot{Nodes: buildWorkers("worker")}
	for index := range 3000 {
		snapshot.Nodes = append(snapshot.Nodes, &state.Node{Process: state.Process{ID: fmt.Sprint("collector-", index)}})
	}
	reachability := NewReachability(&state.Environment{}, nil)
	poll := &polling.Result{LastReports: map[string]*state.Report{"worker": {BrokenLinks: []string{snapshot.Nodes[1].FormatTarget()}}, "collector-0": {}}}
	for ; poll.EndUptime < time.Minute; poll.EndUptime += maxReportGap + state.Tick {
		reachability.UpdateExclusion(snapshot, poll)
	}
	if poll.ExcludedNode != "worker" {
		t.Errorf("after a failure of 1 minute the excluded node is %q, expected the worker", poll.ExcludedNode)
	}
}
