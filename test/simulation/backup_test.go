package simulation_test

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/backup"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

// saveBackup returns the files of a backup, by path.
func (cluster *cluster) saveBackup() (map[string][]byte, error) {
	service, err := cluster.getQueryService().GetBackupService()
	if err != nil {
		return nil, err
	}
	var encoded bytes.Buffer
	err = service.WriteSnapshot(api.BackupRequest{}, &encoded)
	archive, files := tar.NewReader(&encoded), map[string][]byte{}
	for err == nil && files[backup.ManifestFileName] == nil {
		var header *tar.Header
		header, err = archive.Next()
		if err == nil {
			files[header.Name], err = io.ReadAll(archive)
		}
	}
	return files, err
}

// restoreBackup makes the calls of `spanfold restore` once, and fails if the restore has not finished.
func (cluster *cluster) restoreBackup(files map[string][]byte) error {
	service, serviceErr := cluster.getQueryService().GetBackupService()
	manifest, manifestErr := backup.DecodeManifest(files[backup.ManifestFileName])
	if err := errors.Join(serviceErr, manifestErr); err != nil {
		return err
	}
	if _, err := service.BeginRestore(files[backup.ManifestFileName], ""); err != nil {
		return err
	}
	if err := restoreObjects(service, manifest, files); err != nil {
		return err
	}
	completion, err := service.FinishRestore(manifest.ID)
	if completion.WaitingFor != "" {
		return errors.New(completion.WaitingFor)
	}
	return err
}

func restoreObjects(service *backup.Service, manifest *backup.Manifest, files map[string][]byte) error {
	countsByPartition := map[string]int{}
	for _, entry := range manifest.Entries {
		partition := strings.Split(entry.Name, ".")[1]
		err := service.RestoreObject(manifest.ID, countsByPartition[partition], entry, files[entry.FormatPath()])
		if err != nil {
			return err
		}
		countsByPartition[partition]++
	}
	return nil
}

// replaceCluster loses all disks and the metadata, and starts a new cluster after downtime.
func (cluster *cluster) replaceCluster(downtime time.Duration) {
	machines := append(slices.Clip(cluster.machines), cluster.queryMachine)
	for _, target := range machines {
		target.killNode()
		target.disk.Restore(nil)
	}
	cluster.sleep(downtime)
	cluster.meta = &simulation.MetaStore{}
	for _, target := range machines {
		cluster.startNode(target)
	}
}

// restoreRun counts the acknowledged spans of each window across all clusters.
type restoreRun struct {
	*cluster
	spanCounts map[int64]uint64
	traceCount int
}

// sendSpans sends a current, a late and an early span each second during duration.
func (run *restoreRun) sendSpans(duration time.Duration) {
	for range duration / time.Second {
		run.sleep(time.Second)
		for _, offset := range []time.Duration{0, -run.settings.Lateness / 2, run.settings.MaxClockSkew - time.Second} {
			run.traceCount++
			span := testSpan{traceID: pcommon.TraceID{1, byte(run.traceCount), byte(run.traceCount >> 8)}}
			span.endTime = run.Now().Add(offset)
			if run.exportSpans(run.listMachines(state.RoleCollector)[0], []testSpan{span}) {
				run.spanCounts[run.settings.AlignToWindow(span.endTime.Unix())]++
			}
		}
	}
}

func (run *restoreRun) sumSpans(start, end int64) (spanCount uint64) {
	for window := start; window < end; window += run.settings.WindowSeconds() {
		spanCount += run.spanCounts[window]
	}
	return spanCount
}

// checkWindows requires that every window is listed, that the sealed ones are exact, and that the last one is sealed.
func (run *restoreRun) checkWindows() error {
	windows, err := run.getQueryService().ListWindows(context.Background(), nil, nil)
	var listedCount int
	var lastState string
	for _, window := range windows {
		expected := run.spanCounts[window.WindowStart]
		if (window.State == api.StateSealed || window.Settled) && window.Audit.Unique != expected {
			err = errors.Join(err, fmt.Errorf("the window is %+v, expected %d spans", window, expected))
		}
		if expected > 0 {
			listedCount, lastState = listedCount+1, window.State
		}
	}
	if listedCount != len(run.spanCounts) || lastState != api.StateSealed {
		err = errors.Join(err, fmt.Errorf("%d windows with spans are listed and the last is %s, expected %d and sealed",
			listedCount, lastState, len(run.spanCounts)))
	}
	return err
}

func (run *restoreRun) checkResults() error {
	intervals := map[string]int64{"total": run.settings.WindowSeconds(), "joined": run.settings.WindowSeconds(), "minutely": 60}
	return run.getQueryService().StreamResults(context.Background(), api.ResultQuery{}, func(result api.Result) error {
		expected := run.sumSpans(result.WindowStart, result.WindowStart+intervals[result.Rule])
		if (result.State == api.StateSealed || result.Settled) && result.Count != expected {
			return fmt.Errorf("the result is %+v, expected %d spans", result, expected)
		}
		return nil
	})
}

// applyCountingRules applies the rules that restoreRun checks.
func (cluster *cluster) applyCountingRules() error {
	const rules = `groups:
- {name: base, rules: [{record: total, expr: '{} | count_over_time()'}]}
- {name: long, interval: 1m, rules: [{record: minutely, expr: '{} | count_over_time()'}]}`
	content := rules
	if cluster.drawExtraRules != nil {
		content += "\n" + strings.Join(cluster.drawExtraRules(), "\n")
	}
	request := api.ApplyRequest{Files: []api.RuleFile{{Name: "rules.yaml", Content: content}}}
	_, err := cluster.getQueryService().ApplyRules(context.Background(), request)
	return err
}

// runRepeatedRestores restores at once, into a standby that was created earlier, and after a long downtime.
// Each backup but the first is of a restored cluster.
func runRepeatedRestores(cluster *cluster) {
	cluster.waitUntil(recoveryTimeout, cluster.applyCountingRules)
	cluster.sleep(10 * time.Second)
	run := &restoreRun{cluster: cluster, spanCounts: map[int64]uint64{}}
	for _, step := range []struct{ downtime, standbyTime time.Duration }{
		{}, {standbyTime: 3 * time.Minute}, {downtime: 10 * time.Minute},
	} {
		run.sendSpans(2 * time.Minute)
		files, err := cluster.saveBackup()
		cluster.failures = append(cluster.failures, err)
		run.sendSpans(10 * time.Second)
		cluster.replaceCluster(step.downtime)
		for range step.standbyTime / time.Second { // The old cluster acknowledges these spans.
			cluster.sleep(time.Second)
			run.spanCounts[run.settings.AlignToWindow(run.Now().Unix())]++
		}
		cluster.waitUntil(recoveryTimeout, func() error { return cluster.restoreBackup(files) })
		if step.downtime > 0 {
			run.sendSpans(10 * time.Second)
			cluster.sleep(5 * time.Minute)
			cluster.failures = append(cluster.failures, cluster.restoreBackup(files)) // It must not extend the gap.
		}
	}
	cluster.failures = append(cluster.failures, run.checkWindows(), run.checkResults())
}

func TestRestoredClusterSealsOnlyExactWindows(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 3, runRepeatedRestores)
}
