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
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

// idleTraceID is an error trace of the backup that gets no span in the new cluster.
var idleTraceID = pcommon.TraceID{0xfe}

// interruptedRestore is a new cluster whose restore has sent no object yet.
type interruptedRestore struct {
	*cluster
	files map[string][]byte
}

// runInterruptedRestore backs up the error traces wholeTraceID and idleTraceID, begins their restore into a new
// cluster as soon as that has started, and calls scenario.
func runInterruptedRestore(t *testing.T, scenario func(restore interruptedRestore)) {
	t.Parallel()
	failures := newCluster(1).runToCompletion(func(cluster *cluster) {
		cluster.waitUntil(recoveryTimeout, cluster.applyCountingRules)
		cluster.sendErrorRoot(wholeTraceID, 0)
		cluster.sendErrorRoot(idleTraceID, 0)
		cluster.sleep(2 * time.Minute)
		files, err := cluster.saveBackup()
		cluster.failures = append(cluster.failures, err)
		cluster.retention.SpanRetention = 3 * time.Minute
		cluster.replaceCluster(0)
		cluster.waitUntil(recoveryTimeout, func() error {
			service, err := cluster.getQueryService().GetBackupService()
			if err == nil {
				_, err = service.BeginRestore(files[backup.ManifestFileName], "")
			}
			return err
		})
		scenario(interruptedRestore{cluster, files})
	})
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
}

// sendLaterSpans sends 10 healthy spans of each trace once the collectors have the rules, and waits beyond their hold.
func (restore interruptedRestore) sendLaterSpans(ids ...pcommon.TraceID) {
	restore.sleep(20 * time.Second)
	restore.sendHealthyChildren(ids...)
	restore.sleep(2 * time.Minute)
}

// sendArchive restores the objects of the archive, which are the first of their partitions.
func (restore interruptedRestore) sendArchive() error {
	service, serviceErr := restore.getQueryService().GetBackupService()
	manifest, err := backup.DecodeManifest(restore.files[backup.ManifestFileName])
	err = errors.Join(serviceErr, err)
	for index := 0; err == nil && index < len(manifest.Entries); index++ {
		if entry := manifest.Entries[index]; strings.HasPrefix(entry.Name, string(state.CollectionArchive)) {
			err = service.RestoreObject(manifest.ID, 0, entry, restore.files[entry.FormatPath()])
		}
	}
	return err
}

func (restore interruptedRestore) finishRestore() {
	restore.waitUntil(recoveryTimeout, func() error { return restore.restoreBackup(restore.files) })
	restore.sleep(time.Minute)
}

func (restore interruptedRestore) checkTrace(t *testing.T, id pcommon.TraceID, expected string) {
	if actual := restore.describeTrace(id); actual != expected {
		t.Errorf("trace %s is %q, expected %q", id, actual, expected)
	}
}

func TestUnfinishedRestoreFoldsNoSpanOfErrorTrace(t *testing.T) {
	t.Parallel()
	for name, sendSpans := range map[string]func(interruptedRestore){
		"in the first seconds": func(restore interruptedRestore) {
			restore.sendHealthyChildren(wholeTraceID)
			restore.sleep(2 * time.Minute)
		},
		"with a full disk": func(restore interruptedRestore) {
			full := restore.listMachines(state.RoleWorker)[0]
			full.disk.CapacityBytes = 2*diskHeadroomBytes - 1
			restore.sendLaterSpans(wholeTraceID)
		},
		"with a restart, beyond the span retention": func(restore interruptedRestore) {
			restore.sleep(20 * time.Second)
			restore.sendHealthyChildren(wholeTraceID)
			restore.sleep(25 * time.Second)
			restore.restartAllNodes()
			restore.sleep(2 * restore.retention.SpanRetention)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInterruptedRestore(t, func(restore interruptedRestore) {
				sendSpans(restore)
				restore.finishRestore()
				restore.checkTrace(t, wholeTraceID, "incomplete 11")
			})
		})
	}
}

