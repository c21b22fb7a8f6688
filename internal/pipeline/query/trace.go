package query

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// storedTrace is the stored spans of one trace, each once.
type storedTrace struct {
	chunks                   Chunks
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
	Chunks      Chunks    // Empty if all spans are pending.
}

// GetTrace returns the stored spans of a trace, with its status.
func (service *Service) GetTrace(_ context.Context, hexID string) (trace api.Trace, err error) {
	err = service.LoadTrace(hexID, func(encoded EncodedTrace) error {
		var text bytes.Buffer
		err := encoded.Chunks.WriteJSON(&text, requestJSONPrefix, requestJSONSuffix, convertToJSONElements)
		trace = encoded.Description
		trace.Trace = text.Bytes()
		return err
	})
	return trace, err
}

// runLookup calls read with a pinned snapshot and the summary of a trace.
func (service *Service) runLookup(hexID string, read func(*state.Snapshot, otlp.TraceID, decide.Summary) error) error {
	id, err := otlp.ParseTraceID(hexID)
	if err != nil {
		return api.NewBadRequestError(err)
	}
	if err := service.CheckStarted(); err != nil {
		return err
	}
	partition := digest.HashTrace(&id).SelectPartition(len(service.traceReaders))
	snapshot, err := service.traceReaders[partition].Read(state.CoordinatorRecord.Range(), state.KindStore.FormatName(partition).Range(), state.KindLoss.Range(), state.KindGap.Range())
	if err != nil {
		return err
	}
	defer service.objects.PinSnapshot(snapshot.Revision)()
	// The summary is newer than the blocks, so it counts every stored span.
	summary, err := decide.FetchSummary(service.environment, id, snapshot.Coordinator.ReleasedCut)
	if err != nil {
		return err
	}
	return read(snapshot, id, summary)
}

// LoadTrace calls process with a trace, which counts against the node's concurrent lookups until process returns.
func (service *Service) LoadTrace(hexID string, process func(EncodedTrace) error) error {
	return service.runLookup(hexID, func(snapshot *state.Snapshot, id otlp.TraceID, summary decide.Summary) error {
		return service.searcher.LoadTrace(snapshot, id, &summary, func(spans []traceblock.StoredSpan) error {
			trace, err := service.encodeTrace(snapshot, id, summary, spans)
			if err != nil {
				return err
			}
			return process(trace)
		})
	})
}

func (service *Service) encodeTrace(snapshot *state.Snapshot, id otlp.TraceID, summary decide.Summary, spans []traceblock.StoredSpan) (EncodedTrace, error) {
	stored, err := assembleTrace(spans)
	if err != nil {
		return EncodedTrace{}, err
	}
	trace, err := service.describeTrace(snapshot, id, summary, stored)
	return EncodedTrace{Description: trace, Chunks: stored.chunks}, err
}

// describeTrace returns the status of a trace. It fails with status 404 if no span is stored or pending.
func (service *Service) describeTrace(snapshot *state.Snapshot, id otlp.TraceID, summary decide.Summary, stored storedTrace) (api.Trace, error) {
	stored.mayHaveExpired = summary.FirstSeen < service.environment.View.Get().ExpiredBefore
	trace := computeStatus(snapshot, id, summary, stored)
	if stored.spanCount == 0 && trace.Status != api.TracePending {
		return api.Trace{}, api.NewNotFoundError(fmt.Errorf("trace %s is not stored: %s; spans acknowledged since %s are not visible yet, so retry if it is that recent",
			id, explainAbsence(snapshot, summary), time.Unix(summary.AsOf, 0).UTC().Format(time.RFC3339)))
	}
	return trace, nil
}

func explainAbsence(snapshot *state.Snapshot, summary decide.Summary) string {
	switch {
	case summary.WasPendingInBackup:
		return "its spans were in the hold when the restored backup was taken"
	case summary.LastCut == 0 && len(snapshot.Gaps) > 0:
		return "neither this cluster nor the restored backup has seen it, or it was folded, or it has expired"
	case summary.LastCut == 0:
		return "the cluster has not seen it, or it was folded more than --trace-memory ago, or it has expired"
	case summary.KeepReason == traceblock.ReasonNone:
		return fmt.Sprintf("no keep-exception applies, so its %d spans were folded", summary.SpanCount)
	}
	return "its spans were folded before a keep-exception applied, or have expired"
}

