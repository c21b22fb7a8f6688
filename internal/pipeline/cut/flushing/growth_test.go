package flushing

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
)

// See journal/bug-missing-pair-stops-storing.md.
func TestMissingPairDoesNotStopOtherCollectors(t *testing.T) {
	const spanCount, memoryLimitBytes = 60_000 * 2 * 3600, 12 << 30 // Two hours of a full partition.
	report := &state.Report{MemoryLimitBytes: memoryLimitBytes, RequiredMemoryBytes: spanCount * 32}
	snapshot, poll := newLateSnapshot()
	delete(poll.Streams, 2)
	setUnreachable(snapshot, poll, "c", "d")
	snapshot.Coordinator.LateStreams = map[state.StreamID]time.Duration{2: 2 * time.Hour}
	snapshot.Coordinator.Assignments = []string{"worker-0"}
	snapshot.Cursors.Decide[0].Counts = state.WindowCounts{60: {Unique: spanCount}}
	poll.LastReports = map[string]*state.Report{"worker-0": report}
	var violation error
	if refusal := findMemoryRefusal(snapshot, poll); refusal != "" {
		violation = fmt.Errorf("all collectors refuse spans: %s", refusal)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestMemoryIsBoundedDuringAStall(t *testing.T) {
	for name, test := range map[string]struct {
		isSilent              bool
		requiredMiB, limitMiB int64
		expectedFragment      string
	}{
		"missing, with room":   {true, 3072, 4096, ""},
		"missing":              {true, 3073, 4096, "a stream is missing"},
		"no room for store":    {true, 385, 768, "a stream is missing"},
		"a small, idle worker": {true, 50, 256, ""},
		"an unknown limit":     {true, 0, 0, ""},
		// Only the floor frees this memory, so a refusal would never end.
		"healthy": {false, 4000, 4096, ""},
	} {
		snapshot, poll := newLateSnapshot()
		snapshot.Coordinator.LateStreams = map[state.StreamID]time.Duration{2: time.Hour}
		snapshot.Coordinator.Assignments = []string{"a"}
		snapshot.Cursors.Store = []state.StoreCursor{{}}
		poll.LastReports = map[string]*state.Report{
			"a": {MemoryLimitBytes: test.limitMiB << 20, RequiredMemoryBytes: test.requiredMiB << 20},
		}
		if test.isSilent {
			delete(poll.Streams, 2)
			setUnreachable(snapshot, poll, "c", "d")
		}
		actual, expected := FindRefusal(snapshot, poll), test.expectedFragment
		if (actual == "") != (expected == "") || !strings.Contains(actual, expected) {
			t.Errorf("%s: the refusal is %q, expected one with %q", name, actual, expected)
		}
	}
}

// The floor passes the windows that a missing stream keeps open, so they are overdue.
func TestOpenWindowsOfMissingStreamAreBounded(t *testing.T) {
	for windowCount, expected := range map[int64]bool{maxOpenWindowCount - 1: false, maxOpenWindowCount: true} {
		snapshot, poll := newLateSnapshot()
		delete(poll.Streams, 2)
		setUnreachable(snapshot, poll, "c", "d")
		coordinator, cursor := &snapshot.Coordinator, &snapshot.Cursors.Decide[0]
		coordinator.LateStreams = map[state.StreamID]time.Duration{2: time.Duration(windowCount) * time.Minute}
		coordinator.Floor, coordinator.FixedBefore, coordinator.Latest.Cut = 60*(windowCount-10), 60*windowCount, cursor.Cut
		cursor.Counts = buildWindowCounts(0, windowCount)
		if missing := snapshot.ListMissingStreams(); len(missing) != 1 || !isUnavailable(snapshot, poll, missing[0]) {
			t.Fatalf("the missing streams are %v, expected an unreachable one", missing)
		}
		if actual := FindRefusal(snapshot, poll); (actual != "") != expected {
			t.Errorf("%d windows: the refusal is %q, expected one: %t", windowCount, actual, expected)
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
		coordinator, cursor := &snapshot.Coordinator, &snapshot.Cursors.Decide[0]
		coordinator.Floor, coordinator.Latest.Cut = 60*test.closedCount, cursor.Cut+60*test.undecidedCount
		if !test.lacksRules {
			coordinator.FixedBefore = 60 * (test.closedCount + test.openCount)
		}
		cursor.Counts = buildWindowCounts(0, test.closedCount+test.openCount)
		if actual := FindRefusal(snapshot, poll); (actual != "") != test.expected {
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

// checkCursorAfterOutage encodes decide's cursor once clients have delivered spans for each window of an outage.
func checkCursorAfterOutage(windowCount int64, maxSpanCount uint64) error {
	const floor, maxRequestBytes = 1_800_000_000, 3 << 19
	snapshot, poll := newLateSnapshot()
	cursor, random := &snapshot.Cursors.Decide[0], rand.New(rand.NewPCG(1, 1))
	snapshot.Coordinator.Floor, snapshot.Coordinator.FixedBefore = floor, floor+60*windowCount
	cursor.Counts = state.WindowCounts{}
	for index := range windowCount {
		cursor.Counts[floor+60*index] = &state.Counts{Unique: 1 + random.Uint64N(maxSpanCount), Duplicate: random.Uint64N(maxSpanCount)}
	}
	if cursorBytes := len(state.Encode(cursor)); cursorBytes > maxRequestBytes && FindRefusal(snapshot, poll) == "" {
		return fmt.Errorf("spans are accepted with a cursor of %d bytes, above %d", cursorBytes, maxRequestBytes)
	}
	return nil
}

// See journal/bug-cursor-exceeds-request-limit.md.
func TestCursorStaysWithinRequestLimitAfterLongOutage(t *testing.T) {
	if err := checkCursorAfterOutage(90*24*60, 1000); err != nil {
		t.Error(err)
	}
}

func TestCursorStaysWithinRequestLimitAfterYearOfOutage(t *testing.T) {
	knownbug.ExpectFailure(t, checkCursorAfterOutage(365*24*60, 1000))
}