// An unfinished restore must stall nothing, and once it has the archive, the cluster must not fill its disks.
func TestUnfinishedRestoreSealsAndFolds(t *testing.T) {
	runInterruptedRestore(t, func(restore interruptedRestore) {
		earlyID, lateID, startTime := pcommon.TraceID{0xfc}, pcommon.TraceID{0xfd}, restore.Now().Unix()
		restore.sendLaterSpans(earlyID, wholeTraceID)
		if actual := restore.readSnapshot().FindSealedBoundary(); actual < startTime+30 {
			t.Errorf("windows are sealed before %d, expected at least %d", actual, startTime+30)
		}
		restore.checkTrace(t, earlyID, "incomplete 10")
		restore.waitUntil(recoveryTimeout, restore.sendArchive)
		restore.sendLaterSpans(lateID, idleTraceID)
		restore.checkTrace(t, lateID, "503")
		restore.sleep(restore.retention.SpanRetention)
		restore.checkTrace(t, earlyID, "503")
		restore.finishRestore()
		restore.checkTrace(t, wholeTraceID, "incomplete 11")
		restore.checkTrace(t, idleTraceID, "incomplete 11")
	})
}

// Release 0.3.0 stored no archive_counts, and its command was not repeated after its last object.
func TestRestoreOfEarlierReleaseFoldsAfterItsLastObject(t *testing.T) {
	runInterruptedRestore(t, func(restore interruptedRestore) {
		const key = state.RootPrefix + "backup/restore"
		service, serviceErr := restore.getQueryService().GetBackupService()
		manifest, manifestErr := backup.DecodeManifest(restore.files[backup.ManifestFileName])
		records, err := state.ReadRecords[map[string]any](service.Environment.Meta, meta.SelectKey(key))
		if err = errors.Join(serviceErr, manifestErr, err); err != nil {
			t.Error(err)
			return
		}
		delete(*records[0], "archive_counts")
		_, err = service.Environment.Meta.Commit(nil, []meta.Write{{Key: key, Value: state.Encode(records[0])}})
		earlyID, lateID := pcommon.TraceID{0xfc}, pcommon.TraceID{0xfd}
		restore.sendLaterSpans(earlyID, wholeTraceID)
		restore.checkTrace(t, earlyID, "incomplete 10")
		restore.failures = append(restore.failures, err, restoreObjects(service, manifest, restore.files))
		restore.sendLaterSpans(lateID, idleTraceID)
		restore.checkTrace(t, lateID, "503")
		restore.finishRestore()
		restore.checkTrace(t, wholeTraceID, "incomplete 11")
		restore.checkTrace(t, idleTraceID, "incomplete 11")
	})
}

func TestTraceQueriesReportUnfinishedRestore(t *testing.T) {
	runInterruptedRestore(t, func(restore interruptedRestore) {
		const expected = "a restore has not finished"
		restore.sendLaterSpans(wholeTraceID)
		service := restore.getQueryService()
		checkLookups := func() {
			for _, id := range []pcommon.TraceID{idleTraceID, {0xff}} {
				if _, err := service.GetTrace(context.Background(), id.String()); !strings.Contains(fmt.Sprint(err), expected) {
					t.Errorf("GetTrace(%s) returned %v, expected %q", id, err, expected)
				}
				restore.checkTrace(t, id, "503")
			}
			restore.checkTrace(t, wholeTraceID, "incomplete 10")
			for _, age := range []time.Duration{0, 4 * time.Minute} {
				stall, err := service.FindSearchStall(restore.Now().Add(-age).Unix())
				if !stall.FailsEmptySearch || !strings.Contains(stall.Warning, expected) {
					t.Errorf("age=%s: FindSearchStall returned %+v and %v, expected %q", age, stall, err, expected)
				}
			}
		}
		checkLookups()
		restore.waitUntil(recoveryTimeout, restore.sendArchive)
		restore.sleep(time.Minute)
		checkLookups()
		restore.finishRestore()
		if stall, err := service.FindSearchStall(restore.Now().Unix()); err != nil || stall.Warning != "" {
			t.Errorf("after the restore, FindSearchStall returned %+v and %v, expected no stall", stall, err)
		}
	})
}
