//go:build longtests

package storage_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

const (
	windowDuration  = 2 * time.Second // As in listBucketArguments.
	spanRetention   = 80 * time.Second
	traceRetention  = 160 * time.Second
	resultRetention = 180 * time.Second
	// In each flush, spans with another name than the first exceed max_groups.
	overflowingRules = `groups: [{name: test, rules: [{record: spans, expr: '{} | count_over_time() by (name)', max_groups: 1}]}]`
)

var (
	foldedID, cardinalityID, outOfWindowID = pcommon.TraceID{0xc1}, pcommon.TraceID{0xc2}, pcommon.TraceID{0xc3}
	// Both traces are in several blocks. Only the long one exceeds an eighth of traceRetention.
	shortID, longID = pcommon.TraceID{0xc4}, pcommon.TraceID{0xc5}
)

type testSpan struct {
	traceID pcommon.TraceID
	name    string // Its first 8 bytes are the span ID.
	isError bool
	age     time.Duration
}

func (environment environment) sendSpans(t *testing.T, spans ...testSpan) {
	traces, now := ptrace.NewTraces(), time.Now() // No budget applies to a future window, whose rules are not fixed.
	scopeSpans := traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty()
	for _, source := range spans {
		span, spanID := scopeSpans.Spans().AppendEmpty(), pcommon.SpanID{}
		copy(spanID[:], source.name)
		span.SetTraceID(source.traceID)
		span.SetSpanID(spanID)
		span.SetName(source.name)
		span.SetStartTimestamp(pcommon.NewTimestampFromTime(now.Add(-source.age)))
		span.SetEndTimestamp(span.StartTimestamp())
		if source.isError {
			span.Status().SetCode(ptrace.StatusCodeError)
		}
	}
	environment.sendTraces(t, traces)
}

func (environment environment) sendExpiringTraces(t *testing.T) {
	environment.sendSpans(t, testSpan{traceID: foldedID, name: "folded"}, testSpan{traceID: cardinalityID, name: "single"},
		testSpan{traceID: outOfWindowID, name: "late", age: time.Hour}, testSpan{traceID: longID, name: "long"},
		testSpan{traceID: shortID, name: "sibling"}, testSpan{traceID: shortID, name: "error", isError: true})
	for index := range 4 {
		time.Sleep(2500 * time.Millisecond)
		environment.sendSpans(t, testSpan{traceID: shortID, name: fmt.Sprint("later-", index)})
	}
	// The long trace's first span is stored as a span-scoped keep before the error arrives.
	waitUntil(t, func() error { return environment.checkSearch(longID) })
	environment.sendSpans(t, testSpan{traceID: longID, name: "error", isError: true})
}

// probe records the successive distinct answers to one query.
type probe struct {
	name     string
	describe func() string
	expected []string
	// The first answer must last for minLifetime from when the spans were sent.
	minLifetime time.Duration

	actual   []string
	lifetime time.Duration
}

func (environment environment) listProbes(t *testing.T) (probes []*probe) {
	addProbe := func(name string, minLifetime time.Duration, describe func() string, expected ...string) {
		probes = append(probes, &probe{name: name, describe: describe, expected: expected, minLifetime: minLifetime})
	}
	addTraceProbe := func(name string, id pcommon.TraceID, minLifetime time.Duration, describe func(*testing.T, pcommon.TraceID) string, expected ...string) {
		addProbe(name, minLifetime, func() string { return describe(t, id) }, append(expected, absent)...)
	}
	addTraceProbe("cardinality span, native", cardinalityID, spanRetention, environment.describeTrace, "complete[] 1")
	addTraceProbe("cardinality span, Tempo", cardinalityID, spanRetention, environment.describeTempoTrace, "COMPLETE 1")
	addTraceProbe("cardinality span, search", cardinalityID, spanRetention, environment.describeSearchMatch, "1")
	addTraceProbe("out-of-window span, native", outOfWindowID, spanRetention, environment.describeTrace, "incomplete[old_root] 1")
	addTraceProbe("short trace, native", shortID, traceRetention, environment.describeTrace, "complete[] 6")
	addTraceProbe("short trace, Tempo", shortID, traceRetention, environment.describeTempoTrace, "COMPLETE 6")
	addTraceProbe("short trace, search", shortID, traceRetention, environment.describeSearchMatch, "6")
	addTraceProbe("long trace, native", longID, traceRetention, environment.describeTrace, "complete[] 2", "incomplete[expired] 1")
	addTraceProbe("long trace, Tempo", longID, traceRetention, environment.describeTempoTrace, "COMPLETE 2", "PARTIAL 1")
	addTraceProbe("long trace, search", longID, traceRetention, environment.describeSearchMatch, "2", "1<incomplete: expired> error")
	addTraceProbe("long trace, stream", longID, traceRetention, environment.describeSpanStream, "complete[] 2", "incomplete[expired] 1")
	addProbe("result, native", resultRetention, func() string { return environment.describeResult(t, "single") }, "sealed 1", absent)
	addProbe("result, PromQL", resultRetention, func() string { return environment.describePromQLTotal(t, "single") }, "{} => 1", absent)
	addProbe("cardinality span, exemplar", 0, func() string { return environment.describeExemplar(t, "single", cardinalityID) }, "none")
	addProbe("deferred span of a kept trace, exemplar", traceRetention-traceRetention/state.RetentionDivisor, func() string { return environment.describeExemplar(t, "sibling", shortID) }, "complete[] 6", "none")
	return probes
}

