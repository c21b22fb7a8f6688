package query

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/cpulimit"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/query/tracestatus"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/teams"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// storedTrace is the stored spans of one trace, each once.
type storedTrace struct {
	chunks    Chunks
	spanCount int
	evidence  tracestatus.Evidence
	// endUnixNanos is the latest end time of a span.
	endUnixNanos uint64
}

// EncodedTrace is a trace whose spans are OTLP protobuf.
type EncodedTrace struct {
	Description api.Trace // Its Trace field is nil.
	Chunks      Chunks    // Empty if no span of a pending trace is readable.
	// StallWarning is "" unless Description.AsOf is overdue. IsActive says that the trace may have continued since.
	StallWarning string
	IsActive     bool
}

// GetTrace returns the stored and pending spans of a trace, with its status.
func (service *Service) GetTrace(ctx context.Context, hexID string) (trace api.Trace, err error) {
	err = service.LoadTrace(ctx, hexID, func(_ context.Context, encoded EncodedTrace) error {
		var text bytes.Buffer
		err := encoded.Chunks.WriteJSON(&text, requestJSONPrefix, requestJSONSuffix, convertToJSONElements)
		trace = encoded.Description
		trace.Trace = text.Bytes()
		return err
	})
	return trace, err
}

// readTraceSnapshot returns the records that the status of a trace needs. layout may be outdated.
func (service *Service) readTraceSnapshot(hash digest.TraceHash, layout state.Layout) (*state.Snapshot, error) {
	lineage := layout.ListLineage(hash.SelectPartition(layout))
	ranges := []meta.Range{state.CoordinatorRecord.Range(), state.KindLoss.Range(), state.KindGap.Range(), state.ScheduleRecord.Range()}
	for _, partition := range lineage {
		ranges = append(ranges, state.KindStore.FormatName(partition).Range())
	}
	snapshot, err := service.traceReaders[lineage[0]].Read(ranges...)
	if err == nil && !slices.Equal(snapshot.Settings.GetLayout(), layout) {
		return service.readTraceSnapshot(hash, snapshot.Settings.GetLayout())
	}
	return snapshot, err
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
	snapshot, err := service.readTraceSnapshot(digest.HashTrace(&id), service.environment.GetLayout())
	if err != nil {
		return err
	}
	defer service.objects.PinSnapshot(snapshot.Revision)()
	// The summary is newer than the blocks, so it counts every stored span.
	summary, err := decide.FetchSummary(service.environment, id, snapshot.Coordinator.ReleasedCut)
	if err != nil {
		return fmt.Errorf("read the summary of trace %s from its partition's worker: %w", id, err)
	}
	return read(snapshot, id, summary)
}

// LoadTrace calls process with a trace, which counts against the node's concurrent lookups until process returns.
// The context of process has a cpulimit task. Decoding the blocks is not charged, but it is the smaller part of a lookup, and needs the same slot.
func (service *Service) LoadTrace(ctx context.Context, hexID string, process func(context.Context, EncodedTrace) error) error {
	return service.runLookup(hexID, func(snapshot *state.Snapshot, id otlp.TraceID, summary decide.Summary) error {
		return service.searcher.ForRequest(ctx).LoadTrace(snapshot, id, &summary, func(spans []traceblock.StoredSpan) error {
			ctx, finishTask := service.Limiter().StartTask(ctx)
			defer finishTask()
			trace, err := service.encodeTrace(ctx, snapshot, id, summary, spans)
			if err != nil {
				return err
			}
			return process(ctx, trace)
		})
	})
}

