package compact

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/traceblock"
)

var errNoSpaceForAdoption = errors.New("a worker's disk is nearly full")

// adoption follows a salvage. It lists the spans that store had written only in the writes that the metadata has lost.
// Unlike the salvage it delays no other task, because it depends on them: the remaining streams and the clients'
// retries may store the same spans again, so it copies from an orphan only once store has closed its windows.
//
// The salvage could not wait for that, so the adoption also removes the repeated spans from the salvaged blocks.
//
// Decide has not counted the adopted spans, and no rule is evaluated over them. Each admitted one is in a window of a
// LossOfMetadata, so no trace that has one is complete.
type adoption struct {
	salvage
	// losses holds those with the cause LossOfMetadata. All their windows are in [firstWindow, endWindow).
	losses                 state.Snapshot
	firstWindow, endWindow int64
	// relatives are the partitions that may have stored the same spans again. snapshot lists their blocks too.
	relatives []int
}

// adoptionProgress is what one worker remembers between its passes. Another worker only repeats the reads.
type adoptionProgress struct {
	// replayRevision, unless 0, is a revision at which every stream from before the loss had been reduced.
	replayRevision meta.Revision
	isExamined     map[string]bool // By the orphan's name.
}

// hasReplayEnded reports whether store has consumed all that remained of the input from before the loss.
func (progress *adoptionProgress) hasReplayEnded(snapshot *state.Snapshot, partition int) bool {
	precedesLoss := func(stream *state.Stream) bool { return stream.IsSalvaged }
	if snapshot.MayLackWritesAfter(snapshot.Coordinator.Revision) || snapshot.DiscardRevision != 0 ||
		slices.ContainsFunc(snapshot.Streams, precedesLoss) {
		return false
	}
	if progress.replayRevision == 0 {
		progress.replayRevision, progress.isExamined = snapshot.Revision, map[string]bool{}
	}
	return !slices.ContainsFunc(snapshot.Outputs, func(output *state.Output) bool {
		isAwaited := func(relative int) bool { return !snapshot.Cursors.Store[relative].HasConsumed(output) }
		return !output.FromStore && output.Revision <= progress.replayRevision &&
			slices.ContainsFunc(snapshot.Settings.GetLayout().ListRelatives(partition), isAwaited)
	})
}

// advanceAdoption examines orphans for up to about checkInterval, and ends the adoption once none is left.
// An orphan or a source of orphans that fails does not delay the others.
func (partition *Partition) advanceAdoption(snapshot *state.Snapshot) (hasMoreWork bool, failure error) {
	cursor := snapshot.Cursors.Compact[partition.index]
	if cursor.AdoptionRevision == 0 || snapshot.HasUnforkedPartition() || !partition.adoption.hasReplayEnded(snapshot, partition.index) {
		return false, nil
	}
	run := &adoption{salvage: salvage{Partition: partition, cursor: cursor}, firstWindow: math.MaxInt64}
	run.collection = state.CollectionBlocks.SelectPartition(partition.index)
	run.relatives = snapshot.Settings.GetLayout().ListRelatives(partition.index)
	if err := run.readBlocks(); err != nil {
		return false, err
	}
	for _, loss := range run.snapshot.Losses {
		if loss.Cause == state.LossOfMetadata {
			run.losses.AddLoss(loss)
			run.firstWindow, run.endWindow = min(run.firstWindow, loss.Start), max(run.endWindow, loss.End)
		}
	}
	deadline := partition.environment.Scheduler.Uptime() + checkInterval
	orphans, failure := run.listOrphans()
	isFinished := failure == nil
	isSalvaged := func(block *state.Object) bool { return awaitsDeduplication(snapshot, partition.index, block) }
	for _, orphan := range append(selectBlocks(run.snapshot.ListObjects(run.collection), isSalvaged), orphans...) {
		if partition.adoption.isExamined[orphan.Name] {
			continue
		}
		isExamined, err := run.adoptBlock(orphan)
		if errors.Is(err, meta.ErrConflict) {
			return false, err
		} else if err != nil {
			failure = cmp.Or(failure, wrapOrphanError(orphan, err))
		}
		partition.adoption.isExamined[orphan.Name], isFinished = isExamined, isFinished && isExamined
		if isExamined && partition.environment.Scheduler.Uptime() > deadline {
			return true, failure
		}
	}
	if !isFinished {
		return false, failure
	}
	run.cursor.MinAdoptionRevision, run.cursor.AdoptionRevision = 0, 0
	return false, run.commitCursor()
}

