package search

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/query/tracemetrics"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/workload"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// buildConsecutiveBlocks stores all spans of the generated traffic in the order of their arrival, so that some traces are
// in two blocks. It also returns the most frequent service, and a rare one.
func buildConsecutiveBlocks(b *testing.B) (tables []*sortedtable.Reader, spanCount int, frequent, rare string) {
	const blockCount, flushesPerBlock = 6, 6
	config := workload.NewDefaultConfig()
	config.Rate = 5000
	fleet, err := workload.NewFleet(config, time.Unix(1_800_000_000, 0))
	otlptest.CheckNoError(b, err)
	var requests [][]byte
	countsByService := map[string]int{}
	for traffic, index := fleet.NewBlock(), 0; spanCount < blockCount*flushesPerBlock*flushSpanCount; index++ {
		traffic.Plan(index)
		for _, planned := range traffic.Requests {
			requests, spanCount = append(requests, traffic.AppendRequest(nil, planned.ID)), spanCount+planned.SpanCount
			otlptest.CheckNoError(b, new(otlp.Scanner).Scan(requests[len(requests)-1], func(span *otlp.Span) error {
				countsByService[string(span.Envelope.FindServiceName())]++
				return nil
			}))
		}
	}
	for flushes := range slices.Chunk(divideIntoFlushes(b, requests, true), flushesPerBlock) {
		builder, items := traceblock.NewBuilder(benchmarkPartitionCount), [][]byte(nil)
		for _, flush := range flushes {
			for index := range flush.keptRows {
				flush.keptRows[index].Reason, flush.keptRows[index].SampleRatio = traceblock.ReasonSample, 0.03
			}
			builder.AddRows(flush.batch, flush.keptRows)
			items = append(items, builder.Finish()...)
		}
		block, err := traceblock.BuildBlock(items, func(traceblock.Reason, int64) {})
		otlptest.CheckNoError(b, err)
		tables = append(tables, openBlock(b, block))
	}
	for service, count := range countsByService {
		if count > countsByService[frequent] {
			frequent = service
		}
		if count >= 20 && (rare == "" || count < countsByService[rare] || count == countsByService[rare] && service < rare) {
			rare = service
		}
	}
	return tables, spanCount, frequent, rare
}

// BenchmarkWholeTraces compares the workers' time for searches with that for their filters alone.
func BenchmarkWholeTraces(b *testing.B) {
	tables, spanCount, frequent, rare := buildConsecutiveBlocks(b)
	frequent, rare = fmt.Sprintf("{resource.service.name=%q}", frequent), fmt.Sprintf("{resource.service.name=%q}", rare)
	for _, limit := range []int{20, math.MaxInt32} {
		for _, text := range []string{
			frequent, rare, "{status=error}", "{kind=server}", "{kind=consumer}", "{span.http.response.status_code>900}",
			frequent + ">>{status=error}", rare + ">>{kind=server}", "{kind=server}>>" + rare, "{kind=server}>{kind=server}",
			"{kind=server}>>{span.http.response.status_code>900}", "{status=error}!<{status=error}", "{kind=server}|count()>1000",
			`{rootServiceName=~".*a.*"&&status=error}`, "{trace:duration>1h}",
		} {
			measureCPUTime(b, fmt.Sprint(min(limit, 1e6), text), "span", spanCount, func() [][]byte {
				parameters := traceParameters{Filter: text, Limit: limit}
				scanner, err := newCostScanner(text, allTimes)
				if otlptest.CheckNoError(b, err); len(scanner.getResult()) > 1 {
					scanTables(b, scanner, allTimes, tables[:sampledBlockCount])
					parameters.Costs = scanner.getResult()
				}
				newestFirst := slices.Clone(tables)
				slices.Reverse(newestFirst)
				findNewest(b, parameters, allTimes, newestFirst...)
				return nil
			})
		}
	}
}

// BenchmarkMetrics measures the workers' time per stored span, for the queries of Grafana's Traces Drilldown and others.
func BenchmarkMetrics(b *testing.B) {
	tables, spanCount, _, _ := buildConsecutiveBlocks(b)
	grid := tracemetrics.NewGrid(1_799_999_900_000, 1_800_000_400_000, 60_000)
	for _, text := range []string{
		"{}|rate()", "{nestedSetParent<0&&true}|rate()", "{status=error}|rate()by(resource.service.name)", "{}|rate()by(resource.service.name,span.http.response.status_code)",
		"{duration>10ms}|avg_over_time(duration)by(span.http.route)", "{}|histogram_over_time(duration)", "{}|quantile_over_time(duration,.5,.99)",
		"{kind=server}|quantile_over_time(duration,.99)by(resource.service.name)", "{nestedSetParent<0}|compare({status=error})",
		"{}|compare({status=error})", "{nestedSetParent<0&&rootName!=nil}|rate()by(rootName)", "{kind=server}>>{status=error}|rate()",
	} {
		measureCPUTime(b, text, "span", spanCount, func() [][]byte {
			aggregateTables(b, text, grid, 1/0.03, tables)
			return nil
		})
	}
}