func (service *Service) encodeTrace(
	ctx context.Context, snapshot *state.Snapshot, id otlp.TraceID, summary decide.Summary, spans []traceblock.StoredSpan,
) (EncodedTrace, error) {
	stored, err := assembleTrace(tracestatus.NewEvidence(id, &summary), spans)
	if err != nil {
		return EncodedTrace{}, err
	}
	var trace api.Trace
	cpulimit.Exclude(ctx, func() { trace, err = service.describeTrace(snapshot, id, summary, stored) })
	reader := teams.GetReader(ctx)
	isHidden := reader != nil && !traceblock.HasOwnSpan(spans)
	if isHidden && trace.Status != api.TracePending {
		return EncodedTrace{}, newHiddenTraceError(snapshot, id)
	}
	stall := service.findLookupStall(snapshot, summary.AsOf)
	encoded := EncodedTrace{
		Description: trace, Chunks: stored.chunks,
		StallWarning: stall.Warning, IsActive: stall.AffectsTrace(stored.endUnixNanos),
	}
	if err != nil || trace.Status != api.TracePending {
		return encoded, err
	}
	unstoredCount := 0
	if summary.KeepReason != traceblock.ReasonNone {
		unstoredCount = int(summary.SpanCount) - int(stored.evidence.AdmittedCount())
	}
	var pending []traceblock.StoredSpan
	cpulimit.Exclude(ctx, func() { pending, err = service.readPendingSpans(snapshot, id, unstoredCount, reader) })
	if err != nil { // The status already says that spans may be missing.
		service.environment.Logger.Debug("some pending spans are unreadable", "trace_id", id, "error", err)
	}
	if isHidden && !traceblock.HasOwnSpan(pending) {
		return EncodedTrace{}, newHiddenTraceError(snapshot, id)
	}
	all, err := assembleTrace(tracestatus.NewEvidence(id, &summary), slices.Concat(spans, pending))
	encoded.Description.PendingSpanCount, encoded.Chunks = all.spanCount-stored.spanCount, all.chunks
	return encoded, err
}

// describeTrace returns the status of a trace. If no span is stored or pending, it fails with status 404,
// or 503 during a restore.
func (service *Service) describeTrace(snapshot *state.Snapshot, id otlp.TraceID, summary decide.Summary, stored storedTrace) (api.Trace, error) {
	trace := service.searcher.StatusChecker().DescribeTraces(snapshot, stored.evidence)[0]
	if stored.spanCount == 0 && trace.Status != api.TracePending {
		if snapshot.IsRestoring() {
			return api.Trace{}, newRestoringTraceError(id)
		}
		return api.Trace{}, api.NewNotFoundError(fmt.Errorf("trace %s is not stored: %s; spans acknowledged since %s are not visible yet, so retry if it is that recent",
			id, explainAbsence(snapshot, service.environment.View.Get(), summary), time.Unix(summary.AsOf, 0).UTC().Format(time.RFC3339)))
	}
	return trace, nil
}

func newRestoringTraceError(id otlp.TraceID) error {
	return &api.Error{StatusCode: http.StatusServiceUnavailable, Message: fmt.Sprintf("trace %s is not stored: %s", id, restoreWarning)}
}

func explainAbsence(snapshot *state.Snapshot, view *state.View, summary decide.Summary) string {
	mayHaveLostBlock := func(loss *state.Loss) bool { return summary.FirstSeen < loss.End }
	switch {
	case summary.WasPendingInBackup:
		return "its spans were in the hold when the restored backup was taken"
	case summary.LastCut == 0 && len(snapshot.Gaps) > 0:
		return "neither this cluster nor the restored backup has seen it, or it was folded, or it has expired"
	case summary.LastCut == 0:
		return "the cluster has not seen it, or it was folded more than --trace-memory ago, or it has expired"
	case slices.ContainsFunc(snapshot.BlockLosses, mayHaveLostBlock):
		return "its spans were folded, have expired, or were in blocks whose loss was accepted"
	case summary.KeepReason == traceblock.ReasonNone && summary.FirstSeen < view.SpansExpiredBefore:
		return "no keep-exception applies, so its spans were folded, or have expired after --span-retention"
	case summary.KeepReason == traceblock.ReasonNone:
		return fmt.Sprintf("no keep-exception applies, so its %d spans were folded", summary.SpanCount)
	}
	return "its spans were folded before a keep-exception applied, or have expired"
}

// assembleTrace removes repeated spans. A span can be both admitted and rejected, and decide remembers
// a rejected one only for the lateness.
func assembleTrace(evidence tracestatus.Evidence, spans []traceblock.StoredSpan) (storedTrace, error) {
	trace := storedTrace{evidence: evidence}
	isAdded := make(map[uint64]bool, len(spans))
	var builder chunkBuilder
	var span otlp.Span
	for _, stored := range spans {
		if err := trace.evidence.AddSpan(stored, &span); err != nil {
			return storedTrace{}, err
		}
		trace.endUnixNanos = max(trace.endUnixNanos, span.EndUnixNanos)
		if identity := span.ComputeIdentity(); !isAdded[identity] {
			isAdded[identity] = true
			builder.addSpan(stored)
		}
	}
	trace.spanCount, trace.chunks = len(isAdded), builder.finishChunk()
	return trace, nil
}
