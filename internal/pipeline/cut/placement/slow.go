package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// A worker's CPU is slow in an answer whose probe takes minSlowdown times the median worker's. Half of the CPU time
	// gives less than 2, because the probe misses the start of each pause.
	minSlowdown = 1.7
	// From minLoadedSlowdown, a worker sheds work once its load is minLoadedPercent, and minLoadRatio times the median's.
	// It is the last of equal targets for a partition.
	minLoadedSlowdown, minLoadRatio, minLoadedPercent = 1.25, 1.4, 40
	// Each such answer adds 1 to the worker's score, and each other subtracts 1. One pause shows in at most 3 answers.
	// The CPU is slow from slowScore until the score is 0.
	slowScore, maxScore = 4, 20
	// slowLoadFactor is the weight of a partition on a slow CPU.
	slowLoadFactor = 2
	// From spareMoveScore, a partition moves to a spare worker also without a lag or headroom.
	spareMoveScore = 10
	// A partition lags if its decide, store or merge is behind where the median partition's was lagTickCount ticks ago.
	lagTickCount = 1
	// A worker is blocked, as by its disk, if a partition lags for blockedTickCount ticks in which it does not compute.
	blockedTickCount = 10
	// A slow worker with delegates loses a partition that lags for slowTickCount ticks, because the load delays the
	// target's own partitions (journal/slow-hosts.md). Above severeSlowdown, any lag suffices.
	slowTickCount, severeSlowdown = 120, 4
	// A step that computes uses a whole core, which is twice minComputingPercent.
	minComputingPercent = 50
	// slowMoveInterval lets the effect of relieving one worker show before the next loses its partitions.
	slowMoveInterval = 30 * time.Second
	// At most one in workersPerSlowWorker workers, or else one, is published as slow.
	workersPerSlowWorker = 4
)

var laggingSteps = [...]state.Kind{state.KindDecide, state.KindStore, state.KindMerge}

// slowDetector finds the workers whose partitions would be faster elsewhere. A lag alone does not show that, because
// more work causes one too (journal/slow-workers.md).
type slowDetector struct {
	// speeds is by minSlowdown, and loadedSpeeds by minLoadedSlowdown.
	speeds, loadedSpeeds map[string]workerSpeed
	medianProbeDuration  time.Duration
	// lastSlowAt holds, for avoidanceDuration, the latest uptime at which each worker's CPU was slow. The score does not
	// outlast an absence, and the probe of an idle worker may not show the contention on its host.
	lastSlowAt map[string]time.Duration
	// medianCuts holds the median progress of laggingSteps at the latest ticks, oldest first.
	medianCuts   [][len(laggingSteps)]int64
	partitions   []partitionLag
	nextMoveTime time.Duration
	headroom     headroomMonitor
	delegates    delegateMonitor
}

type workerSpeed struct {
	score  int
	isSlow bool
}

type partitionLag struct {
	ownerID                    string
	laggingTicks, blockedTicks int
	// exemptUntil keeps a partition that is blocked on any worker from moving constantly.
	exemptUntil time.Duration
	// mustMove is true from the finding that the owner is too slow until the owner changes.
	mustMove bool
}

func isComputing(report *state.Report) bool { return report.CPU.BusyPercent >= minComputingPercent }

// addAnswer returns the speed after an answer whose probe was slow, or was not.
func (speed workerSpeed) addAnswer(isSlow bool) workerSpeed {
	score := min(max(speed.score-1+2*encodeFlag(isSlow), 0), maxScore)
	return workerSpeed{score: score, isSlow: score > 0 && speed.isSlow || score >= slowScore}
}

// updateSpeeds must be called once per tick.
func (detector *slowDetector) updateSpeeds(poll *polling.Result) {
	previous, previousLoaded := detector.speeds, detector.loadedSpeeds
	loadedPercent := max(int(minLoadRatio*float64(poll.FindMedianLoadPercent())), minLoadedPercent)
	detector.speeds, detector.loadedSpeeds, detector.medianProbeDuration = map[string]workerSpeed{}, map[string]workerSpeed{}, poll.FindMedianProbeDuration()
	for id, report := range poll.LastReports {
		speed, loadedSpeed := previous[id], previousLoaded[id]
		if poll.SilentTicks[id] == 0 {
			speed = speed.addAnswer(detector.hasSlowdown(report, minSlowdown))
			loadedSpeed = loadedSpeed.addAnswer((loadedSpeed.isSlow || report.CPU.LoadPercent >= loadedPercent) && detector.hasSlowdown(report, minLoadedSlowdown))
		}
		if speed.score > 0 || loadedSpeed.score > 0 {
			detector.speeds[id], detector.loadedSpeeds[id] = speed, loadedSpeed
		}
		if speed.isSlow {
			detector.lastSlowAt[id] = poll.EndUptime
		}
	}
	maps.DeleteFunc(detector.lastSlowAt, func(_ string, slowAt time.Duration) bool { return poll.EndUptime-slowAt >= avoidanceDuration })
}

func (detector *slowDetector) hasSlowdown(report *state.Report, slowdown float64) bool {
	return float64(report.CPU.ProbeDuration) > slowdown*float64(detector.medianProbeDuration)
}

// shedsWork reports whether a worker should keep only what needs loading.
func (detector *slowDetector) shedsWork(id string) bool {
	return detector.speeds[id].isSlow || detector.loadedSpeeds[id].isSlow
}

func (detector *slowDetector) wasRecentlySlow(id string) bool { return detector.lastSlowAt[id] != 0 }

