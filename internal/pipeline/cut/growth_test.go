package cut

import (
	"fmt"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
)

// See journal/bug-missing-pair-stops-storing.md.
func TestMissingPairDoesNotStopOtherCollectors(t *testing.T) {
	const spanCount, memoryLimitBytes = 60_000 * 2 * 3600, 12 << 30 // Two hours of a full partition.
	snapshot, poll := newLateSnapshot()
	delete(poll.streams, 2)
	snapshot.Coordinator.LateStreams = map[state.StreamID]time.Duration{2: 2 * time.Hour}
	snapshot.Coordinator.Assignments = []string{"worker-0"}
	snapshot.Cursors[state.KindDecide][0].Counts = state.WindowCounts{60: {Unique: spanCount}}
	poll.lastReports = map[string]*state.Report{"worker-0": {MemoryLimitBytes: memoryLimitBytes}}
	var violation error
	if refusal := findMemoryRefusal(snapshot, poll); refusal != "" {
		violation = fmt.Errorf("all collectors refuse spans: %s", refusal)
	}
	knownbug.ExpectFailure(t, violation)
}

// See journal/bug-metadata-grows.md. Nothing has sealed for 30 days, and no stream is missing.
func TestCursorStaysWithinRequestLimit(t *testing.T) {
	const windowCount, maxRequestBytes = 30 * 24 * 60, 3 << 19
	snapshot, poll := newLateSnapshot()
	cursor := &snapshot.Cursors[state.KindDecide][0]
	cursor.Counts = state.WindowCounts{}
	for index := range int64(windowCount) {
		cursor.Counts[1_800_000_000+60*index] = &state.Counts{Unique: 100, Duplicate: 1}
	}
	var violation error
	if cursorBytes := len(state.Encode(cursor)); cursorBytes > maxRequestBytes && findRefusal(snapshot, poll) == "" {
		violation = fmt.Errorf("spans are accepted with a cursor of %d bytes, above %d", cursorBytes, maxRequestBytes)
	}
	knownbug.ExpectFailure(t, violation)
}

// See journal/bug-slow-worker-stops-sealing.md.
func TestFailingReduceIsTakenOverWhileManyStreamsAreLate(t *testing.T) {
	owner, peer := state.Process{ID: "owner"}, state.Process{ID: "peer"}
	snapshot := &state.Snapshot{Nodes: []*state.Node{{Process: owner}, {Process: peer}}}
	snapshot.Coordinator.LateStreams = map[state.StreamID]time.Duration{}
	for index := range state.StreamID(maxTakeoverCount + 1) {
		snapshot.Coordinator.LateStreams[index+1] = time.Hour
	}
	violation := fmt.Errorf("none of %d streams whose reduce fails is taken over after an hour", maxTakeoverCount+1)
	for id := range snapshot.Coordinator.LateStreams {
		if new(term).mustPeerClose(snapshot, &state.Stream{ID: id, Owner: owner, Peer: peer}, true) {
			violation = nil
		}
	}
	knownbug.ExpectFailure(t, violation)
}