// pollProbes returns when each probe has its last expected answer, or after a timeout.
func pollProbes(probes []*probe, sentAt time.Time) {
	for isFinished := false; !isFinished && time.Since(sentAt) < resultRetention+waitTimeout; time.Sleep(500 * time.Millisecond) {
		isFinished = true
		for _, polled := range probes {
			answer := polled.describe()
			if polled.actual = slices.Compact(append(polled.actual, answer)); len(polled.actual) > 1 && polled.lifetime == 0 {
				polled.lifetime = time.Since(sentAt)
			}
			isFinished = isFinished && answer == polled.expected[len(polled.expected)-1]
		}
	}
}

// listFiles returns the paths on all disks, and the keys in the bucket, of a collection's objects.
func (environment environment) listFiles(t *testing.T, bucket object.Bucket, bucketDirectory string, collection state.Collection) (paths, keys []string) {
	paths, err := filepath.Glob(filepath.Join(filepath.Dir(environment.Description.Nodes[0].DataDirectory), "*", "objects", string(collection)+".*"))
	otlptest.CheckNoError(t, err)
	return paths, listKeys(t, bucket, bucketDirectory+"/"+string(collection))
}

func TestRetentionOfTracesSpansAndResults(t *testing.T) {
	t.Parallel()
	_, config := clustertest.StartSeaweedFS(t)
	bucket, err := config.Open()
	otlptest.CheckNoError(t, err)
	environment := startClusterWithOptions(t, localcluster.Options{RulesPath: writeFile(t, overflowingRules), NodeArguments: listBucketArguments(config, "--s3-upload-age=4s",
		"--span-retention="+spanRetention.String(), "--trace-retention="+traceRetention.String(), "--result-retention="+resultRetention.String())})
	// An exemplar's age counts from the start of its window, so sentAt must be one.
	sentAt := time.Now().Truncate(windowDuration).Add(windowDuration)
	time.Sleep(time.Until(sentAt))
	environment.sendExpiringTraces(t)
	directory := environment.waitForUpload(t, state.CollectionBlocks, time.Now().Add(state.DefaultHold/2).Unix()).BucketDirectory
	blockPaths, blockKeys := environment.listFiles(t, bucket, directory, state.CollectionBlocks)
	resultPaths, resultKeys := environment.listFiles(t, bucket, directory, state.CollectionResults)
	if len(blockPaths) == 0 || len(blockKeys) < 2 || len(resultPaths) == 0 || len(resultKeys) == 0 {
		t.Fatalf("the files are %v, expected results and several blocks, on the disks and in the bucket", slices.Concat(blockPaths, blockKeys, resultPaths, resultKeys))
	}

	probes := environment.listProbes(t)
	pollProbes(probes, sentAt)
	for _, polled := range probes {
		t.Logf("%s: %q, first change after %s", polled.name, polled.actual, polled.lifetime.Round(time.Second))
		if !slices.Equal(polled.actual, polled.expected) || polled.lifetime < polled.minLifetime {
			t.Errorf("%s: expected %q, with no change before %s", polled.name, polled.expected, polled.minLifetime)
		}
		if polled.minLifetime == spanRetention && polled.lifetime >= state.DefaultHold+traceRetention {
			t.Errorf("%s: expected it to expire before the trace retention", polled.name)
		}
	}

	waitUntil(t, func() error {
		remaining := slices.DeleteFunc(slices.Concat(environment.listFiles(t, bucket, directory, state.CollectionResults)), func(file string) bool {
			return !slices.Contains(resultPaths, file) && !slices.Contains(resultKeys, file)
		})
		if remaining = append(remaining, slices.Concat(environment.listFiles(t, bucket, directory, state.CollectionBlocks))...); len(remaining) > 0 {
			return fmt.Errorf("the files %v have outlived their retention", remaining)
		}
		return nil
	})
}
