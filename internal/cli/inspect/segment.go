package inspect

import (
	"bytes"
	"fmt"
	"maps"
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

// indexSegment must receive paths in ascending order. It leaves errors for readSegment to report.
func (inspection *inspection) indexSegment(path string) {
	if !stream.IsSegmentName(filepath.Base(path)) {
		return
	}
	file, err := os.Open(path)
	if err != nil {
		return
	}
	defer file.Close()
	extents, _ := stream.ScanSegment(filepath.Base(path), file)
	for _, extent := range extents {
		key := streamCopy{directory: filepath.Dir(path), id: extent.ID}
		inspection.extentStarts[key] = append(inspection.extentStarts[key], extent.Start)
		inspection.storedRanges[key] = append(inspection.storedRanges[key], storedRange{path: path, start: extent.Start, extent: &extent})
	}
}

// findRequiredRange returns the positions that both replicas of an open stream must have, by the inspected metadata.
func (inspection *inspection) findRequiredRange(key streamCopy) stream.Range {
	if metadata := inspection.catalogs[filepath.Join(key.directory, "../..")]; metadata != nil {
		if record := metadata.streams[key.id]; record != nil && !record.HasFinalPosition() {
			return stream.Range{ID: key.id, Start: record.FindRetainedPosition(), End: metadata.cutPositions[key.id]}
		}
	}
	return stream.Range{}
}

// readSegment reports invalid bytes as corrupt only if they were provably synced, because a reused file ends with
// stale bytes, and a crash leaves a torn commit. The proof is a later commit, or a cut that includes the records.
func (reader *fileReader) readSegment() error {
	path := reader.report.Path
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if id, start, isVersion1 := stream.ParseVersion1Name(filepath.Base(path)); isVersion1 {
		return reader.readVersion1Segment(streamCopy{directory: filepath.Dir(path), id: id}, start, data)
	}
	extents, err := stream.ScanSegment(filepath.Base(path), bytes.NewReader(data))
	if err != nil {
		return err
	}
	var offset int64
	for _, extent := range extents {
		syncedBytes := extents[len(extents)-1].CommitOffset
		if offset < extent.GetHeaderOffset() && offset < syncedBytes {
			return newSyncedBytesError(offset, syncedBytes)
		}
		reader.noteInvalidBytes(offset, extent.GetHeaderOffset())
		if err := reader.readExtent(extent, data, syncedBytes); err != nil {
			return err
		}
		offset = extent.GetNextHeaderOffset()
	}
	reader.noteInvalidBytes(offset, int64(len(data)))
	if len(extents) == 0 {
		return codec.WrapCorruption(0, reader.checkFirstPositions())
	}
	return codec.WrapCorruption(offset, reader.checkSuccessors(extents))
}

func newSyncedBytesError(invalidOffset, syncedBytes int64) error {
	return codec.WrapCorruption(invalidOffset,
		fmt.Errorf("the record is invalid or missing, but the segment was synced up to offset %d", syncedBytes))
}

// noteInvalidBytes notes the first nonempty range of file offsets that it receives.
func (reader *fileReader) noteInvalidBytes(start, end int64) {
	if start < end && reader.report.Note == "" {
		reader.report.Note = fmt.Sprintf("the %d bytes from offset %d hold no valid record: "+
			"a reused file, a torn write or a corrupt last record", end-start, start)
	}
}

func (reader *fileReader) readExtent(extent stream.Extent, data []byte, syncedBytes int64) error {
	endOffset := extent.Offset + extent.End - extent.Start
	records := stream.DecodeValidRecords(extent.ID, extent.Start, data[extent.Offset:min(endOffset, int64(len(data)))])
	if err := reader.readRecords(extent.ID, records, extent.Start-extent.Offset); err != nil || records.End() == extent.End {
		return err
	}
	key := streamCopy{directory: filepath.Dir(reader.report.Path), id: extent.ID}
	if records.End() < reader.findRequiredRange(key).End {
		syncedBytes = max(syncedBytes, endOffset)
	}
	invalidOffset := extent.Offset + records.End() - extent.Start
	if invalidOffset < syncedBytes {
		return newSyncedBytesError(invalidOffset, syncedBytes)
	}
	reader.noteInvalidBytes(invalidOffset, endOffset)
	return nil
}

// checkFirstPositions fails if no segment of the directory reaches back to the first required record of a stream.
// That is evidence only against a segment without extents, because the metadata may be older than a segment's reuse.
func (reader *fileReader) checkFirstPositions() error {
	directory := filepath.Dir(reader.report.Path)
	metadata, nodeID := reader.catalogs[filepath.Join(directory, "../..")], reader.nodeIDs[filepath.Dir(directory)]
	if metadata == nil {
		return nil
	}
	for _, id := range slices.Sorted(maps.Keys(metadata.streams)) {
		key, record := streamCopy{directory: directory, id: id}, metadata.streams[id]
		required, starts := reader.findRequiredRange(key), reader.extentStarts[key]
		isReplica := record.Owner.ID == nodeID || record.Peer.ID == nodeID
		if isReplica && required.Start < required.End && (len(starts) == 0 || starts[0] > required.Start) {
			return fmt.Errorf("the segment has no valid record, and no other has the synced position %d of stream %d",
				required.Start, id)
		}
	}
	return nil
}

// checkSuccessors fails if the records after one of extents are required, and are in no segment of the directory.
func (reader *fileReader) checkSuccessors(extents []stream.Extent) error {
	for _, extent := range extents {
		key := streamCopy{directory: filepath.Dir(reader.report.Path), id: extent.ID}
		required := reader.findRequiredRange(key)
		_, hasSuccessor := slices.BinarySearch(reader.extentStarts[key], extent.End)
		if !hasSuccessor && required.Start <= extent.End && extent.End < required.End {
			return fmt.Errorf("no segment has position %d of stream %d, which was synced up to position %d",
				extent.End, extent.ID, required.End)
		}
	}
	return nil
}

// readVersion1Segment reads a segment of releases up to 0.2.0, which holds only the records of one stream.
func (reader *fileReader) readVersion1Segment(key streamCopy, start int64, data []byte) error {
	records := stream.DecodeValidRecords(key.id, start, data)
	if err := reader.readRecords(key.id, records, start); err != nil {
		return err
	}
	validBytes := records.End() - start
	requiredEnd, starts := reader.findRequiredRange(key).End, reader.extentStarts[key]
	if nextIndex := slices.Index(starts, start) + 1; nextIndex < len(starts) {
		requiredEnd = starts[nextIndex]
	}
	if records.End() < requiredEnd {
		return newSyncedBytesError(validBytes, requiredEnd-start)
	}
	offset := stream.FindValidRecord(key.id, records.End(), data[validBytes:], digest.HasRecordVersion)
	if offset >= 0 {
		return codec.WrapCorruption(validBytes,
			fmt.Errorf("the record is invalid, but a valid one follows at offset %d", validBytes+int64(offset)))
	}
	reader.noteInvalidBytes(validBytes, int64(len(data)))
	return nil
}

// readRecords reads the records of a file whose first byte is at the position start.
func (reader *fileReader) readRecords(id state.StreamID, records stream.Records, start int64) error {
	for position, payload := range records.All() {
		if err := reader.readStreamRecord(id, position, position-start, payload); err != nil {
			return codec.WrapCorruption(position-start, err)
		}
	}
	return nil
}

// readDeferredSpans reads a record of the deferred spans of window.
func (reader *fileReader) readDeferredSpans(offset int64, payload []byte, window int64) error {
	spans := digest.NewSpans()
	if err := reader.recordReader.ReadDeferredSpans(payload, window, spans); err != nil {
		return err
	}
	return reader.addSpans(offset, spans)
}

func (reader *fileReader) addSpans(offset int64, spans *digest.Spans) error {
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
