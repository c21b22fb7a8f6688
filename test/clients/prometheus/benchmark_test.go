package prometheus

import (
	"context"
	"fmt"
	"io"
	"log"
	"slices"
	"sync"
	"testing"
	"time"

	promv1 "github.com/prometheus/client_golang/api/prometheus/v1"

	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/workload"
	"github.com/spanfold/spanfold/internal/testkit/workload/harness"
	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

func measureCPUSeconds(b *testing.B, cluster *localcluster.Cluster) (seconds float64) {
	usages, err := cluster.MeasureUsage()
	requireNoError(b, err)
	for _, usage := range usages {
		seconds += usage.CPUTime.Seconds()
	}
	return seconds
}

// BenchmarkRuleOverAnHour queries the workload's 1,400 rules in turn, and then 50 of them repeatedly, during traffic.
// Window, lateness and flush interval are a tenth of their defaults,
// so after three minutes a query reads as many objects as it would for an hour.
func BenchmarkRuleOverAnHour(b *testing.B) {
	const scaledWindow, warmUp, baselineDuration = 6 * time.Second, 160 * time.Second, 20 * time.Second
	config := workload.NewDefaultConfig()
	config.Rate, config.Duration = 5000, time.Hour
	run, err := harness.Start(b.Context(), harness.Options{
		Cluster: localcluster.Options{
			Executable: clustertest.BuildBinary(b), DataDirectory: b.TempDir(), CollectorCount: 1, WorkerCount: 3, NodeArguments: []string{"--flush-interval=1s"},
		},
		Window: scaledWindow, Lateness: time.Minute, Workload: config, Progress: log.New(io.Discard, "", 0), DiscardAttempts: true,
		Client: load.Options{Timeout: 10 * time.Second, MaxAttempts: 5, RetryDelay: time.Second, MaxInFlight: 1000, Connections: 2},
	})
	requireNoError(b, err)
	ctx, cancel := context.WithCancel(b.Context())
	var sender sync.WaitGroup
	sender.Go(func() {
		if _, err := run.SendTraffic(ctx, time.Now()); ctx.Err() == nil {
			b.Errorf("the traffic ended early: %v", err)
		}
	})
	defer func() {
		cancel()
		sender.Wait()
		requireNoError(b, run.Cluster.Stop())
	}()
	time.Sleep(warmUp)
	baselineStart := measureCPUSeconds(b, run.Cluster)
	time.Sleep(baselineDuration)
	baselineEnd := measureCPUSeconds(b, run.Cluster)

	client := newPrometheusClient(b, run.Cluster.Description.API)
	ruleList := slices.DeleteFunc(workload.GenerateRules(config), func(rule workload.Rule) bool { return rule.Keep })
	trafficCores := (baselineEnd - baselineStart) / baselineDuration.Seconds()
	for _, ruleCount := range []int{len(ruleList), 50} {
		b.Run(fmt.Sprint("rules=", ruleCount), func(b *testing.B) {
			var latencies []time.Duration
			startCPUSeconds := measureCPUSeconds(b, run.Cluster)
			for b.Loop() {
				const ruleStride = 37 // A prime, so that a short run covers every kind of rule.
				now, rule := time.Now(), ruleList[len(latencies)%ruleCount*ruleStride%len(ruleList)]
				_, _, _, err := client.QueryRange(ctx, rule.Name, promv1.Range{Start: now.Add(-60 * scaledWindow), End: now, Step: scaledWindow})
				requireNoError(b, err)
				latencies = append(latencies, time.Since(now))
			}
			slices.Sort(latencies)
			b.ReportMetric((measureCPUSeconds(b, run.Cluster)-startCPUSeconds-trafficCores*b.Elapsed().Seconds())*1000/float64(b.N), "cpu-ms/op")
			b.ReportMetric(latencies[b.N/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(latencies[b.N*99/100].Seconds()*1000, "p99-ms")
		})
	}
}
