package search

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
	"github.com/spanfold/spanfold/internal/transport"
)

// fakeCluster has the workers "failed", "first" and "second". Each live one scans up to maxBlockCount blocks per job.
type fakeCluster struct {
	transport.Network
	maxBlockCount            int
	elapsed                  time.Duration
	minEnd                   uint64
	excluded                 []traceblock.BlockID
	callCount, receivedCount atomic.Int64
}

func (cluster *fakeCluster) Call(target string, _ transport.Method, _ time.Duration, parts ...[]byte) ([]byte, error) {
	var request job[int]
	if _, address := transport.ParseTarget(target); address == "failed" || json.Unmarshal(slices.Concat(parts...), &request) != nil {
		return nil, errors.New("connection refused")
	}
	cluster.callCount.Add(1)
	cluster.receivedCount.Add(int64(len(request.Blocks)))
	progress := jobProgress{Outcomes: make([]blockOutcome, len(request.Blocks)), ExcludedBlocks: cluster.excluded}
	for index, block := range request.Blocks[:min(len(request.Blocks), cluster.maxBlockCount)] {
		progress.Outcomes[index], progress.ReadBytes = outcomeScanned, progress.ReadBytes+block.Object.Size
	}
	return json.Marshal(jobResponse[int]{jobProgress: progress})
}

func (cluster *fakeCluster) runScan(t *testing.T, blocks []*state.Object) (Coverage, []*pendingBlock, error) {
	environment, view := &state.Environment{Scheduler: platform.NewSystemScheduler(), Network: cluster}, &state.View{}
	for _, id := range []string{"failed", "first", "second"} {
		view.Workers = append(view.Workers, &state.Worker{Node: state.Node{Process: state.Process{ID: id, Address: id}}})
	}
	environment.View.Update(view)
	current := &operation{Searcher: Searcher{environment: environment}, ctx: t.Context(), startTime: -cluster.elapsed, snapshot: new(state.Snapshot)}
	current.snapshot.Settings.Window = time.Second
	var minEnd uint64
	unfinished, err := scanBlocks(current, scanRequest[int, int]{
		getParameters: func() int { return 0 }, addResult: func(int) { minEnd = cluster.minEnd }, getMinEnd: func() uint64 { return minEnd },
	}, blocks)
	return current.coverage, unfinished, err
}

// listBlocks returns blocks of the seconds 100 down to 1.
func listBlocks(size int64, holders ...string) (blocks []*state.Object) {
	for second := int64(100); second > 0; second-- {
		blocks = append(blocks, &state.Object{
			Name: fmt.Sprint("blocks.0.", second), Size: size, Holders: holders, Contents: state.Contents{MaxTime: second, LastWindow: second},
		})
	}
	return blocks
}

func TestScanFailsUnlessComplete(t *testing.T) {
	for name, test := range map[string]struct {
		cluster                  *fakeCluster
		blocks                   []*state.Object
		callCount, receivedCount int64
	}{
		"one call per worker":    {&fakeCluster{maxBlockCount: 100}, listBlocks(1, "first", "second"), 2, 100},
		"one failed holder":      {&fakeCluster{maxBlockCount: 100}, listBlocks(1, "failed", "first"), 2, 100},
		"enough newer matches":   {&fakeCluster{maxBlockCount: 10, minEnd: 85e9}, listBlocks(1, "first"), 2, 106},
		"exactly the byte limit": {&fakeCluster{maxBlockCount: 50}, listBlocks(maxScannedBytes/50, "first"), 2, 150},
	} {
		coverage, unfinished, err := test.cluster.runScan(t, test.blocks)
		if err != nil || len(unfinished) > 0 || coverage.ScannedBlockCount != len(test.blocks) {
			t.Errorf("%s: coverage is %+v and error is %v, expected all blocks", name, coverage, err)
		}
		if calls, received := test.cluster.callCount.Load(), test.cluster.receivedCount.Load(); calls != test.callCount || received != test.receivedCount {
			t.Errorf("%s: %d calls with %d blocks, expected %d with %d", name, calls, received, test.callCount, test.receivedCount)
		}
	}
	if _, _, err := new(fakeCluster).runScan(t, listBlocks(1, "failed")); err == nil || isLimitError(err) {
		t.Errorf("no live holder: error is %v, expected a retryable one", err)
	}
	if _, _, err := (&fakeCluster{elapsed: requestTimeout}).runScan(t, listBlocks(1, "first")); !isLimitError(err) {
		t.Errorf("timeout: error is %v, expected status 422", err)
	}
}

func TestPartialScanStatesItsRange(t *testing.T) {
	_, unfinished, err := (&fakeCluster{maxBlockCount: 6}).runScan(t, listBlocks(maxScannedBytes/10, "first"))
	if !isLimitError(err) {
		t.Fatalf("error is %v, expected status 422", err)
	}
	for times, expected := range map[TimeRange]TimeRange{{1, 200}: {89, 200}, {1, 50}: {50, 50}} {
		if actual := describePartialScan(err, unfinished, times).Covered; actual != expected {
			t.Errorf("the scan has covered %v of %v, expected %v", actual, times, expected)
		}
	}
}

func TestBlockIndexSavesJobs(t *testing.T) {
	blocks, cluster := listBlocks(1, "first"), &fakeCluster{maxBlockCount: 100}
	blocks[0].IndexedSince = 1
	for _, block := range blocks[3:] {
		cluster.excluded = append(cluster.excluded, traceblock.ComputeBlockID(block.Name))
	}
	coverage, _, err := cluster.runScan(t, blocks)
	if actual := cluster.receivedCount.Load(); err != nil || actual != 3 || coverage.ScannedBlockCount != len(blocks) {
		t.Errorf("the jobs had %d blocks, coverage is %+v and error is %v, expected 3 and all blocks", actual, coverage, err)
	}
}
