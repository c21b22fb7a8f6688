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
	// From saturatedLoadPercent, a delegate passes its tasks to a worker with spare CPU time.
	saturatedLoadPercent = 85
	// otherZonePercent is added to the load of a worker outside the owner's zone, which has a copy of the task's input.
	otherZonePercent = 10
)

// delegatedSteps need no loading. The first gets the best delegate, because every window waits for it.
var delegatedSteps = [...]state.Kind{state.KindMerge, state.KindStore}

type delegation struct {
	task       state.RecordName
	delegateID string
}

// delegateMonitor finds the delegates that are blocked, as slowDetector finds such owners.
type delegateMonitor struct {
	blockedTicks map[delegation]int
	// blockedUntil holds each finding for avoidanceDuration. Its worker is no delegate, and its task has no other finding,
	// because that may be blocked on any worker.
	blockedUntil map[delegation]time.Duration
}

func (monitor *delegateMonitor) hasFinding(isMatch func(delegation) bool) bool {
	for found := range monitor.blockedUntil {
		if isMatch(found) {
			return true
		}
	}
	return false
}

// observeTick must be called once per tick.
func (monitor *delegateMonitor) observeTick(snapshot *state.Snapshot, poll *polling.Result, laggingTasks []state.RecordName) {
	maps.DeleteFunc(monitor.blockedUntil, func(_ delegation, endTime time.Duration) bool { return endTime <= poll.EndUptime })
	previousTicks := monitor.blockedTicks
	monitor.blockedTicks = map[delegation]int{}
	for _, task := range laggingTasks {
		key := delegation{task: task, delegateID: snapshot.Coordinator.Delegates[task]}
		if report := poll.LastReports[key.delegateID]; report == nil || isComputing(report) {
			continue
		}
		monitor.blockedTicks[key] = previousTicks[key] + 1
		if monitor.blockedTicks[key] >= blockedTickCount && !monitor.hasFinding(func(found delegation) bool { return found.task == task }) {
			monitor.blockedUntil[key] = poll.EndUptime + avoidanceDuration
		}
	}
}

// assignDelegates returns the next Coordinator.Delegates. Each task of a worker with a slow CPU goes to another worker,
// which adds no work, and gives each delegate much less than a partition would (journal/slow-hosts.md).
func (current *placement) assignDelegates() map[state.RecordName]string {
	type delegatedTask struct {
		name state.RecordName
		// busyID is the saturated delegate, which keeps the task unless there is a better one, or "".
		ownerID, busyID string
	}
	var unassigned []delegatedTask
	delegates, taskCounts := map[state.RecordName]string{}, map[string]int{}
	for _, step := range delegatedSteps {
		for partition := range current.snapshot.Cursors.ListStep(step) {
			if partition >= len(current.assignments) || !current.slowness.shedsWork(current.assignments[partition]) {
				continue
			}
			name := step.FormatName(partition)
			id := current.snapshot.Coordinator.Delegates[name]
			switch {
			case !slices.ContainsFunc(current.available, func(node *state.Node) bool { return node.ID == id }) || !current.canBeDelegate(id):
				unassigned = append(unassigned, delegatedTask{name: name, ownerID: current.assignments[partition]})
			case current.poll.LastReports[id].CPU.LoadPercent >= saturatedLoadPercent:
				unassigned = append(unassigned, delegatedTask{name: name, ownerID: current.assignments[partition], busyID: id})
			default:
				delegates[name] = id
				taskCounts[id]++
			}
		}
	}
	for _, task := range unassigned {
		if id := cmp.Or(current.selectDelegate(task.ownerID, taskCounts), task.busyID); id != "" {
			delegates[task.name] = id
			taskCounts[id]++
		}
	}
	return delegates
}

func (current *placement) canBeDelegate(id string) bool {
	return !current.slowness.shedsWork(id) && current.avoidedUntil[id] == 0 && current.poll.SilentTicks[id] < pauseTickCount &&
		!current.slowness.delegates.hasFinding(func(found delegation) bool { return found.delegateID == id })
}

// selectDelegate returns "" unless a worker has spare CPU time, and fewer delegated tasks than one partition has.
// The best has the fewest partitions and tasks, and then the lowest load.
func (current *placement) selectDelegate(ownerID string, taskCounts map[string]int) (bestID string) {
	owner := current.snapshot.FindNode(ownerID)
	var bestRank []int
	for _, node := range current.available {
		loadPercent := current.poll.LastReports[node.ID].CPU.LoadPercent
		if loadPercent > maxSpareLoadPercent || taskCounts[node.ID] >= len(delegatedSteps) || !current.canBeDelegate(node.ID) {
			continue
		}
		partitionCount := current.countPartitions(node.ID)
		rank := []int{
			partitionCount*(len(delegatedSteps)+1) + taskCounts[node.ID], loadPercent + otherZonePercent*encodeFlag(owner == nil || node.Zone != owner.Zone),
		}
		if bestID == "" || slices.Compare(rank, bestRank) < 0 {
			bestID, bestRank = node.ID, rank
		}
	}
	return bestID
}
