package placement

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

func buildWorkers(ids ...string) (workers []*state.Node) {
	for _, id := range ids {
		workers = append(workers, &state.Node{Process: state.Process{ID: id}, Roles: []string{state.RoleWorker}, Zone: id[:1]})
	}
	return workers
}

// fixture is a cluster whose partitions are all current, and whose followers are not.
type fixture struct {
	*Placer
	snapshot *state.Snapshot
	poll     *polling.Result
}

func newFixture(workerIDs, assignments string) *fixture {
	created := &fixture{Placer: NewPlacer(), snapshot: &state.Snapshot{Nodes: buildWorkers(strings.Fields(workerIDs)...)}}
	snapshot, reports := created.snapshot, map[string]*state.Report{}
	snapshot.Coordinator.Assignments = strings.Fields(assignments)
	snapshot.Settings.PartitionCount = len(snapshot.Coordinator.Assignments)
	snapshot.Cursors = state.NewCursors(snapshot.Settings.PartitionCount)
	for _, node := range snapshot.Nodes {
		reports[node.ID] = &state.Report{CanRunTasks: true}
		for partition := range snapshot.Settings.PartitionCount {
			reports[node.ID].CurrentPartitions = append(reports[node.ID].CurrentPartitions, partition)
		}
	}
	created.poll = &polling.Result{Reports: reports, LastReports: reports}
	return created
}

func (fixture *fixture) killWorkers(ids ...string) {
	fixture.poll.Unreachable = ids
	for _, id := range ids {
		delete(fixture.poll.Reports, id)
	}
}

// runTicks returns the placement after tickCount ticks. "a>b" is a partition of a with the follower b.
func (fixture *fixture) runTicks(tickCount int) string {
	record := &fixture.snapshot.Coordinator
	for range tickCount {
		fixture.poll.EndUptime, fixture.poll.Failed = fixture.poll.EndUptime+state.Tick, nil
		fixture.MarkStalledWorkers(fixture.snapshot, fixture.poll)
		fixture.PlacePartitions(record, fixture.snapshot, fixture.poll)
	}
	entries := slices.Clone(record.Assignments)
	for partition, id := range record.Followers {
		entries[partition] += ">" + id
	}
	return strings.Join(entries, " ")
}

func (fixture *fixture) expectPlacement(t *testing.T, name string, tickCount int, expected string) {
	t.Helper()
	if actual := fixture.runTicks(tickCount); actual != expected {
		t.Errorf("%s: the placement is %q, expected %q", name, actual, expected)
	}
}

func TestPartitionMovesOnlyToWorkerWithMemory(t *testing.T) {
	for limitBytes, expected := range map[int64]string{2 * memoryBytesPerOpenSpan: "live live", 2*memoryBytesPerOpenSpan - 1: "live failed"} {
		cluster := newFixture("live", "live failed")
		cluster.snapshot.Cursors.Decide[0].Counts = state.WindowCounts{60: {Unique: 1}}
		cluster.poll.Reports["live"].MemoryLimitBytes = limitBytes
		cluster.expectPlacement(t, fmt.Sprint(limitBytes), 1, expected)
	}
}

// The sizing table of docs/deployment.md gives three workers about 6 GiB for 200,000 spans/s. A window seals after 660 s.
func TestDocumentedSizeAllowsFailover(t *testing.T) {
	cluster := newFixture("a b", "a a b b failed failed")
	cluster.snapshot.Cursors.Decide[0].Counts = state.WindowCounts{60: {Unique: 200_000 * 660 / 6}}
	cluster.poll.Reports["a"].MemoryLimitBytes, cluster.poll.Reports["b"].MemoryLimitBytes = 2<<30, 2<<30
	cluster.expectPlacement(t, "failover", 1, "a a b b a b")
}