// awaitsDeduplication reports whether stored is a salvaged block that the adoption may still replace.
func awaitsDeduplication(snapshot *state.Snapshot, partition int, stored *state.Object) bool {
	return snapshot.Cursors.Compact[partition].AdoptionRevision != 0 &&
		isWrittenAfterLoss(snapshot, stored) && snapshot.MayAdoptBlock(stored.Name)
}

func (run *adoption) readBlocks() error {
	snapshot, err := run.environment.NewReader().ReadAll(state.CollectionBlocks.SelectRanges(run.relatives, state.Collection.Range)...)
	if err == nil {
		run.snapshot = snapshot
	}
	return err
}

// listOrphans returns the unlisted blocks on the workers, and then those in the bucket. With an error it returns some.
func (run *adoption) listOrphans() ([]*state.Object, error) {
	inventory := object.FetchPartitionInventory(run.environment, run.snapshot, state.CollectionBlocks, run.index)
	orphans := slices.DeleteFunc(inventory.ListUnlisted(run.snapshot), func(stored *state.Object) bool {
		return !run.snapshot.MayAdoptBlock(stored.Name)
	})
	origins, err := object.FetchOrigins(run.environment, run.snapshot)
	if err != nil {
		return orphans, err
	}
	bucket, err := run.objects.FetchBucketInventory(run.collection, nil, origins)
	if err == nil {
		var forgotten []*state.Object
		forgotten, err = run.objects.FetchForgottenUploads(run.index, run.snapshot.Settings.PartitionCount, origins)
		bucket.Uploaded = append(bucket.Uploaded, forgotten...)
	}
	cutoff := max(run.firstWindow, listPolicies(run.snapshot)[0].findCutoff())
	for _, stored := range bucket.Uploaded {
		if stored.MaxTime >= cutoff && run.snapshot.FindObject(stored.Name) == nil && !origins.IsFromCopy(stored) {
			orphans = append(orphans, stored)
		}
	}
	return orphans, cmp.Or(inventory.Failure, err)
}

// adoptBlock lists the spans of orphan that no other listed block has, unless store may still write some of them.
// If orphan is a salvaged block, which has a Key, they replace it.
func (run *adoption) adoptBlock(orphan *state.Object) (isExamined bool, err error) {
	storeCursor := &run.snapshot.Cursors.Store[run.index]
	guard, _ := state.ParseObjectGuard(orphan.Name)
	if guard == (state.Guard{Record: state.KindStore.FormatName(run.index), Revision: storeCursor.Revision}) {
		return false, nil
	}
	table, err := run.openOrphan(orphan)
	if err != nil {
		return false, err
	}
	bounds := traceblock.GetWindowBounds(table)
	if min(bounds.Last, run.endWindow-1) >= run.snapshot.FindStoredWatermark(run.relatives).ClosedBefore {
		return false, nil
	}
	spans, err := run.selectNewSpans(orphan, table, bounds)
	if err != nil {
		return false, err
	}
	contents := run.describeNewSpans(orphan, spans)
	isSalvaged := orphan.Key != ""
	if (isSalvaged && contents.SpanCount == int64(len(spans))) || (!isSalvaged && contents.SpanCount == 0) {
		return true, nil
	}
	if err := run.commitUnlistedSpans(orphan, table, spans, contents); err != nil {
		return false, err
	}
	run.environment.Logger.Info("adopted spans that were stored after the end of the metadata's log",
		"object", orphan.Name, "span_count", contents.SpanCount)
	if !isSalvaged && !orphan.IsUploaded() { // Otherwise the disks would need space for all orphans and their copies.
		run.discardOrphan(orphan)
	}
	if err := run.readBlocks(); err != nil { // The next orphan must not be compared with an outdated catalog.
		return false, fmt.Errorf("%w: %w", meta.ErrConflict, err)
	}
	return true, nil
}

