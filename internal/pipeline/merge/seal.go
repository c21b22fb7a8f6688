package merge

import (
	"slices"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
)

const (
	// One commit seals at most maxSealedWindows windows, of which at most maxSealedDataWindows hold spans.
	maxSealedWindows     = 10000
	maxSealedDataWindows = 64
	// overdueSlack exceeds the normal time from a release to the seal.
	overdueSlack          = 10 * state.Tick
	maxResultsObjectBytes = 128 << 20
)

// findOverdueBoundary returns the end of the windows that would have sealed by now without a fault.
// An outage delays their closing cut, but they need not wait for its hold as well: once decide's
// count is final, a balanced audit proves that all their spans have been held, stored and merged.
func findOverdueBoundary(snapshot *state.Snapshot) int64 {
	settings := snapshot.Settings
	sealingDelay := settings.Lateness + settings.Hold + settings.FlushInterval + overdueSlack
	return settings.AlignToWindow(snapshot.Coordinator.ClusterTime - state.ToSeconds(sealingDelay))
}

// findSealingLimit returns the end of the windows that may seal if their audits balance.
func findSealingLimit(snapshot *state.Snapshot, cursor *state.MergeCursor) int64 {
	countedBefore := snapshot.FindWatermark(state.KindDecide).ClosedBefore // The unique counts are final.
	fixedBefore := snapshot.Coordinator.FixedBefore                        // The rule versions are final.
	dueBefore := max(cursor.ClosedBefore, findOverdueBoundary(snapshot))
	return min(countedBefore, fixedBefore, dueBefore)
}

// findSealableBoundary returns the end of the consecutive windows from boundary on that are closed,
// whose input is all committed, and whose audit balances.
func findSealableBoundary(snapshot *state.Snapshot, cursor *state.MergeCursor, boundary int64) int64 {
	windowSeconds := snapshot.Settings.WindowSeconds()
	if failpoint.HasDefect(failpoint.EarlySeal) {
		return max(boundary, snapshot.Settings.AlignToWindow(cursor.GetProgress().CoveredTime))
	}
	limit := min(findSealingLimit(snapshot, cursor), boundary+maxSealedWindows*windowSeconds)
	for dataWindowCount := 0; boundary < limit && dataWindowCount < maxSealedDataWindows; boundary += windowSeconds {
		audit := snapshot.SumAudit(boundary, cursor.Counts)
		// After a loss the audit cannot balance. The results are written, and queries label them partial.
		isMerged := boundary < cursor.ClosedBefore
		isLossFinal := isMerged && snapshot.HasStreamLoss(boundary, boundary+windowSeconds) &&
			!awaitsDeferredSpans(snapshot, cursor, boundary)
		if !audit.IsBalanced() && !isLossFinal {
			break
		}
		if audit.Unique > 0 {
			dataWindowCount++
		}
	}
	return boundary
}

// awaitsDeferredSpans reports whether cursor may lack the residuals of a window's deferred spans. The watermarks do not
// cover those that store has saved for a later commit.
func awaitsDeferredSpans(snapshot *state.Snapshot, cursor *state.MergeCursor, window int64) bool {
	isAwaited := func(output *state.Output) bool {
		return output.FromStore && output.Counts[window] != nil && !cursor.HasConsumed(output)
	}
	return snapshot.FindFirstWaitingWindow() <= window || slices.ContainsFunc(snapshot.Outputs, isAwaited)
}

// addOutages stores the outages of the windows that the batch seals, in the same commit. The coordinator
// lists an outage until then, so each snapshot has it in at least one of the two records.
func (partition *Partition) addOutages(batch *cursorBatch, snapshot *state.Snapshot, previousBoundary int64) error {
	sealed := snapshot.Coordinator.Interruptions.ListOutagesBefore(batch.Cursor.SealedBefore)
	isNew := func(outage state.Interruption) bool { return outage.End >= previousBoundary }
	if partition.Partition != 0 || !slices.ContainsFunc(sealed, isNew) {
		return nil
	}
	outages, err := state.ReadSealedOutages(partition.Environment.Meta)
	if err != nil {
		return err
	}
	for _, outage := range sealed {
		outages.Add(outage)
	}
	expiredBoundary := snapshot.FindLastExpiredWindowEnd()
	outages = slices.DeleteFunc(outages, func(outage state.Interruption) bool { return outage.End < expiredBoundary })
	outages.LimitCount(state.MaxSealedOutageCount)
	batch.Put(state.OutagesKey, outages)
	return nil
}

// addResults writes the final rows of the rule windows that end in (previousBoundary, SealedBefore].
func (partition *Partition) addResults(batch *cursorBatch, snapshot *state.Snapshot, runs runsByEnd, previousBoundary int64) error {
	windowSeconds, sealedBefore := snapshot.Settings.WindowSeconds(), batch.Cursor.SealedBefore
	if sealedBefore == previousBoundary {
		return nil
	}
	if err := partition.rules.Load(snapshot.Schedule.Activations); err != nil {
		return err
	}
	if err := partition.addOutages(batch, snapshot, previousBoundary); err != nil {
		return err
	}
	versions, writer := partition.rules.IndexVersions(), NewResultsWriter()
	var inputs []sortedtable.Iterator
	for window := previousBoundary; window < sealedBefore; window += windowSeconds {
		windowEnd := window + windowSeconds
		if partition.Partition == 0 {
			record := SealedWindow{RuleSet: snapshot.Schedule.FindNumberForWindow(window), Counts: snapshot.SumAudit(window, batch.Cursor.Counts)}
			writer.Add(ResultKey{Version: WindowVersion, WindowEnd: windowEnd}.AppendEncoded(nil), state.Encode(record))
		}
		if merge, hasRuns := runs[windowEnd]; hasRuns {
			finalized := FinalizeRuns(merge.scanTables(merge.keys), windowEnd, versions)
			inputs = append(inputs, OmitLongLabels(finalized, snapshot, partition.Partition, windowEnd))
		}
	}
	contents := state.Contents{MinTime: previousBoundary + windowSeconds, MaxTime: sealedBefore}
	contents.RecordSeal(&snapshot.Coordinator)
	return AddResultRows(batch.Attempt, state.CollectionResults.SelectPartition(partition.Partition), writer, sortedtable.Merge(inputs), contents)
}

// AddResultRows writes what writer has, and then rows, as results objects with the given contents.
func AddResultRows(
	attempt *task.Attempt, collection state.Collection, writer *sortedtable.Writer, rows sortedtable.Iterator, contents state.Contents,
) error {
	for hasRow := rows.Next(); hasRow || writer.RowCount() > 0; {
		for ; hasRow && writer.Size() < maxResultsObjectBytes; hasRow = rows.Next() {
			writer.Add(rows.Key(), rows.Value())
		}
		contents.RowDigest = writer.RowDigest()
		if _, err := attempt.AddObject(collection, writer.Finish(), contents); err != nil {
			return err
		}
	}
	return rows.Err()
}
