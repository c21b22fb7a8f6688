package compact

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
	"github.com/spanfold/spanfold/internal/traceblock"
)

func (run *salvage) salvageBlocks() error {
	return run.visitOrphans(state.CollectionBlocks, run.salvageBlock)
}

// selectBlocksInWindows returns the blocks that may have an admitted span within bounds.
func selectBlocksInWindows(blocks []*state.Object, bounds traceblock.WindowBounds) []*state.Object {
	return slices.DeleteFunc(slices.Clone(blocks), func(block *state.Object) bool {
		return bounds.Last < block.FirstWindow || (block.LastWindow != 0 && block.LastWindow < bounds.First)
	})
}

// salvageBlock lists a copy of an orphan that may hold a lost block, and removes those of its inputs that are intact.
func (run *salvage) salvageBlock(orphan *state.Object, table *sortedtable.Reader) (hasCommitted bool, err error) {
	bounds := traceblock.GetWindowBounds(table)
	lost := selectBlocksInWindows(run.lost, bounds)
	if len(lost) == 0 {
		return false, nil
	}
	spans, err := readSpanSet(table)
	if err != nil {
		return false, err
	}
	inputs, isListed, err := run.findRelatedBlocks(orphan, spans, bounds)
	if err != nil {
		return false, err
	}
	if !isListed {
		// The lost blocks include the orphan's other inputs, so these bounds hold for all spans that the metadata knew.
		contents := mergeContents(slices.Concat(lost, inputs))
		contents.SpanCount, contents.HasOnlyKeptTraces = spans.count, !spans.hasSingleSpan
		contents.FirstWindow, contents.LastWindow = min(contents.FirstWindow, spans.firstWindow), spans.lastWindow
		contents.IncludeTime(min(spans.lastWindow, run.snapshot.Coordinator.ClusterTime))
		err = run.commitStep(func(attempt *task.Attempt) error {
			data, err := run.objects.Read(orphan, 0, orphan.Size)
			if err == nil {
				_, err = attempt.AddObject(run.collection, data, contents)
			}
			return err
		})
	}
	if err == nil {
		err = run.deleteEntries(inputs)
	}
	return !isListed || len(inputs) > 0, err
}

// findRelatedBlocks returns the intact blocks that were merged into orphan, and whether a newer one has its spans.
func (run *salvage) findRelatedBlocks(
	orphan *state.Object, spans *spanSet, bounds traceblock.WindowBounds,
) (inputs []*state.Object, isListed bool, err error) {
	orphanRevision, _ := state.ParseCompactionRevision(orphan.Name)
	for _, block := range selectBlocksInWindows(run.intact, bounds) {
		table, err := run.openTable(block)
		if err != nil {
			return nil, false, err
		}
		blockSpans, err := readSpanSet(table)
		if err != nil {
			return nil, false, err
		}
		if revision, isCompacted := state.ParseCompactionRevision(block.Name); isCompacted && revision >= orphanRevision {
			isListed = isListed || blockSpans.supersedesSet(spans)
		} else if spans.supersedesSet(blockSpans) {
			inputs = append(inputs, block)
		}
	}
	return inputs, isListed, nil
}

func (run *salvage) deleteEntries(objects []*state.Object) error {
	for batch := range slices.Chunk(objects, task.MaxDeletedObjects) {
		err := run.commitStep(func(attempt *task.Attempt) error {
			for _, stored := range batch {
				attempt.Delete(stored.Key)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// spanSet describes the spans of a block.
type spanSet struct {
	count         int64
	hasSingleSpan bool
	// The other fields cover the admitted spans. identities is sorted, and keptIdentities omits the single spans.
	identities, keptIdentities []uint64
	firstWindow, lastWindow    int64
}

func readSpanSet(block *sortedtable.Reader) (*spanSet, error) {
	set := &spanSet{firstWindow: state.NoWindow, lastWindow: 1}
	var span otlp.Span
	err := traceblock.ScanTraces(block, func(id otlp.TraceID, spans []traceblock.StoredSpan) error {
		for _, stored := range spans {
			set.count, set.hasSingleSpan = set.count+1, set.hasSingleSpan || !stored.Reason.KeepsTrace()
			if stored.Reason == traceblock.ReasonOutOfWindow {
				continue
			}
			if err := span.Decode(stored.Encoded); err != nil {
				return err
			}
			identity := xxh3.HashSeed(id[:], span.ComputeIdentity())
			if set.identities = append(set.identities, identity); stored.Reason.KeepsTrace() {
				set.keptIdentities = append(set.keptIdentities, identity)
			}
			set.firstWindow = min(set.firstWindow, stored.WindowStart)
			set.lastWindow = max(set.lastWindow, stored.WindowStart)
		}
		return nil
	})
	slices.Sort(set.identities)
	return set, err
}

// supersedesSet reports whether the set's block was rewritten from that of other, which removes only single spans.
func (set *spanSet) supersedesSet(other *spanSet) bool {
	isPresent := func(identity uint64) bool {
		_, isFound := slices.BinarySearch(set.identities, identity)
		return isFound
	}
	isAbsent := func(identity uint64) bool { return !isPresent(identity) }
	return slices.ContainsFunc(other.identities, isPresent) && !slices.ContainsFunc(other.keptIdentities, isAbsent)
}
