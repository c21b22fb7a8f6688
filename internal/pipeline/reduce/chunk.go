package reduce

import (
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/storage/stream"
)

// workerFlush is the copy of a flush with which one worker processes one chunk.
type workerFlush = flush

// chunk is the input of one worker in one round.
type chunk struct {
	worker  *workerFlush
	records []chunkRecord
	// end is the position after records. A worker that stops early lowers it, and sets isTruncated.
	end         int64
	isTruncated bool
}

type chunkRecord struct {
	position int64
	payload  []byte
}

// chunkReader reads the chunks of one round. Each ends at the first record after a multiple of chunkBytes.
type chunkReader struct {
	reader *stream.Reader
	// payloads receives the copies of the records.
	payloads                  *[]byte
	chunkBytes, maxChunkCount int
	// The round ends before a record above maxPayloadBytes.
	maxPayloadBytes int
}

// readChunks returns nonempty chunks of the first records that start in positions. Those end by readEnd.
func (round chunkReader) readChunks(positions stream.Range, readEnd int64) (chunks []chunk, _ error) {
	end := min(positions.End, positions.Start+int64(round.chunkBytes*round.maxChunkCount))
	for unread := (stream.Range{ID: positions.ID, Start: positions.Start, End: readEnd}); unread.Start < end; {
		records, err := round.reader.Read(unread)
		if err != nil {
			return nil, err
		}
		for position, payload := range records.All() {
			if len(chunks) > 0 {
				chunks[len(chunks)-1].end = position
			}
			if position >= end || digest.EstimateStandaloneBytes(payload) > round.maxPayloadBytes {
				return chunks, nil
			}
			if position-positions.Start >= int64(len(chunks)*round.chunkBytes) {
				chunks = append(chunks, chunk{})
			}
			last := &chunks[len(chunks)-1]
			last.records, last.end = append(last.records, chunkRecord{position, round.copyPayload(payload, int(end-positions.Start))}), records.End()
		}
		unread.Start = records.End()
	}
	return chunks, nil
}

// copyPayload starts a new buffer if payload does not fit, because the earlier copies must stay where they are.
func (round chunkReader) copyPayload(payload []byte, roundBytes int) []byte {
	buffer := *round.payloads
	if len(buffer)+len(payload) > cap(buffer) {
		buffer = make([]byte, 0, roundBytes+roundBytes/4+len(payload))
	}
	buffer = append(buffer, payload...)
	*round.payloads = buffer
	return buffer[len(buffer)-len(payload):]
}

// processRecords calls process for the first record, and for the others until isFull.
func (input *chunk) processRecords(process func(record chunkRecord) error, isFull func() bool) error {
	for index, record := range input.records {
		if index > 0 && isFull() {
			input.end, input.isTruncated = record.position, true
			break
		}
		if err := process(record); err != nil {
			return fmt.Errorf("record at position %d: %w", record.position, err)
		}
	}
	return nil
}

// selectContiguousChunks returns the chunks up to the first truncated one.
func selectContiguousChunks(chunks []chunk) []chunk {
	if index := slices.IndexFunc(chunks, func(input chunk) bool { return input.isTruncated }); index >= 0 {
		return chunks[:index+1]
	}
	return chunks
}
