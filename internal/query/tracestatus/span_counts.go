package tracestatus

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/state"
)

// readForgottenCounts sets the counts of probes. Its catalog is newer than the one that has matched them.
func (checker *Checker) readForgottenCounts(layout state.Layout, partition int, probes []*probe) (err error) {
	if len(probes) == 0 {
		return nil
	}
	defer func() {
		for _, current := range probes {
			if err != nil {
				current.counts = nil
				current.hasFailed.Store(true)
			}
		}
	}()
	catalog, err := checker.environment.NewReader().ReadLineageObjects(state.CollectionCounts, layout, partition, state.Collection.Range)
	if err != nil {
		return fmt.Errorf("list the span counts of partition %d: %w", partition, err)
	}
	defer checker.objects.PinSnapshot(catalog.Revision)()
	for _, stored := range catalog.Objects {
		for _, current := range probes {
			if err := checker.searchCounts(stored, current); err != nil {
				return fmt.Errorf("search object %s of the span counts: %w", stored.Name, err)
			}
		}
	}
	return nil
}

func (checker *Checker) searchCounts(stored *state.Object, current *probe) error {
	if !current.needsObject(stored) || !stored.Fingerprints.ContainsValue(current.fingerprint) {
		return nil
	}
	table, err := checker.objects.OpenTableForLookup(stored, stored.SelectWhole())
	if err != nil {
		return err
	}
	counts, err := decide.FindForgottenCounts(table, current.hash)
	current.counts = append(current.counts, counts...)
	return err
}

// addForgottenCounts adds counts to the summary, and reports whether that has changed it.
func (evidence *Evidence) addForgottenCounts(
	snapshot *state.Snapshot, view *state.View, counts []decide.ForgottenCount,
) bool {
	summary := *evidence.summary
	// The trace may have left memory since the summary, and restores into other partition counts can duplicate a row.
	isCounted := map[int64]bool{summary.FirstSeen: true}
	for _, count := range counts {
		if !isCounted[count.FirstSeen] {
			isCounted[count.FirstSeen] = true
			summary.FirstSeen, summary.SpanCount = min(summary.FirstSeen, count.FirstSeen), summary.SpanCount+count.SpanCount
		}
	}
	if summary.SpanCount == evidence.summary.SpanCount {
		return false
	}
	isLater := func(loss *state.Loss) bool { return summary.FirstSeen < loss.End }
	hasLoss := slices.ContainsFunc(snapshot.Losses, isLater) || slices.ContainsFunc(snapshot.BlockLosses, isLater)
	mayLackHistory := hasLoss || summary.FirstSeen < max(view.ExpiredBefore, summary.IndexedSince)
	if summary.LastCut == 0 && mayLackHistory {
		return false
	}
	summary.LastCut = cmp.Or(summary.LastCut, decide.RestoredCut) // Any stored cut serves for a forgotten trace.
	evidence.summary, evidence.HasForgottenCounts, evidence.mayLackHistory = &summary, true, mayLackHistory
	return true
}
