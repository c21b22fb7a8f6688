package faults

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/backup"
)

const (
	backupInterval = 11 * time.Second
	// restoredNodeNumberOffset exceeds the number of nodes that a schedule creates.
	restoredNodeNumberOffset = 100
	// maxBackupEpisodeCount bounds the episodes that follow a schedule until a backup has sealed rows.
	maxBackupEpisodeCount = 4
)

// backupRecord describes the last backup that began and ended during a fault, and the replies of a cluster restored from it.
type backupRecord struct {
	summary                       backup.Summary
	sealedBefore                  atomic.Int64 // That of summary, for readers while the backups run.
	generationCount, failureCount int
	results                       []api.Result
	traces                        []traceReply
}

// traceReply is a reply of the native API. A 404 has no status and no spans.
type traceReply struct {
	api.Trace
	traceID string
	spans   []storedSpan
}

func fetchTrace(ctx context.Context, client *api.Client, traceID string) (traceReply, error) {
	trace, err := client.GetTrace(ctx, traceID)
	reply := traceReply{Trace: trace, traceID: traceID}
	if reply.Trace.Trace = nil; err == nil {
		reply.spans, err = decodeSpans(new(ptrace.JSONUnmarshaler), trace.Trace)
	} else if isNotFound(err) {
		err = nil
	}
	return reply, err
}

func formatBackupPath(name string) string {
	return filepath.Join(*outputDirectory, "data", "backup-"+name)
}

// updateBackup updates one directory incrementally. A failure must leave the previous backup valid.
func (record *backupRecord) updateBackup(cluster *cluster, server *node) {
	ctx, cancel := context.WithTimeout(cluster.ctx, interfaceReadTimeout)
	defer cancel()
	directory, wasFaultActive := formatBackupPath("current"), cluster.isFaultActive.Load()
	summary, err := backup.Save(ctx, server.client, directory)
	cluster.logEvent("backup from %s: %+v, error %v", server.id, summary, err)
	if err != nil {
		if record.failureCount++; record.generationCount > 0 {
			cluster.requireNoError(runCommand(cluster.ctx, cluster.executable, "inspect", directory))
		}
	} else if wasFaultActive && cluster.isFaultActive.Load() {
		cluster.requireNoError(os.RemoveAll(formatBackupPath("generation")))
		cluster.requireNoError(runCommand(cluster.ctx, "cp", "-al", directory, formatBackupPath("generation")))
		record.summary, record.generationCount = summary, record.generationCount+1
		record.sealedBefore.Store(summary.SealedBefore)
	}
}

// needsEpisode reports whether no backup during a fault has had sealed rows of the traffic that began at start.
// The first rows seal about when the short schedule reaches the faults that let no backup succeed.
func (record *backupRecord) needsEpisode(start time.Time) bool {
	return *checksInterfaces && record.sealedBefore.Load() < start.Add(2*window).Unix()
}

// readRestoredCluster restores the backup into a new cluster, and reads all results and traces.
func (record *backupRecord) readRestoredCluster(t *testing.T, expected *expectedTraces) {
	restored := startCluster(t, restoredNodeNumberOffset, layouts[0][:3], nil, nil)
	defer restored.cancel()
	restored.waitUntilRedundant()
	ctx, cancel := context.WithTimeout(restored.ctx, 2*operationTimeout)
	defer cancel()
	server := restored.listNodes(roleQuery)[0]
	restored.requireNoError(runCommand(ctx, restored.executable, "restore", formatBackupPath("generation"), "--api=http://"+server.formatAddress(apiPortOffset)))
	restored.requireNoError(server.client.StreamResults(ctx, api.ResultQuery{}, func(result api.Result) error {
		record.results = append(record.results, result)
		return nil
	}))
	for traceID := range expected.traces {
		reply, err := fetchTrace(ctx, server.client, traceID)
		restored.requireNoError(err)
		record.traces = append(record.traces, reply)
	}
	restored.logEvent("restored %+v with %d rows", record.summary, len(record.results))
}

func formatRowKey(result api.Result) string {
	return fmt.Sprint(result.RuleVersion, " ", result.WindowStart, result.Group)
}

func (record *backupRecord) checkRestore(found *findings, samples *expectedSamples, traces *expectedTraces) {
	missingRows := map[string]api.Result{}
	for _, result := range samples.results {
		if result.WindowStart+samples.rules[result.RuleVersion].IntervalSeconds <= record.summary.SealedBefore {
			missingRows[formatRowKey(result)] = result
		}
	}
	for _, actual := range record.results {
		key := formatRowKey(actual)
		found.expectTrue("backup_results", reflect.DeepEqual(actual, missingRows[key]), "restored %+v, expected %+v", actual, missingRows[key])
		delete(missingRows, key)
	}
	for _, result := range missingRows {
		found.expectTrue("backup_results", false, "%+v is not restored", result)
	}
	isRestored := map[spanKey]bool{}
	for _, reply := range record.traces {
		foldedCount := traces.traces[reply.traceID].FoldedSpanCount
		found.expectTrue("backup_traces", reply.Status != api.TraceComplete || !isKeptReason(reply.KeepReason) || foldedCount == 0, "trace %s is restored as complete, and had %d folded spans", reply.traceID, foldedCount)
		for _, span := range reply.spans {
			found.expectTrue("backup_traces", !isRestored[span.spanKey] && span.contentHash == traces.spans[span.spanKey].contentHash, "%+v is repeated or equals no stored span", span.spanKey)
			isRestored[span.spanKey] = true
		}
	}
	for key := range traces.spans {
		if span, isAcknowledged := traces.acknowledgments[key]; isAcknowledged && span.repliedUnixNanos < record.summary.StoredBefore*1e9 {
			found.expectTrue("backup_traces", isRestored[key], "%+v (%+v) is not restored, expected all spans acknowledged before %d", key, span, record.summary.StoredBefore)
		}
	}
}