func TestOnlyFailuresMovePartitionsAtOnce(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*fixture)
		expected string
	}{
		"imbalance":     {func(*fixture) {}, "a>b a"},
		"catching up":   {func(cluster *fixture) { cluster.poll.Reports["a"].CurrentPartitions = []int{0} }, "a a"},
		"slow metadata": {func(cluster *fixture) { *cluster.poll.Reports["a"] = state.Report{} }, "a a"},
		"draining":      {func(cluster *fixture) { cluster.snapshot.Draining = []string{"a"} }, "a>b a"},
		"stopping":      {func(cluster *fixture) { cluster.poll.Reports["a"].IsStopping = true }, "b b"},
		"excluded":      {func(cluster *fixture) { cluster.poll.ExcludedNode = "a" }, "b b"},
		"dead":          {func(cluster *fixture) { cluster.killWorkers("a") }, "b b"},
	} {
		cluster := newFixture("a b", "a a")
		test.change(cluster)
		cluster.expectPlacement(t, name, 100, test.expected)
	}
}

func TestPlannedMoveEnds(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*fixture)
		expected string
	}{
		"the follower is current": {func(cluster *fixture) { cluster.poll.Reports["c"].FollowedPartitions = []int{0} }, "c a b"},
		"the follower dies":       {func(cluster *fixture) { cluster.killWorkers("c") }, "a a b"},
		"the owner dies":          {func(cluster *fixture) { cluster.killWorkers("a") }, "c b b"},
		"the follower never is":   {func(cluster *fixture) { cluster.poll.EndUptime += followTimeout }, "a a b"},
	} {
		cluster := newFixture("a b c", "a a b")
		cluster.expectPlacement(t, name, 2, "a>c a b")
		test.change(cluster)
		cluster.expectPlacement(t, name, 1, test.expected)
	}
}

func TestZoneIsSpreadEvenlyAndReturnsInParallel(t *testing.T) {
	const workerIDs = "a1 a2 a3 b1 b2 b3 c1 c2 c3"
	cluster := newFixture(workerIDs, workerIDs)
	cluster.poll.Leader.ID = "a1"
	cluster.killWorkers("c1", "c2", "c3")
	cluster.expectPlacement(t, "the loss", 1, "a1 a2 a3 b1 b2 b3 a2 b1 a3")
	cluster.poll = newFixture(workerIDs, workerIDs).poll
	cluster.expectPlacement(t, "the return", 1, "a1 a2>c1 a3>c2 b1>c3 b2 b3 a2 b1 a3")
}

func TestCoordinatorHasNoPartitionWhileAWorkerIsIdle(t *testing.T) {
	for workerIDs, expected := range map[string]string{"a b": "a b", "a b c": "a>c b"} {
		cluster := newFixture(workerIDs, "a b")
		cluster.poll.Leader.ID = "a"
		cluster.expectPlacement(t, workerIDs, 10, expected)
	}
}

func TestOnlyAnIsolatedStallCountsAsFailure(t *testing.T) {
	const tickCount = int(suspectDuration / state.Tick)
	cluster := newFixture("a b c", "a b c")
	reports := cluster.poll.Reports
	reports["a"].StalledDuration, reports["b"].StalledDuration = time.Hour, time.Hour
	cluster.expectPlacement(t, "a common stall", 10*tickCount, "a b c")
	reports["a"].StalledDuration, reports["b"].StalledDuration = 0, 0
	cluster.runTicks(1)
	reports["a"].StalledDuration = time.Hour
	cluster.expectPlacement(t, "a report after an outage", tickCount-1, "a b c")
	cluster.expectPlacement(t, "one stall", 1, "b b c")
	reports["a"].StalledDuration, reports["b"].StalledDuration = 0, time.Hour
	cluster.expectPlacement(t, "the stall follows the partition", 3*tickCount-1, "b b c")
	cluster.expectPlacement(t, "for twice the timeout", 1, "c c c")
}

func TestComputingWorkerMayStallLonger(t *testing.T) {
	const tickCount = int(suspectDuration / state.Tick)
	cluster := newFixture("a b c", "a b c")
	report := cluster.poll.Reports["a"]
	report.StalledDuration, report.CPU.BusyPercent = computingTimeout-time.Second, 100
	cluster.expectPlacement(t, "an overload", 10*tickCount, "a b c")
	report.StalledDuration = computingTimeout
	cluster.expectPlacement(t, "an endless computation", tickCount, "b b c")
}
