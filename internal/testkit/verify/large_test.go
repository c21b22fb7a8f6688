package verify

import (
	"context"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/testkit/reference"
	"github.com/spanfold/spanfold/internal/testkit/workload"
)

// groupLabelPattern matches one label of reference.FormatGroup. Its quoted text may contain commas.
var groupLabelPattern = regexp.MustCompile(`([^,=]+)=("(?:[^"\\]|\\.)*")`)

// generatedCluster is a Cluster with one-second windows, whose replies the reference computed from encoded requests.
type generatedCluster struct{ fixture }

func (cluster *generatedCluster) StreamResults(_ context.Context, query api.ResultQuery, visit func(api.Result) error) error {
	for _, result := range cluster.results {
		if result.Rule == query.Rule && (query.Start == nil || result.WindowStart >= *query.Start) && (query.End == nil || result.WindowStart < *query.End) {
			if err := visit(result); err != nil {
				return err
			}
		}
	}
	return nil
}

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// buildGeneratedCluster returns a cluster that received every request of fleet but those in lost.
func buildGeneratedCluster(fleet *workload.Fleet, lost ...workload.RequestID) generatedCluster {
	var spans []reference.Span
	block := fleet.NewBlock()
	for blockIndex := range fleet.CountBlocks() {
		block.Plan(blockIndex)
		for _, request := range block.Requests {
			if !slices.Contains(lost, request.ID) {
				spans = slices.AppendSeq(spans, reference.IterateSpans(requireValue(decodeRequest(block.AppendRequest(nil, request.ID)))))
			}
		}
	}
	cluster := generatedCluster{fixture{
		status: api.Status{WindowSeconds: 1, SealedBefore: 1100, ClusterTime: 1100}, ruleSets: []api.RuleSet{{Number: 1}},
		windows: []api.Window{{WindowStart: 1000, State: api.StateSealed, RuleSet: 1}, {WindowStart: 1001, State: api.StateSealed, RuleSet: 1}},
		traces:  map[string]*api.Trace{},
	}}
	for _, rule := range workload.GenerateRules(fleet.Config()) {
		if !rule.Keep {
			cluster.addRule(rule, spans)
		}
	}
	traces := map[string]ptrace.Traces{}
	for _, span := range spans {
		audit := &cluster.windows[getEndSecond(span)-1000].Audit
		audit.Unique++
		audit.Raw, audit.RawByReason = audit.Unique, map[string]uint64{keepError: audit.Unique}
		if _, isPresent := traces[span.TraceID().String()]; !isPresent {
			traces[span.TraceID().String()] = ptrace.NewTraces()
		}
		resourceSpans := traces[span.TraceID().String()].ResourceSpans().AppendEmpty()
		span.ResourceSpans.Resource().CopyTo(resourceSpans.Resource())
		span.ScopeSpans.Scope().CopyTo(resourceSpans.ScopeSpans().AppendEmpty().Scope())
		span.CopyTo(resourceSpans.ScopeSpans().At(0).Spans().AppendEmpty())
	}
	for hexID, trace := range traces {
		cluster.traces[hexID] = &api.Trace{Status: api.TraceComplete, KeepReason: keepError, Trace: requireValue(new(ptrace.JSONMarshaler).MarshalTraces(trace))}
	}
	return cluster
}

func (cluster *generatedCluster) addRule(rule workload.Rule, spans []reference.Span) {
	cluster.ruleSets[0].Rules = append(cluster.ruleSets[0].Rules, api.Rule{Name: rule.Name, Version: rule.Name, Expression: rule.Expression, IntervalSeconds: 1})
	parsed := requireValue(reference.ParseRule(rule.Expression))
	evaluator, samples := reference.NewEvaluator([]*reference.Rule{parsed}), map[rowKey][]reference.Sample{}
	for _, span := range spans {
		for _, match := range evaluator.Evaluate(span) {
			key := rowKey{rule.Name, getEndSecond(span), match.Group}
			samples[key] = append(samples[key], match.Sample)
		}
	}
	for key, rowSamples := range samples {
		result := parsed.Aggregate(rowSamples, 1)
		result.Rule, result.RuleVersion, result.WindowStart, result.State = rule.Name, rule.Name, key.windowStart, api.StateSealed
		result.Group = map[string]string{}
		for _, label := range groupLabelPattern.FindAllStringSubmatch(key.group, -1) {
			result.Group[label[1]] = requireValue(strconv.Unquote(label[2]))
		}
		cluster.results = append(cluster.results, result)
	}
}

func (cluster *generatedCluster) findResult(ruleSuffix string) *api.Result {
	return &cluster.results[slices.IndexFunc(cluster.results, func(result api.Result) bool { return strings.HasSuffix(result.Rule, ruleSuffix) })]
}

func buildSmallFleet() *workload.Fleet {
	config := workload.NewDefaultConfig()
	config.Rate, config.Duration, config.BatchSpans, config.HostRate = 1000, 2*time.Second, 5, 5
	config.Services, config.RuleCount, config.HighCardinalityRule = 100, 200, true
	config.ComputedLabelShare = 0.3
	return requireValue(workload.NewFleet(config, time.Unix(1000, 0)))
}

