package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// A partition lags at a tick if its decide, store or merge is behind where the median partition's was lagTickCount
	// ticks ago, and the workers have headroom. If the median was busy for more ticks, the partition may be that many behind.
	lagTickCount = 3
	// Each such tick adds 1 to the partition's score, which decays over lagMemoryTicks. At maxLagScore the partition is
	// slow: after one flush that is 7 s late, or two that are 5 s late.
	maxLagScore    = 3.5
	lagMemoryTicks = 60
	// One lagging tick suffices if the worker also answers polls maxExtraLatency later than the median worker, which
	// shows a lack of CPU time. So it is found before the partitions that only wait for its objects.
	maxExtraLatency = 20 * time.Millisecond
	// A lag does not count for catchUpDuration after its worker has loaded or followed a partition, or after
	// a pause of pauseTickCount ticks.
	catchUpDuration = 20 * time.Second
	pauseTickCount  = 3
	// slowWorkerInterval lets the effect of avoiding one worker show before the next is found slow.
	slowWorkerInterval = 30 * time.Second
	// At most one in workersPerSlowWorker workers, or else one, is published as slow.
	workersPerSlowWorker = 8
)

var laggingSteps = [...]state.Kind{state.KindDecide, state.KindStore, state.KindMerge}

// lagDetector finds a partition that is much slower than the others.
type lagDetector struct {
	// medianCuts holds the median progress of laggingSteps at the latest ticks, oldest first.
	medianCuts     [][len(laggingSteps)]int64
	partitions     []partitionLag
	nextResultTime time.Duration
	headroom       headroomMonitor
}

type partitionLag struct {
	ownerID string
	score   float64
	// exemptUntil also keeps a partition that is slow on any worker, as with a huge trace, from moving constantly.
	exemptUntil time.Duration
	// mustMove is true from the finding that the partition is slow until its owner changes.
	mustMove bool
}

// computeAllowedLags returns tickCount for each partition, and proportionally more if its owner has more partitions
// than the median partition's. Otherwise the target of a move would be found slow next.
func computeAllowedLags(assignments []string, tickCount int) []int {
	countsByOwner, counts := map[string]int{}, make([]int, len(assignments))
	for _, id := range assignments {
		countsByOwner[id]++
	}
	for partition, id := range assignments {
		counts[partition] = countsByOwner[id]
	}
	medianCount, allowedLags := slices.Sorted(slices.Values(counts))[(len(counts)-1)/2], make([]int, len(counts))
	for partition, count := range counts {
		allowedLags[partition] = max(tickCount, tickCount*count/medianCount)
	}
	return allowedLags
}

// findLaggingPartitions must be called once per tick.
func (detector *lagDetector) findLaggingPartitions(snapshot *state.Snapshot, poll *polling.Result) []bool {
	var medianCuts [len(laggingSteps)]int64
	isLagging, hasHeadroom := make([]bool, snapshot.Settings.PartitionCount), detector.headroom.observeTick(snapshot, poll.EndUptime)
	allowedLags := computeAllowedLags(snapshot.Coordinator.Assignments, max(lagTickCount, detector.headroom.countBusyTicks(shortTickCount)))
	isComparable := hasHeadroom && poll.IsDecideServing(snapshot)
	for index, step := range laggingSteps {
		cursors := snapshot.Cursors.ListStep(step)
		// A busy partition may also commit between two flushes.
		medianCuts[index] = min(findMedianProgress(cursors).Cut, snapshot.Coordinator.FlushCut)
		for partition, cursor := range cursors {
			if dueIndex := len(detector.medianCuts) - allowedLags[partition]; isComparable && dueIndex >= 0 {
				isLagging[partition] = isLagging[partition] || cursor.GetProgress().Cut < detector.medianCuts[dueIndex][index]
			}
		}
	}
	detector.medianCuts = append(detector.medianCuts[max(len(detector.medianCuts)+1-lagMemoryTicks, 0):], medianCuts)
	return isLagging
}

func findMedianLatency(snapshot *state.Snapshot, poll *polling.Result) time.Duration {
	var latencies []time.Duration
	for _, id := range snapshot.Coordinator.Assignments {
		latencies = append(latencies, poll.Latencies[id])
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2]
}

// findSlowWorker must be called once per tick. It returns the owner of a partition that it has just found slow, or "".
func (detector *lagDetector) findSlowWorker(snapshot *state.Snapshot, poll *polling.Result) string {
	if detector.partitions == nil {
		detector.partitions = make([]partitionLag, snapshot.Settings.PartitionCount)
	}
	if len(snapshot.Coordinator.Assignments) == 0 {
		return ""
	}
	now, isLagging, medianLatency := poll.EndUptime, detector.findLaggingPartitions(snapshot, poll), findMedianLatency(snapshot, poll)
	var slowest *partitionLag
	followerIDs := slices.Collect(maps.Values(snapshot.Coordinator.Followers))
	for partition, id := range snapshot.Coordinator.Assignments {
		lag, report := &detector.partitions[partition], poll.LastReports[id]
		isFollowing := slices.Contains(followerIDs, id)
		if id != lag.ownerID || report == nil || report.IsLoadingPartition || isFollowing || poll.SilentTicks[id] >= pauseTickCount {
			*lag = partitionLag{ownerID: id, exemptUntil: max(lag.exemptUntil, now+catchUpDuration), mustMove: lag.mustMove && id == lag.ownerID}
		}
		if lag.score -= lag.score / lagMemoryTicks; !isLagging[partition] || now < lag.exemptUntil {
			continue
		}
		lag.score++
		isSlow := lag.score >= maxLagScore || poll.Latencies[id] >= medianLatency+maxExtraLatency
		if isSlow && (slowest == nil || poll.Latencies[id] > poll.Latencies[slowest.ownerID]) {
			slowest = lag
		}
	}
	if slowest == nil || now < detector.nextResultTime {
		return ""
	}
	detector.nextResultTime = now + slowWorkerInterval
	for partition := range detector.partitions {
		if lag := &detector.partitions[partition]; lag.ownerID == slowest.ownerID && isLagging[partition] {
			lag.mustMove, lag.exemptUntil = true, now+avoidanceDuration
		}
	}
	return slowest.ownerID
}

// updateSlowWorkers returns the next Coordinator.SlowWorkers.
func (current *placement) updateSlowWorkers() []string {
	now, previous := current.poll.EndUptime, current.snapshot.Coordinator.SlowWorkers
	if current.lags.partitions == nil { // An earlier term has found them.
		for _, id := range previous {
			current.avoidedUntil[id] = now + avoidanceDuration
		}
	}
	foundID := current.lags.findSlowWorker(current.snapshot, current.poll)
	ids := slices.DeleteFunc(slices.Clone(previous), func(id string) bool { return id == foundID || current.avoidedUntil[id] == 0 })
	if foundID != "" {
		ids, current.avoidedUntil[foundID] = append(ids, foundID), now+avoidanceDuration
	}
	return ids[max(len(ids)-max(len(current.available)/workersPerSlowWorker, 1), 0):]
}

// mustMove reports whether a partition is still on the worker on which it was found slow, and that is still avoided.
func (current *placement) mustMove(partition int) bool {
	lag := current.lags.partitions[partition]
	return lag.mustMove && lag.ownerID == current.assignments[partition] && current.avoidedUntil[lag.ownerID] != 0
}
