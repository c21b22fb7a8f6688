package query

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/pipeline/store"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// ListWindows returns the cluster windows that start in [start, end), from the cluster's first
// window to the current one, or to the latest that holds a span, in time order.
func (service *Service) ListWindows(ctx context.Context, start, end *int64) ([]api.Window, error) {
	selected, windowSeconds := newTimeRange(start, end), service.environment.Settings.WindowSeconds()
	windowEnds := selected.shift(windowSeconds)
	snapshot, err := service.readSnapshot(state.CollectionResults.SelectPartition(0).SelectTimes(windowEnds.start, windowEnds.end-1)...)
	if err != nil {
		return nil, err
	}
	defer service.objects.PinSnapshot(snapshot.Revision)()
	rejections, err := store.ReadRejections(service.environment.Meta)
	if err != nil {
		return nil, err
	}
	var windows []api.Window
	addWindow := func(windowStart int64, record merge.SealedWindow) {
		window := api.Window{
			WindowStart: windowStart, State: api.StateSealed, Settled: windowStart < snapshot.FindSettledBoundary(), RuleSet: record.RuleSet,
			RejectedSpanCount: rejections.ByWindow[windowStart], Audit: formatAudit(record.Counts), WaitingFor: explainWait(snapshot, windowStart),
		}
		window.MissingCollectors = snapshot.ListMissingCollectors(windowStart, windowStart+windowSeconds)
		if len(window.WaitingFor) > 0 {
			window.State = api.StatePartial
		}
		windows = append(windows, window)
	}
	scan := resultScan{service: service, snapshot: snapshot, only: &rules.Rule{Version: merge.WindowVersion}, windowEnds: windowEnds}
	scan.visit = func(key merge.ResultKey, value []byte) error {
		var record merge.SealedWindow
		err := json.Unmarshal(value, &record)
		addWindow(key.WindowEnd-windowSeconds, record)
		return err
	}
	if err := scan.readSealed(ctx, 0); err != nil {
		return nil, err
	}
	cursor, lastWindow := &snapshot.Cursors.Merge[0], findLastWindow(snapshot)
	for window := max(cursor.SealedBefore, snapshot.Coordinator.FirstWindow); window <= lastWindow; window += windowSeconds {
		if selected.overlaps(window, window) {
			addWindow(window, merge.SealedWindow{RuleSet: snapshot.Schedule.FindNumberForWindow(window), Counts: snapshot.SumAudit(window, cursor.Counts)})
		}
	}
	windows = applyLosses(snapshot, selected, windows)
	// Results objects can overlap in time, because compaction merges the small objects on both sides of a large one.
	slices.SortFunc(windows, func(left, right api.Window) int { return cmp.Compare(left.WindowStart, right.WindowStart) })
	return windows, nil
}

func findLastWindow(snapshot *state.Snapshot) int64 {
	return max(snapshot.Coordinator.ClusterTime, snapshot.Coordinator.Floor, snapshot.FindLastDecidedWindow())
}

func formatAudit(counts state.Counts) api.Audit {
	audit := api.Audit{Unique: counts.Unique, Folded: counts.Folded, Raw: counts.SumRaw(), Duplicate: counts.Duplicate, RawByReason: map[string]uint64{}}
	for reason, count := range counts.Raw {
		if count > 0 {
			audit.RawByReason[traceblock.Reason(reason).String()] = count
		}
	}
	return audit
}

// explainWait returns what a window waits for before it is sealed, or nothing if it is.
func explainWait(snapshot *state.Snapshot, window int64) []string {
	coordinator, windowEnd := &snapshot.Coordinator, window+snapshot.Settings.WindowSeconds()
	switch {
	case snapshot.HasGap(window, windowEnd):
		return []string{gapExplanation}
	case snapshot.HasStreamLoss(window, windowEnd):
		return []string{"nothing: an operator discarded a stream or other data that may have held spans of this window, so it stays partial"}
	case window < snapshot.FindSealedBoundary():
		return nil
	case window >= coordinator.Floor && coordinator.ClusterTime != coordinator.FindConfirmedTime():
		return []string{describeClockStep(coordinator.ClockStep)}
	case window >= coordinator.Floor && coordinator.FloorLag.GetSeconds() > 0:
		return []string{fmt.Sprintf("clock: most requests may be later than before a clock step, so the window accepts spans "+
			"for up to %d s beyond the lateness", coordinator.FloorLag.GetSeconds())}
	case window >= coordinator.Floor:
		closeTime := FormatTime(windowEnd + state.ToSeconds(snapshot.Settings.Lateness))
		return []string{fmt.Sprintf("lateness: the window accepts spans until %s at the earliest", closeTime)}
	case window >= coordinator.FixedBefore:
		return []string{"rules: no rule set has been applied yet"}
	case window >= snapshot.FindReleasedCut().ClosedBefore:
		return explainHold(snapshot)
	case window >= snapshot.FindReducedWatermark().ClosedBefore:
		return append(listLaggingPartitions(snapshot, state.KindDecide, window), listLaggingStreams(snapshot)...)
	}
	for _, step := range []state.Kind{state.KindDecide, state.KindStore, state.KindMerge} {
		if lagging := listLaggingPartitions(snapshot, step, window); len(lagging) > 0 {
			return lagging
		}
	}
	if audit := snapshot.SumAudit(window, snapshot.Cursors.Merge[0].Counts); !audit.IsBalanced() {
		return []string{fmt.Sprintf("audit: unique=%d, but folded=%d raw=%d evaluated=%d", audit.Unique, audit.Folded, audit.SumRaw(), audit.Evaluated)}
	}
	return []string{"merge: an earlier window, or the commit that seals this one"}
}

func explainHold(snapshot *state.Snapshot) []string {
	var reasons []string
	// The floor follows the confirmed time, so windows reach their hold at the usual rate, but late.
	if coordinator := &snapshot.Coordinator; coordinator.ClusterTime > coordinator.FindConfirmedTime() {
		reasons = append(reasons, describeClockStep(coordinator.ClockStep)+", so sealing is that late until requests arrive")
	}
	for _, id := range listOverdueStreams(&snapshot.Coordinator) {
		if stream := snapshot.FindStream(id); stream != nil && !stream.HasFinalPosition() {
			reasons = append(reasons, fmt.Sprintf("stream: %d (owner %s, peer %s) must answer a poll or be closed", id, stream.Owner.ID, stream.Peer.ID))
		}
	}
	return append(reasons, fmt.Sprintf("hold: the window's last spans are held for %s", snapshot.Settings.Hold))
}

func listLaggingStreams(snapshot *state.Snapshot) []string {
	const maxListedStreams = 8
	var reasons []string
	released := snapshot.FindReleasedCut()
	for _, stream := range snapshot.Streams {
		if remainingBytes := released.Positions[stream.ID] - stream.ReducedPosition; remainingBytes > 0 && len(reasons) < maxListedStreams {
			reasons = append(reasons, fmt.Sprintf("reduce: %d bytes of stream %d (owner %s)", remainingBytes, stream.ID, stream.Owner.ID))
		}
	}
	return reasons
}

func listLaggingPartitions(snapshot *state.Snapshot, step state.Kind, window int64) []string {
	var reasons []string
	for partition, cursor := range snapshot.Cursors.ListStep(step) {
		if cursor.ClosedBefore <= window {
			reasons = append(reasons, fmt.Sprintf("%s: partition %d on %s", step, partition, snapshot.Coordinator.FindStepWorker(step, partition)))
		}
	}
	return reasons
}
