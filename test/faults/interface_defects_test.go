package faults

import (
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/backup"
)

// interfaceDefects maps each check to changes of buildCorrectRecord's record that it must report.
var interfaceDefects = map[string]map[string]func(*interfaceRecord){
	"promql_sealed": {
		"wrong value":         func(record *interfaceRecord) { record.queries[0].samples[0].value.number++ },
		"wrong buckets":       func(record *interfaceRecord) { record.queries[0].samples[0].value.addBucket(1, 1) },
		"missing sample":      func(record *interfaceRecord) { record.queries[0].samples = record.queries[0].samples[1:] },
		"partial after seal":  func(record *interfaceRecord) { record.queries[1].samples[0].isPartial = true },
		"wrong in one series": func(record *interfaceRecord) { record.queries[4].samples[0].value.number-- },
		"series has no label": func(record *interfaceRecord) {
			record.queries[4].samples[0].isPartial, record.queries[4].samples[1].isPartial = false, false
		},
		"partial has no label": func(record *interfaceRecord) { record.queries[1].samples[1].isPartial = false },
	},
	"promql_partial": {
		"above sealed count":  func(record *interfaceRecord) { record.queries[1].samples[1].value.number = 5 },
		"below settled count": func(record *interfaceRecord) { record.queries[1].samples[1].value.number = 1 },
		"missing window":      func(record *interfaceRecord) { record.queries[1].samples = record.queries[1].samples[:1] },
	},
	"promql_snapshot": {"partial and sealed": func(record *interfaceRecord) {
		record.queries[1].samples = append(record.queries[1].samples, record.queries[0].samples[1])
	}},
	"promql_series": {
		"split at the seal": func(record *interfaceRecord) { record.queries[4].samples[0].isPartial = false },
	},
	"promql_total": {
		"partial counter":      func(record *interfaceRecord) { record.queries[3].samples[1].isPartial = true },
		"wrong total":          func(record *interfaceRecord) { record.queries[2].samples[1].value.number++ },
		"counter reset":        func(record *interfaceRecord) { record.queries[3].samples[2].value.number = 4 },
		"missing initial zero": func(record *interfaceRecord) { record.queries[3].samples = record.queries[3].samples[1:] },
	},
	"remote_write_value": {
		"wrong value":       func(record *interfaceRecord) { record.writtenSamples[0].value.number++ },
		"wrong exemplar":    func(record *interfaceRecord) { record.writtenSamples[0].traceID = "other" },
		"unexpected sample": func(record *interfaceRecord) { record.writtenSamples[2].unixSeconds += windowSeconds },
	},
	"remote_write_missing": {
		"sample":       func(record *interfaceRecord) { record.writtenSamples = record.writtenSamples[1:] },
		"stale marker": func(record *interfaceRecord) { record.writtenSamples = record.writtenSamples[:2] },
		"exemplar":     func(record *interfaceRecord) { record.writtenSamples[0].traceID = "" },
	},
	"remote_write_order": {"swapped windows": func(record *interfaceRecord) {
		record.writtenSamples[0], record.writtenSamples[1] = record.writtenSamples[1], record.writtenSamples[0]
	}},
	"remote_write_partial": {
		"decreased count":    func(record *interfaceRecord) { record.writtenSamples[4].value.number-- },
		"above sealed count": func(record *interfaceRecord) { record.writtenSamples[4].value.number = 5 },
		"unknown series":     func(record *interfaceRecord) { record.writtenSamples[4].series = "other:partial" },
	},
	"remote_write_settled": {
		"below settled count":         func(record *interfaceRecord) { record.writtenSamples[3].value.number-- },
		"missing window":              func(record *interfaceRecord) { record.writtenSamples = record.writtenSamples[:6] },
		"differs without a late span": func(record *interfaceRecord) { record.writtenSamples[6].value.addBucket(1, 1) },
	},
	"remote_write_progress": {
		"wrong value": func(record *interfaceRecord) {
			record.writtenSamples[len(record.writtenSamples)-1].value.number++
		},
		"missing window": func(record *interfaceRecord) {
			record.writtenSamples = record.writtenSamples[:len(record.writtenSamples)-1]
		},
	},
	"promql_exemplar": {
		"wrong trace": func(record *interfaceRecord) { record.exemplars[0].samples[0].traceID = "other" },
		"missing":     func(record *interfaceRecord) { record.exemplars[0].samples = nil },
	},
	"rule_change": {
		"lost rule set":    func(record *interfaceRecord) { record.ruleChanges[0].response.RuleSet++ },
		"lost suspension":  func(record *interfaceRecord) { record.ruleChanges[0].rule.Suspension = "reason" },
		"moved activation": func(record *interfaceRecord) { record.ruleChanges[0].response.ActiveFrom++ },
	},
	"redundancy": {"redundant": func(record *interfaceRecord) { record.finalizedStatuses = []api.Status{{Redundant: true}} }},
	"backup_results": {
		"missing row": func(record *interfaceRecord) { record.backup.results = nil },
		"wrong value": func(record *interfaceRecord) { record.backup.results[0].Value = "2" },
		"repeated row": func(record *interfaceRecord) {
			record.backup.results = append(record.backup.results, record.backup.results...)
		},
	},
	"backup_traces": {
		"missing span":               func(record *interfaceRecord) { record.backup.traces[0].spans = nil },
		"changed span":               func(record *interfaceRecord) { record.backup.traces[0].spans[0].contentHash[0]++ },
		"complete with folded spans": func(record *interfaceRecord) { record.backup.traces[0].Status = api.TraceComplete },
	},
	"retention_early": {
		"window": func(record *interfaceRecord) { delete(record.retentionReads[0].spanCounts, 105) },
		"trace":  func(record *interfaceRecord) { record.retentionReads[0].traces[0].spans = nil },
	},
	"retention_whole": {
		"part of a window": func(record *interfaceRecord) { record.retentionReads[1].spanCounts[105] = 1 },
		"part of a trace":  func(record *interfaceRecord) { record.retentionReads[1].traces[0].Status = api.TraceComplete },
	},
	"forward_content": {"changed span": func(record *interfaceRecord) { record.forwardedSpans[0].contentHash[0]++ }},
	"forward_missing": {"span": func(record *interfaceRecord) { record.forwardedSpans = nil }},
	"forward_status": {
		"complete with folded spans": func(record *interfaceRecord) {
			record.forwardedSpans[0].annotations["trace_status"] = api.TraceComplete
		},
		"wrong folded count":  func(record *interfaceRecord) { record.forwardedSpans[0].annotations["folded_span_count"] = "2" },
		"missing keep reason": func(record *interfaceRecord) { delete(record.forwardedSpans[0].annotations, "keep_reason") },
		"unknown keep reason": func(record *interfaceRecord) {
			record.forwardedSpans[0].annotations["keep_reason"] = "other"
		},
	},
	"tempo_trace": {
		"not found":    func(record *interfaceRecord) { record.lookups[0] = lookupReply{} },
		"changed span": func(record *interfaceRecord) { record.lookups[0].spans[0].contentHash[0]++ },
		"missing span": func(record *interfaceRecord) { record.lookups[0].nativeSpans[0].spanID = "other" },

		"changed pending span": func(record *interfaceRecord) { record.lookups[0].spans[1].contentHash[0]++ },
		"unsent pending span":  func(record *interfaceRecord) { record.lookups[0].spans[1].spanID = "other" },
	},
	"tempo_status": {
		"not partial": func(record *interfaceRecord) { record.lookups[0].isPartial = false },
		"false stall": func(record *interfaceRecord) {
			record.lookups[0].nativeStatus, record.lookups[0].hasStallMessage = api.TraceComplete, true
		},
	},
	"tempo_search": {
		"missing trace":     func(record *interfaceRecord) { record.searches[0].Traces = nil },
		"wrong match count": func(record *interfaceRecord) { record.searches[0].Traces[0].SpanSets[0].Matched++ },
		"unknown span":      func(record *interfaceRecord) { record.searches[0].Traces[0].SpanSets[0].Spans[0].SpanID = "other" },
		"outside the range": func(record *interfaceRecord) { record.searches[0].start = 105 },
		"missing trace that ends after the range": func(record *interfaceRecord) {
			record.searches[0].end, record.searches[0].Traces = 101, nil
		},
	},
}

