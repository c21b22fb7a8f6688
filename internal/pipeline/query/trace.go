package query

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/pipeline/state"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// storedTrace is the stored spans of one trace, each once.
type storedTrace struct {
	request                  []byte // OTLP protobuf.
	spanCount, admittedCount uint64
	// reason is the first, in the order of traceblock.Reason, for which a span was stored.
	reason                  traceblock.Reason
	hasRoot, mayHaveExpired bool
	// rootStart is the earliest start of a root span, in Unix seconds.
	rootStart               int64
	firstWindow, lastWindow int64
}

// EncodedTrace is a trace whose spans are OTLP protobuf.
type EncodedTrace struct {
	Description api.Trace // Its Trace field is nil.
	Request     []byte    // Empty if all spans are pending.
}

// GetTrace returns the stored spans of a trace, with its status.
func (service *Service) GetTrace(_ context.Context, hexID string) (api.Trace, error) {
	encoded, err := service.GetEncodedTrace(hexID)
	if err != nil {
		return api.Trace{}, err
	}
	trace := encoded.Description
	trace.Trace = []byte(`{"resourceSpans":[]}`)
	if len(encoded.Request) > 0 {
		trace.Trace, err = otlp.ConvertProtoToJSON(encoded.Request)
	}
	return trace, err
}

// GetEncodedTrace is GetTrace without the conversion to JSON.
func (service *Service) GetEncodedTrace(hexID string) (EncodedTrace, error) {
	id, err := otlp.ParseTraceID(hexID)
	if err != nil {
		return EncodedTrace{}, api.NewBadRequestError(err)
	}
	if err := service.CheckStarted(); err != nil {
		return EncodedTrace{}, err
	}
	partition := digest.HashTrace(&id).SelectPartition(len(service.traceReaders))
	snapshot, err := service.traceReaders[partition].Read(state.CoordinatorRecord.Range(), state.KindStore.FormatName(partition).Range(), state.KindLoss.Range())
	if err != nil {
		return EncodedTrace{}, err
	}
	defer service.objects.PinSnapshot(snapshot.Revision)()
	// The summary is newer than the blocks, so it counts every stored span.
	summary, err := decide.FetchSummary(service.environment, id, snapshot.Coordinator.ReleasedCut)
	if err != nil {
		return EncodedTrace{}, err
	}
	spans, err := service.searcher.FindSpans(snapshot, id, &summary)
	if err != nil {
		return EncodedTrace{}, err
	}
	stored, err := assembleTrace(spans)
	if err != nil {
		return EncodedTrace{}, err
	}
	stored.mayHaveExpired = summary.FirstSeen < service.environment.View.Get().ExpiredBefore
	trace := computeStatus(snapshot, id, summary, stored)
	if stored.spanCount == 0 && trace.Status != api.TracePending {
		return EncodedTrace{}, api.NewNotFoundError(fmt.Errorf("trace %s is not stored: %s", id, explainAbsence(summary)))
	}
	return EncodedTrace{Description: trace, Request: stored.request}, nil
}

func explainAbsence(summary decide.Summary) string {
	switch {
	case summary.LastCut == 0:
		return fmt.Sprintf("no span of it was acknowledged before %d, or it was folded more than trace_memory ago, or it has expired", summary.AsOf)
	case summary.KeepReason == traceblock.ReasonNone:
		return fmt.Sprintf("no keep-exception applies, so its %d spans were folded", summary.SpanCount)
	}
	return "its spans were folded before a keep-exception applied, or have expired"
}

// assembleTrace removes repeated spans. Decide deduplicates admitted spans only, so a span that is
// out of window is stored once per received copy.
func assembleTrace(spans []traceblock.StoredSpan) (storedTrace, error) {
	trace := storedTrace{rootStart: maxTime, firstWindow: maxTime}
	isAdded := make(map[uint64]bool, len(spans))
	var builder otlp.RequestBuilder
	var span otlp.Span
	for _, stored := range spans {
		if err := span.Decode(stored.Encoded); err != nil {
			return storedTrace{}, err
		}
		if stored.Reason != traceblock.ReasonOutOfWindow {
			trace.admittedCount++
		}
		trace.reason = min(cmp.Or(trace.reason, stored.Reason), stored.Reason)
		trace.firstWindow, trace.lastWindow = min(trace.firstWindow, stored.WindowStart), max(trace.lastWindow, stored.WindowStart)
		if span.ParentSpanID == (otlp.SpanID{}) {
			trace.hasRoot, trace.rootStart = true, min(trace.rootStart, int64(span.StartUnixNanos/1e9))
		}
		if identity := span.ComputeIdentity(); !isAdded[identity] {
			isAdded[identity] = true
			builder.Add(stored.Envelope, stored.Encoded)
		}
	}
	trace.spanCount, trace.request = uint64(len(isAdded)), builder.Finish()
	return trace, nil
}

// computeStatus compares decide's span count with the stored spans. What cannot be proved is not called complete.
func computeStatus(snapshot *state.Snapshot, id otlp.TraceID, summary decide.Summary, stored storedTrace) api.Trace {
	hash, settings := digest.HashTrace(&id), snapshot.Settings
	trace := api.Trace{Status: api.TracePending, Reasons: []string{}, AsOf: summary.AsOf}
	if reason := cmp.Or(summary.KeepReason, stored.reason); reason != traceblock.ReasonNone {
		trace.KeepReason = reason.String()
	}
	missingCount := summary.SpanCount - min(stored.admittedCount, summary.SpanCount)
	storedCut := snapshot.Cursors[state.KindStore][hash.SelectPartition(settings.PartitionCount)].Cut
	if summary.LastCut > storedCut && (missingCount > 0 || summary.HasOutOfWindowSpan) {
		return trace
	}
	addReason := func(applies bool, reason string) {
		if applies {
			trace.Status, trace.Reasons = api.TraceIncomplete, append(trace.Reasons, reason)
		}
	}
	isSampled, memorySeconds := hash.IsSampled(settings.SampleRatio), state.ToSeconds(settings.TraceMemory)
	// Decide has forgotten a trace of which more spans are stored than it counts.
	isForgotten := summary.LastCut == 0 || stored.admittedCount > summary.SpanCount
	trace.Status = api.TraceComplete
	addReason((missingCount > 0 && (isSampled || stored.mayHaveExpired)) || (isSampled && isForgotten), api.ReasonExpired)
	if !isSampled && len(trace.Reasons) == 0 {
		trace.FoldedSpanCount = missingCount
		addReason(missingCount > 0 && summary.KeepReason == traceblock.ReasonError, api.ReasonLateError)
		addReason(missingCount > 0 && summary.KeepReason == traceblock.ReasonRule, api.ReasonLateKeep)
		addReason(missingCount > 0 && summary.KeepReason == traceblock.ReasonNone, api.ReasonNotKept)
		// These reasons express doubt, which a known count of folded spans makes redundant.
		addReason(missingCount == 0 && !stored.hasRoot, api.ReasonRootMissing)
		addReason(missingCount == 0 && stored.hasRoot && (isForgotten || stored.rootStart < summary.FirstSeen-memorySeconds), api.ReasonOldRoot)
	}
	addReason(snapshot.HasLoss(min(stored.firstWindow, stored.rootStart)-memorySeconds, stored.lastWindow+memorySeconds), api.ReasonDataLoss)
	return trace
}
