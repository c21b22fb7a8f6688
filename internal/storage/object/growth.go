package object

import (
	"math"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

const (
	day = 24 * time.Hour
	// minGrowthPeriod keeps a new cluster from extrapolating its first requests.
	minGrowthPeriod  = 2 * time.Minute
	maxRequiredBytes = 1 << 62
)

// growthPeriods are a whole daily cycle of traffic, and a period that shows a sudden rise early.
var growthPeriods = []time.Duration{day, 10 * time.Minute}

// retainedCollection is a collection whose objects stay until they expire.
type retainedCollection struct {
	collection state.Collection
	retention  time.Duration
	// endTime is the MaxTime of an object that is written now.
	endTime      int64
	isUploadable bool
}

func listRetainedCollections(snapshot *state.Snapshot) []retainedCollection {
	retention, now := snapshot.FindRetention(), snapshot.Coordinator.FindStorageTime()
	deletionAge := retention.TraceRetention + retention.ComputeTraceDeletionDelay()
	indexRetention := 2 * min(retention.TraceRetention, math.MaxInt64/2)
	return []retainedCollection{
		{state.CollectionBlocks, deletionAge, now, true},
		{state.CollectionArchive, deletionAge, now, false},
		{state.CollectionFolded, indexRetention, now, false},
		{state.CollectionCounts, indexRetention, now, false},
		{state.CollectionResults, retention.ResultRetention, snapshot.FindSealedBoundary(), true},
	}
}

// computeLifetimeSeconds returns how long the data of object stays on the workers at most. It assumes the
// trace retention for a block with single spans, because the catalog does not hold their share.
func (retained retainedCollection) computeLifetimeSeconds(
	snapshot *state.Snapshot, object *state.Object, uploadAge, spanRetention time.Duration,
) float64 {
	// A merged object leaves when its newest data is due.
	age, mergePeriod := retained.retention, min(day, retained.retention/state.RetentionDivisor)
	if uploadAge > 0 && retained.isUploadable {
		age, mergePeriod = min(age, uploadAge), min(mergePeriod, uploadAge)
	}
	if retained.collection == state.CollectionBlocks && !object.HasOnlyKeptTraces {
		age = max(age, spanRetention)
	}
	// A copy awaits deletion twice: as the input of a merge, and after its expiry or upload.
	return age.Seconds() + (mergePeriod + snapshot.Settings.Lateness + 2*deletionDelay).Seconds()
}

// computeShareAfter returns the share of the object's time range that is after startTime.
func computeShareAfter(object *state.Object, startTime int64) float64 {
	return min(max(float64(object.MaxTime-startTime)/float64(max(object.MaxTime-object.MinTime, 0)+1), 0), 1)
}

// measureGrowth returns one extrapolation for each of growthPeriods. snapshot holds one scope of the catalog,
// whose times and sizes are the history, so a restart loses none. uploadAge is 0 without object storage.
func measureGrowth(snapshot *state.Snapshot, uploadAge time.Duration) []state.Growth {
	var totalBytes float64
	for _, object := range snapshot.Objects {
		totalBytes += float64(object.Size)
	}
	spanRetention := snapshot.FindRetention().SpanRetention
	// A new cluster stores no span during its first hold, so that time would dilute the rate.
	history := snapshot.Coordinator.Latest.Uptime - snapshot.Settings.Hold
	var growths []state.Growth
	for _, period := range growthPeriods {
		period = min(period, max(history, minGrowthPeriod))
		// The other collections hold data in transit, whose size does not grow with time.
		bytesPerSecond, requiredBytes := 0.0, totalBytes
		for _, retained := range listRetainedCollections(snapshot) {
			seconds := state.ToSeconds(min(period, retained.retention))
			for _, object := range snapshot.ListObjects(retained.collection) {
				rate := float64(object.Size) * computeShareAfter(object, retained.endTime-seconds) / float64(seconds)
				lifetimeSeconds := retained.computeLifetimeSeconds(snapshot, object, uploadAge, spanRetention)
				bytesPerSecond += rate
				requiredBytes += rate*lifetimeSeconds - float64(object.Size)
			}
		}
		growths = append(growths, state.Growth{
			PeriodSeconds: state.ToSeconds(period), BytesPerDay: int64(copyCount * bytesPerSecond * day.Seconds()),
			RequiredBytes: int64(min(copyCount*requiredBytes, maxRequiredBytes)),
		})
	}
	return growths
}

// addGrowths adds the growths of one scope to sums, which may be nil.
func addGrowths(sums, growths []state.Growth) []state.Growth {
	if sums == nil {
		return slices.Clone(growths)
	}
	for index := range min(len(sums), len(growths)) {
		sum, growth := &sums[index], growths[index]
		sum.PeriodSeconds, sum.BytesPerDay = min(sum.PeriodSeconds, growth.PeriodSeconds), sum.BytesPerDay+growth.BytesPerDay
		sum.RequiredBytes = min(sum.RequiredBytes, maxRequiredBytes-growth.RequiredBytes) + growth.RequiredBytes
	}
	return sums
}
