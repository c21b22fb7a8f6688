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

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/scalerun"
)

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
			history := scalerun.CatalogSize{SpanRate: size.spansPerSecond, TraceRetention: 14 * 24 * time.Hour, ResultRetention: 400 * 24 * time.Hour}
			preload, err := scalerun.PreloadCatalog(store, size.partitionCount, history, time.Now())
			if err != nil {
				b.Fatal(err)
			}
			blockCount, resultsCount := preload.BlockCount, preload.ResultsCount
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
