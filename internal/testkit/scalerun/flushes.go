package scalerun

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

// flushSteps are the phases of a flush. Results are visible after merge.
var flushSteps = []string{"decide", "reduce", "merge", "store"}

// flushQuantiles name the shares of a step's partitions or streams that have finished.
var flushQuantiles = []struct {
	name    string
	percent int
}{{"half", 50}, {"90%", 90}, {"all", 100}}

// flushUnit is one partition's or stream's part of a phase. It returns its node once it has finished, and otherwise "".
type flushUnit func(*state.Snapshot) string

// flushPhase is one step of the flush of one recorded cut.
type flushPhase struct {
	step      string
	cutTime   time.Time
	unitCount int
	pending   []flushUnit
}

// flushTracker turns consecutive snapshots into the delays of each flush and each window.
type flushTracker struct {
	// missingStreamCount is that of the latest event. There is at most one such event per tick.
	missingStreamCount int
	previous           *state.Snapshot
	phases             []*flushPhase
	// evaluationTime is when half of the streams last finished a flush.
	evaluationTime time.Time
	// overdueTime is when the age of an unsettled window was last written.
	overdueTime time.Time
	rows        []row
}

func (tracker *flushTracker) addRow(moment time.Time, metric, series string, value float64) {
	tracker.rows = append(tracker.rows, row{seriesKey{metric, series}, moment.Unix(), value})
}

// observeSnapshot returns the rows that snapshot completes. now is the time of its arrival.
func (tracker *flushTracker) observeSnapshot(snapshot *state.Snapshot, now time.Time) []row {
	tracker.rows = nil
	if previous := tracker.previous; previous != nil {
		for _, cut := range snapshot.Cuts {
			if cut.Cut > previous.Coordinator.Latest.Cut && !cut.IsHoldOnly {
				tracker.addFlush(snapshot, cut, now)
			}
		}
		tracker.phases = slices.DeleteFunc(tracker.phases, func(phase *flushPhase) bool {
			return tracker.advancePhase(phase, snapshot, now)
		})
		tracker.observeSettling(snapshot, now)
		tracker.observeEvents(snapshot, now)
	}
	tracker.previous = snapshot
	return tracker.rows
}

func (tracker *flushTracker) addFlush(snapshot *state.Snapshot, cut *state.Cut, now time.Time) {
	units := map[string][]flushUnit{}
	for _, stream := range snapshot.Streams {
		if position := cut.Positions[stream.ID]; position > stream.EvaluatedPosition {
			units["reduce"] = append(units["reduce"], func(later *state.Snapshot) string {
				if record := later.FindStream(stream.ID); record != nil && record.EvaluatedPosition < position {
					return ""
				}
				return stream.Owner.ID
			})
		}
	}
	// Store's part of a flush is the cut that is released with it.
	var releasedCut int64
	hasFinished := map[string]func(*state.Snapshot, int) bool{
		"decide": func(later *state.Snapshot, partition int) bool {
			return later.Cursors.Decide[partition].GetProgress().Cut >= cut.Cut
		},
		"merge": func(later *state.Snapshot, partition int) bool {
			return later.Cursors.Merge[partition].GetProgress().Cut >= cut.Cut
		},
		"store": func(later *state.Snapshot, partition int) bool {
			if releasedCut == 0 && later.Coordinator.FlushCut >= cut.Cut {
				releasedCut = later.Coordinator.ReleasedCut
			}
			return releasedCut != 0 && later.Cursors.Store[partition].Cut >= releasedCut
		},
	}
	for step, isFinished := range hasFinished {
		for partition := range snapshot.Coordinator.Assignments {
			units[step] = append(units[step], func(later *state.Snapshot) string {
				if !isFinished(later, partition) {
					return ""
				}
				return later.Coordinator.FindStepWorker(state.Kind(step), partition)
			})
		}
	}
	for _, step := range flushSteps {
		tracker.phases = append(tracker.phases, &flushPhase{step, now, len(units[step]), units[step]})
	}
}

// advancePhase reports whether all units of phase have finished.
func (tracker *flushTracker) advancePhase(phase *flushPhase, snapshot *state.Snapshot, now time.Time) bool {
	countFinished := func() int { return phase.unitCount - len(phase.pending) }
	previousCount, lastNode := countFinished(), ""
	phase.pending = slices.DeleteFunc(phase.pending, func(unit flushUnit) bool {
		node := unit(snapshot)
		lastNode = cmp.Or(node, lastNode)
		return node != ""
	})
	for index, quantile := range flushQuantiles {
		rank := (phase.unitCount*quantile.percent + 99) / 100
		if previousCount >= rank || countFinished() < rank {
			continue
		}
		tracker.addRow(phase.cutTime, metricFlushSeconds, phase.step+" "+quantile.name, now.Sub(phase.cutTime).Seconds())
		if phase.step == "reduce" && index == 0 {
			if start := tracker.evaluationTime; !start.IsZero() {
				tracker.addRow(now, metricPause, "", max(now.Sub(start)-snapshot.Settings.FlushInterval, 0).Seconds())
			}
			tracker.evaluationTime = now
		}
	}
	if len(phase.pending) == 0 && lastNode != "" {
		tracker.addRow(phase.cutTime, metricFlushLast, phase.step+" "+lastNode, 1)
	}
	return len(phase.pending) == 0
}

// observeSettling writes the delay of a window when it settles, and its age meanwhile, so that a stall shows too.
func (tracker *flushTracker) observeSettling(snapshot *state.Snapshot, now time.Time) {
	boundary := tracker.previous.FindSettledBoundary()
	age := now.Sub(time.Unix(boundary, 0).Add(snapshot.Settings.Window))
	isOverdue := age > 2*load.SeriesInterval && now.Sub(tracker.overdueTime) >= load.SeriesInterval
	if tracker.previous.FindProgress(state.KindMerge).Cut > 0 && (snapshot.FindSettledBoundary() > boundary || isOverdue) {
		tracker.addRow(now, metricSettling, settlingSeries, age.Seconds())
		tracker.overdueTime = now
	}
}

func (tracker *flushTracker) observeEvents(snapshot *state.Snapshot, now time.Time) {
	previous, current := &tracker.previous.Coordinator, &snapshot.Coordinator
	for partition, id := range previous.Assignments {
		if next := current.Assignments[partition]; next != id {
			tracker.addRow(now, metricEvents, fmt.Sprintf("move of partition %d from %s to %s", partition, id, next), 1)
		}
	}
	if current.Leader != previous.Leader {
		tracker.addRow(now, metricEvents, "coordinator "+current.Leader.ID, 1)
	}
	if len(current.Unreachable) != len(previous.Unreachable) {
		tracker.addRow(now, metricEvents, fmt.Sprint(len(current.Unreachable), " unreachable nodes"), 1)
	}
	if count := len(snapshot.ListMissingStreams()); count != tracker.missingStreamCount && current.Revision != previous.Revision {
		tracker.addRow(now, metricEvents, fmt.Sprint(count, " missing streams"), 1)
		tracker.missingStreamCount = count
	}
	if current.Refusal != "" && previous.Refusal == "" {
		tracker.addRow(now, metricEvents, "refusal", 1)
	}
}
