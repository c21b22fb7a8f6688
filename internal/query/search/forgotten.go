package search

import (
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// hasRootSpan reports whether spans has a root that started after the Unix time startedAfter.
func hasRootSpan(spans []traceblock.StoredSpan, startedAfter int64) bool {
	var span otlp.Span
	return slices.ContainsFunc(spans, func(stored traceblock.StoredSpan) bool {
		return span.Decode(stored.Encoded) == nil && span.ParentSpanID == otlp.SpanID{} &&
			int64(span.StartUnixNanos/uint64(time.Second)) > startedAfter
	})
}

// readForgottenBlocks returns the blocks, other than searched, that may hold spans which a trace's summary omits
// because a loss has destroyed an earlier one. Those are all blocks up to the loss, so they are returned only if
// found, the trace's spans in searched, has no root that started more than TraceMemory after the loss.
func readForgottenBlocks(
	readObjects objectReader, snapshot *state.Snapshot, collection state.Collection,
	searched []*state.Object, found [][]traceblock.StoredSpan,
) ([]*state.Object, error) {
	var lossEnd int64
	for _, loss := range snapshot.Losses {
		if loss.Cause != state.LossDuringRestore {
			lossEnd = max(lossEnd, loss.End)
		}
	}
	memorySeconds := state.ToSeconds(snapshot.Settings.TraceMemory)
	if lossEnd == 0 || hasRootSpan(slices.Concat(found...), lossEnd+memorySeconds) {
		return nil, nil
	}
	extended, err := readObjects(snapshot, collection.SelectTimes(0, lossEnd)...)
	if err != nil {
		return nil, err
	}
	searchedIndex := &state.Snapshot{Objects: searched}
	return slices.DeleteFunc(slices.Clone(extended.ListObjects(collection)), func(block *state.Object) bool {
		return block.FirstWindow > lossEnd || searchedIndex.FindObject(block.Name) != nil
	}), nil
}