func newStoredTrace() storedTrace { return storedTrace{rootStart: maxTime, firstWindow: maxTime} }

// countSpan decodes stored into span, and updates the fields that computeStatus reads.
func (trace *storedTrace) countSpan(stored traceblock.StoredSpan, span *otlp.Span) error {
	if err := span.Decode(stored.Encoded); err != nil {
		return err
	}
	if stored.Reason != traceblock.ReasonOutOfWindow {
		trace.admittedCount++
	}
	trace.reason = min(cmp.Or(trace.reason, stored.Reason), stored.Reason)
	trace.firstWindow, trace.lastWindow = min(trace.firstWindow, stored.WindowStart), max(trace.lastWindow, stored.WindowStart)
	if span.ParentSpanID == (otlp.SpanID{}) {
		trace.hasRoot, trace.rootStart = true, min(trace.rootStart, int64(span.StartUnixNanos/1e9))
	}
	return nil
}

// assembleTrace removes repeated spans. Decide deduplicates admitted spans only, so a span that is
// out of window is stored once per received copy.
func assembleTrace(spans []traceblock.StoredSpan) (storedTrace, error) {
	trace := newStoredTrace()
	isAdded := make(map[uint64]bool, len(spans))
	var builder chunkBuilder
	var span otlp.Span
	for _, stored := range spans {
		if err := trace.countSpan(stored, &span); err != nil {
			return storedTrace{}, err
		}
		if identity := span.ComputeIdentity(); !isAdded[identity] {
			isAdded[identity] = true
			builder.addSpan(stored)
		}
	}
	trace.spanCount, trace.chunks = uint64(len(isAdded)), builder.finishChunk()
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
	// Spans that a backup lacks cannot be distinguished from folded or expired ones.
	isCountUsable := !summary.WasPendingInBackup
	addReason(isCountUsable && ((missingCount > 0 && (isSampled || stored.mayHaveExpired)) || (isSampled && isForgotten)), api.ReasonExpired)
	if isCountUsable && !isSampled && len(trace.Reasons) == 0 {
		trace.FoldedSpanCount = missingCount
		addReason(missingCount > 0 && summary.KeepReason == traceblock.ReasonError, api.ReasonLateError)
		addReason(missingCount > 0 && summary.KeepReason == traceblock.ReasonRule, api.ReasonLateKeep)
		addReason(missingCount > 0 && summary.KeepReason == traceblock.ReasonNone, api.ReasonNotKept)
		// These reasons express doubt, which a known count of folded spans makes redundant.
		addReason(missingCount == 0 && !stored.hasRoot, api.ReasonRootMissing)
		addReason(missingCount == 0 && stored.hasRoot && (isForgotten || stored.rootStart < summary.FirstSeen-memorySeconds), api.ReasonOldRoot)
	}
	addReason(snapshot.HasStreamLoss(min(stored.firstWindow, stored.rootStart)-memorySeconds, stored.lastWindow+memorySeconds), api.ReasonDataLoss)
	overlapsGap, asOf := compareWithGaps(snapshot, summary, stored)
	addReason(overlapsGap || summary.WasPendingInBackup, api.ReasonBackupGap)
	trace.AsOf = asOf
	return trace
}

// compareWithGaps reports whether a trace was active within trace_memory before a gap, during it, or on both sides of it.
// Even an idle trace may have had further spans in a gap, so asOf is at most the start of each gap that follows the trace.
func compareWithGaps(snapshot *state.Snapshot, summary decide.Summary, stored storedTrace) (overlapsGap bool, asOf int64) {
	firstTime := min(summary.FirstSeen, stored.firstWindow, stored.rootStart)
	idleTime := stored.lastWindow + state.ToSeconds(snapshot.Settings.Window+snapshot.Settings.TraceMemory)
	asOf = summary.AsOf
	overlapsGap = snapshot.HasGap(min(stored.firstWindow, stored.rootStart), stored.lastWindow+1)
	for _, gap := range snapshot.Gaps {
		switch {
		case firstTime >= gap.End:
		case idleTime > gap.Start || summary.LastCut > decide.RestoredCut:
			overlapsGap = true
		default:
			asOf = min(asOf, gap.Start)
		}
	}
	return overlapsGap, asOf
}
