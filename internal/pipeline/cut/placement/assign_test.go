package placement

import (
	"slices"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

func TestPartitionMovesOnlyToWorkerWithMemory(t *testing.T) {
	for limitBytes, expected := range map[int64][]string{
		2 * memoryBytesPerOpenSpan: {"live", "live"}, 2*memoryBytesPerOpenSpan - 1: {"live", "failed"},
	} {
		snapshot, poll := newSnapshot()
		snapshot.Settings.PartitionCount, snapshot.Coordinator.Assignments = 2, []string{"live", "failed"}
		snapshot.Cursors.Decide[0].Counts = state.WindowCounts{60: {Unique: 1}}
		snapshot.Nodes = []*state.Node{{Process: state.Process{ID: "live"}, Roles: []string{state.RoleWorker}}}
		poll.LastReports = map[string]*state.Report{"live": {CanRunTasks: true, MemoryLimitBytes: limitBytes}}
		if actual := AssignPartitions(snapshot, poll); !slices.Equal(actual, expected) {
			t.Errorf("limitBytes=%d: the assignments are %v, expected %v", limitBytes, actual, expected)
		}
	}
}

func TestPartitionStaysDuringLoadOrBriefUnreadiness(t *testing.T) {
	for name, test := range map[string]struct {
		report       state.Report
		unreadyCount int
		expected     string
	}{
		"balancing":       {state.Report{CanRunTasks: true}, 0, "b a"},
		"loading":         {state.Report{CanRunTasks: true, IsLoadingPartition: true}, 0, "a a"},
		"briefly unready": {state.Report{}, maxUnreadyPolls - 1, "a a"},
		"unready":         {state.Report{}, maxUnreadyPolls, "b b"},
		"stopping":        {state.Report{IsStopping: true}, 1, "b b"},
	} {
		snapshot, poll := newSnapshot()
		snapshot.Settings.PartitionCount, snapshot.Coordinator.Assignments = 2, []string{"a", "a"}
		snapshot.Nodes = buildWorkers("a", "b")
		poll.Reports = map[string]*state.Report{"a": &test.report, "b": {CanRunTasks: true}}
		poll.LastReports, poll.UnreadyPolls = poll.Reports, map[string]int{"a": test.unreadyCount}
		if actual := strings.Join(AssignPartitions(snapshot, poll), " "); actual != test.expected {
			t.Errorf("%s: the assignments are %s, expected %s", name, actual, test.expected)
		}
	}
}

// The sizing table of docs/deployment.md gives three workers 6 GiB for 200,000 spans/s. A window seals after 660 s.
func TestDocumentedSizeAllowsFailover(t *testing.T) {
	snapshot, poll := newSnapshot()
	snapshot.Settings.PartitionCount, snapshot.Coordinator.Assignments = 6, strings.Fields("a a b b failed failed")
	snapshot.Cursors.Decide[0].Counts = state.WindowCounts{60: {Unique: 200_000 * 660 / 6}}
	snapshot.Nodes = buildWorkers("a", "b")
	report := &state.Report{CanRunTasks: true, MemoryLimitBytes: 2 << 30}
	poll.LastReports = map[string]*state.Report{"a": report, "b": report}
	if actual := AssignPartitions(snapshot, poll); slices.Contains(actual, "failed") {
		t.Errorf("the assignments are %v, expected only live workers", actual)
	}
}

func buildWorkers(ids ...string) (workers []*state.Node) {
	for _, id := range ids {
		workers = append(workers, &state.Node{Process: state.Process{ID: id}, Roles: []string{state.RoleWorker}})
	}
	return workers
}

func newSnapshot() (*state.Snapshot, *polling.Result) {
	return &state.Snapshot{Cursors: state.Cursors{Decide: []state.DecideCursor{{}}}}, &polling.Result{}
}
