package digest

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
)

// A record is the payload of a stream record, or of an item of deferred spans. It holds spans and their flags.
// Digests are derived from those when they are read, so a span's IDs are stored once.
const (
	recordVersion = 4
	// Releases 0.3.0 and 0.4.0 wrote unlinkedRecordVersion, which is a standalone record without a chainLink.
	unlinkedRecordVersion = 3
)

// Admission is what ingest has found about a span.
type Admission struct {
	Window int64
	Flags  Flags
	// PolicyNumber is 0, or from Spans.AddPolicy. Only digests have the policy, so a span that is read has none.
	PolicyNumber uint32
}

// Spans is a batch with one Admission per row.
type Spans struct {
	Batch      *spanbatch.Batch
	Admissions []Admission
	policyTable
}

// NewSpans returns an empty batch.
func NewSpans() *Spans { return &Spans{Batch: spanbatch.NewBatch()} }

// AppendSpan copies a validated span without a Defect.
func (spans *Spans) AppendSpan(span *otlp.Span, admission Admission) {
	spans.Batch.AppendSpan(span)
	spans.Admissions = append(spans.Admissions, admission)
}

// FindFirstWindow returns the earliest window of the rows with the given indexes, of which there must be one.
func (spans *Spans) FindFirstWindow(indexes []uint32) int64 {
	window := spans.Admissions[indexes[0]].Window
	for _, index := range indexes {
		window = min(window, spans.Admissions[index].Window)
	}
	return window
}

// Truncate removes the spans from spanCount on.
func (spans *Spans) Truncate(spanCount int) {
	spans.Batch.Truncate(spanCount)
	spans.Admissions = spans.Admissions[:spanCount]
}

// Reset removes all spans and their values.
func (spans *Spans) Reset() {
	spans.Batch.Reset()
	spans.Admissions = spans.Admissions[:0]
	spans.resetPolicies()
}

// RecordWriter encodes records. The zero value is usable, and it is not safe for concurrent use.
type RecordWriter struct {
	encoder spanbatch.Encoder
	flags   []byte
}

// AppendRecord appends a standalone record of the spans with the given indexes. Their windows must last windowSeconds.
func (writer *RecordWriter) AppendRecord(buffer []byte, spans *Spans, indexes []uint32, windowSeconds int64) []byte {
	buffer = writer.appendHead(append(buffer, recordVersion, standaloneMarker), spans, indexes, windowSeconds)
	return writer.encoder.AppendRows(buffer, spans.Batch, indexes, codec.CompressionZstd)
}

// appendHead appends what precedes the rows after the link.
func (writer *RecordWriter) appendHead(buffer []byte, spans *Spans, indexes []uint32, windowSeconds int64) []byte {
	writer.flags = spans.appendFlags(writer.flags[:0], indexes)
	return codec.AppendSection(binary.AppendVarint(buffer, windowSeconds), writer.flags, codec.CompressionS2)
}

// RecordReader reads the records of all releases. The zero value is usable, and it is not safe for concurrent use.
type RecordReader struct {
	decoder    spanbatch.Decoder
	buffer     []byte
	admissions []Admission
}

// record is a payload of recordVersion or unlinkedRecordVersion.
type record struct {
	isChained                  bool
	link                       chainLink
	windowSeconds              int64
	flags, policyChanges, rows []byte
}

func (reader *RecordReader) splitRecord(payload []byte) (record, error) {
	link, decoder, isChained := splitChainLink(payload)
	parts := record{isChained: isChained, link: link, windowSeconds: max(decoder.ReadVarint(), 1)}
	var err error
	parts.flags, parts.policyChanges, err = splitFlags(decoder.ReadSection(&reader.buffer))
	parts.rows = decoder.ReadRemaining()
	if err := cmp.Or(decoder.Err(), err); err != nil {
		return record{}, fmt.Errorf("decode record: %w", err)
	}
	return parts, nil
}

func (parts *record) buildAdmission(index int, row *spanbatch.Row) Admission {
	endTime := int64(row.EndUnixNanos / 1e9)
	return Admission{Window: endTime - endTime%parts.windowSeconds, Flags: Flags(parts.flags[index] &^ recordNewPolicy)}
}

// appendAdmissions needs all rows of the record.
func (parts *record) appendAdmissions(admissions []Admission, rows []spanbatch.Row) []Admission {
	for index := range rows {
		admissions = append(admissions, parts.buildAdmission(index, &rows[index]))
	}
	return admissions
}

