package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/testkit/workload"
)

// Source is generated traffic that was sent completely. Every request not in Failures was acknowledged in full.
type Source struct {
	Fleet *workload.Fleet
	// Failures holds the outcome and the message of each final attempt that was not acknowledged in full.
	Failures map[workload.RequestID]Attempt
	// The time from a request's due time to its final reply is at most the larger of
	// DefaultLatency and the element of BlockLatencies for its block index.
	DefaultLatency time.Duration
	BlockLatencies map[int]time.Duration
}

// LargeOptions configures CheckLarge.
type LargeOptions struct {
	// Seed selects the rules, the groups and the traces.
	Seed uint64
	// MaxDecodedSpanCount bounds the expected number of spans that the reference evaluates, and
	// therefore the memory of their samples. The default is a tenth of all spans, from 1 to 30 million.
	MaxDecodedSpanCount int64
	// ErrorTraceCount is the approximate number of error traces to fetch. The default is 300.
	ErrorTraceCount int
	// Since is a Unix time. Earlier windows and traces are not checked, because retention may have deleted them.
	Since int64
	// Until, unless 0, is a Unix time at which a window of every rule ends. Later windows and traces are not checked.
	Until int64
}

func (options *LargeOptions) isChecked(windowStart int64) bool {
	return windowStart >= options.Since && (options.Until == 0 || windowStart < options.Until)
}

// countRange is a number of acknowledged elements, and of further elements in doubt.
type countRange struct{ acknowledged, inDoubt uint64 }

func (counts *countRange) addElement(isInDoubt bool) {
	if isInDoubt {
		counts.inDoubt++
	} else {
		counts.acknowledged++
	}
}

func (counts *countRange) addRange(other countRange) {
	counts.acknowledged += other.acknowledged
	counts.inDoubt += other.inDoubt
}

func (run *checker) checkCount(check CheckName, subject string, actual uint64, expected countRange) {
	if actual < expected.acknowledged || actual > expected.acknowledged+expected.inDoubt {
		run.addViolation(check, "%s is %d, expected %d plus at most %d in doubt", subject, actual, expected.acknowledged, expected.inDoubt)
	}
}

// largeChecker is the state of one call of CheckLarge.
type largeChecker struct {
	*checker
	large   LargeOptions
	sources []Source

	spanCountRule, highCardinalityRule *ruleVersion // The second is nil if the cluster does not have it.
	isServiceDecoded                   []bool
	sampledTraceKeys                   map[uint64]bool
	groups                             map[int64]*groupRecord // By window start; protected by mutex.
}

// CheckLarge is Check for generated traffic that is too large to record. sources must be all of the cluster's
// input, and the cluster must have generated rules. It plans every block, but decodes few spans, and checks:
//   - the audit of every window, and the total of the rule that counts all spans;
//   - all rows of up to 200 rules that match only a seeded set of services;
//   - the total, the group count and a seeded sample of the groups of the high-cardinality rule;
//   - a seeded sample of error traces.
//
// Spans in doubt give each count a range. Unlike Check, it does not search for one subset that explains all counts.
func CheckLarge(ctx context.Context, sources []Source, cluster Cluster, options LargeOptions) (*Report, error) {
	if len(sources) == 0 {
		return nil, errors.New("sources is empty, expected at least one")
	}
	// With a negative TraceFraction, no exemplar is expected to be among the sampled traces.
	base, err := newChecker(ctx, NewHistory(Options{Seed: options.Seed, TraceFraction: -1}), cluster)
	if err != nil {
		return nil, err
	}
	run := &largeChecker{checker: base, large: options, sources: sources, sampledTraceKeys: map[uint64]bool{}, groups: map[int64]*groupRecord{}}
	run.large.MaxDecodedSpanCount = cmp.Or(options.MaxDecodedSpanCount, min(max(run.countSpans()/10, 1e6), 30e6))
	run.large.ErrorTraceCount = cmp.Or(options.ErrorTraceCount, 300)
	for _, step := range []func(context.Context) error{
		run.loadRules, run.selectRules, run.selectTraces, run.replayBlocks,
		run.checkSelectedRules, run.checkCountingRules, run.checkTraces, run.checkSelectedWindows,
	} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	return run.report, nil
}

func (run *largeChecker) countSpans() (spanCount int64) {
	for _, source := range run.sources {
		spanCount += source.Fleet.CountSpans()
	}
	return spanCount
}

func (run *largeChecker) checkSelectedWindows(ctx context.Context) error {
	listed, err := run.cluster.ListWindows(ctx, nil, nil)
	if err != nil {
		return fmt.Errorf("list windows: %w", err)
	}
	maps.DeleteFunc(run.windows, func(start int64, _ *windowRecord) bool { return !run.large.isChecked(start) })
	run.compareWindows(slices.DeleteFunc(listed, func(window api.Window) bool { return !run.large.isChecked(window.WindowStart) }))
	return nil
}

func (run *largeChecker) checkSelectedRules(ctx context.Context) error {
	// Without a start, each query would read all results entries of a preloaded catalog. Rows up to marginSeconds
	// before the traffic are still violations.
	const marginSeconds = 2 * 24 * 3600
	var start, end *int64
	if len(run.windows) > 0 {
		start = new(max(slices.Min(slices.Collect(maps.Keys(run.windows)))-marginSeconds, 0))
	}
	if run.large.Until != 0 { // A stall of later windows would fail the query of a rule without rows.
		end = &run.large.Until
	}
	err := run.runParallel(ctx, len(run.queriedRuleNames), func(index int) error {
		return run.cluster.StreamResults(ctx, api.ResultQuery{Rule: run.queriedRuleNames[index], Start: start, End: end}, func(result api.Result) error {
			run.mutex.Lock()
			defer run.mutex.Unlock()
			if run.large.isChecked(result.WindowStart) {
				run.addResult(result)
			}
			return nil
		})
	})
	if err != nil {
		return fmt.Errorf("read results: %w", err)
	}
	maps.DeleteFunc(run.rows, func(key rowKey, _ *rowRecord) bool { return !run.large.isChecked(key.windowStart) })
	keys := slices.SortedFunc(maps.Keys(run.rows), compareRowKeys)
	for _, key := range keys {
		run.report.Functions = appendDistinct(run.report.Functions, run.recordingRules[key.version].parsed.Function)
	}
	return run.runParallel(ctx, len(keys), func(index int) error {
		run.checkRowRange(keys[index], run.rows[keys[index]])
		return nil
	})
}

// checkRowRange compares the row's value if its count shows that it has all or none of the spans in doubt.
func (run *largeChecker) checkRowRange(key rowKey, row *rowRecord) {
	samples, expected := row.samples, row.sealedValue
	if row.sealedCount > uint64(len(samples)) {
		samples = slices.Concat(samples, row.inDoubtSamples)
	}
	if row.sealedCount <= uint64(len(row.samples)) || row.sealedCount >= uint64(len(samples)) {
		expected = run.recordingRules[key.version].computeValue(samples)
	}
	if row.sealedValue != expected {
		run.mutex.Lock()
		defer run.mutex.Unlock()
		run.addViolation(CheckResult, "%s: the sealed row is {%s}, expected {%s}; %d spans are in doubt",
			run.describeRow(key), cmp.Or(row.sealedValue, "absent"), cmp.Or(expected, "absent"), len(row.inDoubtSamples))
	}
}
