package search

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/query/spanset"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/searchtest"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// scanTables passes each of tables to scanner, with all others as its related blocks.
func scanTables(tb testing.TB, scanner blockScanner, times TimeRange, tables []*sortedtable.Reader) {
	for _, table := range tables {
		scan := &blockScan{table: table, times: times, checkDeadline: func() error { return nil }}
		scan.openRelated = func() (related []relatedTable, _ error) {
			for _, other := range tables {
				if other != table {
					related = append(related, relatedTable{table: other})
				}
			}
			return related, nil
		}
		var err error
		scan.selection, err = traceblock.SelectGroups(table, scanner.getCondition(), scanner.getMinEnd(), nil)
		if otlptest.CheckNoError(tb, err); !scan.selection.IsEmpty() {
			otlptest.CheckNoError(tb, scanner.scanBlock(scan))
		}
	}
}

func summarizeFromTables(t *testing.T, text string, id otlp.TraceID, tables []*sortedtable.Reader) TraceSummary {
	search, err := ParseSearch(text)
	otlptest.CheckNoError(t, err)
	summarizer := traceSummarizer{query: &TraceQuery{SpansPerTrace: 100, compiledSearch: compileSearch(search)}}
	summarizer.checkLimits = func() error { return nil }
	summarizer.streamSpans = func(visit func([]traceblock.StoredSpan) error) error {
		for _, table := range tables {
			if err := traceblock.VisitTrace(table, id, visit); err != nil {
				return err
			}
		}
		return nil
	}
	summary, err := summarizer.buildSummary()
	otlptest.CheckNoError(t, err)
	return summary
}

func storeParts(t *testing.T, parts []ptrace.Traces) (tables []*sortedtable.Reader) {
	for _, part := range parts {
		tables = append(tables, storeRequest(t, otlptest.EncodeTraces(t, part)))
	}
	return tables
}

// The workers' scan must find exactly the matching traces with any costs, and their summaries the right spansets.
func TestRandomSearchesEqualReference(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	parts := searchtest.GenerateTraces(random, 250, 3, time.Unix(1_800_000_000, 0))
	tables, traces := storeParts(t, parts), slices.Collect(maps.Values(searchtest.GroupTraces(parts)))
	matchedCount := 0
	const queryCount = 300
	for range queryCount {
		query := searchtest.GenerateQuery(random, random.IntN(3))
		expected, parameters := query.ListResults(traces), traceParameters{Filter: query.Text, Limit: MaxTraceLimit}
		for range 8 {
			parameters.Costs = append(parameters.Costs, random.ExpFloat64()*100)
		}
		found := findNewest(t, parameters, allTimes, tables...).Overlapping
		if matchedCount += min(len(expected), 1); len(found) != len(expected) {
			t.Fatalf("%s matches %d traces, expected %d", query.Text, len(found), len(expected))
		}
		for index, matched := range found {
			if expected[matched.ID.String()] == "" {
				t.Fatalf("%s matches trace %s, expected no match", query.Text, matched.ID)
			} else if index >= 10 {
				continue
			}
			var durations [][]uint64
			for position, set := range summarizeFromTables(t, query.Text, matched.ID, tables).Spansets {
				durations = append(durations, nil)
				for _, span := range set.Matches {
					durations[position] = append(durations[position], span.EndUnixNanos-span.StartUnixNanos)
				}
			}
			if actual := searchtest.FormatSpansets(durations); actual != expected[matched.ID.String()] {
				t.Fatalf("%s has the spansets %s in trace %s, expected %s", query.Text, actual, matched.ID, expected[matched.ID.String()])
			}
		}
	}
	if matchedCount < queryCount/2 {
		t.Errorf("%d of %d queries have a match, expected at least half", matchedCount, queryCount)
	}
}

// buildChain returns one trace in which each span is the parent of the next.
func buildChain(spanCount int) ptrace.Traces {
	traces := ptrace.NewTraces()
	spans := traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans()
	for number := range uint64(spanCount) {
		span := spans.AppendEmpty()
		span.SetTraceID(pcommon.TraceID{1})
		span.SetSpanID(pcommon.SpanID(binary.BigEndian.AppendUint64(nil, number+1)))
		span.SetParentSpanID(pcommon.SpanID(binary.BigEndian.AppendUint64(nil, number)))
		span.SetEndTimestamp(1)
	}
	return traces
}

