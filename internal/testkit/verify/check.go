package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"golang.org/x/sync/errgroup"

	"github.com/spanfold/spanfold/internal/api"
)

// checker is the state of one call of Check.
type checker struct {
	history *History
	options Options
	cluster Cluster
	status  api.Status // Read first: what it calls sealed must be final in every later reply.

	ruleSets         []api.RuleSet
	rules            []*ruleVersion          // The evaluated versions, keep rules included.
	recordingRules   map[string]*ruleVersion // The compared versions.
	queriedRuleNames []string                // The empty name selects all rules.

	// mutex protects the following fields during runParallel.
	mutex           sync.Mutex
	report          *Report
	violationCounts map[CheckName]int
	// acknowledged has a key for each acknowledged span. The value tells whether settled results cover it.
	acknowledged map[spanIdentity]bool
	inDoubt      map[spanIdentity]*inDoubtSpan // Disjoint from acknowledged.
	outOfWindow  map[spanIdentity]*windowRecord
	windows      map[int64]*windowRecord
	rows         map[rowKey]*rowRecord
	traces       map[pcommon.TraceID]*traceRecord // The seeded sample.
	constraints  []*constraint
	observed     observations
	// These are for the rules across spans. uncertainCounts has keys without a group.
	hasPolicies     bool // A rule is a sample rule, or has trace bounds.
	expectedSample  sampleExpectation
	hasJoins        bool
	joinedTraces    map[pcommon.TraceID]*joinedTrace
	uncertainCounts map[rowKey]int
}

// Check compares the cluster with the history. Call it when no attempt is in flight and IsSealed is true.
// It returns an error only if it could not run, and may be called again; violations are in the Report.
func Check(ctx context.Context, history *History, cluster Cluster) (*Report, error) {
	run, err := newChecker(ctx, history, cluster)
	if err != nil {
		return nil, err
	}
	for _, step := range []func(context.Context) error{
		run.loadRules, run.replayAttempts, run.checkResults, run.checkTraces, run.checkWindows,
	} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	run.checkInDoubtSpans()
	return run.report, nil
}

func newChecker(ctx context.Context, history *History, cluster Cluster) (*checker, error) {
	status, err := fetchStatus(ctx, cluster)
	if err != nil {
		return nil, err
	}
	return &checker{
		history: history, options: history.options, cluster: cluster, status: status,
		recordingRules:   map[string]*ruleVersion{},
		queriedRuleNames: []string{""},
		report:           &Report{RawSpanCountByReason: map[string]uint64{}},
		violationCounts:  map[CheckName]int{},
		acknowledged:     map[spanIdentity]bool{},
		inDoubt:          map[spanIdentity]*inDoubtSpan{},
		outOfWindow:      map[spanIdentity]*windowRecord{},
		windows:          map[int64]*windowRecord{},
		rows:             map[rowKey]*rowRecord{},
		traces:           map[pcommon.TraceID]*traceRecord{},
		joinedTraces:     map[pcommon.TraceID]*joinedTrace{},
		uncertainCounts:  map[rowKey]int{},
		observed:         history.copyObservations(),
	}, nil
}

func fetchStatus(ctx context.Context, cluster Cluster) (api.Status, error) {
	status, err := cluster.GetStatus(ctx)
	if err != nil {
		return status, fmt.Errorf("get cluster status: %w", err)
	}
	if status.WindowSeconds <= 0 {
		return status, fmt.Errorf("cluster status has window_seconds=%d, expected a positive number", status.WindowSeconds)
	}
	return status, nil
}

func (run *checker) addViolation(check CheckName, format string, arguments ...any) {
	run.report.ViolationCount++
	if run.violationCounts[check]++; run.violationCounts[check] <= maxViolationsPerCheck {
		run.report.Violations = append(run.report.Violations, Violation{check, fmt.Sprintf(format, arguments...)})
	}
}

// runParallel calls task for each index below taskCount, and returns the first error.
func (run *checker) runParallel(ctx context.Context, taskCount int, task func(index int) error) error {
	if run.options.Concurrency == 1 {
		for index := 0; index < taskCount && ctx.Err() == nil; index++ {
			if err := task(index); err != nil {
				return err
			}
		}
		return ctx.Err()
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(run.options.Concurrency)
	for index := 0; index < taskCount && groupContext.Err() == nil; index++ {
		group.Go(func() error { return task(index) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func findSealedBoundary(status *api.Status, rule *api.Rule) int64 {
	if rule.JoinWindows > 0 {
		return status.JoinSealedBefore
	}
	return status.SealedBefore
}

func alignDown(second, intervalSeconds int64) int64 { return second - second%intervalSeconds }

// IsSealed reports whether every window that Check needs is sealed. That includes the windows of rules
// with a longer interval than the cluster's window, unless Options.AllowUnsealed is set.
func (history *History) IsSealed(ctx context.Context, cluster Cluster) (bool, error) {
	history.mutex.Lock()
	latestSecond := history.latestSecond
	history.mutex.Unlock()
	status, err := fetchStatus(ctx, cluster)
	if err != nil || status.SealedBefore <= latestSecond {
		return false, err
	}
	if history.options.AllowUnsealed {
		return true, nil
	}
	sets, err := FetchRuleSets(ctx, cluster)
	if err != nil {
		return false, err
	}
	isOpen := func(rule api.Rule) bool {
		return !rule.Keep && alignDown(findSealedBoundary(&status, &rule), rule.IntervalSeconds) <= latestSecond
	}
	return !slices.ContainsFunc(sets, func(set api.RuleSet) bool { return slices.ContainsFunc(set.Rules, isOpen) }), nil
}

// sealPollInterval is short because the benchmark's measurement ends when WaitUntilSealed returns.
const sealPollInterval = 500 * time.Millisecond

// WaitUntilSealed polls IsSealed in real time, retrying after errors, until it is true or ctx ends.
func (history *History) WaitUntilSealed(ctx context.Context, cluster Cluster) error {
	for {
		isSealed, err := history.IsSealed(ctx, cluster)
		if isSealed {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("wait for the last window to seal: %w", errors.Join(ctx.Err(), err))
		case <-time.After(sealPollInterval):
		}
	}
}
