package simulation_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

// runLongMetadataOutage keeps all collectors acknowledging until the outage ends. No later request can then confirm a
// clock step. failWorkers runs at the start of the outage, and the function that it returns at the end.
func runLongMetadataOutage(cluster *cluster, failWorkers func(workers []*machine) (endFault func())) {
	const outageDuration, recoveryDuration = 200 * time.Second, 90 * time.Second
	cluster.settings.Window, cluster.settings.Lateness = 10*time.Second, 20*time.Second
	cluster.queryMachine.killNode()
	cluster.startNode(cluster.queryMachine)
	run, isSending := startSettlingRun(cluster, time.Hour), true
	run.isStopped = true
	run.startPinnedClients(&isSending)
	run.sleep(time.Minute + run.DrawDuration(10*time.Second))
	endFault := failWorkers(run.listMachines(state.RoleWorker))
	incrementDuring(&run.meta.OutageCount, func() { run.sleep(outageDuration) })
	isSending = false
	endFault()
	run.waitUntil(recoveryDuration, func() error {
		delay := run.Now().Sub(time.Unix(run.readSnapshot().FindSealedBoundary(), 0))
		if maxDelay := run.settings.Lateness + run.settings.Hold + 40*time.Second; delay > maxDelay {
			return fmt.Errorf("sealing is %s behind, expected at most %s", delay, maxDelay)
		}
		return nil
	})
}

func TestSealingCatchesUpAfterLongMetadataOutage(t *testing.T) {
	t.Parallel()
	for name, failWorkers := range map[string]func(*cluster, []*machine) func(){
		"workers keep running": func(*cluster, []*machine) func() { return func() {} },
		"two workers are meta nodes": func(cluster *cluster, workers []*machine) func() {
			return killGroup(cluster, workers[1:])
		},
		"the coordinator is a meta node": func(cluster *cluster, workers []*machine) func() {
			leaderID := cluster.readSnapshot().Coordinator.Leader.ID
			return killGroup(cluster, slices.DeleteFunc(workers, func(worker *machine) bool { return worker.id != leaderID }))
		},
		"workers reconnect at different times": func(cluster *cluster, workers []*machine) func() {
			return func() {
				for index := range workers {
					cluster.startActivity(cluster.DrawDuration(15*time.Second), cutOffMetadata(cluster, workers[index:]))
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSettlingSeeds(t, func(cluster *cluster) {
				runLongMetadataOutage(cluster, func(workers []*machine) func() { return failWorkers(cluster, workers) })
			})
		})
	}
}
