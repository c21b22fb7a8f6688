package export

import (
	"cmp"
	"math"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
)

// MaxPartialLead is how far the partial series may be ahead of the sealed ones. Prometheus refuses
// a sample that is an hour older than the newest of any series.
const MaxPartialLead = 50 * time.Minute

// windowEndNames name the gauges whose value is the end of the newest window sent. Their age lets an alert detect a
// stall of the pipeline or of the export. Partition 0 sends them, and no other partition is more than a window behind.
var windowEndNames = map[state.Kind]string{
	state.KindWrite:        "spanfold_sealed_window_end_seconds",
	state.KindWritePartial: "spanfold_settled_window_end_seconds",
}

// windowSource has one unit for each cluster window: the samples and stale markers at its end.
//
// No partition starts a window before all have committed the previous one. A repeated sample is
// therefore the newest of its series, which Prometheus accepts, even if a new rule version has moved
// the series to another partition. It also keeps a fast partition from leaving a slow one an hour behind.
type windowSource struct {
	*Partition
	rules  *RuleHistory
	maxAge time.Duration
	// metadataID is read at its first use.
	metadataID string
}

// NewResultPartition returns one partition of remote write. kind is state.KindWrite or state.KindWritePartial.
func NewResultPartition(environment *state.Environment, objects *object.Client, kind state.Kind, index int, destinations Destinations, rules *RuleHistory) *Partition {
	partition := newPartition(environment, objects, kind, index, destinations.Results)
	partition.source = &windowSource{Partition: partition, rules: rules, maxAge: destinations.MaxResultAge}
	return partition
}

// findSlowestWindowEnd returns the end of the oldest window that a partition has not sent, or math.MaxInt64 without cursors.
func findSlowestWindowEnd(snapshot *state.Snapshot, kind state.Kind) int64 {
	slowest := int64(math.MaxInt64)
	for index := range snapshot.Cursors[kind] {
		if cursor := &snapshot.Cursors[kind][index]; cursor.Revision != 0 {
			slowest = min(slowest, cursor.Export.Sequence)
		}
	}
	return slowest
}

// findLastWindowEnd returns the end of the newest window that may be sent.
func (source *windowSource) findLastWindowEnd(snapshot *state.Snapshot) int64 {
	sealedBefore := snapshot.FindSealedBoundary()
	if source.kind == state.KindWrite {
		return sealedBefore
	}
	sentBefore := min(findSlowestWindowEnd(snapshot, state.KindWrite), sealedBefore)
	return min(snapshot.FindSettledBoundary(), snapshot.Coordinator.FixedBefore, snapshot.Settings.AlignToWindow(sentBefore+state.ToSeconds(MaxPartialLead)))
}

func (source *windowSource) findStart(snapshot *state.Snapshot) int64 {
	return min(snapshot.FindSealedBoundary()+snapshot.Settings.WindowSeconds(), findSlowestWindowEnd(snapshot, source.kind))
}

func (source *windowSource) findExpiryAge(retention state.Retention) time.Duration {
	return min(retention.ResultRetention, cmp.Or(source.maxAge, retention.ResultRetention))
}

// findLastExpiredEnd returns the end of the newest window that exceeds maxAge or that any partition has deleted.
func (source *windowSource) findLastExpiredEnd(snapshot *state.Snapshot) (windowEnd int64) {
	if source.maxAge > 0 { // The floor is the clock, because a brief clock step does not move it.
		windowEnd = snapshot.Settings.AlignToWindow(max(snapshot.Coordinator.Floor-state.ToSeconds(source.maxAge-snapshot.Settings.Lateness)-1, 0))
	}
	return max(windowEnd, snapshot.FindLastExpiredWindowEnd())
}

func (source *windowSource) isDue(snapshot *state.Snapshot) bool {
	return source.getCursor(snapshot).Export.Sequence <= min(source.findLastWindowEnd(snapshot), findSlowestWindowEnd(snapshot, source.kind))
}

