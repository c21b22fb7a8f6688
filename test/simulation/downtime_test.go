package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/backup"
	"github.com/spanfold/spanfold/internal/state"
)

// partialRestart is downtime after which too few nodes start to agree on the time.
type partialRestart struct {
	downtime    time.Duration
	workerCount int
}

// The coordinator treats a jump below a minute as no clock step. Without a worker there is no coordinator.
var partialRestarts = []partialRestart{{10 * time.Minute, 1}, {40 * time.Second, 1}, {10 * time.Minute, 0}}

func (restart partialRestart) restartNodes(cluster *cluster) {
	cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
	workers := cluster.listMachines(state.RoleWorker)[:restart.workerCount]
	for _, target := range cluster.machines {
		target.killNode()
	}
	cluster.queryMachine.killNode()
	cluster.sleep(restart.downtime)
	for _, target := range append(workers, cluster.queryMachine) {
		cluster.startNode(target)
	}
	cluster.sleep(15 * time.Second)
}

func (cluster *cluster) expectCurrentTime(name string, actual int64, tolerance time.Duration) {
	if difference := time.Unix(actual, 0).Sub(cluster.Now()); difference < -5*time.Second || difference > tolerance {
		cluster.failures = append(cluster.failures, fmt.Errorf("%s is %s from the current time", name, difference))
	}
}

func TestRuleChangeAfterDowntimeUsesCurrentTime(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 1, func(cluster *cluster) {
		cluster.waitUntil(recoveryTimeout, cluster.applyCountingRules)
		for index, restart := range partialRestarts {
			restart.restartNodes(cluster)
			content := fmt.Sprintf("groups: [{name: g%d, rules: [{record: r%[1]d, expr: '{} | rate()'}]}]", index)
			request := api.ApplyRequest{Files: []api.RuleFile{{Content: content}}, ActivateAfterSeconds: new(int64(100))}
			response, err := cluster.getQueryService().ApplyRules(context.Background(), request)
			cluster.failures = append(cluster.failures, err)
			name := fmt.Sprintf("restart=%+v: the start of the activation delay", restart)
			cluster.expectCurrentTime(name, response.ActiveFrom-100, 2*cluster.settings.Window)
			for _, target := range cluster.machines {
				if target.process == nil {
					cluster.startNode(target)
				}
			}
			cluster.sleep(30 * time.Second)
			(&restoreRun{cluster: cluster, spanCounts: map[int64]uint64{}}).sendSpans(15 * time.Second)
		}
	})
}

func TestGapOfRestoreAfterDowntimeEndsAtCurrentTime(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 1, func(cluster *cluster) {
		cluster.waitUntil(recoveryTimeout, cluster.applyCountingRules)
		files, err := cluster.saveBackup()
		cluster.failures = append(cluster.failures, err)
		for _, restart := range partialRestarts {
			cluster.replaceCluster(time.Minute)
			restart.restartNodes(cluster)
			service, serviceErr := cluster.getQueryService().GetBackupService()
			_, err := service.BeginRestore(files[backup.ManifestFileName], "")
			cluster.failures = append(cluster.failures, errors.Join(serviceErr, err))
			name := fmt.Sprintf("restart=%+v: the end of the gap", restart)
			cluster.expectCurrentTime(name, cluster.readSnapshot().Gaps[0].End, 10*time.Second)
		}
	})
}