var spanCountRule = api.Rule{Name: spanCountName, Expression: "{ } | count_over_time() by (kind)", IntervalSeconds: windowSeconds}

func listCorrectResults() []api.Result {
	group := map[string]string{"kind": "server"}
	return []api.Result{
		{Rule: spanCountName, WindowStart: 100, State: api.StateSealed, Group: group, Count: 3, Value: "3", ExemplarTraceID: "trace"},
		{Rule: spanCountName, WindowStart: 105, State: api.StateSealed, Group: group, Count: 4, Value: "4"},
	}
}

// buildCorrectRecord returns the record of two windows with 3 and 4 spans, of which one is stored.
func buildCorrectRecord(span storedSpan) *interfaceRecord {
	makeSample := func(name string, unixSeconds int64, number float64, isPartial bool) sample {
		return sample{sampleKey: sampleKey{name + `{kind="server"}`, unixSeconds}, value: sampleValue{number: number}, isPartial: isPartial}
	}
	first, second, partial := makeSample(spanCountName, 105, 3, false), makeSample(spanCountName, 110, 4, false), makeSample(spanCountName, 110, 2, true)
	stale, settled := makeSample(spanCountName, 115, 0, false), makeSample(spanCountName+":partial", 110, 2, false)
	first.traceID, stale.value.isStale = span.traceID, true
	span.annotations = map[string]string{"keep_reason": "error", "trace_status": api.TracePending}
	pending := storedSpan{spanKey: spanKey{span.traceID, "folded"}, contentHash: span.contentHash}
	match := searchMatch{TraceID: span.traceID}
	match.SpanSets[0].Matched, match.SpanSets[0].Spans = 1, []struct{ SpanID string }{{span.spanID}}
	written := []sample{
		first, second, stale, settled, settled, second, makeSample(spanCountName+partialSuffix, 105, 3, false),
	}
	for _, end := range []int64{105, 110, 115} {
		for _, name := range windowEndNames {
			written = append(written, sample{sampleKey: sampleKey{name, end}, value: sampleValue{number: float64(end)}})
		}
	}
	return &interfaceRecord{
		queries: []queryReply{
			{query: sealedQuery, start: 100, end: 110, sealedBefore: 110, samples: []sample{first, second}},
			{query: partialQuery, start: 100, end: 120, sealedBefore: 105, samples: []sample{first, partial}, settledCounts: map[sampleKey]uint64{partial.sampleKey: 2}},
			{query: totalQuery, start: 100, end: 110, sealedBefore: 110, samples: []sample{makeSample("", 105, 3, false), makeSample("", 110, 7, false)}},
			{query: counterQuery, start: 100, end: 110, sealedBefore: 110, samples: []sample{
				makeSample(counterQuery, 100, 0, false), makeSample(counterQuery, 105, 3, false),
				makeSample(counterQuery, 110, 7, false),
			}},
			{query: seriesQuery, start: 100, end: 120, sealedBefore: 105, samples: []sample{
				makeSample(spanCountName, 105, 3, true), partial,
			}},
		},
		searches: []searchReply{{filter: errorFilter, start: 100, end: 110, sealedBefore: 110, Traces: []searchMatch{match}}},
		lookups: []lookupReply{{
			spans: []storedSpan{span, pending}, isPartial: true,
			nativeSpans: []storedSpan{span}, nativeStatus: api.TraceIncomplete,
		}},
		writtenSamples: written,
		exemplars:      []queryReply{{start: 100, end: 110, samples: []sample{first}}},
		ruleChanges:    []ruleChange{{rule: spanCountRule, response: api.ApplyResponse{RuleSet: 1}}},
		backup:         backupRecord{summary: backup.Summary{SealedBefore: 105, StoredBefore: 110}, results: listCorrectResults()[:1], traces: []traceReply{{traceID: span.traceID, spans: []storedSpan{span}, Trace: api.Trace{KeepReason: "error"}}}},
		retentionReads: []retentionRead{
			{cutoff: 100, spanCounts: map[int64]uint64{100: 3, 105: 4}, traces: []traceReply{{traceID: span.traceID, spans: []storedSpan{span}}}},
			{cutoff: 200, spanCounts: map[int64]uint64{}, traces: []traceReply{{traceID: span.traceID}}},
		},
		forwardedSpans: []storedSpan{span, span},
	}
}

