package decide

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/stream"
	"github.com/spanfold/spanfold/internal/traceblock"
)

func (list VerdictList) removeChecksums() (verdicts []byte) {
	for _, encoded := range list.encoded {
		verdicts = append(verdicts, encoded&VerdictDuplicate)
	}
	return verdicts
}

func TestVerdictsOfBothPasses(t *testing.T) {
	loaded := newMemory(&state.DecideCursor{})
	loaded.currentCut, loaded.future.firstWindow = 1, math.MaxInt64
	applySpan := func(id state.StreamID, position int64, hash uint64, flags digest.Flags) func() {
		return func() {
			var encoder digest.Encoder
			encoder.Add(&digest.Digest{
				TraceID: otlp.TraceID{1}, Hash: hash, Window: 60, Position: position, Flags: flags,
			})
			positions := stream.Range{ID: id, Start: position, End: position + 10}
			if err := loaded.applyBatch(digest.Batch{Range: positions, Encoded: encoder.Encoded}, 60); err != nil {
				t.Fatal(err)
			}
		}
	}
	snapshot := &state.Snapshot{Streams: []*state.Stream{{ID: 1}, {ID: 2}}}
	cut := &state.Cut{Watermark: state.Watermark{Cut: 5}, Positions: map[state.StreamID]int64{1: 20, 2: 10}}
	loaded.streams[2] = &streamState{}
	const isError = byte(traceblock.ReasonError)
	healthy, failed := []byte{0, VerdictDuplicate}, []byte{isError, VerdictDuplicate}
	for _, step := range []struct {
		name  string
		apply func()
		// expected holds the verdicts for an evaluation, an unconfirmed release and a normal one.
		expected [3][]byte
	}{
		{"a span", applySpan(1, 0, 7, 0), [3][]byte{}},
		{"its copy", applySpan(1, 10, 7, 0), [3][]byte{}},
		{"a commit while stream 2 blocks the cut", loaded.markCommitted, [3][]byte{healthy}},
		{"stream 2 is missing", func() {
			snapshot.Coordinator.LateStreams = map[state.StreamID]time.Duration{2: state.MissingTimeout}
		}, [3][]byte{healthy, healthy}},
		{"it returns with an error", applySpan(2, 0, 8, digest.FlagError), [3][]byte{healthy, failed, failed}},
		{"that is committed", loaded.markCommitted, [3][]byte{failed, failed, failed}},
	} {
		step.apply()
		loaded.finishCut(snapshot, cut)
		positions := stream.Range{ID: 1, End: 20}
		table := loaded.buildVerdictTable()
		normal := table.listVerdicts(VerdictRequest{Evaluated: positions, Released: positions, Release: state.Release{Cut: 5}})
		request := VerdictRequest{Evaluated: positions, Released: positions, Release: state.Release{Cut: 5, IsUnconfirmed: true}}
		actual := [3][]byte{normal.Evaluated.removeChecksums(), table.listVerdicts(request).Released.removeChecksums(), normal.Released.removeChecksums()}
		if !slices.EqualFunc(actual[:], step.expected[:], bytes.Equal) {
			t.Fatalf("after %s: the verdicts are %v, expected %v", step.name, actual, step.expected)
		}
	}
}
