package traceblock

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
)

const (
	builderPageBytes = 64 << 10
	// spanOverheadBytes is the size of one pendingSpan and one sortEntry.
	spanOverheadBytes = 48
)

// Builder collects kept spans in any order and writes one block per partition. It is reusable, and
// not safe for concurrent use.
type Builder struct {
	arena           arena
	spans           []pendingSpan
	partitions      [][]sortEntry
	envelopes       []pendingEnvelope
	envelopeIndexes map[envelopeHash]uint32
	sizeBytes       int

	lastSequence      uint64 // Envelope.Sequence of the previous span; 0 never matches.
	lastEnvelopeIndex uint32
	envelopeValue     []byte
	writer            blockWriter
}

type pendingSpan struct {
	windowStart int64
	encoded     arenaRange
	reason      Reason
}

// sortEntry is separate from pendingSpan so that sorting moves fewer bytes.
type sortEntry struct {
	traceID       otlp.TraceID
	envelopeIndex uint32
	spanIndex     uint32
}

type pendingEnvelope struct {
	hash          envelopeHash
	value         arenaRange
	lastPartition int // The last partition in which Finish found a reference, or -1.
}

// NewBuilder returns an empty Builder for the partitions [0, partitionCount).
func NewBuilder(partitionCount int) *Builder {
	options := sortedtable.Options{Compression: codec.CompressionS2, PageBytes: builderPageBytes}
	return &Builder{
		partitions:      make([][]sortEntry, partitionCount),
		envelopeIndexes: make(map[envelopeHash]uint32),
		writer:          blockWriter{table: sortedtable.NewWriter(options)},
	}
}

// Add copies span.Encoded and its envelope. Consecutive spans with the same nonzero
// Envelope.Sequence must have equal envelopes, because only the first is hashed.
func (builder *Builder) Add(partition int, span *otlp.Span, reason Reason, windowStart int64) {
	if sequence := span.Envelope.Sequence; sequence == 0 || sequence != builder.lastSequence {
		builder.lastSequence, builder.lastEnvelopeIndex = sequence, builder.internEnvelope(span.Envelope)
	}
	builder.partitions[partition] = append(builder.partitions[partition],
		sortEntry{traceID: span.TraceID, envelopeIndex: builder.lastEnvelopeIndex, spanIndex: uint32(len(builder.spans))})
	builder.spans = append(builder.spans,
		pendingSpan{windowStart: windowStart, encoded: builder.arena.storeBytes(span.Encoded), reason: reason})
	builder.sizeBytes += len(span.Encoded) + spanOverheadBytes
}

// KeptRow selects one row of a batch for storage.
type KeptRow struct {
	RowIndex    uint32
	Partition   uint16
	Reason      Reason
	WindowStart int64
}

// AddRows copies the kept rows of batch.
func (builder *Builder) AddRows(batch *spanbatch.Batch, keptRows []KeptRow) error {
	var reader spanbatch.SpanReader
	for _, kept := range keptRows {
		span, err := reader.ReadSpan(batch, &batch.Rows[kept.RowIndex])
		if err != nil {
			return err
		}
		builder.Add(int(kept.Partition), span, kept.Reason, kept.WindowStart)
	}
	return nil
}

// Size returns the memory in bytes of the spans and envelopes added since the last Finish.
func (builder *Builder) Size() int { return builder.sizeBytes }

// Finish returns one S2-compressed block per partition, nil for a partition without spans, and
// resets the Builder. The caller owns the result.
func (builder *Builder) Finish() [][]byte {
	blocks := make([][]byte, len(builder.partitions))
	for partition, entries := range builder.partitions {
		blocks[partition] = builder.writePartition(partition, entries)
		builder.partitions[partition] = entries[:0]
	}
	builder.arena.releaseChunks()
	builder.spans, builder.envelopes = builder.spans[:0], builder.envelopes[:0]
	clear(builder.envelopeIndexes)
	builder.sizeBytes, builder.lastSequence = 0, 0
	return blocks
}

func (builder *Builder) internEnvelope(envelope *otlp.Envelope) uint32 {
	value := envelope.AppendEncoded(append(builder.envelopeValue[:0], formatVersion))
	builder.envelopeValue = value
	hash := envelopeHash(xxh3.Hash128(value[1:]).Bytes())
	index, found := builder.envelopeIndexes[hash]
	if !found {
		index = uint32(len(builder.envelopes))
		builder.envelopeIndexes[hash] = index
		builder.envelopes = append(builder.envelopes, pendingEnvelope{hash: hash, value: builder.arena.storeBytes(value), lastPartition: -1})
		builder.sizeBytes += len(value)
	}
	return index
}

func (builder *Builder) writePartition(partition int, entries []sortEntry) []byte {
	slices.SortFunc(entries, compareSortEntries)
	var referenced []*pendingEnvelope
	for _, entry := range entries {
		span, envelope := &builder.spans[entry.spanIndex], &builder.envelopes[entry.envelopeIndex]
		if envelope.lastPartition != partition {
			envelope.lastPartition = partition
			referenced = append(referenced, envelope)
		}
		builder.writer.addSpan(entry.traceID, spanRecord{
			envelope:    envelope.hash,
			reason:      span.reason,
			windowStart: span.windowStart,
			encoded:     builder.arena.getBytes(span.encoded),
		})
	}
	slices.SortFunc(referenced, func(left, right *pendingEnvelope) int { return bytes.Compare(left.hash[:], right.hash[:]) })
	for _, envelope := range referenced {
		builder.writer.addEnvelope(envelope.hash, builder.arena.getBytes(envelope.value))
	}
	return builder.writer.finishBlock()
}

// compareSortEntries groups the spans of a trace by envelope, so that each hash is written once.
// The order is total, so equal input produces equal blocks.
func compareSortEntries(left, right sortEntry) int {
	for offset := 0; offset < len(left.traceID); offset += 8 {
		leftWord, rightWord := binary.BigEndian.Uint64(left.traceID[offset:]), binary.BigEndian.Uint64(right.traceID[offset:])
		if leftWord != rightWord {
			return cmp.Compare(leftWord, rightWord)
		}
	}
	if left.envelopeIndex != right.envelopeIndex {
		return cmp.Compare(left.envelopeIndex, right.envelopeIndex)
	}
	return cmp.Compare(left.spanIndex, right.spanIndex)
}
