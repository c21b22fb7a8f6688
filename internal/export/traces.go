package export

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// maxTraceItemBytes is the size at which the spans of one trace continue in another item.
const maxTraceItemBytes = 256 << 10

// lookbackSeconds exceeds the time from the first span of most traces to the storage of their last.
const lookbackSeconds = 30 * 60

// The attributes that forwarding sets on each span.
const (
	statusKeyPrefix      = "spanfold."
	keepReasonKey        = statusKeyPrefix + "keep_reason"
	traceStatusKey       = statusKeyPrefix + "trace_status"
	incompleteReasonsKey = statusKeyPrefix + "incomplete_reasons"
	foldedSpanCountKey   = statusKeyPrefix + "folded_span_count"
	verifiedSinceKey     = statusKeyPrefix + "verified_since"
)

var statusKeys = []string{keepReasonKey, traceStatusKey, incompleteReasonsKey, foldedSpanCountKey, verifiedSinceKey}

// errNeedsEarlierBlocks ends a delivery, which resumes from its cursor with a wider read of the catalog.
var errNeedsEarlierBlocks = errors.New("a trace began before the catalog entries that were read")

// blockSource has one unit for each block that store has written.
type blockSource struct {
	*Partition
	queries          *query.Service
	newSummaryReader decide.SummaryReaderFactory
	// idleRevision is a revision at which no block was unsent.
	idleRevision meta.Revision
	// firstTime is where catalog reads start. Invariant: it is at most FindMaxFirstSeen of every unsent or future
	// block, which is at least each cluster time before that block was stored, and which no rewrite lowers.
	firstTime int64
	// sequence is that of the block for which firstTime was last raised.
	sequence int64
	// layout selects the relatives whose blocks are read, because they may have other spans of a block's traces.
	layout state.Layout
}

// NewTracePartition returns one partition of the forwarding of stored spans.
func NewTracePartition(environment *state.Environment, objects *object.Client, index int, send Sender, queries *query.Service, newSummaryReader decide.SummaryReaderFactory) *Partition {
	partition := newPartition(environment, objects, state.KindForward, index, send)
	partition.source = &blockSource{Partition: partition, queries: queries, newSummaryReader: newSummaryReader, layout: environment.GetLayout()}
	return partition
}

// FindSequence returns the number by which forwarding orders a trace block, or 0 for another object.
// A rewrite never lowers the number of a span's block, so no unsent span moves behind the cursor.
func FindSequence(stored *state.Object) int64 {
	if guard, _ := state.ParseObjectGuard(stored.Name); strings.HasPrefix(string(guard.Record), string(state.KindStore)) {
		return int64(guard.Revision) + 1 // A restored block has 0, and is not sent.
	}
	return stored.ForwardSequence
}

func isBlockUnsent(snapshot *state.Snapshot, partition int, block *state.Object) bool {
	cursor := &snapshot.Cursors.Exports[state.KindForward][partition]
	return cursor.Revision != 0 && FindSequence(block) >= cursor.Export.Sequence
}

// findStart returns the sequence of store's next block.
func (source *blockSource) findStart(snapshot *state.Snapshot) (state.ExportPosition, bool) {
	return state.ExportPosition{Sequence: int64(snapshot.Cursors.Store[source.index].Revision) + 1}, true
}

func (source *blockSource) findExpiryAge(retention state.Retention) time.Duration {
	return min(retention.SpanRetention, retention.TraceRetention)
}

func (source *blockSource) isDue(snapshot *state.Snapshot) bool {
	return snapshot.Cursors.Store[source.index].Revision > source.idleRevision || source.isRecheckDue(snapshot)
}

func (source *blockSource) listRanges() []meta.Range {
	relatives := source.layout.ListRelatives(source.index)
	ranges := state.CollectionBlocks.SelectPartitionTimes(relatives, source.firstTime, state.MaxCatalogTime)
	for _, partition := range relatives {
		ranges = append(ranges, state.KindStore.FormatName(partition).Range(), state.KindDecide.FormatName(partition).Range())
	}
	return ranges
}

// findNextBlock returns the block with the lowest sequence from minSequence on, or nil.
func (source *blockSource) findNextBlock(snapshot *state.Snapshot, minSequence int64) (next *state.Object) {
	for _, block := range snapshot.ListObjects(state.CollectionBlocks.SelectPartition(source.index)) {
		if sequence := FindSequence(block); sequence >= minSequence && (next == nil || sequence < FindSequence(next)) {
			next = block
		}
	}
	return next
}

// findPrecedingTime returns a cluster time that was reached before any block with a higher sequence was stored.
func findPrecedingTime(block *state.Object) int64 {
	if block.ForwardSequence != 0 { // A rewrite can raise PeakTime past the storage of later blocks.
		return block.MinTime
	}
	return max(block.MinTime, block.PeakTime)
}

