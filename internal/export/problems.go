package export

import (
	"fmt"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

const (
	maxLagSeconds = 120
	// lossReportSeconds is for how long rejected or expired data remains a problem.
	lossReportSeconds = 3600
	maxNamedRuleCount = 10
)

var exportNames = map[state.Kind]string{
	state.KindForward:           "trace forwarding",
	state.KindWrite:             "remote write",
	state.KindWritePartial:      "partial remote write",
	state.KindWriteLarge:        "large-rule remote write",
	state.KindWritePartialLarge: "large-rule partial remote write",
	state.KindWriteCounters:     "counter remote write",
}

// FormatName names a partition of an export in logs and problems.
func FormatName(kind state.Kind, partition int) string {
	return fmt.Sprint(exportNames[kind], " partition ", partition)
}

// ListProblems reports whether the partition lags. It is safe for concurrent use.
func (partition *Partition) ListProblems() []string {
	if slowest, lagSeconds := partition.findSlowestLane(); lagSeconds > maxLagSeconds {
		return []string{fmt.Sprintf("%s: %d s behind, and unsent data starts to expire at the age of %s",
			slowest.Name(), lagSeconds, time.Duration(slowest.expiryAge.Load()))}
	}
	return nil
}

// GetLag returns the partition's export, and for how many seconds its oldest unsent unit has been available.
func (partition *Partition) GetLag() (state.Kind, int64) {
	_, lagSeconds := partition.findSlowestLane()
	return partition.kind, lagSeconds
}

// findSlowestLane returns the partition itself if none of its lanes lags.
func (partition *Partition) findSlowestLane() (slowest *Partition, lagSeconds int64) {
	now := partition.environment.Scheduler.Uptime()
	slowest, availableAt := partition, now
	for _, lane := range append(partition.lanes.listLanes(), partition) {
		if due := lane.oldestUnsent.Load(); due != nil && due.availableAt < availableAt {
			slowest, availableAt = lane, due.availableAt
		}
	}
	return slowest, state.ToSeconds(now - availableAt)
}

// CheckWorkers fails if no worker runs an export. Such an export has no lag, because that is measured by its workers.
func CheckWorkers(snapshot *state.Snapshot) error {
	for _, kind := range state.ExportKinds {
		if snapshot.IsExportEnabled(kind) && snapshot.FindExportWorker(kind, 0) == "" {
			return fmt.Errorf("%s is stopped, because no reachable worker has its destination", exportNames[kind])
		}
	}
	return nil
}

// dueUnit is a unit's sequence, and the uptime since which it has been available.
type dueUnit struct {
	sequence    int64
	availableAt time.Duration
}

// recordDueUnit starts the clock of the lag, which then grows during a slow attempt and across retries.
func (partition *Partition) recordDueUnit(next *unit, now time.Duration) {
	due := dueUnit{next.sequence, now - time.Duration(next.lagSeconds)*time.Second}
	if previous := partition.oldestUnsent.Load(); previous != nil && previous.sequence == due.sequence {
		due.availableAt = min(due.availableAt, previous.availableAt)
	}
	partition.oldestUnsent.Store(&due)
}

// ListCursorProblems returns the problems that the cursors of a partition show, for its worker self.
func ListCursorProblems(snapshot *state.Snapshot, self *state.Node, partition int) (problems []string) {
	isRecent := func(loss state.ExportLoss) bool {
		return loss.TotalCount > 0 && snapshot.Coordinator.ClusterTime-loss.LastTime < lossReportSeconds
	}
	for _, kind := range state.ExportKinds {
		if partition >= len(snapshot.Cursors.Exports[kind]) {
			continue
		}
		cursor := &snapshot.Cursors.Exports[kind][partition]
		if cursor.Revision != 0 && !snapshot.WorkerSettings.HasExport(self, kind) {
			problems = append(problems, FormatName(kind, partition)+": left to other workers, because this one lacks the destination")
		}
		if rejection := cursor.Export.Rejection; isRecent(rejection) {
			problems = append(problems, fmt.Sprintf("%s: the destination has rejected %d spans or samples, the latest at %d: %s",
				FormatName(kind, partition), rejection.TotalCount, rejection.LastTime, rejection.LastMessage))
		}
		if expiry := snapshot.GetExportExpiry(kind, partition); isRecent(expiry) {
			unitName := "windows"
			if kind == state.KindForward {
				unitName = "spans"
			}
			problem := fmt.Sprintf("%s: %d %s have expired unsent, the latest at %d",
				FormatName(kind, partition), expiry.TotalCount, unitName, expiry.LastTime)
			if expiry.LastMessage != "" {
				problem += "; the last refusal of an old sample was: " + expiry.LastMessage
			}
			problems = append(problems, problem)
		}
	}
	if cursors := snapshot.Cursors.Exports[state.KindWrite]; partition < len(cursors) && cursors[partition].Export.Sequence == cursors[0].Export.Sequence {
		if own, first := cursors[partition].Export.ExternalLabels, cursors[0].Export.ExternalLabels; own != first {
			problems = append(problems, fmt.Sprintf("%s: --external-label is %q, but %q for partition 0, which divides series",
				FormatName(state.KindWrite, partition), own, first))
		}
	}
	if names := listOmittedCounterRules(snapshot); partition == 0 && len(names) > 0 {
		problems = append(problems, fmt.Sprintf(
			"%s: the counters of %d rules are not sent, such as %q, because they exceed --remote-write-max-counters: "+
				"give them fewer groups or export: false, or raise the limit",
			exportNames[state.KindWriteCounters], len(names), names[:min(len(names), maxNamedRuleCount)]))
	}
	return problems
}
