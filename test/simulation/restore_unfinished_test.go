package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/backup"
)

// runInterruptedRestore backs up an error trace and begins its restore into a new cluster, which then acknowledges
// 10 more of its spans. After their hold, it calls scenario with a function that finishes the restore.
func runInterruptedRestore(t *testing.T, scenario func(cluster *cluster, finishRestore func())) {
	t.Parallel()
	failures := newCluster(1).runToCompletion(func(cluster *cluster) {
		cluster.waitUntil(recoveryTimeout, cluster.applyCountingRules)
		cluster.sendErrorRoot(wholeTraceID, 0)
		cluster.sleep(2 * time.Minute)
		files, err := cluster.saveBackup()
		cluster.failures = append(cluster.failures, err)
		cluster.replaceCluster(0)
		cluster.waitUntil(recoveryTimeout, func() error {
			service, err := cluster.getQueryService().GetBackupService()
			if err == nil {
				_, err = service.BeginRestore(files[backup.ManifestFileName], "")
			}
			return err
		})
		cluster.sleep(20 * time.Second)
		cluster.sendHealthyChildren(wholeTraceID)
		cluster.sleep(2 * time.Minute)
		scenario(cluster, func() {
			cluster.waitUntil(recoveryTimeout, func() error { return cluster.restoreBackup(files) })
			cluster.sleep(time.Minute)
		})
	})
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
}

func TestUnfinishedRestoreFoldsNoSpanOfErrorTrace(t *testing.T) {
	runInterruptedRestore(t, func(cluster *cluster, finishRestore func()) {
		finishRestore()
		if actual := cluster.describeTrace(wholeTraceID); !strings.HasSuffix(actual, " 11") {
			t.Errorf("the trace is %q, expected 11 spans", actual)
		}
	})
}

func TestTraceQueriesReportUnfinishedRestore(t *testing.T) {
	runInterruptedRestore(t, func(cluster *cluster, finishRestore func()) {
		const expected = "a restore has not finished"
		service, absentID := cluster.getQueryService(), pcommon.TraceID{0xff}
		if _, err := service.GetTrace(context.Background(), absentID.String()); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("GetTrace returned %v, expected %q", err, expected)
		}
		if actual := cluster.describeTrace(absentID); actual != "503" {
			t.Errorf("the lookup's status is %q, expected 503", actual)
		}
		for _, age := range []time.Duration{0, 4 * time.Minute} {
			stall, err := service.FindSearchStall(cluster.Now().Add(-age).Unix())
			if !stall.FailsEmptySearch || !strings.Contains(stall.Warning, expected) {
				t.Errorf("age=%s: FindSearchStall returned %+v and %v, expected %q", age, stall, err, expected)
			}
		}
		finishRestore()
		if stall, err := service.FindSearchStall(cluster.Now().Unix()); err != nil || stall.Warning != "" {
			t.Errorf("after the restore, FindSearchStall returned %+v and %v, expected no stall", stall, err)
		}
	})
}