func TestCheckLargeDetectsEachDefect(t *testing.T) {
	fleet := buildSmallFleet()
	correct := buildGeneratedCluster(fleet)
	options := LargeOptions{MaxDecodedSpanCount: 1000, ErrorTraceCount: 10}
	report := requireValue(CheckLarge(t.Context(), []Source{{Fleet: fleet}}, &correct, options))
	if report.ViolationCount != 0 || report.AcknowledgedSpanCount != 2000 || len(report.Functions) != 9 || report.WholeErrorTraceCount == 0 {
		t.Fatalf("report is %v (%v), expected no violation, 2000 spans, 9 functions and a whole error trace", report, report.Err())
	}
	for expected, injectDefect := range map[string]func(*generatedCluster){
		"window 1001: unique is 999": func(cluster *generatedCluster) { cluster.windows[1].Audit.Unique-- },
		"is not listed":              func(cluster *generatedCluster) { cluster.windows = cluster.windows[:1] },
		"the sum of counts is 1001":  func(cluster *generatedCluster) { cluster.findResult(workload.SpanCountRuleName).Count++ },
		"the number of groups":       func(cluster *generatedCluster) { cluster.findResult(workload.HighCardinalityRuleName).Rule = "" },
		"the count of group": func(cluster *generatedCluster) {
			for index := range cluster.results {
				if cluster.results[index].Rule == workload.HighCardinalityRuleName && index%10 == 0 {
					cluster.results[index].Group = nil
				}
			}
		},
		"the sealed row is": func(cluster *generatedCluster) {
			for index := range cluster.results {
				if strings.HasSuffix(cluster.results[index].Rule, ":sum") {
					cluster.results[index].Value += "1"
				}
			}
		},
		"its error was durable within": func(cluster *generatedCluster) { cluster.traces = nil },
	} {
		defective := correct
		defective.windows, defective.results = slices.Clone(correct.windows), slices.Clone(correct.results)
		injectDefect(&defective)
		actual := requireValue(CheckLarge(t.Context(), []Source{{Fleet: fleet}}, &defective, options)).Err()
		if actual == nil || !strings.Contains(actual.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", actual, expected)
		}
	}
}

func TestCheckLargeAllowsOnlyRequestsInDoubtToBeLost(t *testing.T) {
	fleet, lost, counted := buildSmallFleet(), workload.RequestID{BlockIndex: 1, RequestIndex: 7}, workload.RequestID{RequestIndex: 3}
	cluster := buildGeneratedCluster(fleet, lost)
	source := Source{Fleet: fleet, Failures: map[workload.RequestID]Attempt{lost: {}, counted: {}}}
	if actual := requireValue(CheckLarge(t.Context(), []Source{source}, &cluster, LargeOptions{})); actual.Err() != nil || actual.InDoubtSpanCount == 0 {
		t.Errorf("report is %v (%v), expected spans in doubt and no violation", actual, actual.Err())
	}
	delete(source.Failures, lost)
	if actual := requireValue(CheckLarge(t.Context(), []Source{source}, &cluster, LargeOptions{})); actual.Err() == nil {
		t.Errorf("report is %v, expected a violation for the lost acknowledged request", actual)
	}
}

// Several machines share one check by ranges of windows, so each defect must be found by the range that contains it, and only by that.
func TestLargeCheckFindsDefectsOnlyInItsRange(t *testing.T) {
	fleet := buildSmallFleet()
	correct := buildGeneratedCluster(fleet)
	for _, defectiveWindow := range []int64{1000, 1001} {
		defective := correct
		defective.results = slices.Clone(correct.results)
		for index, result := range defective.results {
			if result.WindowStart == defectiveWindow && strings.HasSuffix(result.Rule, ":sum") {
				defective.results[index].Value += "1"
			}
		}
		for _, since := range []int64{1000, 1001} {
			actual := requireValue(CheckLarge(t.Context(), []Source{{Fleet: fleet}}, &defective, LargeOptions{Since: since, Until: since + 1}))
			if isViolationExpected := since == defectiveWindow; (actual.ViolationCount > 0) != isViolationExpected {
				t.Errorf("defectiveWindow=%d Since=%d: report is %v (%v), expected a violation: %t", defectiveWindow, since, actual, actual.Err(), isViolationExpected)
			}
		}
	}
}

func TestLargeCheckOmitsWindowsFromUntil(t *testing.T) {
	fleet := buildSmallFleet()
	cluster := buildGeneratedCluster(fleet)
	cluster.windows[1].Audit.Unique++
	for until, isViolationExpected := range map[int64]bool{1001: false, 1002: true} {
		actual := requireValue(CheckLarge(t.Context(), []Source{{Fleet: fleet}}, &cluster, LargeOptions{Until: until}))
		if (actual.Err() != nil) != isViolationExpected || actual.RowCount == 0 {
			t.Errorf("Until=%d: report is %v (%v), expected rows, and a violation: %t", until, actual, actual.Err(), isViolationExpected)
		}
	}
}

// BenchmarkCheckLarge measures the regeneration of 12 million spans, of which the reference evaluates at most 1 in 60.
func BenchmarkCheckLarge(b *testing.B) {
	config := workload.NewDefaultConfig()
	config.Rate, config.HighCardinalityRule = 200_000, true
	fleet := requireValue(workload.NewFleet(config, time.Unix(1020, 0)))
	cluster := generatedCluster{fixture{status: api.Status{WindowSeconds: 60, SealedBefore: 2000}, ruleSets: []api.RuleSet{{Number: 1}}}}
	for _, rule := range workload.GenerateRules(config) {
		listed := api.Rule{Name: rule.Name, Version: rule.Name, Expression: rule.Expression, Keep: rule.Keep, IntervalSeconds: 60}
		cluster.ruleSets[0].Rules = append(cluster.ruleSets[0].Rules, listed)
	}
	var report *Report
	for b.Loop() {
		report = requireValue(CheckLarge(b.Context(), []Source{{Fleet: fleet}}, &cluster, LargeOptions{MaxDecodedSpanCount: fleet.CountSpans() / 60}))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(int64(b.N)*fleet.CountSpans()), "ns/span")
	b.ReportMetric(float64(report.RuleCount), "rules")
	b.ReportMetric(float64(len(report.Functions)), "functions")
}
