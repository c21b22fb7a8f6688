package digest

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/stream"
)

var errChainedRecord = errors.New("decode record: it depends on the earlier records of its stream")

// StreamReader reads the spans of stream records, in any order. Consecutive records cost least. It is not safe for
// concurrent use.
type StreamReader struct {
	// ReadRecords is stream.Reader.Read, for the earlier records of a chain. It must not overwrite the caller's payload.
	ReadRecords func(stream.Range) (stream.Records, error)
	// Cache may be nil.
	Cache *ChainCache

	records RecordReader
	// If isDecoding, decoder has decodedRecords, which are the first records of the chain decodedKey.
	isDecoding     bool
	decoder        spanbatch.IncrementDecoder
	decodedKey     chainKey
	decodedRecords []decodedRecord
	// If isCopying, the source of copier is the batch that Cache has for copiedKey, or with a zero key that of decoder.
	isCopying bool
	copier    spanbatch.Copier
	copiedKey chainKey
}

type decodedRecord struct {
	position int64
	// checksum is chainLink.checksum of the next record.
	checksum uint32
}

// ReadSpans appends to spans those of the record at position that selectSpans selects, or all if that is nil.
// Their order is that of VisitDigests. After an error, the caller must reset spans.
func (reader *StreamReader) ReadSpans(id state.StreamID, position int64, payload []byte, spans *Spans, selectSpans SpanSelector) error {
	start, isChained := FindChainStart(position, payload)
	if !isChained && selectSpans == nil {
		return reader.records.ReadSpans(payload, spans)
	}
	if !isChained {
		return reader.records.readSelectedSpans(payload, spans, selectSpans)
	}
	rows, err := reader.loadRows(chainKey{id: id, start: start}, position, payload, spans.Batch)
	if err != nil {
		return fmt.Errorf("chain from position %d: %w", start, err)
	}
	parts, err := reader.records.splitRecord(payload) // Decoding the chain has overwritten the earlier result.
	if err != nil {
		return err
	}
	// Selected spans are encoded again, so each of their values should have one code.
	if reader.copier.CopiesLiterals = selectSpans == nil; selectSpans == nil {
		spans.Admissions = parts.appendAdmissions(spans.Admissions, rows)
		for index := range rows {
			reader.copier.CopyRow(&rows[index])
		}
		return nil
	}
	indexes, err := reader.records.selectRows(&parts, rows, spans, selectSpans)
	for _, index := range indexes {
		reader.copier.CopyRow(&rows[index])
	}
	return err
}

// loadRows returns the rows of a chained record, and prepares copier for copying them to target.
func (reader *StreamReader) loadRows(key chainKey, position int64, payload []byte, target *spanbatch.Batch) ([]spanbatch.Row, error) {
	parts, err := reader.records.splitRecord(payload)
	if err != nil {
		return nil, err
	}
	firstRow, endRow := parts.link.firstRow, parts.link.firstRow+len(parts.flags)
	if firstRow < 0 || endRow <= firstRow || key.start < 0 || key.start > position {
		return nil, fmt.Errorf("decode record: its spans [%d, %d) or its chain's start are invalid", firstRow, endRow)
	}
	var rows []spanbatch.Row
	source, sourceKey := reader.Cache.findBatch(key), key
	if source != nil && len(source.Rows) >= endRow {
		rows = source.Rows[firstRow:endRow]
	} else {
		if err = reader.decodeChain(key, position, payload, parts.link); err == nil {
			rows, err = reader.decoder.ReadRows(parts.rows, firstRow, endRow)
		}
		if reader.isDecoding = err == nil; err != nil {
			return nil, err
		}
		source, sourceKey = reader.decoder.Batch, chainKey{}
	}
	if !reader.isCopying || sourceKey != reader.copiedKey {
		reader.copier.Reset(source, target)
	} else {
		reader.copier.Resume(source, target)
	}
	reader.isCopying, reader.copiedKey = true, sourceKey
	return rows, nil
}

// getLastRecord returns a record before the chain's start if none is decoded.
func (reader *StreamReader) getLastRecord() decodedRecord {
	if len(reader.decodedRecords) == 0 {
		return decodedRecord{position: reader.decodedKey.start - 1}
	}
	return reader.decodedRecords[len(reader.decodedRecords)-1]
}

// decodeChain makes decoder hold the records of a chain at least up to payload, which is at position and has link.
func (reader *StreamReader) decodeChain(key chainKey, position int64, payload []byte, link chainLink) error {
	isSameChain := reader.isDecoding && key == reader.decodedKey
	if !isSameChain || position <= reader.getLastRecord().position {
		if isSameChain && slices.Contains(reader.decodedRecords, decodedRecord{position, crc32.Update(link.checksum, codec.CRCTable, payload)}) {
			return nil
		}
		reader.decoder.Reset()
		reader.decodedKey, reader.decodedRecords, reader.isCopying = key, reader.decodedRecords[:0], false
	}
	unread := stream.Range{ID: key.id, Start: max(reader.getLastRecord().position, key.start), End: position}
	for reader.decoder.RowCount() < link.firstRow && unread.Start < unread.End {
		records, err := reader.ReadRecords(unread)
		if err != nil {
			return err
		}
		for earlierPosition, earlier := range records.All() {
			if _, isChained := FindChainStart(earlierPosition, earlier); !isChained || earlierPosition <= reader.getLastRecord().position {
				continue
			}
			if err := reader.decodeIncrement(earlierPosition, earlier); err != nil {
				return fmt.Errorf("record at position %d: %w", earlierPosition, err)
			}
		}
		unread.Start = records.End()
	}
	return reader.decodeIncrement(position, payload)
}

func (reader *StreamReader) decodeIncrement(position int64, payload []byte) error {
	parts, err := reader.records.splitRecord(payload)
	if err != nil {
		return err
	}
	rowCount, checksum, link := reader.decoder.RowCount(), reader.getLastRecord().checksum, parts.link
	if link.firstRow != rowCount || link.checksum != checksum {
		return fmt.Errorf("decode record: it extends a dictionary of %d spans with checksum %08x, expected %d and %08x",
			link.firstRow, link.checksum, rowCount, checksum)
	}
	if err := reader.decoder.DecodeIncrement(parts.rows, len(parts.flags)); err != nil {
		return err
	}
	reader.decodedRecords = append(reader.decodedRecords, decodedRecord{position, crc32.Update(checksum, codec.CRCTable, payload)})
	return nil
}
