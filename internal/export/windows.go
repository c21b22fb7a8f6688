package export

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/spanfold/spanfold/internal/export/counter"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
)

// MaxLead is how far any series may be ahead of an unsent sealed sample of a rule that is not deferred. Prometheus refuses
// a sample that is an hour older than the newest of any series.
const MaxLead = state.MaxExportLead

// minCatchUpFactor is the multiple of real time to which deferred rules can slow the sending of other rules' backlog.
const minCatchUpFactor = 4

// windowEndNames name the gauges whose value is the end of the newest window sent. Their age lets an alert detect a
// stall of the pipeline or of the export. Partition 0 sends them, and no other partition is more than a window behind.
// Deferred rules have largeRuleLagName.
var windowEndNames = map[state.Kind]string{
	state.KindWrite:         "spanfold_sealed_window_end_seconds",
	state.KindWritePartial:  "spanfold_settled_window_end_seconds",
	state.KindWriteCounters: "spanfold_counters_window_end_seconds",
}

// windowSource has one unit for each cluster window: the samples and stale markers at its end.
//
// No partition starts a window before all have committed the previous one. A repeated sample is
// therefore the newest of its series, which Prometheus accepts, even if a new rule version has moved
// the series to another partition. It also keeps a fast partition from leaving a slow one an hour behind.
type windowSource struct {
	*Partition
	// mainKind differs from kind only in a largeSource.
	mainKind state.Kind
	rules    *RuleHistory
	maxAge   time.Duration
	labels   clusterLabels
	// laneWaitDeadline is the uptime until which the window laneWaitEnd may wait for deferred rules.
	laneWaitEnd      int64
	laneWaitDeadline time.Duration
}

// NewResultPartition returns one partition of remote write. kind is any export but state.KindForward.
func NewResultPartition(environment *state.Environment, objects *object.Client, kind state.Kind, index int, destinations Destinations, rules *RuleHistory) *Partition {
	partition := newPartition(environment, objects, kind, index, destinations.Results)
	source := &windowSource{Partition: partition, mainKind: kind, rules: rules, maxAge: destinations.MaxResultAge}
	if source.labels.external = destinations.ExternalLabels; kind == state.KindWrite && len(source.labels.external) > 0 {
		partition.externalLabels = labels.New(source.labels.external...).String()
	}
	partition.source = source
	if kind == state.KindWriteCounters {
		partition.source = &counterSource{source, counter.DivideLimit(destinations.MaxCounterSeries, environment.Settings.CountMergePartitions())}
	}
	for mainKind, largeKind := range largeKinds {
		if kind == largeKind {
			source.mainKind, partition.source = mainKind, largeSource{windowSource: source}
			partition.lanes = &laneSet{template: source, lanes: map[string]*runningLane{}}
		}
	}
	return partition
}

// findSlowestWindowEnd returns the end of the oldest window that a partition has not sent, or math.MaxInt64 without cursors.
func findSlowestWindowEnd(snapshot *state.Snapshot, kind state.Kind) int64 {
	slowest := int64(math.MaxInt64)
	for index := range snapshot.Cursors.Exports[kind] {
		if cursor := &snapshot.Cursors.Exports[kind][index]; cursor.Revision != 0 {
			slowest = min(slowest, cursor.Export.Sequence)
		}
	}
	return slowest
}

// findLastWindowEnd returns the end of the newest window that may be sent.
func (source *windowSource) findLastWindowEnd(snapshot *state.Snapshot) int64 {
	lastEnd := snapshot.FindSealedBoundary()
	sentBefore := lastEnd
	if source.kind == state.KindWritePartial || source.kind == state.KindWriteCounters {
		lastEnd = min(findPartialBoundary(snapshot), snapshot.Coordinator.FixedBefore)
		sentBefore = min(sentBefore, findSlowestWindowEnd(snapshot, state.KindWrite))
	}
	return min(lastEnd, snapshot.Settings.AlignToWindow(sentBefore+state.ToSeconds(MaxLead)))
}

func (source *windowSource) findStart(snapshot *state.Snapshot) (state.ExportPosition, bool) {
	windowEnd := min(snapshot.FindSealedBoundary()+snapshot.Settings.WindowSeconds(), findSlowestWindowEnd(snapshot, source.kind))
	return state.ExportPosition{Sequence: windowEnd}, true
}

