package compact

import (
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
	"github.com/spanfold/spanfold/internal/traceblock"
)

var errKeptSpan = errors.New("the block has a span that keeps its trace")

// salvageBlocks removes the lost entries only if all their spans are listed again. Otherwise package discard records
// their loss.
func (run *salvage) salvageBlocks() error {
	if err := run.visitOrphans(state.CollectionBlocks, run.salvageBlock); err != nil || len(run.lost) == 0 {
		return err
	}
	if isComplete, err := run.hasSalvagedAllSpans(); err != nil || !isComplete {
		return err
	}
	return run.deleteEntries(run.lost)
}

// mayHaveWindows reports whether a block may have an admitted span within bounds.
func mayHaveWindows(block *state.Object, bounds traceblock.WindowBounds) bool {
	return block.FirstWindow <= bounds.Last && (block.LastWindow == 0 || bounds.First <= block.LastWindow)
}

func mayHaveOnlyRejectedSpans(block *state.Object) bool { return block.LastWindow <= 1 }

func hasOnlySingleSpans(block *sortedtable.Reader) (bool, error) {
	err := traceblock.ScanTraces(block, func(_ otlp.TraceID, spans []traceblock.StoredSpan) error {
		if slices.ContainsFunc(spans, func(span traceblock.StoredSpan) bool { return span.Reason.KeepsTrace() }) {
			return errKeptSpan
		}
		return nil
	})
	if errors.Is(err, errKeptSpan) {
		return false, nil
	}
	return true, err
}

func selectBlocks(blocks []*state.Object, matches func(*state.Object) bool) []*state.Object {
	return slices.DeleteFunc(slices.Clone(blocks), func(block *state.Object) bool { return !matches(block) })
}

// salvageBlock lists the spans of an orphan that no intact block has, if some of them may be from a lost block.
// It removes no intact block, because the orphan may have only a part of its inputs' spans, as after a split.
func (run *salvage) salvageBlock(orphan *state.Object, table *sortedtable.Reader) (hasCommitted bool, err error) {
	mayBeSplit, err := hasOnlySingleSpans(table)
	if err != nil {
		return false, err
	}
	bounds, mayHaveRejectedSpan := traceblock.GetWindowBounds(table), true
	// A rejected span has no window. Only a split separates it from the admitted spans of its block.
	mayShareRejectedSpan := func(block *state.Object) bool {
		return mayHaveRejectedSpan && (mayHaveOnlyRejectedSpans(block) || (mayBeSplit && !block.HasOnlyKeptTraces))
	}
	mayShareSpan := func(block *state.Object) bool {
		return mayHaveWindows(block, bounds) || mayShareRejectedSpan(block)
	}
	if !slices.ContainsFunc(run.lost, mayShareSpan) {
		return false, nil
	}
	spans, err := readSpanKeys(table)
	if err != nil {
		return false, err
	}
	mayHaveRejectedSpan = slices.ContainsFunc(spans, spanKey.isRejected)
	lost := selectBlocks(run.lost, mayShareSpan)
	if len(lost) == 0 {
		return false, nil
	}
	// Reading every block with single spans could only avoid a second copy of a rejected one, which a retry also adds.
	needsRejectedSpans := slices.ContainsFunc(lost, mayShareRejectedSpan)
	err = run.markListedSpans(spans, bounds, selectBlocks(run.intact, func(block *state.Object) bool {
		return mayHaveWindows(block, bounds) || (mayHaveRejectedSpan && block.LastWindow == 1) ||
			(needsRejectedSpans && run.isSalvaged(block))
	}))
	contents := run.describeUnlistedSpans(spans, lost)
	if err != nil || contents.SpanCount == 0 {
		return false, err
	}
	return true, run.commitUnlistedSpans(orphan, table, spans, contents)
}

// commitUnlistedSpans lists a copy of orphan, whose table has spans, without the listed ones.
// It replaces orphan if that has a catalog entry.
func (run *salvage) commitUnlistedSpans(
	orphan *state.Object, table *sortedtable.Reader, spans []spanKey, contents state.Contents,
) error {
	return run.commitStep(func(attempt *task.Attempt) (err error) {
		if orphan.Key != "" {
			attempt.Delete(orphan.Key)
		}
		contents.SplitCount = 0 // An orphan may have been merged from blocks of any layout.
		var data []byte
		if contents.SpanCount == int64(len(spans)) {
			data, err = run.objects.Read(orphan, 0, orphan.Size)
		} else {
			data, err = removeListedSpans(table, spans)
		}
		if err == nil && len(data) > 0 {
			_, err = attempt.AddObject(run.collection, data, contents)
		}
		return err
	})
}

