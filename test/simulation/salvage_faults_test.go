package simulation_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
)

func TestSalvageOfStreamsSurvivesFurtherFaults(t *testing.T) {
	t.Parallel()
	runStreamSalvages(t, map[string]func(run *streamSalvageRun, recoverFromLog func()){
		"two recoveries from one log": func(run *streamSalvageRun, recoverFromLog func()) {
			run.sendSpanPairs(time.Minute)
			run.restartAcross(recoverFromLog)
			run.sendSpanPairs(10*time.Second + run.DrawDuration(90*time.Second))
			run.restartAcross(recoverFromLog)
			run.sendSpanPairs(20 * time.Second)
		},
		"second log from within the salvage": func(run *streamSalvageRun, recoverFromLog func()) {
			run.restartAllNodes()
			run.sendSpanPairs(time.Minute)
			run.restartAcross(recoverFromLog)
			run.sleep(run.DrawDuration(10 * time.Second))
			recoverFromSecondLog := run.meta.CaptureLog()
			run.sendSpanPairs(10*time.Second + run.DrawDuration(90*time.Second))
			run.restartAcross(recoverFromSecondLog)
		},
		"salvage outlasts the partial windows": func(run *streamSalvageRun, recoverFromLog func()) {
			run.sendSpanPairs(time.Minute)
			run.restartAcross(recoverFromLog)
			absent := run.machines[0]
			absent.killNode()
			run.sleep(10 * time.Minute)
			run.sendSpanPairs(3 * time.Minute)
			run.startNode(absent)
		},
		"collectors stop during the salvage": func(run *streamSalvageRun, recoverFromLog func()) {
			known := run.machines
			for range 3 {
				run.addMachine(state.RoleCollector)
			}
			added := run.machines[len(known):]
			run.sleep(10 * time.Second)
			for _, target := range known { // The added collectors then have streams only with each other.
				if len(target.roles) == 1 && target.roles[0] == state.RoleCollector {
					target.killNode()
				}
			}
			run.sendSpanPairs(2 * time.Minute)
			run.restartAcross(recoverFromLog)
			known[0].killNode()
			run.sleep(20 * time.Second)
			for _, target := range added {
				run.startActivity(0, func() { restartGracefully(run.cluster, target, func() { run.sleep(3 * time.Minute) }) })
				run.sleep(5 * time.Second)
			}
			run.startNode(known[0])
			run.sleep(4 * time.Minute)
		},
	})
}

// rewriteCompactCursors ends every partition's salvage without that of the streams, as release 0.4.0 does.
func (cluster *cluster) rewriteCompactCursors() {
	var writes []meta.Write
	for partition, cursor := range cluster.readSnapshot().Cursors.Compact {
		writes = append(writes, meta.Write{Key: state.KindCompact.FormatName(partition).Key(), Value: state.Encode(cursor)})
	}
	_, err := cluster.meta.Commit(nil, writes)
	cluster.failures = append(cluster.failures, err)
}

// A stream's record is also this old if the stream has been idle for meta.LossRevisionStep revisions.
func TestStreamFromBeforeEndedSalvageIsClosed(t *testing.T) {
	t.Parallel()
	runShortMemorySeeds(t, max(*seedCount/50, 1), func(cluster *cluster) {
		run := newStreamSalvageRun(cluster)
		cluster.restartAcross(func() {
			cluster.meta.CaptureLog()()
			cluster.rewriteCompactCursors()
		})
		cluster.waitUntil(recoveryTimeout, cluster.checkStreamsAreCurrent)
		cluster.sleep(4 * time.Minute)
		run.checkSpansAreStoredOnce(t)
		if snapshot := cluster.readSnapshot(); slices.ContainsFunc(snapshot.Streams, snapshot.HasBacklog) {
			t.Error("a stream has a backlog, expected none")
		}
	})
}

// Both recoveries continue at the same revision. Collectors that start in reverse order then get each other's incarnations.
func TestSecondRecoveryFromOneLogReusesNoStreamID(t *testing.T) {
	t.Parallel()
	runShortMemorySeeds(t, max(*seedCount/50, 1), func(cluster *cluster) {
		run := newStreamSalvageRun(cluster)
		recoverFromLog := cluster.meta.CaptureLog()
		var registeredIDs []state.StreamID
		collectors := slices.DeleteFunc(slices.Clone(cluster.machines), func(target *machine) bool {
			return slices.Contains(target.roles, state.RoleWorker)
		})
		for range 2 {
			for _, target := range cluster.machines {
				target.killNode()
			}
			cluster.sleep(time.Second)
			recoverFromLog()
			for _, target := range slices.Concat(collectors, cluster.listMachines(state.RoleWorker)[:1]) {
				cluster.startNode(target)
				cluster.sleep(time.Second)
			}
			run.sendSpanPairs(20 * time.Second)
			for _, stream := range cluster.readSnapshot().Streams {
				if stream.Owner.Incarnation > meta.LossRevisionStep && !stream.IsSalvaged {
					if slices.Contains(registeredIDs, stream.ID) {
						t.Errorf("stream ID %d is registered after both recoveries, expected a unique ID", stream.ID)
					}
					registeredIDs = append(registeredIDs, stream.ID)
				}
			}
			slices.Reverse(collectors)
		}
		for _, target := range cluster.listMachines(state.RoleWorker)[1:] {
			cluster.startNode(target)
		}
		cluster.sleep(2 * time.Minute)
		cluster.waitUntil(10*time.Minute, cluster.checkAdoptionHasEnded)
		cluster.sleep(2 * time.Minute)
		run.checkSpansAreStoredOnce(t)
	})
}

// See journal/bug-salvage-needs-disk-space.md. The stall is a known issue, and larger disks must end it.
func TestSalvageEndsWithoutSpaceForCopyOfStreams(t *testing.T) {
	var violation error
	runScenario(t, func(cluster *cluster) {
		scenario := newDiskScenario(cluster)
		for range 100 {
			cluster.waitUntil(recoveryTimeout, scenario.sendLargeSpan)
		}
		workers := cluster.listMachines(state.RoleWorker)
		cluster.restartAcross(func() {
			cluster.meta.CaptureLog()()
			for _, worker := range workers {
				worker.disk.CapacityBytes = smallDiskBytes
				worker.disk.CapacityBytes -= worker.disk.ComputeFreeBytes() - diskHeadroomBytes - 4*payloadBytes
			}
		})
		cluster.sleep(2 * time.Minute)
		if cluster.readSnapshot().IsSalvaging() {
			violation = errors.New("the salvage has not ended 2 minutes after the recovery")
		}
		for _, worker := range workers {
			worker.disk.CapacityBytes = 10 * smallDiskBytes
		}
		cluster.waitUntil(10*time.Minute, cluster.checkAdoptionHasEnded)
		cluster.failures = append(cluster.failures, scenario.checkStoredSpanCount())
	}, setShortTimeouts)
	knownbug.ExpectFailure(t, violation)
}
