package faults

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// initialExpiry is how much of the run the shortened retention excludes at first. The cutoff then advances with the clock.
	initialExpiry = 4 * time.Minute
	minRetention  = time.Minute
	// expirySchedule runs while the data expires.
	expirySchedule      = "kill+partition_one_way,roll_back_disk+pause+clock_step"
	retentionTraceCount = 40 // Per read.
)

// retentionRead is what one query node returned for the verified data while that expired.
type retentionRead struct {
	description string
	// cutoff is the Unix time of the last reply minus the retention. No later data may be deleted.
	cutoff     int64
	spanCounts map[int64]uint64 // The sum of the rows of traceCountName, which all partitions hold, by window start.
	traces     []traceReply
}

// traceExtent summarizes the stored spans of one trace.
type traceExtent struct {
	firstEndUnixSeconds int64
	spanCount           int
}

func (expected *expectedTraces) measureExtents() map[string]traceExtent {
	extents := map[string]traceExtent{}
	for key, span := range expected.spans {
		extent := extents[key.traceID]
		extents[key.traceID] = traceExtent{min(cmp.Or(extent.firstEndUnixSeconds, span.endUnixSeconds), span.endUnixSeconds), extent.spanCount + 1}
	}
	return extents
}

func (cluster *cluster) readExpiringData(server *node, retention time.Duration, traceIDs []string) (retentionRead, error) {
	ctx, cancel := context.WithTimeout(cluster.ctx, observationInterval)
	defer cancel()
	read := retentionRead{description: server.id + " at " + time.Now().Format(time.TimeOnly), spanCounts: map[int64]uint64{}}
	err := server.client.StreamResults(ctx, api.ResultQuery{Rule: traceCountName}, func(result api.Result) error {
		read.spanCounts[result.WindowStart] += result.Count
		return nil
	})
	read.traces = make([]traceReply, len(traceIDs))
	for index := 0; index < len(traceIDs) && err == nil; index++ {
		read.traces[index], err = fetchTrace(ctx, server.client, traceIDs[index])
	}
	read.cutoff = time.Now().Add(-retention).Unix()
	return read, err
}

// runExpiry shortens the retention, and reads the verified data under load and faults until its oldest part is deleted.
func (record *interfaceRecord) runExpiry(traffic *traffic, traces *expectedTraces, runFaults func(schedule string)) {
	cluster, start, extents := traffic.cluster, traffic.fleet.Start(), traces.measureExtents()
	traceIDs := slices.SortedFunc(maps.Keys(extents), func(left, right string) int {
		return cmp.Compare(extents[left].firstEndUnixSeconds, extents[right].firstEndUnixSeconds)
	})
	retention := max(minRetention, time.Since(start.Add(initialExpiry+lateness)).Truncate(time.Second))
	cluster.logEvent("shortening the retention to %s", retention)
	for _, name := range []string{"trace", "span", "result"} {
		cluster.workerFlags = append(cluster.workerFlags, fmt.Sprintf("--%s-retention=%s", name, retention))
	}
	traffic.startSending()
	defer traffic.finishSending()
	defer cluster.startLoop(time.Second, func(server *node) {
		var selected []string
		stride := len(traceIDs)/retentionTraceCount + 1
		for index := len(record.retentionReads) % stride; index < len(traceIDs); index += stride {
			selected = append(selected, traceIDs[index])
		}
		if read, err := cluster.readExpiringData(server, retention, selected); err == nil {
			appendLocked(record, &record.retentionReads, read)
		}
	})()
	runFaults("rolling_restart")
	record.bucket.deleteRetentionRecords()
	runFaults(expirySchedule)

	// The oldest data expires with the 5-minute period that it was compacted into.
	timeout := max(0, time.Until(start.Add(maxCompactionDelay+retention))) + operationTimeout
	firstWindow := extents[traceIDs[0]].firstEndUnixSeconds / windowSeconds * windowSeconds
	cluster.requireNoError(cluster.waitUntil(timeout, func() error {
		read, err := cluster.readExpiringData(cluster.listNodes(roleQuery)[0], retention, traceIDs[:1])
		objectCount, metadataErr := cluster.countObjectsBefore(firstWindow + 2*maxIntervalSeconds)
		deletedCount := record.bucket.deletedBlockCount.Load()
		if err = cmp.Or(err, metadataErr); err == nil && (read.spanCounts[firstWindow] > 0 || len(read.traces[0].spans) > 0 || objectCount > 0 || (record.usesBucket && deletedCount == 0)) {
			err = fmt.Errorf("expected the deletion of window %d (%d spans, %d objects), of trace %s (%d spans) and of uploaded blocks (%d deleted)",
				firstWindow, read.spanCounts[firstWindow], objectCount, traceIDs[0], len(read.traces[0].spans), deletedCount)
		}
		return err
	}))
	cluster.logEvent("coverage: %d blocks deleted from the bucket", record.bucket.deletedBlockCount.Load())
}

// countObjectsBefore counts the catalog's objects that hold data from before unixSeconds.
func (cluster *cluster) countObjectsBefore(unixSeconds int64) (count int, err error) {
	entries, err := cluster.readMetadata()
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Key, state.ObjectPrefix) {
			continue
		}
		stored, err := state.Decode[state.Object](entry)
		if cluster.requireNoError(err); stored.MinTime > 0 && stored.MinTime < unixSeconds {
			count++
		}
	}
	return count, err
}

func checkRetention(found *findings, reads []retentionRead, samples *expectedSamples, traces *expectedTraces) {
	sealedCounts, extents := sumSpanCounts(samples.spanCounts), traces.measureExtents()
	for _, read := range reads {
		for end, expected := range sealedCounts {
			actual := float64(read.spanCounts[end-windowSeconds])
			found.expectTrue("retention_early", actual > 0 || end < read.cutoff, "%s: the window that ends at %d has no rows, and the cutoff is %d", read.description, end, read.cutoff)
			found.expectTrue("retention_whole", actual == 0 || actual == expected, "%s: the window that ends at %d has %v spans, expected 0 or %v; the cutoff is %d", read.description, end, actual, expected, read.cutoff)
		}
		for _, reply := range read.traces {
			extent := extents[reply.traceID]
			description := fmt.Sprintf("%s: trace %s (%+v) is %q %v with %d spans, and the cutoff is %d", read.description, reply.traceID, extent, reply.Status, reply.Reasons, len(reply.spans), read.cutoff)
			isWhole := len(reply.spans) == extent.spanCount
			isLabeled := reply.Status == api.TraceIncomplete && (slices.Contains(reply.Reasons, api.ReasonExpired) || !isKeptReason(reply.KeepReason))
			found.expectTrue("retention_early", isWhole || extent.firstEndUnixSeconds < read.cutoff, "%s", description)
			found.expectTrue("retention_whole", isWhole || isLabeled || reply.Status == "", "%s", description)
		}
	}
}