// markListedSpans sets isListed in each of spans that one of blocks has. bounds holds the windows of spans.
func (run *salvage) markListedSpans(spans []spanKey, bounds traceblock.WindowBounds, blocks []*state.Object) error {
	for _, block := range blocks {
		identities, err := run.findIdentities(block, spans, mayHaveWindows(block, bounds))
		if err != nil {
			return fmt.Errorf("compare with object %s: %w", block.Name, err)
		}
		for index := 0; index < len(spans) && len(identities) > 0; index++ {
			if _, isFound := slices.BinarySearch(identities, spans[index].identity); isFound {
				spans[index].isListed = true
			}
		}
	}
	return nil
}

// findIdentities returns the sorted identities that block has of the traces of those spans that it may share.
func (run *salvage) findIdentities(
	block *state.Object, spans []spanKey, mayShareAdmittedSpan bool,
) (identities []uint64, err error) {
	table, err := run.objects.OpenTableForLookup(block, block.SelectWhole())
	if err != nil {
		return nil, err
	}
	finder := traceblock.TraceFinder{Block: table, BlockName: block.Name}
	defer finder.Release()
	var id otlp.TraceID // The zero ID is invalid, so it is in no block.
	addIdentities := func(stored []traceblock.StoredSpan) error {
		return visitSpanKeys(id, stored, func(key spanKey) { identities = append(identities, key.identity) })
	}
	for _, span := range spans {
		if span.traceID == id || span.isListed || (!mayShareAdmittedSpan && !span.isRejected()) {
			continue
		}
		id = span.traceID
		if err := finder.VisitTrace(id, addIdentities); err != nil {
			return nil, err
		}
	}
	slices.Sort(identities)
	return identities, nil
}

// describeUnlistedSpans takes its bounds from lost, so they hold for all of those spans that the metadata knew.
func (run *salvage) describeUnlistedSpans(spans []spanKey, lost []*state.Object) state.Contents {
	contents := mergeContents(lost)
	includeUnlistedSpans(&contents, spans)
	if contents.LastWindow > 1 {
		contents.IncludeTime(min(contents.LastWindow, run.snapshot.Coordinator.ClusterTime))
	}
	return contents
}

// includeUnlistedSpans sets SpanCount, HasOnlyKeptTraces and LastWindow, and lowers FirstWindow.
func includeUnlistedSpans(contents *state.Contents, spans []spanKey) {
	contents.SpanCount, contents.HasOnlyKeptTraces, contents.LastWindow = 0, true, 1
	for _, span := range spans {
		if span.isListed {
			continue
		}
		contents.SpanCount++
		contents.HasOnlyKeptTraces = contents.HasOnlyKeptTraces && span.reason.KeepsTrace()
		if !span.isRejected() {
			contents.FirstWindow = min(contents.FirstWindow, span.window)
			contents.LastWindow = max(contents.LastWindow, span.window)
		}
	}
}

// removeListedSpans rewrites block, whose spans are spans, without the listed ones.
func removeListedSpans(block *sortedtable.Reader, spans []spanKey) ([]byte, error) {
	index := -1
	return traceblock.Merge([]*sortedtable.Reader{block}, func(otlp.TraceID, traceblock.Reason, int64) bool {
		index++
		return !spans[index].isListed
	})
}

// spanKey describes one span of a block.
type spanKey struct {
	traceID otlp.TraceID
	// identity differs for a rejected span, so a rejected retry does not stand for the admitted span.
	identity uint64
	window   int64
	reason   traceblock.Reason
	isListed bool
}

func (key spanKey) isRejected() bool { return key.reason == traceblock.ReasonOutOfWindow }

func readSpanKeys(block *sortedtable.Reader) (keys []spanKey, err error) {
	err = traceblock.ScanTraces(block, func(id otlp.TraceID, spans []traceblock.StoredSpan) error {
		return visitSpanKeys(id, spans, func(key spanKey) { keys = append(keys, key) })
	})
	return keys, err
}

func visitSpanKeys(id otlp.TraceID, spans []traceblock.StoredSpan, visit func(spanKey)) error {
	var span otlp.Span
	for _, stored := range spans {
		if err := span.Decode(stored.Encoded); err != nil {
			return err
		}
		key := spanKey{traceID: id, window: stored.WindowStart, reason: stored.Reason}
		if key.identity = xxh3.HashSeed(id[:], span.ComputeIdentity()); key.isRejected() {
			key.identity = ^key.identity
		}
		visit(key)
	}
	return nil
}