func (parts *record) checkSpanCount(spanCount int) error {
	if spanCount != len(parts.flags) {
		return fmt.Errorf("decode record: it has %d spans and flags for %d", spanCount, len(parts.flags))
	}
	return nil
}

// HasRecordVersion reports whether payload begins like a record.
func HasRecordVersion(payload []byte) bool {
	return isRequestRecord(payload) || (len(payload) > 0 && (payload[0] == recordVersion || payload[0] == unlinkedRecordVersion))
}

// VisitDigests calls visit for each span of a stream record. It decompresses no span.
func (reader *RecordReader) VisitDigests(payload []byte, visit func(*Digest)) error {
	if isRequestRecord(payload) {
		return visitStoredDigests(payload, visit)
	}
	parts, err := reader.splitRecord(payload)
	if err != nil {
		return err
	}
	var digest Digest
	spanCount, policies := 0, codec.NewDecoder(parts.policyChanges)
	err = spanbatch.VisitIdentities(parts.rows, func(row *spanbatch.Row) {
		if spanCount < len(parts.flags) {
			admission := parts.buildAdmission(spanCount, row)
			digest.TraceID, digest.Window, digest.Flags = row.TraceID, admission.Window, admission.Flags&digestFlags
			digest.Hash = otlp.ComputeSpanHash(row.SpanID, row.Kind, row.StartUnixNanos, row.EndUnixNanos)
			if parts.flags[spanCount]&recordNewPolicy != 0 {
				digest.Policy = Policy(policies.ReadBytes())
			}
			digest.StartUnixNanos, digest.EndUnixNanos = row.StartUnixNanos, row.EndUnixNanos
			visit(&digest)
		}
		spanCount++
	})
	if err := cmp.Or(err, policies.Err()); err != nil {
		return fmt.Errorf("decode record: %w", err)
	}
	return parts.checkSpanCount(spanCount)
}

// ReadSpans appends the spans of a standalone record to spans, in the order of VisitDigests.
// After an error, the caller must reset spans.
func (reader *RecordReader) ReadSpans(payload []byte, spans *Spans) error {
	if isRequestRecord(payload) {
		return reader.readRequestRecord(payload, spans)
	}
	parts, err := reader.splitRecord(payload)
	if err != nil {
		return err
	}
	if parts.isChained {
		return errChainedRecord
	}
	if err := reader.decoder.DecodeRows(spans.Batch, parts.rows); err != nil {
		return err
	}
	rows := spans.Batch.Rows[len(spans.Admissions):]
	if err := parts.checkSpanCount(len(rows)); err != nil {
		return err
	}
	spans.Admissions = parts.appendAdmissions(spans.Admissions, rows)
	return nil
}

// SpanSelector returns the ascending indexes of the spans of one record that are needed. It may read only the IDs,
// times and kinds of rows.
type SpanSelector func(rows []spanbatch.Row, admissions []Admission) ([]uint32, error)

// readSelectedSpans is ReadSpans for the spans that selectSpans selects.
func (reader *RecordReader) readSelectedSpans(payload []byte, spans *Spans, selectSpans SpanSelector) error {
	if isRequestRecord(payload) {
		return reader.readSelectedRequestSpans(payload, spans, selectSpans)
	}
	parts, err := reader.splitRecord(payload)
	if err != nil {
		return err
	}
	return reader.decoder.DecodeSelectedRows(spans.Batch, parts.rows, func(rows []spanbatch.Row) ([]uint32, error) {
		return reader.selectRows(&parts, rows, spans, selectSpans)
	})
}

// selectRows calls selectSpans for all rows of a record, and appends the admissions of the selected ones to spans.
func (reader *RecordReader) selectRows(parts *record, rows []spanbatch.Row, spans *Spans, selectSpans SpanSelector) ([]uint32, error) {
	if err := parts.checkSpanCount(len(rows)); err != nil {
		return nil, err
	}
	reader.admissions = parts.appendAdmissions(reader.admissions[:0], rows)
	indexes, err := selectSpans(rows, reader.admissions)
	for _, index := range indexes {
		spans.Admissions = append(spans.Admissions, reader.admissions[index])
	}
	return indexes, err
}

// ReadDeferredSpans is ReadSpans for the deferred spans of window. FlagTraceKept marks those of kept traces.
func (reader *RecordReader) ReadDeferredSpans(payload []byte, window int64, spans *Spans) error {
	if payload, _, _ = SplitContinuation(payload); isRequestRecord(payload) {
		return reader.readDeferredRequestRecord(payload, window, spans)
	}
	return reader.ReadSpans(payload, spans)
}