func (source *blockSource) findUnit(snapshot *state.Snapshot) (*unit, error) {
	if layout := snapshot.Settings.GetLayout(); !slices.Equal(layout, source.layout) {
		source.layout = layout
		return nil, errNeedsEarlierBlocks
	}
	if source.isRecheckDue(snapshot) {
		return source.findRecheckUnit(snapshot)
	}
	block := source.findNextBlock(snapshot, source.getCursor(snapshot).Export.Sequence)
	if block == nil {
		source.idleRevision, source.firstTime = snapshot.Revision, snapshot.Cursors.Store[source.index].CoveredTime-lookbackSeconds
		return nil, nil
	}
	next := source.newBlockUnit(snapshot, block, (*traceEncoder).encodeTrace)
	if FindSequence(block) != source.sequence {
		source.sequence, source.firstTime = FindSequence(block), findPrecedingTime(block)-lookbackSeconds
	}
	return cmp.Or(source.planRecheck(snapshot, next), next), nil
}

func (source *blockSource) newBlockUnit(
	snapshot *state.Snapshot, block *state.Object, encode func(*traceEncoder, api.Trace, []traceblock.StoredSpan) error,
) *unit {
	firstTime := source.firstTime
	return &unit{
		sequence: FindSequence(block), nextSequence: FindSequence(block) + 1, lagSeconds: snapshot.Coordinator.ClusterTime - block.MinTime,
		visitItems: func(visit itemVisitor) error {
			encoder := traceEncoder{visit: visit, itemID: xxh3.HashString(block.Name)}
			visitTrace := func(status api.Trace, spans []traceblock.StoredSpan) error { return encode(&encoder, status, spans) }
			return source.queries.ScanBlockStatuses(snapshot, block, source.limitSummaryReader(firstTime, block), visitTrace)
		},
	}
}

// limitSummaryReader returns a reader that fails for a trace of block that can have spans before the catalog read from firstTime.
// The next read then covers twice that trace's age, which bounds the number of reads per block.
func (source *blockSource) limitSummaryReader(firstTime int64, block *state.Object) decide.SummaryReader {
	readSummary := source.newSummaryReader(block)
	return func(id otlp.TraceID, minCut int64) (decide.Summary, error) {
		summary, err := readSummary(id, minCut)
		if err == nil && summary.FirstSeen < firstTime {
			source.firstTime, err = summary.FirstSeen-max(block.FindMaxFirstSeen()-summary.FirstSeen, 0), errNeedsEarlierBlocks
		}
		return summary, err
	}
}

type traceEncoder struct {
	visit   itemVisitor
	builder otlp.RequestBuilder
	span    []byte
	itemID  uint64
}

// isThinned reports whether a span that was stored for reason could have been folded instead, whatever its trace holds.
// The sample is a hash of the trace ID, which is independent of OpenTelemetry's randomness value.
func isThinned(reason traceblock.Reason, status *api.Trace) bool {
	return reason != traceblock.ReasonError && reason != traceblock.ReasonRule && status.SampleRatio < 1
}

// encodeTrace divides spans into items by their stored size, because the status can differ between attempts.
func (encoder *traceEncoder) encodeTrace(status api.Trace, spans []traceblock.StoredSpan) error {
	attributes, err := encodeStatus(status)
	if err != nil {
		return err
	}
	storedBytes := 0
	for index, span := range spans {
		encoder.span = otlp.AppendForwardedSpan(encoder.span[:0], span.Encoded, isThinned(span.Reason, &status))
		if bytes.Contains(encoder.span, []byte(statusKeyPrefix)) { // Another cluster may have forwarded the span.
			encoder.span = otlp.DeleteSpanAttributes(encoder.span, statusKeys)
		}
		encoder.span = append(encoder.span, attributes...)
		encoder.builder.Add(span.Envelope, encoder.span)
		if storedBytes += len(span.Encoded) + len(span.Envelope.Resource) + len(span.Envelope.Scope); storedBytes < maxTraceItemBytes && index < len(spans)-1 {
			continue
		}
		spanCount := encoder.builder.SpanCount()
		encoder.itemID++
		if err := encoder.visit(itemKey{id: encoder.itemID}, encoder.builder.Finish(), spanCount); err != nil {
			return err
		}
		storedBytes = 0
	}
	return nil
}

// encodeStatus returns a Span message with only attributes. Appended to a span, it adds them.
func encodeStatus(status api.Trace) ([]byte, error) {
	var span tracepb.Span
	for _, attribute := range [][2]string{
		{keepReasonKey, status.KeepReason}, {traceStatusKey, status.Status}, {incompleteReasonsKey, strings.Join(status.Reasons, ",")},
	} {
		if key, value := attribute[0], attribute[1]; value != "" {
			span.Attributes = append(span.Attributes, &commonpb.KeyValue{Key: key, Value: &commonpb.AnyValue{Value: &commonpb.AnyValue_StringValue{StringValue: value}}})
		}
	}
	addInteger := func(key string, value int64) {
		if value > 0 {
			integer := &commonpb.AnyValue{Value: &commonpb.AnyValue_IntValue{IntValue: value}}
			span.Attributes = append(span.Attributes, &commonpb.KeyValue{Key: key, Value: integer})
		}
	}
	addInteger(foldedSpanCountKey, int64(status.FoldedSpanCount))
	addInteger(verifiedSinceKey, status.VerifiedSince)
	return proto.Marshal(&span)
}