func (source *windowSource) findExpiryAge(retention state.Retention) time.Duration {
	return min(retention.ResultRetention, cmp.Or(source.maxAge, retention.ResultRetention))
}

// findLastExpiredEnd returns the end of the newest window that exceeds maxAge or that any partition has deleted.
func (source *windowSource) findLastExpiredEnd(snapshot *state.Snapshot) (windowEnd int64) {
	if source.maxAge > 0 { // The floor is the clock, because a brief clock step does not move it.
		now := snapshot.Coordinator.Floor + state.ToSeconds(snapshot.Settings.Lateness)
		if snapshot.Coordinator.SettingsChange != nil { // The floor does not move back for a longer lateness.
			now = min(now, snapshot.Coordinator.ClusterTime)
		}
		windowEnd = snapshot.Settings.AlignToWindow(max(now-state.ToSeconds(source.maxAge)-1, 0))
	}
	return max(windowEnd, snapshot.FindLastExpiredWindowEnd())
}

func (source *windowSource) isDue(snapshot *state.Snapshot) bool {
	return source.getCursor(snapshot).Export.Sequence <= min(source.findLastWindowEnd(snapshot), findSlowestWindowEnd(snapshot, source.kind))
}

func (source *windowSource) listRanges() []meta.Range {
	ranges := []meta.Range{
		state.ScheduleRecord.Range(), state.KindMerge.Range(), state.KindLarge.Range(), state.KindCompact.Range(),
		state.KindJoinMerge.Range(),
	}
	kinds := []state.Kind{state.KindWrite, state.KindWriteLarge, state.KindWriteCounters}
	if source.mainKind == state.KindWritePartial {
		ranges = append(ranges, state.CollectionRuns.Range(), state.CollectionProvisional.Range())
		kinds = append(kinds, state.KindWritePartial, state.KindWritePartialLarge)
	}
	for _, kind := range kinds {
		if kind != source.kind {
			ranges = append(ranges, kind.Range())
		}
	}
	return ranges
}

// newWindowUnit returns a unit without items. It skips the windows up to skippedEnd, if windowEnd is among them.
func newWindowUnit(snapshot *state.Snapshot, windowEnd, lastWindowEnd, skippedEnd int64) *unit {
	windowSeconds := snapshot.Settings.WindowSeconds()
	next := &unit{
		sequence: windowEnd, nextSequence: windowEnd + windowSeconds, lagSeconds: lastWindowEnd - windowEnd,
		visitItems: visitNoItems,
	}
	if skippedEnd = min(skippedEnd, lastWindowEnd); windowEnd <= skippedEnd {
		next.nextSequence, next.skippedWindowCount = skippedEnd+windowSeconds, (skippedEnd-windowEnd)/windowSeconds+1
	}
	return next
}

func (source *windowSource) findUnit(snapshot *state.Snapshot) (*unit, error) {
	windowEnd, lastWindowEnd := source.getCursor(snapshot).Export.Sequence, source.findLastWindowEnd(snapshot)
	if windowEnd > lastWindowEnd {
		return nil, nil
	}
	if !source.isDue(snapshot) {
		return nil, errAwaitsPartitions
	}
	next := newWindowUnit(snapshot, windowEnd, lastWindowEnd, source.findLastExpiredEnd(snapshot))
	if next.skippedWindowCount > 0 {
		return next, nil
	}
	source.recordDueUnit(next, source.environment.Scheduler.Uptime()) // The lag also grows while loadWindow fails.
	if source.awaitsLanes(snapshot, next) {
		return nil, errAwaitsPartitions
	}
	loaded, err := source.rules.loadRules(snapshot, windowEnd)
	if err != nil {
		return nil, err
	}
	// The record precedes the reads of loadWindow, because a commit of the coordinator during them would make it conflict.
	if next.incomplete = source.planIncompleteRecord(snapshot, loaded); next.incomplete != nil {
		next.nextSequence = windowEnd
		return next, nil
	}
	if snapshot, loaded, err = source.loadWindow(snapshot, windowEnd); err != nil {
		return nil, err
	}
	if next.deferredRules = source.planDeferredRules(snapshot, loaded); next.deferredRules != nil {
		next.nextSequence = windowEnd
		return next, nil
	}
	next.visitItems = func(visit itemVisitor) error {
		deferredRules := source.listDeferredRules(snapshot, windowEnd)
		isOmitted := func(rule ruleVersion) bool { // With an AfterItemID, the cursor may be within the rule.
			deferred, isDeferred := deferredRules[rule.Name]
			return isDeferred && deferred.AfterItemID == 0
		}
		if err := source.visitRules(snapshot, loaded, isOmitted, visit); err != nil || source.index != 0 {
			return err
		}
		return source.visitGauges(snapshot, windowEnd, visit)
	}
	return next, nil
}