func TestEachInterfaceCheckReportsItsDefects(t *testing.T) {
	span := storedSpan{spanKey: spanKey{"trace", "span"}, endUnixSeconds: 101, isError: true, contentHash: [32]byte{1}}
	traces := &expectedTraces{traces: map[string]api.Trace{span.traceID: {FoldedSpanCount: 1}}, spans: map[spanKey]storedSpan{span.spanKey: span}}
	// The first window's 3 spans and 2 of the second's were acknowledged before their windows settled.
	early, late := acknowledgment{101, 102e9, span.contentHash}, acknowledgment{106, 107e9, span.contentHash}
	traces.acknowledgments = map[spanKey]acknowledgment{
		span.spanKey: early, {span.traceID, "folded"}: early, {spanID: "3"}: early,
		{spanID: "4"}: late, {spanID: "5"}: late,
	}
	samples, err := buildExpectedSamples([]api.RuleSet{{Number: 1, Rules: []api.Rule{spanCountRule}}}, listCorrectResults())
	requireNoError(t, err)
	checkRecord := func(record *interfaceRecord) *findings {
		found := newFindings()
		record.checkReplies(found, samples, traces)
		record.checkExports(found, samples, traces)
		record.checkStorage(found, samples, traces)
		return found
	}
	requireNoError(t, checkRecord(buildCorrectRecord(span)).err)
	for check, defects := range interfaceDefects {
		for name, injectDefect := range defects {
			record := buildCorrectRecord(span)
			injectDefect(record)
			if actual := checkRecord(record).violationCounts; actual[check] == 0 {
				t.Errorf("defect %q: violations are %v, expected one of %s", name, actual, check)
			}
		}
	}
}

func TestSpanStoredForMissingCollectorIsValidUnlessComplete(t *testing.T) {
	expectedByStatus := map[string]bool{api.TracePending: true, api.TraceIncomplete: true, api.TraceComplete: false}
	for status, expected := range expectedByStatus {
		annotations := map[string]string{"keep_reason": "missing_collector", "trace_status": status}
		if status == api.TraceIncomplete {
			annotations["incomplete_reasons"] = api.ReasonNotKept
		}
		if areAnnotationsValid(annotations, api.Trace{}) != expected {
			t.Errorf("areAnnotationsValid(%v) is %t, expected %t", annotations, !expected, expected)
		}
	}
}
