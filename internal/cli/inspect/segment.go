package inspect

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/stream"
)

// streamCopy identifies the segments of one stream on one node.
type streamCopy struct {
	directory string
	id        state.StreamID
}

// indexSegment must receive paths in ascending order.
func (inspection *inspection) indexSegment(path string) {
	if id, start, err := stream.ParseSegmentName(filepath.Base(path)); err == nil {
		key := streamCopy{directory: filepath.Dir(path), id: id}
		inspection.segmentStarts[key] = append(inspection.segmentStarts[key], start)
	}
}

// findRequiredEnd returns a position up to which the segment at start is known to have been synced, or 0.
func (inspection *inspection) findRequiredEnd(key streamCopy, start int64) int64 {
	if starts := inspection.segmentStarts[key]; start < starts[len(starts)-1] {
		return starts[slices.Index(starts, start)+1]
	}
	if loaded := inspection.catalogs[filepath.Join(key.directory, "../..")]; loaded != nil {
		if record := loaded.streams[key.id]; record != nil && !record.HasFinalPosition() {
			return loaded.cutPositions[key.id]
		}
	}
	return 0
}

// readSegment reports the bytes after the last valid record as corrupt only if the stream provably
// continues, because a reused file ends with stale bytes, and a crash leaves a torn record.
func (reader *fileReader) readSegment() error {
	path := reader.report.Path
	id, start, nameErr := stream.ParseSegmentName(filepath.Base(path))
	data, err := os.ReadFile(path)
	if err := cmp.Or(nameErr, err); err != nil {
		return err
	}
	records := stream.DecodeValidRecords(id, start, data)
	if err := reader.readRecords(records, start); err != nil {
		return err
	}
	validBytes := records.End() - start
	if requiredEnd := reader.findRequiredEnd(streamCopy{directory: filepath.Dir(path), id: id}, start); records.End() < requiredEnd {
		return codec.WrapCorruption(validBytes, fmt.Errorf("the record is invalid or missing, but the segment was synced up to offset %d", requiredEnd-start))
	}
	if offset := stream.FindValidRecord(id, records.End(), data[validBytes:], digest.HasRecordVersion); offset >= 0 {
		return codec.WrapCorruption(validBytes, fmt.Errorf("the record is invalid, but a valid one follows at offset %d", validBytes+int64(offset)))
	}
	if staleBytes := int64(len(data)) - validBytes; staleBytes > 0 {
		reader.report.Note = fmt.Sprintf("the %d bytes from offset %d hold no valid record: a reused file, a torn write or a corrupt last record", staleBytes, validBytes)
	}
	return nil
}

// readRecords reads the records of a file whose first byte is at the position start.
func (reader *fileReader) readRecords(records stream.Records, start int64) error {
	for position, payload := range records.All() {
		if err := reader.readPayload(position-start, payload, 0); err != nil {
			return codec.WrapCorruption(position-start, err)
		}
	}
	return nil
}

// readPayload reads the spans of a record. deferredWindow is 0 for a stream record, and otherwise the spans' window.
func (reader *fileReader) readPayload(offset int64, payload []byte, deferredWindow int64) (err error) {
	spans := digest.NewSpans()
	if deferredWindow == 0 {
		err = reader.recordReader.ReadSpans(payload, spans)
	} else {
		err = reader.recordReader.ReadDeferredSpans(payload, deferredWindow, spans)
	}
	if err != nil {
		return err
	}
	var spanReader spanbatch.SpanReader
	for index, admission := range spans.Admissions {
		span, err := spanReader.ReadSpan(spans.Batch, &spans.Batch.Rows[index])
		if err != nil {
			return err
		}
		if err := reader.addSpan(offset, spanRecord{Window: admission.Window, Flags: admission.Flags}, span); err != nil {
			return err
		}
	}
	return nil
}