// awaitsLanes delays each window of a backlog that is MaxLead ahead of a deferred rule or of the counters. After an
// outage, the other rules would otherwise overtake it at once, and make its samples too old for the receiver. The newest window never waits.
func (source *windowSource) awaitsLanes(snapshot *state.Snapshot, next *unit) bool {
	now := source.environment.Scheduler.Uptime()
	if source.laneWaitEnd != next.sequence {
		source.laneWaitEnd, source.laneWaitDeadline = next.sequence, now+snapshot.Settings.Window/minCatchUpFactor
	}
	return next.lagSeconds > 0 && now < source.laneWaitDeadline &&
		next.sequence-state.ToSeconds(MaxLead) > min(findOldestDeferredEnd(snapshot, state.KindWrite, anyRule), findUnsentCounterEnd(snapshot))
}

// loadWindow returns the window's rules, and snapshot with the catalog entries that hold their rows.
func (source *windowSource) loadWindow(
	snapshot *state.Snapshot, windowEnd int64,
) (*state.Snapshot, *windowRules, error) {
	loaded, err := source.rules.loadRules(snapshot, windowEnd)
	if err != nil {
		return nil, nil, err
	}
	firstWindowEnd := windowEnd // Stale markers derive from each rule's previous window.
	for _, rule := range loaded.versions {
		firstWindowEnd = min(firstWindowEnd, windowEnd-rule.IntervalSeconds)
	}
	store := source.environment.Meta
	snapshot, err = snapshot.ReadObjectsByTime(store, state.CollectionResults, firstWindowEnd, windowEnd)
	if err != nil {
		return nil, nil, err
	}
	isSelected := func(window *state.LargeWindow) bool { return firstWindowEnd <= window.End && window.End <= windowEnd }
	snapshot, err = snapshot.ReadShards(store, isSelected)
	return snapshot, loaded, err
}

func (source *windowSource) getNameSuffix() string {
	if source.mainKind == state.KindWritePartial {
		return partialSuffix
	}
	return ""
}

func (source *windowSource) visitRules(
	snapshot *state.Snapshot, loaded *windowRules, isOmitted func(ruleVersion) bool, visit itemVisitor,
) error {
	encoder, err := source.newEncoder(loaded.windowEnd, visit)
	if err != nil {
		return err
	}
	selected := *loaded
	selected.versions = slices.DeleteFunc(slices.Clone(loaded.versions), isOmitted)
	scan := windowScan{
		objects: source.objects, snapshot: snapshot, rules: &selected, partition: source.index,
		nameSuffix: source.getNameSuffix(), encoder: encoder,
		rowsByEnd:  map[int64]*windowRows{},
		isWithheld: func(rule ruleVersion) bool { return source.isRuleWithheld(snapshot, rule, loaded.windowEnd) },
	}
	return scan.visitSeries()
}

func (source *windowSource) visitGauges(snapshot *state.Snapshot, windowEnd int64, visit itemVisitor) error {
	encoder, err := source.newEncoder(windowEnd, visit)
	if err != nil {
		return err
	}
	if source.kind == state.KindWritePartial {
		missingCount := int64(findIncompleteRecord(snapshot, windowEnd).MissingCollectorCount)
		if err := encoder.encodeClusterGauge(missingCollectorsName, missingCount); err != nil {
			return err
		}
	}
	if deferredEnd := findOldestDeferredEnd(snapshot, source.kind, anyRule); deferredEnd < windowEnd {
		name := largeRuleLagName + source.getNameSuffix()
		if err := encoder.encodeClusterGauge(name, windowEnd-deferredEnd); err != nil {
			return err
		}
	}
	return encoder.encodeClusterGauge(windowEndNames[source.kind], windowEnd)
}
