// Package digest defines what decide learns about a span, and how that is stored in stream records
// and delivered to the partitions.
package digest

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/state"
)

// Flags are the collector's findings about a span.
type Flags uint8

// The flags.
const (
	FlagError Flags = 1 << iota
	FlagKeepRule
	FlagRulesUnavailable
	FlagOutOfWindow
	// FlagInvalid marks a rejected span that no step uses. Only request records hold such spans.
	FlagInvalid

	// In the encoding, these say which fields differ from the previous digest.
	flagNewTrace
	flagNewWindow
	flagNewPosition

	// FlagTraceKept marks a deferred span of a kept trace. No digest has it.
	FlagTraceKept = flagNewTrace
	digestFlags   = flagNewTrace - 1
	// flagNewPolicy says that the Policy differs. In a request record, which has no policies, the bit is FlagInvalid.
	flagNewPolicy = FlagInvalid
)

// Digest describes one received copy of a span.
type Digest struct {
	TraceID otlp.TraceID
	Hash    uint64 // From otlp.Span.ComputeHash.
	Window  int64
	// Position is that of the span's record. It is 0 inside the record itself.
	Position int64
	Flags    Flags
	Policy   Policy
	// The times are encoded only if Policy.NeedsTimes.
	StartUnixNanos, EndUnixNanos uint64
}

// ComputeIdentity returns the span's otlp.Span.ComputeIdentity.
func (digest *Digest) ComputeIdentity() uint64 {
	return otlp.ComputeIdentity(digest.Hash, digest.Flags&FlagError != 0)
}

// Encoder writes a sequence of digests.
type Encoder struct {
	Encoded  []byte
	previous Digest
}

// Reset empties the sequence and keeps its buffer.
func (encoder *Encoder) Reset() { *encoder = Encoder{Encoded: encoder.Encoded[:0]} }

// Add appends a digest.
func (encoder *Encoder) Add(digest *Digest) {
	flags, flagsIndex := digest.Flags, len(encoder.Encoded)
	encoded := binary.LittleEndian.AppendUint64(append(encoder.Encoded, 0), digest.Hash)
	if digest.TraceID != encoder.previous.TraceID {
		flags, encoded = flags|flagNewTrace, append(encoded, digest.TraceID[:]...)
	}
	if digest.Window != encoder.previous.Window {
		flags, encoded = flags|flagNewWindow, binary.AppendVarint(encoded, digest.Window-encoder.previous.Window)
	}
	if digest.Position != encoder.previous.Position {
		flags, encoded = flags|flagNewPosition, binary.AppendVarint(encoded, digest.Position-encoder.previous.Position)
	}
	previous := &encoder.previous
	if digest.Policy != previous.Policy {
		flags, encoded, previous.Policy = flags|flagNewPolicy, codec.AppendBytes(encoded, []byte(digest.Policy)), digest.Policy
	}
	if digest.Policy.NeedsTimes() {
		encoded = codec.AppendVarints(encoded, int64(digest.EndUnixNanos-previous.EndUnixNanos), int64(digest.EndUnixNanos-digest.StartUnixNanos))
		previous.EndUnixNanos = digest.EndUnixNanos
	}
	encoded[flagsIndex] = byte(flags)
	encoder.Encoded, previous.TraceID, previous.Window, previous.Position = encoded, digest.TraceID, digest.Window, digest.Position
}

// Decoder reads a sequence of digests. The embedded Digest is the current one.
type Decoder struct {
	Digest
	input           codec.Decoder
	isRequestRecord bool
}

// NewDecoder returns a decoder positioned before the first digest.
func NewDecoder(encoded []byte) Decoder { return Decoder{input: codec.NewDecoder(encoded)} }

// Next advances to the next digest, and reports whether there is one.
func (decoder *Decoder) Next() bool {
	if !decoder.input.HasMore() {
		return false
	}
	flags := Flags(decoder.input.ReadUint8())
	decoder.Flags, decoder.Hash = flags&digestFlags, decoder.input.ReadUint64()
	if flags&flagNewTrace != 0 {
		copy(decoder.TraceID[:], decoder.input.ReadFixed(uint64(len(decoder.TraceID))))
	}
	if flags&flagNewWindow != 0 {
		decoder.Window += decoder.input.ReadVarint()
	}
	if flags&flagNewPosition != 0 {
		decoder.Position += decoder.input.ReadVarint()
	}
	if flags&flagNewPolicy != 0 && !decoder.isRequestRecord {
		decoder.Flags, decoder.Policy = decoder.Flags&^flagNewPolicy, Policy(decoder.input.ReadBytes())
	}
	if decoder.Policy.NeedsTimes() {
		decoder.EndUnixNanos += uint64(decoder.input.ReadVarint())
		decoder.StartUnixNanos = decoder.EndUnixNanos - uint64(decoder.input.ReadVarint())
	}
	return decoder.input.Err() == nil
}

// Err returns the failure that ended the sequence, if any.
func (decoder *Decoder) Err() error { return decoder.input.Err() }

// TraceHash is a hash of a whole trace ID, because real IDs are not always random. The partition
// and the sample use independent halves of it.
type TraceHash xxh3.Uint128

// HashTrace returns the hash of id.
func HashTrace(id *otlp.TraceID) TraceHash { return TraceHash(xxh3.Hash128(id[:])) }

// SelectPartition returns the partition that decides and stores the trace.
func (hash TraceHash) SelectPartition(layout state.Layout) int {
	return layout.SelectPartition(hash.Hi)
}

// SelectRange returns the index of the trace's state.HashRange among rangeCount.
func (hash TraceHash) SelectRange(rangeCount int) int {
	return state.SelectHashRange(hash.Hi, rangeCount)
}

// IsInRange reports whether hashes holds the trace.
func (hash TraceHash) IsInRange(hashes state.HashRange) bool { return hashes.ContainsHash(hash.Hi) }

// IsSampled reports whether the trace is in the sample of the given ratio.
func (hash TraceHash) IsSampled(ratio float64) bool { return float64(hash.Lo>>11) < ratio*(1<<53) }
