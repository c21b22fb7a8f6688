package storage_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

// The default workload stores a quarter of its spans in 97 bytes each.
const (
	storedBytesPerSpan = 97.0 / 4
	blockBytes         = 128 << 20
)

// addSyntheticObjects lists one uploaded object per objectSeconds and partition. They have size 0, so no query reads the bucket.
func addSyntheticObjects(b *testing.B, store meta.Store, collection state.Collection, partitionCount int, dayCount, objectSeconds int64) int {
	var writes []meta.Write
	end := time.Now().Unix() - 600
	for partition := range partitionCount {
		// The first hour is omitted, so nothing expires during a run.
		for maxTime := end - (dayCount*24-1)*3600; maxTime < end; maxTime += objectSeconds {
			name := state.FormatObjectName(collection.SelectPartition(partition), state.Guard{Record: state.KindCompact.FormatName(partition)}, uint64(maxTime))
			entry := state.Object{BucketDirectory: "0123456789abcdef", CreatedAt: maxTime, Contents: state.Contents{MinTime: maxTime - objectSeconds, MaxTime: maxTime}}
			if collection == state.CollectionBlocks {
				entry.FirstWindow, entry.PrecedingCut, entry.HasOnlyKeptTraces = entry.MinTime, 1, true
			}
			writes = append(writes, meta.Write{Key: collection.SelectPartition(partition).FormatObjectKey(name, &entry.Contents), Value: state.Encode(entry)})
		}
	}
	commitWrites(b, store, writes)
	return len(writes)
}

func computeBlockSeconds(spansPerSecond, partitionCount int) int64 {
	blockSeconds := int64(blockBytes * float64(partitionCount) / storedBytesPerSpan / float64(spansPerSecond))
	if blockSeconds > 300 && blockSeconds <= 4*300 {
		return 300 // The merge of 5 minutes is already too large to be merged again.
	}
	return blockSeconds
}

func (environment environment) checkResponse(path, expectedText string) error {
	response, err := http.Get(environment.Description.API + path)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && !strings.Contains(string(body), expectedText) {
		return fmt.Errorf("%s returned %s, expected it to contain %s", path, body, expectedText)
	}
	return err
}

// measureOperation also reports the fastest call, which other processes disturb least.
func measureOperation(b *testing.B, name string, objectCount int, operation func() error) {
	b.Run(name, func(b *testing.B) {
		var durations []time.Duration
		for b.Loop() {
			start := time.Now()
			if err := operation(); err != nil {
				b.Fatal(err)
			}
			durations = append(durations, time.Since(start))
		}
		b.ReportMetric(slices.Min(durations).Seconds()*1000, "min-ms")
		b.ReportMetric(float64(objectCount), "objects")
	})
}

func BenchmarkCatalogOf14Days(b *testing.B) {
	for _, size := range []struct{ spansPerSecond, partitionCount int }{{20_000, 6}, {200_000, 6}, {2_000_000, 32}} {
		b.Run(fmt.Sprint("rate=", size.spansPerSecond), func(b *testing.B) {
			environment, id := startCluster(b, fmt.Sprint("--partitions=", size.partitionCount)), pcommon.TraceID{1}
			store := environment.openMetadata(b)
			environment.sendErrorTrace(b, id)
			blockCount := addSyntheticObjects(b, store, state.CollectionBlocks, size.partitionCount, 14, computeBlockSeconds(size.spansPerSecond, size.partitionCount))
			resultsCount := addSyntheticObjects(b, store, state.CollectionResults, size.partitionCount, 400, 3600)
			checkTrace := func() error { return environment.checkTrace(b, id) }
			waitUntil(b, checkTrace)
			measureOperation(b, "lookup", blockCount, checkTrace)
			now := time.Now().Unix()
			measureOperation(b, "search", blockCount, func() error {
				return environment.checkResponse(fmt.Sprintf("/tempo/api/search?start=%d&end=%d", now-3600, now), `"traceID"`)
			})
			queryRule := func() error {
				return environment.checkResponse(fmt.Sprintf("/prometheus/api/v1/query_range?query=spans&step=60&start=%d&end=%d", now-3540, now+60), `"values"`)
			}
			waitUntil(b, queryRule)
			measureOperation(b, "promql", resultsCount, queryRule)
			measureOperation(b, "status", blockCount, func() error {
				_, err := environment.client.GetStatus(b.Context())
				return err
			})
			readEntries := func(collection state.Collection) error {
				_, err := state.ReadRecords[state.Object](store, collection.Range())
				return err
			}
			measureOperation(b, "all_blocks", blockCount, func() error { return readEntries(state.CollectionBlocks) })
			measureOperation(b, "all_results", resultsCount, func() error { return readEntries(state.CollectionResults) })
		})
	}
}