// findLaggingPartitions must be called once per tick. It returns the delegated tasks that lag separately.
func (detector *slowDetector) findLaggingPartitions(snapshot *state.Snapshot, poll *polling.Result) (isLagging []bool, laggingTasks []state.RecordName) {
	var medianCuts [len(laggingSteps)]int64
	detector.headroom.observeTick(snapshot, poll)
	isLagging = make([]bool, snapshot.Settings.PartitionCount)
	isComparable := poll.IsDecideServing(snapshot) && len(detector.medianCuts) == lagTickCount
	for index, step := range laggingSteps {
		cursors := snapshot.Cursors.ListStep(step)
		// A busy partition may also commit between two flushes.
		medianCuts[index] = min(findMedianProgress(cursors).Cut, snapshot.Coordinator.FlushCut)
		for partition, cursor := range cursors {
			if !isComparable || cursor.GetProgress().Cut >= detector.medianCuts[0][index] {
				continue
			}
			if name := step.FormatName(partition); snapshot.Coordinator.Delegates[name] != "" {
				laggingTasks = append(laggingTasks, name)
			} else {
				isLagging[partition] = true
			}
		}
	}
	detector.medianCuts = append(detector.medianCuts[max(len(detector.medianCuts)+1-lagTickCount, 0):], medianCuts)
	return isLagging, laggingTasks
}

// findWorkerToRelieve must be called once per tick. It returns a slow or blocked worker with a lagging partition, or "".
func (detector *slowDetector) findWorkerToRelieve(snapshot *state.Snapshot, poll *polling.Result) (foundID string) {
	detector.partitions = append(detector.partitions, make([]partitionLag, snapshot.Settings.PartitionCount-len(detector.partitions))...)
	assignments := snapshot.Coordinator.Assignments
	if len(assignments) == 0 {
		return ""
	}
	now := poll.EndUptime
	isLagging, laggingTasks := detector.findLaggingPartitions(snapshot, poll)
	// A partition may be waiting for a paused worker, whose own report is out of date.
	hasPausedOwner := slices.ContainsFunc(assignments, func(id string) bool { return poll.SilentTicks[id] >= pauseTickCount })
	headroom := &detector.headroom
	if hasPausedOwner || !headroom.hasHeadroom && !headroom.hasSpareCPU {
		laggingTasks = nil
	}
	detector.delegates.observeTick(snapshot, poll, laggingTasks)
	var slowID, blockedID string
	for partition, id := range assignments {
		lag := &detector.partitions[partition]
		if id != lag.ownerID {
			*lag = partitionLag{ownerID: id, exemptUntil: lag.exemptUntil}
		}
		if lag.laggingTicks++; !isLagging[partition] || !headroom.hasHeadroom && !headroom.hasSpareCPU {
			lag.laggingTicks = 0
		}
		if lag.blockedTicks++; !isLagging[partition] || !headroom.hasHeadroom || hasPausedOwner || isComputing(poll.LastReports[id]) {
			lag.blockedTicks = 0
		}
		switch {
		case !isLagging[partition] || lag.mustMove && now < lag.exemptUntil:
		case detector.speeds[id].isSlow && lag.laggingTicks > 0 && detector.hasSlowdown(poll.LastReports[id], severeSlowdown),
			detector.shedsWork(id) && lag.laggingTicks >= slowTickCount:
			slowID = id
		case lag.blockedTicks >= blockedTickCount && now >= lag.exemptUntil:
			blockedID = id
		}
	}
	if foundID = cmp.Or(slowID, blockedID); foundID == "" || now < detector.nextMoveTime {
		return ""
	}
	detector.nextMoveTime = now + slowMoveInterval
	for partition := range detector.partitions {
		if lag := &detector.partitions[partition]; lag.ownerID == foundID && isLagging[partition] {
			lag.mustMove, lag.exemptUntil = true, now+avoidanceDuration
		}
	}
	return foundID
}

// updateSlowWorkers returns the next Coordinator.SlowWorkers: those that shed work, and the avoided ones among those
// that were relieved of a partition.
func (current *placement) updateSlowWorkers() []string {
	detector, now, previous := &current.slowness, current.poll.EndUptime, current.snapshot.Coordinator.SlowWorkers
	if detector.partitions == nil { // An earlier term has found them slow, and may have relieved them.
		for _, id := range previous {
			if slices.Contains(current.snapshot.Coordinator.Assignments, id) {
				detector.speeds[id] = workerSpeed{score: slowScore, isSlow: true}
			} else {
				current.avoidedUntil[id] = now + avoidanceDuration
			}
		}
	}
	detector.updateSpeeds(current.poll)
	foundID, maxCount := detector.findWorkerToRelieve(current.snapshot, current.poll), max(len(current.available)/workersPerSlowWorker, 1)
	ids := slices.DeleteFunc(slices.Clone(previous), func(id string) bool {
		return id == foundID || current.avoidedUntil[id] == 0 && !detector.shedsWork(id)
	})
	for _, node := range current.available {
		if detector.shedsWork(node.ID) && node.ID != foundID && len(ids) < maxCount && !slices.Contains(ids, node.ID) {
			ids = append(ids, node.ID)
		}
	}
	if foundID != "" {
		ids, current.avoidedUntil[foundID] = append(ids, foundID), now+avoidanceDuration
	}
	return ids[max(len(ids)-maxCount, 0):]
}

// mustMove reports whether a partition is still on the worker that was too slow for it, and that is still avoided.
func (current *placement) mustMove(partition int) bool {
	lag := current.slowness.partitions[partition]
	return lag.mustMove && lag.ownerID == current.assignments[partition] && current.avoidedUntil[lag.ownerID] != 0
}
