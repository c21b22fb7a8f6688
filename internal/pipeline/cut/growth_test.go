package cut

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
)

// See journal/bug-missing-pair-stops-storing.md.
func TestMissingPairDoesNotStopOtherCollectors(t *testing.T) {
	const spanCount, memoryLimitBytes = 60_000 * 2 * 3600, 12 << 30 // Two hours of a full partition.
	report := &state.Report{MemoryLimitBytes: memoryLimitBytes, RequiredMemoryBytes: spanCount * memoryBytesPerOpenSpan}
	snapshot, poll := newLateSnapshot()
	delete(poll.streams, 2)
	snapshot.Coordinator.LateStreams = map[state.StreamID]time.Duration{2: 2 * time.Hour}
	snapshot.Coordinator.Assignments = []string{"worker-0"}
	snapshot.Cursors[state.KindDecide][0].Counts = state.WindowCounts{60: {Unique: spanCount}}
	poll.lastReports = map[string]*state.Report{"worker-0": report}
	var violation error
	if refusal := findMemoryRefusal(snapshot, poll); refusal != "" {
		violation = fmt.Errorf("all collectors refuse spans: %s", refusal)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestMemoryIsBoundedDuringAStall(t *testing.T) {
	for name, test := range map[string]struct {
		isSilent                            bool
		delaySeconds, requiredMiB, limitMiB int64
		expectedFragment                    string
	}{
		"missing, with room":   {true, 3600, 3072, 4096, ""},
		"missing":              {true, 40, 3073, 4096, "a stream is missing"},
		"no room for store":    {true, 40, 385, 768, "a stream is missing"},
		"a small, idle worker": {true, 3600, 50, 256, ""},
		"an unknown limit":     {true, 3600, 0, 0, ""},
		"slow, with room":      {false, 3600, 3072, 4096, ""},
		"slow":                 {false, 120, 3073, 4096, "storing is behind"},
		// Only the floor frees this memory, so a refusal would never end.
		"healthy": {false, 60, 4000, 4096, ""},
	} {
		snapshot, poll := newLateSnapshot()
		snapshot.Coordinator.LateStreams = map[state.StreamID]time.Duration{2: time.Hour}
		snapshot.Coordinator.Assignments, snapshot.Coordinator.ClusterTime = []string{"a"}, test.delaySeconds
		snapshot.Cursors[state.KindStore] = []state.Cursor{{}}
		poll.lastReports = map[string]*state.Report{
			"a": {MemoryLimitBytes: test.limitMiB << 20, RequiredMemoryBytes: test.requiredMiB << 20},
		}
		if test.isSilent {
			delete(poll.streams, 2)
		}
		actual, expected := findRefusal(snapshot, poll), test.expectedFragment
		if (actual == "") != (expected == "") || !strings.Contains(actual, expected) {
			t.Errorf("%s: the refusal is %q, expected one with %q", name, actual, expected)
		}
	}
}

// See journal/bug-cursor-exceeds-request-limit.md. No stream is missing.
func TestCursorStaysWithinRequestLimit(t *testing.T) {
	for name, test := range map[string]struct {
		closedCount, openCount, undecidedCount int64
		lacksRules, expected                   bool
	}{
		"a short stall":           {closedCount: maxOpenWindowCount - 11, openCount: 10},
		"a long stall":            {closedCount: maxOpenWindowCount - 10, openCount: 10, expected: true},
		"a stall of decide":       {closedCount: 10, undecidedCount: maxOpenWindowCount, expected: true},
		"the longest settings":    {closedCount: 720, openCount: 3600},
		"no rules and 1s windows": {closedCount: 3600, openCount: 1440, lacksRules: true},
	} {
		snapshot, poll := newLateSnapshot()
		coordinator, cursor := &snapshot.Coordinator, &snapshot.Cursors[state.KindDecide][0]
		coordinator.Floor, coordinator.Latest.Cut = 60*test.closedCount, cursor.Cut+60*test.undecidedCount
		if !test.lacksRules {
			coordinator.FixedBefore = 60 * (test.closedCount + test.openCount)
		}
		cursor.Counts = buildWindowCounts(0, test.closedCount+test.openCount)
		if actual := findRefusal(snapshot, poll); (actual != "") != test.expected {
			t.Errorf("%s: the refusal is %q, expected one: %t", name, actual, test.expected)
		}
	}
}

func buildWindowCounts(firstWindow, windowCount int64) state.WindowCounts {
	counts := state.WindowCounts{}
	for index := range windowCount {
		counts[firstWindow+60*index] = &state.Counts{Unique: 100, Duplicate: 1}
	}
	return counts
}

// See journal/bug-cursor-exceeds-request-limit.md. Clients have delivered the spans of an outage of 30 days.
func TestCursorStaysWithinRequestLimitAfterLongOutage(t *testing.T) {
	const floor, windowCount, maxRequestBytes = 1_800_000_000, 30 * 24 * 60, 3 << 19
	snapshot, poll := newLateSnapshot()
	cursor := &snapshot.Cursors[state.KindDecide][0]
	snapshot.Coordinator.Floor, snapshot.Coordinator.FixedBefore = floor, floor+60*windowCount
	cursor.Counts = buildWindowCounts(floor, windowCount)
	var violation error
	if cursorBytes := len(state.Encode(cursor)); cursorBytes > maxRequestBytes && findRefusal(snapshot, poll) == "" {
		violation = fmt.Errorf("spans are accepted with a cursor of %d bytes, above %d", cursorBytes, maxRequestBytes)
	}
	knownbug.ExpectFailure(t, violation)
}

// See journal/bug-slow-worker-stops-sealing.md.
func TestFailingReduceIsTakenOverWhileManyStreamsAreLate(t *testing.T) {
	const streamCount = maxTakeoverCount + 2
	owner, peer := state.Process{ID: "a"}, state.Process{ID: "b"}
	snapshot, _ := newLateSnapshot()
	snapshot.Nodes, snapshot.Streams = buildWorkers(owner.ID, peer.ID), nil
	snapshot.Coordinator.LateStreams = map[state.StreamID]time.Duration{}
	for id := range state.StreamID(streamCount) {
		snapshot.Streams = append(snapshot.Streams, &state.Stream{ID: id, Owner: owner, Peer: peer})
		snapshot.Coordinator.LateStreams[id], snapshot.FindFlushCut().Positions[id] = time.Hour+time.Duration(id), 20
	}
	listTakeovers := func() (ids []state.StreamID) {
		for _, directive := range new(term).buildDirectives(snapshot)[peer.ID] {
			if directive.Close && !snapshot.FindStream(directive.ID).Finalized {
				ids = append(ids, directive.ID)
			}
		}
		return ids
	}
	for end := state.StreamID(streamCount); end > 0; end -= 2 {
		if actual, expected := listTakeovers(), []state.StreamID{end - 2, end - 1}; !slices.Equal(actual, expected) {
			t.Fatalf("the streams %v are taken over, expected %v", actual, expected)
		}
		for _, stream := range snapshot.Streams[end-2 : end] {
			stream.Finalized, stream.FinalPosition = true, 20
		}
		if actual := listTakeovers(); len(actual) > 0 {
			t.Fatalf("the streams %v are taken over while both workers have one, expected none", actual)
		}
		snapshot.Streams[end-2].EvaluatedPosition, snapshot.Streams[end-1].EvaluatedPosition = 20, 20
	}
}
