package decide

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/rules/tracepolicy"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/stream"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/traceblock"
)

func newPolicyMemory(cursor *state.DecideCursor) *memory {
	loaded := newMemory(cursor)
	loaded.currentCut, loaded.currentRatio, loaded.future.firstWindow = 1, 1, math.MaxInt64
	loaded.decisions.hasSampleRules = true
	return loaded
}

func (memory *memory) applyDigests(t testing.TB, digests ...digest.Digest) {
	const id = 1
	var encoder digest.Encoder
	start := getOrCreate(memory.streams, id).decidedPosition
	for _, span := range digests {
		span.Position, span.Window = start, 60
		encoder.Add(&span)
	}
	otlptest.CheckNoError(t, memory.applyBatch(digest.Batch{Range: stream.Range{ID: id, Start: start, End: start + 1}, Encoded: encoder.Encoded}, 60))
}

// replayTraces returns the memory of a worker that takes over after a commit of memory's traces.
func (memory *memory) replayTraces() *memory {
	encoded := memory.encodeLog(state.MaxClusterVersion)
	decoder, task := codec.NewDecoder(encoded), &logTask{entry: &state.Object{}}
	_, task.traces, task.policies = decodeLogHeader(&decoder, len(encoded))
	successor := newPolicyMemory(&state.DecideCursor{SampledCut: memory.decisions.sampledCut})
	successor.applyLog(task)
	successor.markCommitted()
	return successor
}

func buildDigest(hash uint64, effect tracepolicy.Effect) digest.Digest {
	return digest.Digest{TraceID: otlp.TraceID{1}, Hash: hash, Policy: digest.Policy(digest.AppendPolicy(nil, &effect))}
}

func (memory *memory) findReason() traceblock.Reason {
	return findKeepReason(memory.traces[0].flags, memory.traces[0].sample)
}

// A worker that closed the decision after another cut could otherwise contradict the verdict.
func TestReleaseWaitsForTheCommitOfItsSampleDecisions(t *testing.T) {
	loaded := newPolicyMemory(&state.DecideCursor{})
	loaded.applyDigests(t, buildDigest(1, tracepolicy.Effect{}))
	loaded.markCommitted()
	held := &state.Cut{Watermark: state.Watermark{Cut: 1}, Settings: &state.CutSettings{HoldEnd: time.Minute}}
	snapshot := &state.Snapshot{Cuts: []*state.Cut{held}}
	releasing := &state.Cut{Watermark: state.Watermark{Cut: 5}}
	releasing.CoveredUptime = held.FindHoldEnd(snapshot.Settings)
	loaded.finishCut(snapshot, releasing)
	positions := stream.Range{ID: 1, End: 1}
	checkVerdicts := func(expected ...[]byte) {
		t.Helper()
		table := loaded.buildVerdictTable()
		confirmed := table.listVerdicts(VerdictRequest{Evaluated: positions, Released: positions, Release: state.Release{Cut: 5}})
		unconfirmed := table.listVerdicts(VerdictRequest{Evaluated: positions, Released: positions, Release: state.Release{Cut: 5, IsUnconfirmed: true}})
		actual := [][]byte{confirmed.Evaluated.removeChecksums(), unconfirmed.Released.removeChecksums(), confirmed.Released.removeChecksums()}
		if !slices.EqualFunc(actual, expected, slices.Equal) {
			t.Errorf("the verdicts of an evaluation, an unconfirmed release and a confirmed one are %v, expected %v", actual, expected)
		}
	}
	none, sampled := []byte{byte(traceblock.ReasonNone)}, []byte{byte(traceblock.ReasonSample)}
	checkVerdicts(none, []byte{byte(traceblock.ReasonMissingCollector)}, nil)
	loaded.markCommitted()
	checkVerdicts(sampled, sampled, sampled)
}

func TestDecisionOfMissingStreamClosesWithItsOwnCut(t *testing.T) {
	loaded := newPolicyMemory(&state.DecideCursor{})
	loaded.currentCut = 100
	loaded.decisions.recordedCuts = []*state.Cut{{Watermark: state.Watermark{Cut: 10}, Positions: map[state.StreamID]int64{1: 1}}}
	recent := buildDigest(2, tracepolicy.Effect{})
	recent.TraceID = otlp.TraceID{2}
	loaded.applyDigests(t, buildDigest(1, tracepolicy.Effect{}))
	loaded.applyDigests(t, recent)
	loaded.closeDecisions(10)
	if _, isOpen := loaded.decisions.firstCuts[1]; !isOpen || len(loaded.decisions.firstCuts) != 1 {
		t.Errorf("the first cuts of the open decisions are %v, expected only that of trace 1", loaded.decisions.firstCuts)
	}
}

func TestRuleRatiosApplyUntilTheDecisionIsClosed(t *testing.T) {
	for _, test := range []struct {
		ratios          []float64
		closedAfter     int
		lowestRuleRatio float64
		expected        traceblock.Reason
	}{
		{[]float64{0}, 9, 0, traceblock.ReasonNone},
		{[]float64{0, 1}, 9, 0, traceblock.ReasonSample},
		{[]float64{1, 0}, 9, 0, traceblock.ReasonSample},
		{[]float64{0}, 0, 0, traceblock.ReasonSample},
		{[]float64{0, 1}, 1, 0, traceblock.ReasonNone},
		{[]float64{0}, 9, 1, traceblock.ReasonSample}, // The rule is newer than the trace, which may be an exemplar.
	} {
		for _, hasFailovers := range []bool{false, true} {
			loaded := newPolicyMemory(&state.DecideCursor{})
			loaded.decisions.lowestRuleRatio = test.lowestRuleRatio
			loaded.applyDigests(t, buildDigest(99, tracepolicy.Effect{}))
			for index, ratio := range test.ratios {
				if index == test.closedAfter {
					loaded.closeDecisions(1)
				}
				if hasFailovers {
					loaded = loaded.replayTraces()
				}
				loaded.applyDigests(t, buildDigest(uint64(index), tracepolicy.Effect{HasRatio: true, Ratio: ratio}))
			}
			if actual := loaded.findReason(); actual != test.expected {
				t.Errorf("%+v with failovers=%v gives the reason %s", test, hasFailovers, actual)
			}
		}
	}
}

