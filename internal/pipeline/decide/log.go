package decide

import (
	"encoding/binary"
	"fmt"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/stream"
)

// A log object holds the full state of each trace that one commit changed, and its spans. Replaying
// the remaining objects in order restores a partition's memory, so there is no separate checkpoint.
const (
	logVersion = 2
	// archiveVersion precedes the trace state in a row of the archive.
	archiveVersion = 1
	endOfRange     = 0
)

// logObject describes a committed log object.
type logObject struct {
	name string
	// lastCut and lastWindow are upper bounds for the spans in the object.
	lastCut, lastWindow int64
	traceIndexes        []uint32
}

// loggedSpan is a span in a log object. Its trace index refers to the object's list of traces.
type loggedSpan struct {
	heldSpan
	// window is the one until whose close the identity is kept. It is 0, and spanHash is absent, for a duplicate.
	window   int64
	spanHash uint64
}

func (span *loggedSpan) appendEncoded(buffer []byte, previous *loggedSpan) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(span.recordOffset-previous.recordOffset)+1)
	buffer = binary.AppendVarint(buffer, int64(span.traceAndDuplicate)-int64(previous.traceAndDuplicate))
	if buffer = binary.AppendVarint(buffer, span.window-previous.window); span.window != 0 {
		buffer = binary.LittleEndian.AppendUint64(buffer, span.spanHash)
	}
	return buffer
}

// decodeNext replaces span with its successor, and reports whether there is one.
func (span *loggedSpan) decodeNext(decoder *codec.Decoder) bool {
	offsetDelta := decoder.ReadUvarint()
	if offsetDelta == endOfRange {
		return false
	}
	span.recordOffset += uint32(offsetDelta - 1)
	span.traceAndDuplicate += uint32(decoder.ReadVarint())
	if span.window += decoder.ReadVarint(); span.window != 0 {
		span.spanHash = decoder.ReadUint64()
	}
	return true
}

// appendEncoded appends every persistent field but the ID.
func (trace *traceState) appendEncoded(buffer []byte) []byte {
	return codec.AppendVarints(buffer, int64(trace.flags), int64(trace.spanCount), int64(trace.firstSeen), int64(trace.lastCut))
}

func decodeTraceState(id []byte, decoder *codec.Decoder) traceState {
	trace := traceState{
		flags: digest.Flags(decoder.ReadVarint()), spanCount: uint32(decoder.ReadVarint()),
		firstSeen: uint32(decoder.ReadVarint()), lastCut: uint32(decoder.ReadVarint()),
	}
	copy(trace.id[:], id)
	return trace
}

func (memory *memory) estimateLogBytes() int {
	const typicalTraceBytes = 28
	return 16 + typicalTraceBytes*len(memory.changedTraces) + len(memory.loggedSpans)
}

// encodeLog returns the log object of the changes since the last closed one.
func (memory *memory) encodeLog() []byte {
	encoded := make([]byte, 0, memory.estimateLogBytes())
	encoded = binary.AppendUvarint(append(encoded, logVersion), uint64(len(memory.changedTraces)))
	for _, index := range memory.changedTraces {
		trace := &memory.traces[index]
		encoded = trace.appendEncoded(append(encoded, trace.id[:]...))
	}
	return append(encoded, memory.loggedSpans...)
}

func (memory *memory) addLog(name string, lastWindow int64, traceIndexes []uint32) {
	added := logObject{name: name, lastWindow: lastWindow, traceIndexes: traceIndexes}
	for _, index := range traceIndexes {
		added.lastCut = max(added.lastCut, int64(memory.traces[index].lastCut))
	}
	memory.logs = append(memory.logs, added)
}

// restoreIdentity adds a stored identity. Version 1 of the log and future objects omitted the error status from it. If
// the span may be an error, both forms are added, so that a retry after an upgrade is still a duplicate.
func (memory *memory) restoreIdentity(window int64, key identity, isStatusUnknown bool) {
	identities := getOrCreate(memory.identities, window)
	identities.insert(key)
	if isStatusUnknown {
		mixed := otlp.ComputeIdentity(uint64(key[0])<<32|uint64(key[1]), true)
		identities.insert(identity{uint32(mixed >> 32), uint32(mixed), key[2]})
	}
}

// replayLog applies a committed log object to a memory that no handler can see yet.
func (memory *memory) replayLog(object *state.Object, encoded []byte) error {
	decoder := codec.NewDecoder(encoded)
	version := decoder.ReadVersion(1, logVersion)
	traceIndexes := make([]uint32, min(decoder.ReadUvarint(), uint64(len(encoded))))
	for logIndex := range traceIndexes {
		trace := decodeTraceState(decoder.ReadFixed(uint64(len(traceState{}.id))), &decoder)
		trace.committedFlags = trace.flags
		traceIndexes[logIndex] = memory.allocateTrace(trace.id)
		memory.traces[traceIndexes[logIndex]] = trace
	}
	for decoder.HasMore() {
		held := heldRange{Range: stream.DecodeRange(&decoder)}
		for span := (loggedSpan{}); span.decodeNext(&decoder); {
			if int(span.traceAndDuplicate>>1) >= len(traceIndexes) {
				return fmt.Errorf("a span refers to trace %d of %d", span.traceAndDuplicate>>1, len(traceIndexes))
			}
			index := traceIndexes[span.traceAndDuplicate>>1]
			if span.window != 0 && span.window >= memory.watermark.ClosedBefore {
				trace := &memory.traces[index]
				key := computeIdentity(digest.HashTrace(&trace.id), span.spanHash)
				memory.restoreIdentity(span.window, key, version == 1 && trace.flags&digest.FlagError != 0)
			}
			held.spans = append(held.spans, heldSpan{recordOffset: span.recordOffset, traceAndDuplicate: index<<1 | span.traceAndDuplicate&1})
		}
		memory.addHeldRange(held)
	}
	memory.addLog(object.Name, object.MaxTime, traceIndexes)
	return decoder.Err()
}