func (run *adoption) openOrphan(orphan *state.Object) (table *sortedtable.Reader, err error) {
	if orphan.Key != "" {
		return run.openTable(orphan)
	}
	if orphan.IsUploaded() && hasNearlyFullDisk(run.snapshot) { // The copies must wait for their own uploads.
		return nil, errNoSpaceForAdoption
	}
	if orphan.Size, err = run.objects.MeasureObject(run.snapshot, orphan); err != nil {
		return nil, err
	}
	return run.openTable(orphan)
}

func hasNearlyFullDisk(snapshot *state.Snapshot) bool {
	for _, disk := range snapshot.Coordinator.Disks {
		if disk.IsNearlyFull || disk.IsFull {
			return true
		}
	}
	return false
}

func (run *adoption) discardOrphan(orphan *state.Object) {
	var holders []state.Process
	for _, id := range orphan.Holders {
		if node := run.snapshot.FindNode(id); node != nil {
			holders = append(holders, node.Process)
		}
	}
	run.objects.Discard(orphan.Name, holders)
}

// selectNewSpans returns the spans of an orphan, with isListed set in those that must not be adopted.
func (run *adoption) selectNewSpans(
	orphan *state.Object, table *sortedtable.Reader, bounds traceblock.WindowBounds,
) ([]spanKey, error) {
	spans, err := readSpanKeys(table)
	if err != nil {
		return nil, err
	}
	for index, span := range spans {
		spans[index].isListed = orphan.Key == "" && !span.isRejected() && !run.losses.HasStreamLoss(span.window, span.window+1)
	}
	hasRejectedSpan := slices.ContainsFunc(spans, spanKey.isRejected)
	return spans, run.markListedSpans(spans, bounds, selectBlocks(run.snapshot.Objects, func(block *state.Object) bool {
		mayHaveRejectedSpan := !block.HasOnlyKeptTraces || mayHaveOnlyRejectedSpans(block)
		return block.Name != orphan.Name && (mayHaveWindows(block, bounds) || (hasRejectedSpan && mayHaveRejectedSpan))
	}))
}

// describeNewSpans leaves ForwardSequence 0, because the lost writes include the forwarding of those spans.
func (run *adoption) describeNewSpans(orphan *state.Object, spans []spanKey) state.Contents {
	if contents := orphan.Contents; orphan.Key != "" {
		includeUnlistedSpans(&contents, spans)
		contents.HasOnlyKeptTraces = orphan.HasOnlyKeptTraces
		return contents
	}
	settings, storageTime := run.snapshot.Settings, run.snapshot.Coordinator.FindStorageTime()
	contents := state.Contents{FirstWindow: storageTime}
	includeUnlistedSpans(&contents, spans)
	if orphan.IsUploaded() { // Its single spans have outlived the span retention, so their traces were kept.
		storageTime, contents.HasOnlyKeptTraces = min(storageTime, orphan.MaxTime), true
	} else if contents.LastWindow > 1 {
		highest := settings.GetChange().Highest
		storageTime = min(storageTime, contents.LastWindow+state.ToSeconds(settings.Window+highest.Lateness+highest.Hold))
	}
	contents.FirstWindow = min(contents.FirstWindow, storageTime)
	contents.MinTime, contents.MaxTime = contents.FirstWindow, storageTime
	return contents
}