func TestTraceBoundsIgnoreOrderDuplicatesAndFailovers(t *testing.T) {
	random, keptCount := rand.New(rand.NewPCG(1, 0)), 0
	const traceCount = 2000
	for range traceCount {
		var digests []digest.Digest
		var bounds []tracepolicy.Bound
		firstStart, lastEnd, spanCount := uint64(math.MaxUint64), uint64(0), 1+random.IntN(6)
		for index := range spanCount {
			effect := tracepolicy.Effect{NeedsTimes: true}
			for range random.IntN(3) {
				bound := tracepolicy.Bound{MinDuration: time.Duration(random.IntN(20)), MinSpanCount: 1 + random.Uint32N(9), RuleTag: 7}
				effect.Bounds, bounds = tracepolicy.AddBound(effect.Bounds, bound), append(bounds, bound)
			}
			span := buildDigest(uint64(index), effect)
			span.StartUnixNanos, span.EndUnixNanos = random.Uint64N(16), 1+random.Uint64N(16)
			firstStart, lastEnd = min(firstStart, span.StartUnixNanos), max(lastEnd, span.EndUnixNanos)
			digests = append(digests, slices.Repeat([]digest.Digest{span}, 1+random.IntN(2))...)
		}
		expected := slices.ContainsFunc(bounds, func(bound tracepolicy.Bound) bool {
			return max(int64(lastEnd-firstStart), 0) >= int64(bound.MinDuration) && spanCount >= int(bound.MinSpanCount)
		})
		loaded := newPolicyMemory(&state.DecideCursor{})
		for _, index := range random.Perm(len(digests)) {
			if loaded.applyDigests(t, digests[index]); random.IntN(3) == 0 {
				identities := loaded.identities
				loaded = loaded.replayTraces()
				loaded.identities = identities
			}
		}
		if actual := loaded.findReason() == traceblock.ReasonRule; actual != expected || actual != (loaded.findRuleTag(0) == 7) {
			t.Fatalf("the trace of %+v with the bounds %v has is_kept=%v and the tag %d, expected %v", digests, bounds, actual, loaded.findRuleTag(0), expected)
		} else if actual {
			keptCount++
		}
	}
	if keptCount < traceCount/4 || keptCount > traceCount*3/4 {
		t.Errorf("%d of %d traces are kept, expected about half", keptCount, traceCount)
	}
}

// BenchmarkApplyPolicies encodes, decodes and applies the digests of traces with 10 spans in 3 runs, and encodes the log.
func BenchmarkApplyPolicies(b *testing.B) {
	const spanCount = 1 << 20
	for _, test := range []struct {
		name   string
		effect func(index int) tracepolicy.Effect
	}{
		{"none", func(int) tracepolicy.Effect { return tracepolicy.Effect{} }},
		{"sample", func(index int) tracepolicy.Effect { return tracepolicy.Effect{HasRatio: index%20 == 0} }},
		{"span_count", func(int) tracepolicy.Effect {
			return tracepolicy.Effect{Bounds: []tracepolicy.Bound{{MinSpanCount: 100}}}
		}},
		{"duration", func(int) tracepolicy.Effect {
			return tracepolicy.Effect{NeedsTimes: true, Bounds: []tracepolicy.Bound{{MinDuration: 20 * time.Second}}}
		}},
	} {
		b.Run(test.name, func(b *testing.B) {
			random, digests := rand.New(rand.NewPCG(1, 0)), make([]digest.Digest, spanCount)
			for index := range digests {
				digests[index] = buildDigest(random.Uint64(), test.effect(index))
				traceNumber := index / 3 % (spanCount / 10)
				digests[index].TraceID = otlp.TraceID{1, byte(traceNumber), byte(traceNumber >> 8), byte(traceNumber >> 16)}
				digests[index].Window, digests[index].EndUnixNanos = 60, 18e17+random.Uint64N(5e9)
				digests[index].StartUnixNanos = digests[index].EndUnixNanos - random.Uint64N(50e6)
			}
			var encoder digest.Encoder
			var logBytes int
			for b.Loop() {
				encoder.Reset()
				for index := range digests {
					encoder.Add(&digests[index])
				}
				loaded := newPolicyMemory(&state.DecideCursor{})
				loaded.currentRatio, loaded.decisions.hasSampleRules = 0.03, test.name == "sample"
				otlptest.CheckNoError(b, loaded.applyBatch(digest.Batch{Range: stream.Range{ID: 1, End: 1}, Encoded: encoder.Encoded}, 60))
				logBytes = len(loaded.encodeLog(state.MaxClusterVersion))
				loaded.markCommitted()
				loaded.closeDecisions(1)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/spanCount, "ns/span")
			b.ReportMetric(float64(len(encoder.Encoded))/spanCount, "digest-bytes/span")
			b.ReportMetric(float64(logBytes)/spanCount, "log-bytes/span")
		})
	}
}
