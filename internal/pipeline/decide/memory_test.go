package decide

import (
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/stream"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// applyCopies applies one copy of the same span for each of flags, and returns how many were unique.
func applyCopies(t *testing.T, partitionMemory *memory, flags ...digest.Flags) uint64 {
	t.Helper()
	var encoder digest.Encoder
	for _, copyFlags := range flags {
		encoder.Add(&digest.Digest{TraceID: otlp.TraceID{1}, Hash: 7, Window: 60, Flags: copyFlags})
	}
	partitionMemory.currentCut = 1
	batch := digest.Batch{Range: stream.Range{ID: 1, End: 1}, Encoded: encoder.Encoded}
	otlptest.CheckNoError(t, partitionMemory.applyBatch(batch, 60))
	return partitionMemory.counts[60].Unique
}

func TestErrorIsNoDuplicateOfHealthySpan(t *testing.T) {
	for _, test := range []struct {
		flags    []digest.Flags
		expected uint64
	}{
		{[]digest.Flags{0, digest.FlagKeepRule, digest.FlagRulesUnavailable}, 1},
		{[]digest.Flags{digest.FlagError, digest.FlagError}, 1},
		{[]digest.Flags{0, digest.FlagError, 0, digest.FlagError}, 2},
		{[]digest.Flags{digest.FlagError, 0}, 2},
	} {
		if actual := applyCopies(t, newMemory(&state.DecideCursor{}), test.flags...); actual != test.expected {
			t.Errorf("flags %v: unique span count is %d, expected %d", test.flags, actual, test.expected)
		}
	}
}

func TestRetryOfErrorInVersion1ObjectIsDuplicate(t *testing.T) {
	// Version 1 stored an error span's identity as that of a healthy span.
	previous := newMemory(&state.DecideCursor{})
	applyCopies(t, previous, 0)
	previous.traces[0].flags = digest.FlagError
	spanHash := previous.loggedSpans[len(previous.loggedSpans)-9:] // With the end of the range.
	decoder := codec.NewDecoder(previous.loggedSpans)
	previous.loggedSpans = append(codec.AppendVarints(append(stream.DecodeRange(&decoder).AppendEncoded(nil), 1), 0, 60), spanHash...)
	encoded := previous.encodeLog(state.FirstClusterVersion)
	for version, expected := range map[byte]uint64{1: 0, 2: 1} {
		encoded[0] = version
		replayed := newMemory(&state.DecideCursor{})
		history := newLogHistory(1)
		history.logs = append(history.logs, history.addObject(state.CollectionLog, encoded, state.Contents{}))
		otlptest.CheckNoError(t, history.replayInto(replayed))
		if actual := applyCopies(t, replayed, digest.FlagError); actual != expected {
			t.Errorf("log version %d: unique span count is %d, expected %d", version, actual, expected)
		}
	}
}

func TestLoggedSpansRoundTrip(t *testing.T) {
	expected := []loggedSpan{
		{heldSpan{0, 0}, 60, 1}, {heldSpan{0, 0}, 60, 2}, {heldSpan{0, 1}, 0, 2}, {heldSpan{7, 1<<32 - 2}, 120, 3}, {heldSpan{1<<32 - 1, 2}, 60, 4},
	}
	var encoded []byte
	var span loggedSpan
	for _, next := range expected {
		encoded, span = next.appendEncoded(encoded, &span), next
	}
	var actual []loggedSpan
	decoder := codec.NewDecoder(append(encoded, endOfRange))
	for span = (loggedSpan{}); span.decodeNext(&decoder, logVersion); {
		actual = append(actual, span)
	}
	if !slices.Equal(actual, expected) || decoder.Err() != nil {
		t.Errorf("the spans are %v with the error %v, expected %v", actual, decoder.Err(), expected)
	}
}
