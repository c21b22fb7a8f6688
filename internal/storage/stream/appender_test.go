package stream

import (
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
)

// addStream registers a stream without a metadata store.
func addStream(appender *Appender, id state.StreamID, peerAddress string) {
	stream := &state.Stream{ID: id, Peer: state.Process{Address: peerAddress}}
	stream.Revision = 1
	appender.startWriter(stream, appender.store.getOrCreateReplica(id, stream.Revision), 0, state.Peer{Process: stream.Peer})
}

// Node 0 owns stream 1 with node 1, and the standby stream 2 with node 2.
func TestAppendSucceedsOnlyWithTwoDurableCopies(t *testing.T) {
	for name, testCase := range map[string]struct {
		failingNodes, stalledNodes []int
		// expectedPeer is the node with the second copy, or 0 if the append must fail.
		expectedPeer int
	}{
		"no fault":           {expectedPeer: 1},
		"failing peer":       {failingNodes: []int{1}, expectedPeer: 2},
		"stalled peer":       {stalledNodes: []int{1}, expectedPeer: 2},
		"both peers failing": {failingNodes: []int{1, 2}},
		"both peers stalled": {stalledNodes: []int{1, 2}},
		"failing owner":      {failingNodes: []int{0}},
		"stalled owner":      {stalledNodes: []int{0}},
	} {
		runNodes(t, 3, func(nodes []*testNode) {
			appender := NewAppender(nodes[0].Store, func() {})
			addStream(appender, 1, nodes[1].address)
			addStream(appender, 2, nodes[2].address)
			for _, index := range testCase.failingNodes {
				nodes[index].disk.FailingCount++
			}
			for _, index := range testCase.stalledNodes {
				nodes[index].disk.StallCount++
			}
			id := state.StreamID(testCase.expectedPeer)
			err := appender.Append(encodeTestRecord(id, 0)[recordHeaderBytes:], 1, math.MaxInt64)
			if (err == nil) != (id != 0) {
				t.Errorf("%s: the error is %v, expected success=%t", name, err, id != 0)
			} else if err == nil {
				for _, node := range []*testNode{nodes[0], nodes[testCase.expectedPeer]} {
					node.restartProcess(nil)
					node.expectRecords(id, 0)
				}
			}
		})
	}
}

func TestHedgeAvoidsTheZonesOfSlowPeers(t *testing.T) {
	// Each letter is the zone of a stream's peer. It is uppercase if the stream is hedged.
	for zones, expected := range map[string]int{"aab": 2, "aba": 1, "aaa": 1, "aAa": 2, "baA": -1, "bbA": 1, "a": -1} {
		var writers []*writer
		for _, zone := range strings.Split(zones, "") {
			writers = append(writers, &writer{peer: state.Peer{Zone: strings.ToLower(zone)}, isHedged: zone != strings.ToLower(zone)})
		}
		if actual := selectStandby(writers); actual != expected {
			t.Errorf("%s: the standby has index %d, expected %d", zones, actual, expected)
		}
	}
}

func TestFloorErrorMeansThatNoStreamHasTheRecord(t *testing.T) {
	runNodes(t, 3, func(nodes []*testNode) {
		appender := NewAppender(nodes[0].Store, func() {})
		addStream(appender, 1, nodes[1].address)
		addStream(appender, 2, nodes[2].address)
		nodes[1].disk.StallCount++
		nodes[0].world.Schedule(hedgeDelay/2, func() { appender.BuildReports(20) })
		for _, expected := range []bool{false, true} { // The first record is in stream 1 when the floor rises.
			if err := appender.Append([]byte("span"), 1, 10); err == nil || errors.Is(err, ErrFloorRose) != expected {
				t.Errorf("the error is %v, expected one with ErrFloorRose=%t", err, expected)
			}
		}
	})
}

// Each node of a ring appends once per cycle, and node 0 is irregular. Node 1 holds its replica, and node 2 is beyond.
func TestRingSharesCommitsAndConfinesDelays(t *testing.T) {
	const cycleCount, interval = 100, 50 * time.Millisecond
	// The simulator takes up to 2 ms for each of two messages, and 3 ms for a sync. The first cycles take more syncs.
	const maxRegularLatency, firstRegularCycle = 7 * time.Millisecond, 2
	for name, computeDelay := range map[string]func(cycle int) time.Duration{
		"aligned":   func(int) time.Duration { return 0 },
		"unaligned": func(int) time.Duration { return interval / 2 },
		"late":      func(cycle int) time.Duration { return time.Duration(cycle%4) * 7 * time.Millisecond },
		"stopped":   func(cycle int) time.Duration { return time.Duration(cycle/10) * time.Hour },
	} {
		runNodes(t, 5, func(nodes []*testNode) {
			maxLatencies := make([]time.Duration, len(nodes))
			mustSucceed(0, platform.RunParallel(nodes[0].process, len(nodes), len(nodes), func(index int) (err error) {
				node, appender := nodes[index], NewAppender(nodes[index].Store, func() {})
				addStream(appender, state.StreamID(index+1), nodes[(index+1)%len(nodes)].address)
				for cycle := range cycleCount {
					due := time.Duration(cycle) * interval
					if index == 0 {
						due += computeDelay(cycle)
					}
					platform.Sleep(node.process, due-node.world.Elapsed())
					err = errors.Join(err, appender.Append([]byte("span"), 1, math.MaxInt64))
					if cycle >= firstRegularCycle {
						maxLatencies[index] = max(maxLatencies[index], node.world.Elapsed()-due)
					}
				}
				return err
			}))
			if maxLatencies[1] > maxRegularLatency+roundDuration || maxLatencies[2] > maxRegularLatency {
				t.Errorf("%s: the highest latencies are %v, expected at most %s at node 2, and %s more at node 1",
					name, maxLatencies, maxRegularLatency, roundDuration)
			}
			commitOffsets, active := map[int64]bool{}, nodes[2].log.active
			for _, extent := range mustSucceed(ScanSegment(active.name, active.file)) {
				commitOffsets[extent.CommitOffset] = true
			}
			if actual := len(commitOffsets); actual < cycleCount || actual > cycleCount+firstRegularCycle {
				t.Errorf("%s: node 2 made %d commits, expected one in each of %d cycles", name, actual, cycleCount)
			}
		})
	}
}

// The local replica has synced the failed batch, so it would take the shorter one for a repetition of that.
func TestPendingBatchFailsWithoutACommit(t *testing.T) {
	runNodes(t, 2, func(nodes []*testNode) {
		appender := NewAppender(nodes[0].Store, func() {})
		addStream(appender, 1, nodes[1].address)
		active := appender.writers[0]
		nodes[1].disk.FailingCount++
		failed := mustSucceed(active.enqueue([]byte("a long record"), 0, math.MaxInt64, nil))
		platform.Sleep(nodes[0].process, time.Microsecond)
		pending := mustSucceed(active.enqueue([]byte("short"), 0, math.MaxInt64, nil))
		if !pending.finished.Wait(time.Second) || pending == failed || failed.err == nil || !errors.Is(pending.err, failed.err) {
			t.Errorf("the pending batch has the error %v, expected that of the running one: %v", pending.err, failed.err)
		}
	})
}
