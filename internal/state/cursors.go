package state

import (
	"fmt"

	"github.com/spanfold/spanfold/internal/meta"
)

// StepCursor is the part of a partition's progress that decide, store and merge have in common.
type StepCursor struct {
	Versioned
	Watermark
	// Responsive is absent in the cursors of releases up to 0.2.0, so read it through GetProgress.
	Responsive *Progress `json:"responsive,omitempty"`
	// Counts holds the step's part of the audit of each unsealed window.
	Counts WindowCounts `json:"counts,omitempty"`
}

// DecideCursor is the progress of one partition of decide.
type DecideCursor struct {
	StepCursor
	// UnreadableStreams holds the sorted IDs of the streams whose digests decide has failed to fetch.
	UnreadableStreams []StreamID `json:"unreadable_streams,omitempty"`
	// Attempt is random, so a task can recognize its own write after an uncertain commit.
	Attempt uint64 `json:"attempt,omitempty"`
	// IndexedSince is a cluster time: the folded index covers every commit of this decide partition from then on.
	IndexedSince int64 `json:"indexed_since,omitempty"`
	// RestoreEndCut is the cut at which decide added a restore's archive rows to the traces in its memory, or 0.
	RestoreEndCut int64 `json:"restore_end_cut,omitempty"`
	// SplitCount selects the prefix of the Layout that gives the partition's hash range.
	SplitCount int `json:"splits,omitempty"`
	// InheritedLogs holds the ancestors' log objects that precede the partition's own, and have not expired for it.
	InheritedLogs []LogRange `json:"inherited_logs,omitempty"`
	// IsDerived is true if this is the parent's progress, because the partition has no cursor yet.
	IsDerived bool `json:"-"`
	// SampledCut is the newest cut whose traces all have a final sample decision.
	SampledCut int64 `json:"sampled_cut,omitempty"`
}

// ConsumerCursor is the progress of one partition of a step that consumes outputs: store or merge.
type ConsumerCursor struct {
	StepCursor
	// ReduceRevision and StoreRevision are those of the newest consumed Output of each source.
	ReduceRevision meta.Revision `json:"reduce_revision,omitempty"`
	StoreRevision  meta.Revision `json:"store_revision,omitempty"`
}

// StoreCursor is the progress of one partition of store.
type StoreCursor struct {
	ConsumerCursor
	// FirstDeferredWindow is a lower bound of the windows of the spans that store has saved unevaluated, or NoWindow.
	FirstDeferredWindow int64 `json:"first_deferred,omitempty"`
	// PartialOutput is zero unless a block has some of the kept spans of the first unconsumed output.
	PartialOutput PartialOutput `json:"partial_output,omitzero"`
	// ForkCut, unless 0, is the last cut with spans of the partition's traces that an ancestor may store.
	ForkCut int64 `json:"fork_cut,omitempty"`
}

// PartialOutput is a position in one partition's kept spans of the output that was committed at Revision.
type PartialOutput struct {
	Revision    meta.Revision `json:"revision"`
	StoredBytes int           `json:"stored_bytes"`
}

// MergeCursor is the progress of one partition of merge.
type MergeCursor struct {
	ConsumerCursor
	// SealedBefore is a window boundary: merge has sealed the rule windows that end at or before it.
	SealedBefore int64 `json:"sealed_before,omitempty"`
	// ShortenedAfter is a window end: in later ones, merge has shortened the long labels of releases up to 0.3.0.
	// It is 0 until it has.
	ShortenedAfter int64 `json:"shortened_after,omitempty"`
}

// CompactCursor is the state of one partition of compact.
type CompactCursor struct {
	Versioned
	Expiry Expiry `json:"expiry,omitzero"`
	// IsSalvaging is true while compact restores the objects that the metadata has forgotten.
	IsSalvaging bool `json:"salvaging,omitempty"`
	// SalvageRevision is, during a salvage, this cursor's revision before the lost writes. No guard in those is lower.
	SalvageRevision meta.Revision `json:"salvage_revision,omitempty"`
	// DetachedWindows holds, during a salvage, the sealed large windows whose rows it takes from unlisted results.
	DetachedWindows []DetachedWindow `json:"detached_windows,omitempty"`
	// AdoptionRevision is 0 unless compact has yet to adopt the trace blocks that store had written in the lost writes.
	// No guard of such a block on a worker, or of a salvaged block, is higher.
	AdoptionRevision meta.Revision `json:"adoption_revision,omitempty"`
	// MinAdoptionRevision is the lower bound of those guards, so the expiry of older blocks still frees disk space.
	MinAdoptionRevision meta.Revision `json:"min_adoption_revision,omitempty"`
}

// ExportCursor is the progress of one partition of an export.
type ExportCursor struct {
	Versioned
	Export ExportPosition `json:"export,omitzero"`
}

// Cursors holds one cursor per partition for each step and each export.
type Cursors struct {
	Decide          []DecideCursor
	Store           []StoreCursor
	Merge           []MergeCursor
	Compact         []CompactCursor
	Join, JoinMerge []JoinCursor
	Exports         map[Kind][]ExportCursor
}

// NewCursors returns the cursors of a cluster that has committed nothing.
func NewCursors(partitionCount int) Cursors {
	cursors := Cursors{
		Decide: make([]DecideCursor, partitionCount), Store: make([]StoreCursor, partitionCount),
		Merge: make([]MergeCursor, partitionCount), Compact: make([]CompactCursor, partitionCount),
		Join: make([]JoinCursor, partitionCount), JoinMerge: make([]JoinCursor, partitionCount),
		Exports: map[Kind][]ExportCursor{},
	}
	for _, kind := range ExportKinds {
		cursors.Exports[kind] = make([]ExportCursor, partitionCount)
	}
	return cursors
}

// ListStep returns the common part of each partition's cursor. step is KindDecide, KindStore or KindMerge.
func (cursors *Cursors) ListStep(step Kind) (common []*StepCursor) {
	if step == KindDecide {
		for index := range cursors.Decide {
			common = append(common, &cursors.Decide[index].StepCursor)
		}
		return common
	}
	for index := range cursors.countConsumers(step) {
		common = append(common, &cursors.GetConsumer(step, index).StepCursor)
	}
	return common
}

func (cursors *Cursors) countConsumers(step Kind) int {
	if step == KindStore {
		return len(cursors.Store)
	}
	return len(cursors.Merge)
}

// GetConsumer returns the common part of a partition's cursor. step is KindStore or KindMerge.
func (cursors *Cursors) GetConsumer(step Kind, partition int) *ConsumerCursor {
	switch step {
	case KindStore:
		return &cursors.Store[partition].ConsumerCursor
	case KindMerge:
		return &cursors.Merge[partition].ConsumerCursor
	default:
		panic(fmt.Sprintf("step is %s, expected %s or %s", step, KindStore, KindMerge))
	}
}

// HasConsumed reports whether the cursor is past output.
func (cursor *ConsumerCursor) HasConsumed(output *Output) bool {
	return output.Revision <= *cursor.selectRevision(output)
}

// Consume moves the cursor past output.
func (cursor *ConsumerCursor) Consume(output *Output) {
	*cursor.selectRevision(output) = output.Revision
}

func (cursor *ConsumerCursor) selectRevision(output *Output) *meta.Revision {
	if output.FromStore {
		return &cursor.StoreRevision
	}
	return &cursor.ReduceRevision
}
