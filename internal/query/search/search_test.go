package search

import (
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/testkit/blocktest"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/workload"
	"github.com/spanfold/spanfold/internal/traceblock"
)

func storeRequest(t *testing.T, request []byte) *sortedtable.Reader {
	batch := spanbatch.NewBatch()
	otlptest.CheckNoError(t, new(otlp.Scanner).Scan(request, func(span *otlp.Span) error {
		batch.AppendSpan(span)
		return nil
	}))
	block, err := blocktest.BuildBlock(batch)
	otlptest.CheckNoError(t, err)
	return openBlock(t, block)
}

func newUnboundedScan(table *sortedtable.Reader) *blockScan {
	return &blockScan{table: table, times: TimeRange{End: math.MaxInt64}, checkDeadline: func() error { return nil }, isWithinTimes: true}
}

// checkMatchCount compares a scan of table with the evaluation of each span of request.
func checkMatchCount(t *testing.T, request []byte, table *sortedtable.Reader, filter traceql.Expression) (actual int) {
	evaluator, expected := compileFilter(filter), 0
	otlptest.CheckNoError(t, new(otlp.Scanner).Scan(request, func(span *otlp.Span) error {
		expected += len(evaluator.Evaluate(span))
		return nil
	}))
	otlptest.CheckNoError(t, newUnboundedScan(table).visitMatches(filter, func(*traceblock.Cursor) error {
		actual++
		return nil
	}))
	if actual != expected {
		t.Errorf("%s matches %d spans, expected %d", filter, actual, expected)
	}
	return actual
}

// A scan that skips columns and caches results must select exactly the spans that a rule would.
func TestStagedFilterEqualsRuleEvaluation(t *testing.T) {
	config := workload.NewDefaultConfig()
	config.Rate, config.Services, config.RuleCount = 500, 10, 200
	fleet, err := workload.NewFleet(config, time.Unix(1_800_000_000, 0))
	otlptest.CheckNoError(t, err)
	var request []byte
	for traffic, index := fleet.NewBlock(), 0; len(request) < 1<<20; index++ {
		traffic.Plan(index)
		for _, planned := range traffic.Requests {
			request = append(request, traffic.AppendRequest(nil, planned.ID)...)
		}
	}
	var scanner otlp.Scanner
	var service, spanID string
	otlptest.CheckNoError(t, scanner.Scan(request, func(span *otlp.Span) error {
		service, spanID = string(span.Envelope.FindServiceName()), span.SpanID.String()
		return nil
	}))
	table := storeRequest(t, request)
	countMatches := func(filter traceql.Expression) int { return checkMatchCount(t, request, table, filter) }
	ruleList, err := rules.Parse(workload.FormatRuleFiles(config, workload.GenerateRules(config), time.Minute), 60)
	otlptest.CheckNoError(t, err)
	for _, rule := range ruleList {
		countMatches(rule.Query.Filter)
	}
	for _, text := range []string{
		fmt.Sprintf(`{.service.name = %q}`, service),
		fmt.Sprintf(`{name = "absent" || resource.service.name = %q}`, service),
		fmt.Sprintf(`{span:id = %q}`, spanID),
		`{name = "absent" || kind = server}`, `{!(name = "absent")}`, `{name != "absent"}`, `{name !~ "absent.*"}`,
		`{name =~ "absent|.+"}`, `{name =~ "(?i)get.*"}`, `{span.http.response.status_code = "200"}`,
	} {
		filter, err := ParseFilter(text)
		if otlptest.CheckNoError(t, err); countMatches(filter) == 0 {
			t.Errorf("%s matches no span, expected some", text)
		}
	}
}

func TestSemaphoreBoundsConcurrency(t *testing.T) {
	scheduler := platform.NewSystemScheduler()
	slots := newSemaphore(scheduler, 3)
	var activeCount atomic.Int64
	otlptest.CheckNoError(t, platform.RunParallel(scheduler, 100, 10, func(int) error {
		if !slots.acquire(time.Minute) || activeCount.Add(1) > 3 {
			return errors.New("acquire timed out or exceeded the capacity of 3")
		}
		platform.Sleep(scheduler, time.Millisecond)
		activeCount.Add(-1)
		slots.release()
		return nil
	}))
	for index := range 4 {
		if actual := slots.acquire(0); actual != (index < 3) {
			t.Errorf("acquire with %d slots in use returned %v", index, actual)
		}
	}
}

// Each trace has its own group, and spans in two blocks.
func TestGroupSampleIsBoundedAndCountsSplitTracesOnce(t *testing.T) {
	const traceCount = 30_000
	merged := groupSample{Groups: map[uint64]groupTraces{}}
	for range 2 {
		block := groupSample{Groups: map[uint64]groupTraces{}}
		for trace := range uint64(traceCount) {
			block.addMatch(7, fmt.Append(nil, trace), stratumSampled, trace)
		}
		merged.addSample(block)
	}
	_, actual := merged.estimateGroups([stratumCount]float64{1, 0.03})
	if expected := traceCount / 0.03; math.Abs(actual/expected-1) > 0.05 || len(merged.Groups) > maxSampledGroupCount {
		t.Errorf("estimate is %.0f from %d entries, expected %.0f within 5%%", actual, len(merged.Groups), expected)
	}
}
