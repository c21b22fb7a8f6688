package tempo

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/meta/etcdstore"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/storage/task"
	"github.com/spanfold/spanfold/internal/testkit/blocktest"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/workload"
	"github.com/spanfold/spanfold/internal/transport"
)

const partitionCount = 6

var (
	storedHours  = flag.Int("hours", 24, "hours of stored spans in BenchmarkQueries")
	spansPerHour = flag.Int("spans-per-hour", 4_200_000, "stored spans per hour in BenchmarkQueries")
)

// generateTemplate returns at least spanCount spans of the headline workload, as one request.
func generateTemplate(b *testing.B, start time.Time, spanCount int) (request []byte) {
	config := workload.NewDefaultConfig()
	config.Duration = time.Hour
	fleet, err := workload.NewFleet(config, start)
	otlptest.CheckNoError(b, err)
	for traffic, index := fleet.NewBlock(), 0; spanCount > 0; index++ {
		traffic.Plan(index)
		for _, planned := range traffic.Requests {
			request, spanCount = append(request, traffic.AppendRequest(nil, planned.ID)...), spanCount-planned.SpanCount
		}
	}
	return request
}

// buildBlock returns a compacted block with the template's spans, moved back by ageHours and given
// trace IDs of the partition, and a sample of those IDs.
func buildBlock(template []byte, ageHours, partition int) (block []byte, ids []otlp.TraceID, err error) {
	batch, isListed := spanbatch.NewBatch(), map[otlp.TraceID]bool{}
	var moved otlp.Span
	err = new(otlp.Scanner).Scan(template, func(span *otlp.Span) error {
		moved.Envelope, moved.TraceID = span.Envelope, span.TraceID
		for moved.TraceID == span.TraceID || digest.HashTrace(&moved.TraceID).SelectRange(partitionCount) != partition {
			moved.TraceID = xxh3.Hash128Seed(moved.TraceID[:], uint64(ageHours)).Bytes()
		}
		encoded := bytes.Replace(span.Encoded, span.TraceID[:], moved.TraceID[:], 1)
		otlp.ShiftTimes(encoded, -int64(ageHours)*int64(time.Hour))
		if err := moved.Decode(encoded); err != nil {
			return err
		}
		batch.AppendSpan(&moved)
		if moved.TraceID[0] < 8 && !isListed[moved.TraceID] {
			ids, isListed[moved.TraceID] = append(ids, moved.TraceID), true
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	block, err = blocktest.BuildSampledBlock(batch, 0.03)
	return block, ids, err
}

// loadBlocks commits one block per partition and hour, as compaction would. Ingest would reject spans that old.
func loadBlocks(b *testing.B, cluster *localcluster.Cluster, now time.Time) []otlp.TraceID {
	_, addresses, _ := strings.Cut(strings.Join(cluster.FindNode("worker-0").Command, " "), "--join=")
	store, err := etcdstore.Open(strings.Split(strings.Fields(addresses)[0], ","), nil)
	otlptest.CheckNoError(b, err)
	defer store.Close()
	network := transport.NewTCP(nil)
	network.GetClusterID = store.ClusterID
	defer network.Close()
	environment := &state.Environment{Settings: state.Settings{PartitionCount: partitionCount}, Scheduler: platform.NewSystemScheduler(), Network: network, Meta: store}
	snapshot, err := environment.NewReader().ReadAll()
	otlptest.CheckNoError(b, err)
	environment.View.Update(snapshot.BuildView())
	template, ids := generateTemplate(b, now.Add(-50*time.Minute), *spansPerHour/partitionCount), make([][]otlp.TraceID, *storedHours*partitionCount)
	otlptest.CheckNoError(b, platform.RunParallel(environment.Scheduler, len(ids), min(runtime.NumCPU(), 8), func(index int) (err error) {
		ageHours, partition := index/partitionCount, index%partitionCount
		var block []byte
		if block, ids[index], err = buildBlock(template, ageHours, partition); err != nil {
			return err
		}
		attempt, storedAt := task.Begin(environment, object.NewClient(environment, nil), "benchmark", 0), now.Unix()-int64(ageHours)*3600
		defer attempt.Release()
		if _, err = attempt.AddObject(state.CollectionBlocks.SelectPartition(partition), block, state.Contents{MinTime: storedAt, MaxTime: storedAt}); err == nil {
			_, err = attempt.Commit(nil)
		}
		return err
	}))
	return slices.Concat(ids...)
}

func BenchmarkQueries(b *testing.B) {
	cluster := clustertest.StartCluster(b, localcluster.Options{CollectorCount: 2, NodeArguments: []string{fmt.Sprint("--partitions=", partitionCount)}})
	source, now := dataSource(cluster.Description.API+"/tempo"), time.Now()
	ids := loadBlocks(b, cluster, now)
	measureRequests := func(name string, sendRequest func(*testing.B)) {
		b.Run(name, func(b *testing.B) {
			var latencies []float64
			startCPUTime := measureCPUTime(b, cluster)
			for b.Loop() {
				start := time.Now()
				sendRequest(b)
				latencies = append(latencies, time.Since(start).Seconds()*1000)
			}
			slices.Sort(latencies)
			b.ReportMetric(latencies[len(latencies)/2], "p50-ms")
			b.ReportMetric(latencies[len(latencies)*99/100], "p99-ms")
			b.ReportMetric((measureCPUTime(b, cluster)-startCPUTime).Seconds()*1000/float64(b.N), "cluster-cpu-ms/op")
		})
	}
	measureRequests("trace by ID", func(b *testing.B) { source.getTrace(b, ids[rand.IntN(len(ids))]) })
	lastHour := fmt.Sprintf("&start=%d&end=%d", now.Unix()-3600, now.Unix())
	for _, search := range []struct {
		name, filter  string
		expectedCount int
	}{
		{"errors", `{status = error}`, 20},
		{"absent service", `{resource.service.name = "absent"}`, 0},
		{"absent string", `{span.http.route = "/absent"}`, 0},
		{"absent duration", `{duration > 10h}`, 0},
	} {
		measureRequests(search.name, func(b *testing.B) {
			checkEqual(b, "trace count", len(source.searchTraces(b, search.filter, lastHour).Traces), search.expectedCount)
		})
	}
	measureRequests("tag names", func(b *testing.B) { source.fetchMember(b, "/api/v2/search/tags?"+lastHour, "scopes") })
	measureRequests("service names", func(b *testing.B) { source.listTagValues(b, "resource.service.name", lastHour) })
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(time.Second) { // Metrics end at the first stored flush.
		var response api.MetricsResponse
		if source.fetchJSON(b, "/api/metrics/query?q="+url.QueryEscape("{} | rate()")+lastHour, &response); len(response.Series) > 0 && response.Series[0].Value > 0 {
			break
		} else if time.Now().After(deadline) {
			b.Fatalf("the metrics are %+v, expected a positive rate", response)
		}
	}
	// Each of these reads -spans-per-hour stored spans.
	for _, scan := range [][3]string{
		{"scan/rate", "metrics/query_range", `{} | rate()`},
		{"scan/errors by service", "metrics/query_range", `{ status = error } | rate() by (resource.service.name)`},
		{"scan/histogram", "metrics/query_range", `{} | histogram_over_time(duration)`},
		{"scan/quantile", "metrics/query_range", `{} | quantile_over_time(duration, .5, .99)`},
		{"scan/quantile by service", "metrics/query_range", `{ kind = server } | quantile_over_time(duration, .99) by (resource.service.name)`},
		{"scan/compare", "metrics/query_range", `{ nestedSetParent < 0 } | compare({ status = error })`},
		{"scan/filter", "metrics/query_range", `{ kind = server } | rate()`},
		{"scan/structure", "search", `{ kind = server } > { kind = server } | count() > 1000`},
	} {
		measureRequests(scan[0], func(b *testing.B) {
			response := source.sendRequest(b, fmt.Sprintf("/api/%s?step=60s&q=%s%s", scan[1], url.QueryEscape(scan[2]), lastHour), "application/json")
			checkEqual(b, "status", response.statusCode, http.StatusOK)
		})
	}
}

func measureCPUTime(b *testing.B, cluster *localcluster.Cluster) (total time.Duration) {
	usages, err := cluster.MeasureUsage()
	otlptest.CheckNoError(b, err)
	for _, usage := range usages {
		total += usage.CPUTime
	}
	return total
}
