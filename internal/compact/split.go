package compact

import (
	"slices"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/export"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// selectBlockToSplit returns a block whose kept traces are due for deletion or upload, which its single spans prevent,
// or nil. Forwarding identifies a block by its sequence, so only one of sent that awaits no recheck may become two.
func (partition *Partition) selectBlockToSplit(
	snapshot *state.Snapshot, current policy, objects, sent []*state.Object,
) *state.Object {
	findBlock := func(candidates []*state.Object, cutoff int64) *state.Object {
		for _, stored := range candidates {
			if stored.MaxTime < cutoff && current.hasExpiringSpans(stored) && !stored.HasOnlySingleSpans {
				return stored
			}
		}
		return nil
	}
	if block := findBlock(objects, current.findCutoff()); block != nil || partition.uploadAge == 0 {
		return block
	}
	candidates, cutoff := current.selectUploadCandidates(snapshot, slices.Clone(sent), partition.uploadAge)
	awaitsRecheck := func(block *state.Object) bool { return export.AwaitsRecheck(snapshot, partition.index, block) }
	return findBlock(slices.DeleteFunc(candidates, awaitsRecheck), cutoff)
}

// splitBlock adds to attempt one block with the single spans of block, and one with its kept traces unless they have
// expired. It returns the contents of both together.
func (partition *Partition) splitBlock(
	attempt *task.Attempt, current policy, block *state.Object,
) (state.Contents, error) {
	total := mergeContents([]*state.Object{block})
	total.SpanCount = 0
	table, err := partition.objects.OpenTableForScan(block, block.SelectWhole())
	if err != nil {
		return total, err
	}
	addPart := func(isKept bool) error {
		part := total
		part.SpanCount, part.HasOnlyKeptTraces, part.HasOnlySingleSpans = 0, isKept, !isKept
		retainSpan := func(_ otlp.TraceID, reason traceblock.Reason, _ int64) bool {
			if reason.KeepsTrace() != isKept {
				return false
			}
			part.SpanCount++
			return true
		}
		data, err := traceblock.Merge([]*sortedtable.Reader{table}, retainSpan)
		if total.SpanCount += part.SpanCount; err == nil {
			err = partition.addRewritten(attempt, current, []*state.Object{block}, data, part)
		}
		return err
	}
	if err = addPart(false); err == nil && block.MaxTime >= current.findCutoff() {
		err = addPart(true)
	}
	return total, err
}