func TestSearchOfLargeTrace(t *testing.T) {
	const spanCount = 100_000
	tables := storeParts(t, []ptrace.Traces{buildChain(spanCount)})
	for text, expected := range map[string]int{
		`{} >> {}`: spanCount - 1, `{ childCount = 0 } << {}`: spanCount - 1, `{} !< {}`: 1, `{ nestedSetRight = 200000 }`: 1,
		`{ parent:name = "" } | count() = 99999`: spanCount - 1,
	} {
		if found := findNewest(t, traceParameters{Filter: text, Limit: 1}, allTimes, tables...); len(found.Overlapping) != 1 {
			t.Errorf("%s matches %d traces, expected 1", text, len(found.Overlapping))
		}
		if actual := summarizeFromTables(t, text, otlp.TraceID{1}, tables).Spansets[0].MatchCount; actual != expected {
			t.Errorf("%s matches %d spans, expected %d", text, actual, expected)
		}
	}
	if summary := summarizeFromTables(t, `{} | by(span:id)`, otlp.TraceID{1}, tables); summary.SpansetCount != spanCount || len(summary.Spansets) != MaxSpansetCount {
		t.Errorf("the summary lists %d of %d spansets, expected %d of %d", len(summary.Spansets), summary.SpansetCount, MaxSpansetCount, spanCount)
	}
	tables = storeParts(t, []ptrace.Traces{buildChain(spanset.MaxSpanCount + 1)})
	found := findNewest(t, traceParameters{Filter: `{} ~ {}`, Limit: 1}, allTimes, tables...)
	if summary := summarizeFromTables(t, `{} ~ {}`, otlp.TraceID{1}, tables); len(found.Overlapping) != 1 || !summary.isUnevaluated {
		t.Errorf("above the limit there are %d candidates and isUnevaluated is %v, expected 1 and true", len(found.Overlapping), summary.isUnevaluated)
	}
}

func TestRelatedBlocksAreThoseOfOnePartitionWithinLimit(t *testing.T) {
	newBlock := func(name string, minTime, maxTime int64) *state.Object {
		return &state.Object{Name: string(state.CollectionBlocks) + name, Contents: state.Contents{MinTime: minTime, MaxTime: maxTime}}
	}
	own, long, next := newBlock(".0.own", 5000, 5100), newBlock(".0.long", 1, 5000-relatedSeconds), newBlock(".0.next", 5100+relatedSeconds, 9000)
	related := newRelatedBlocks([]*state.Object{
		own, next, long, newBlock(".0.early", 2, 4999-relatedSeconds), newBlock(".0.late", 5101+relatedSeconds, 9000), newBlock(".1.other", 5000, 5100),
	}, relatedSeconds)
	if actual := related.listBlocks(own); !slices.Equal(actual, []*state.Object{long, next}) {
		t.Errorf("the related blocks are %v, expected %s and %s", actual, long.Name, next.Name)
	}
}

func TestSummaryNamesPreferredRootInAnyOrderOfArrival(t *testing.T) {
	for _, starts := range [][]pcommon.Timestamp{{1, 2}, {2, 1}} {
		traces := ptrace.NewTraces()
		spans := traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans()
		for _, start := range starts {
			span := spans.AppendEmpty()
			span.SetTraceID(pcommon.TraceID{1})
			span.SetSpanID(pcommon.SpanID{byte(start)})
			span.SetName([]string{1: "earlier", 2: "later"}[start])
			span.SetStartTimestamp(1_800_000_000e9 + start)
			span.SetEndTimestamp(1_800_000_001e9)
		}
		for _, text := range []string{`{}`, `{ rootName = "earlier" }`} {
			if summary := summarizeFromTables(t, text, otlp.TraceID{1}, storeParts(t, []ptrace.Traces{traces})); summary.RootName != "earlier" {
				t.Errorf("%s with starts=%d: RootName is %q, expected \"earlier\"", text, starts, summary.RootName)
			}
		}
	}
}
