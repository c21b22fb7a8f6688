package reduce

import (
	"errors"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/pipeline/fold"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// deferredSpans holds the spans of one window that store must evaluate.
type deferredSpans struct {
	otlp.RequestBuilder
	// keptDigests has a digest, with only the trace ID, for each span of a kept trace.
	keptDigests digest.Encoder
}

// flush accumulates one output.
type flush struct {
	*Reducer
	// verdicts holds each partition's remaining verdicts.
	verdicts  [][]byte
	digests   digest.Decoder
	traceID   otlp.TraceID
	partition int // Of traceID.

	// deferred holds, by window, the kept spans that store must evaluate.
	deferred      map[int64]*deferredSpans
	deferredBytes int
	rejections    state.Rejections

	spanCounts state.Counts
	rawCounts  map[*rules.Rule]int64
}

func (reducer *Reducer) beginFlush(view *state.View, verdicts [][]byte) *flush {
	reducer.aggregator.Begin(view)
	if reducer.blocks == nil || reducer.blocks.Size() > 0 {
		reducer.blocks = traceblock.NewBuilder(len(verdicts))
	}
	return &flush{Reducer: reducer, verdicts: verdicts, deferred: map[int64]*deferredSpans{}, rawCounts: map[*rules.Rule]int64{}}
}

func (flush *flush) measureSize() int {
	return flush.aggregator.Size() + flush.blocks.Size() + flush.deferredBytes
}

func (flush *flush) addRecord(payload []byte) error {
	record, err := digest.DecodeRecord(payload)
	if err != nil {
		return err
	}
	flush.digests = digest.NewDecoder(record.Digests)
	return record.VisitRequests(&flush.request, func(request []byte) error {
		platform.YieldOnlyProcessor()
		return flush.scanner.Scan(request, flush.addSpan)
	})
}

func (flush *flush) addSpan(span *otlp.Span) error {
	if !flush.digests.Next() {
		return errors.New("the record has more spans than digests")
	}
	flags, window := flush.digests.Flags, flush.digests.Window
	if flags&digest.FlagInvalid != 0 {
		return nil
	}
	if span.TraceID != flush.traceID {
		flush.traceID, flush.partition = span.TraceID, digest.HashTrace(&span.TraceID).SelectPartition(len(flush.verdicts))
	}
	verdicts := flush.verdicts[flush.partition]
	if len(verdicts) == 0 {
		return errors.New("decide has no verdict for a span, so another node has reduced the record")
	}
	flush.verdicts[flush.partition] = verdicts[1:]
	reason := traceblock.Reason(verdicts[0])
	switch {
	case flags&digest.FlagOutOfWindow != 0:
		reason = traceblock.ReasonOutOfWindow
		flush.rejections.AddSpan(window, span.Envelope.FindServiceName(), flush.environment.View.Get().ClusterTime)
	case verdicts[0] == decide.VerdictDuplicate:
		flush.spanCounts.Duplicate++
		return nil
	case reason == traceblock.ReasonNone && flags&digest.FlagRulesUnavailable != 0:
		reason = flush.evaluateSpan(span, window, traceblock.ReasonRulesUnavailable)
	default:
		reason = flush.evaluateSpan(span, window, reason)
	}
	if reason != traceblock.ReasonNone {
		flush.countRawSpan(span, reason, flags&digest.FlagKeepRule != 0)
		flush.blocks.Add(flush.partition, span, reason, window)
	}
	return nil
}

// evaluateSpan adds a unique span to the residuals of all rules, or leaves all of them to store.
// Kept spans are evaluated here too, which saves store a second scan. It returns the final keep reason.
func (flush *flush) evaluateSpan(span *otlp.Span, window int64, keepReason traceblock.Reason) traceblock.Reason {
	deferralReason := traceblock.ReasonRulesUnavailable
	if flush.aggregator.SelectWindow(window) {
		exceeded := flush.aggregator.AddSpan(span, fold.Options{IsStored: keepReason != traceblock.ReasonNone, IsTraceKept: keepReason.KeepsTrace(), EnforceBudgets: true})
		if exceeded == nil {
			return keepReason
		}
		deferralReason = traceblock.ReasonCardinality
		flush.rawCounts[exceeded]++
	}
	builder := flush.deferred[window]
	if builder == nil {
		builder = &deferredSpans{}
		flush.deferred[window] = builder
	}
	flush.deferredBytes -= builder.Size()
	builder.Add(span.Envelope, span.Encoded)
	flush.deferredBytes += builder.Size()
	if keepReason.KeepsTrace() {
		builder.keptDigests.Add(&digest.Digest{TraceID: span.TraceID})
	}
	if keepReason == traceblock.ReasonNone {
		return deferralReason
	}
	return keepReason
}

func (flush *flush) finish() *task.OutputBuilder {
	scheduler, partitionCount := flush.environment.Scheduler, len(flush.verdicts)
	output := flush.aggregator.Finish(partitionCount)
	output.Rejections = flush.rejections
	for partition, block := range flush.blocks.Finish() {
		if block != nil {
			output.StoreItems[partition] = []task.Item{{Data: block}}
		}
	}
	for _, window := range slices.Sorted(maps.Keys(flush.deferred)) {
		partition := scheduler.GenerateRandom() % uint64(partitionCount) // Any partition can evaluate any span.
		record := digest.RecordBuilder{Digests: flush.deferred[window].keptDigests}
		record.AddRequest(flush.deferred[window].Finish())
		output.StoreItems[partition] = append(output.StoreItems[partition], task.Item{Time: window, Data: record.Finish(nil)})
	}
	for _, counts := range output.Counts {
		flush.spanCounts.Folded += counts.Folded
	}
	return output
}