func (source *windowSource) listRanges() []meta.Range {
	ranges := []meta.Range{
		state.ScheduleRecord.Range(), state.KindMerge.Range(), state.KindLarge.Range(), state.KindCompact.Range(),
	}
	if source.kind == state.KindWritePartial {
		ranges = append(ranges, state.KindWrite.Range(), state.CollectionRuns.Range())
	}
	return ranges
}

func (source *windowSource) findUnit(snapshot *state.Snapshot) (*unit, error) {
	windowEnd, lastWindowEnd := source.getCursor(snapshot).Export.Sequence, source.findLastWindowEnd(snapshot)
	if windowEnd > lastWindowEnd {
		return nil, nil
	}
	if !source.isDue(snapshot) {
		return nil, errAwaitsPartitions
	}
	windowSeconds := snapshot.Settings.WindowSeconds()
	if skippedEnd := min(source.findLastExpiredEnd(snapshot), lastWindowEnd); windowEnd <= skippedEnd {
		return &unit{
			sequence: windowEnd, nextSequence: skippedEnd + windowSeconds, lagSeconds: lastWindowEnd - windowEnd,
			skippedWindowCount: (skippedEnd-windowEnd)/windowSeconds + 1, visitItems: visitNoItems,
		}, nil
	}
	if count := source.findUnrecordedMissingCount(snapshot); count > 0 {
		return &unit{
			sequence: windowEnd, nextSequence: windowEnd, lagSeconds: lastWindowEnd - windowEnd,
			incomplete: state.IncompleteWindow{End: windowEnd, MissingCollectorCount: count}, visitItems: visitNoItems,
		}, nil
	}
	return &unit{
		sequence: windowEnd, nextSequence: windowEnd + windowSeconds, lagSeconds: lastWindowEnd - windowEnd,
		visitItems: func(visit itemVisitor) error { return source.visitWindow(snapshot, windowEnd, visit) },
	}, nil
}

func visitNoItems(itemVisitor) error { return nil }

func (source *windowSource) visitWindow(snapshot *state.Snapshot, windowEnd int64, visit itemVisitor) error {
	loaded, err := source.rules.loadRules(snapshot, windowEnd)
	if err != nil {
		return err
	}
	firstWindowEnd := windowEnd // Stale markers derive from each rule's previous window.
	for _, rule := range loaded.versions {
		firstWindowEnd = min(firstWindowEnd, windowEnd-rule.IntervalSeconds)
	}
	if snapshot, err = snapshot.ReadObjectsByTime(source.environment.Meta, state.CollectionResults, firstWindowEnd, windowEnd); err != nil {
		return err
	}
	isSelected := func(window *state.LargeWindow) bool { return firstWindowEnd <= window.End && window.End <= windowEnd }
	if snapshot, err = snapshot.ReadShards(source.environment.Meta, isSelected); err != nil {
		return err
	}
	scan := windowScan{
		objects: source.objects, snapshot: snapshot, rules: loaded, partition: source.index,
		encoder: seriesEncoder{windowEnd: windowEnd, visit: visit}, rowsByEnd: map[int64]*windowRows{},
	}
	if source.kind == state.KindWritePartial {
		scan.nameSuffix = partialSuffix
	}
	if err := scan.visitSeries(); err != nil || source.index != 0 {
		return err
	}
	if source.metadataID == "" {
		random := source.environment.Scheduler.GenerateRandom()
		source.metadataID, err = state.GetOrCreateID(source.environment.Meta, state.MetadataIDKey, random)
		if err != nil {
			return err
		}
	}
	if source.kind == state.KindWritePartial {
		missingCount := findRecordedMissingCount(snapshot, windowEnd)
		err := scan.encoder.encodeClusterGauge(missingCollectorsName, source.metadataID, int64(missingCount))
		if err != nil {
			return err
		}
	}
	return scan.encoder.encodeClusterGauge(windowEndNames[source.kind], source.metadataID, windowEnd)
}
