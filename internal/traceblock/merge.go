package traceblock

import (
	"fmt"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
)

// storedPageBytes plus one trace row is about 128 KiB, the size of one zstd block.
const storedPageBytes = 96 << 10

// Merge combines blocks into one block with a Bloom filter and a bounds row. It calls visit once per
// span and omits the span if visit returns false; a nil visit retains all spans. It omits envelopes
// that no retained span references, and returns nil if no span is retained. It does not deduplicate spans.
func Merge(inputs []*sortedtable.Reader, compression codec.Compression, visit func(id otlp.TraceID, reason Reason, windowStart int64) (retain bool)) ([]byte, error) {
	iterators := make([]sortedtable.Iterator, len(inputs))
	for index, input := range inputs {
		iterators[index] = input.Scan(nil, findBoundsKey(input))
	}
	options := sortedtable.Options{Compression: compression, PageBytes: storedPageBytes, BloomFilter: true}
	writer := blockWriter{table: sortedtable.NewWriter(options)}
	unwrittenEnvelopes := make(map[envelopeHash]struct{})
	bounds := emptyBounds

	rows := sortedtable.Merge(iterators)
	for rows.Next() {
		key, value := rows.Key(), rows.Value()
		id, payload, err := decodeRow(key, value)
		if err != nil {
			return nil, err
		}
		if key[0] == envelopeKeyPrefix {
			if _, found := unwrittenEnvelopes[id]; found {
				delete(unwrittenEnvelopes, id)
				writer.addEnvelope(id, value)
			}
			continue
		}
		err = decodeRecords(id, payload, func(record spanRecord) {
			if visit != nil && !visit(id, record.reason, record.windowStart) {
				return
			}
			if len(unwrittenEnvelopes) == 0 || record.envelope != writer.envelope {
				unwrittenEnvelopes[record.envelope] = struct{}{}
			}
			if record.reason != ReasonOutOfWindow {
				bounds = WindowBounds{First: min(bounds.First, record.windowStart), Last: max(bounds.Last, record.windowStart)}
			}
			writer.addSpan(id, record)
		})
		if err != nil {
			return nil, err
		}
	}
	if err := rows.Err(); err != nil {
		return nil, err
	}
	if len(unwrittenEnvelopes) > 0 {
		return nil, fmt.Errorf("%w: spans reference %d envelopes that have no row", ErrCorrupt, len(unwrittenEnvelopes))
	}
	writer.addBounds(bounds)
	return writer.finishBlock(), nil
}
