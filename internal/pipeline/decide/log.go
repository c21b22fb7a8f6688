package decide

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/stream"
)

// A log object holds the full state of each trace that one commit changed, and its spans. Replaying
// the remaining objects in order restores a partition's memory, so there is no separate checkpoint.
const (
	logVersion = 3
	// archiveVersion precedes the trace state in a row of the archive.
	archiveVersion = 2
	endOfRange     = 0
	// A span begins with 1 plus these flags and, above them, the zigzag difference of its trace reference.
	hasOffsetFlag, hasWindowFlag, spanFlagBits = 1, 2, 2
)

// logObject describes a committed log object.
type logObject struct {
	name string
	// lastCut and lastWindow are upper bounds for the spans in the object.
	lastCut, lastWindow int64
	traceIndexes        []uint32
	// hasSkippedSpans is true if a replay has read only the traces: see skipped_identities.go.
	hasSkippedSpans bool
}

// loggedSpan is a span in a log object. Its trace index refers to the object's list of traces.
type loggedSpan struct {
	heldSpan
	// window is the one until whose close the identity is kept. It is 0, and spanHash is absent, for a duplicate.
	window   int64
	spanHash uint64
}

func (span *loggedSpan) appendEncoded(buffer []byte, previous *loggedSpan) []byte {
	traceDelta := int64(span.traceAndDuplicate) - int64(previous.traceAndDuplicate)
	header := uint64(traceDelta<<1^traceDelta>>63) << spanFlagBits
	if span.recordOffset != previous.recordOffset {
		header |= hasOffsetFlag
	}
	if span.window != previous.window {
		header |= hasWindowFlag
	}
	if buffer = binary.AppendUvarint(buffer, header+1); header&hasOffsetFlag != 0 {
		buffer = binary.AppendUvarint(buffer, uint64(span.recordOffset-previous.recordOffset))
	}
	if header&hasWindowFlag != 0 {
		buffer = binary.AppendVarint(buffer, span.window-previous.window)
	}
	if span.window != 0 {
		buffer = binary.LittleEndian.AppendUint64(buffer, span.spanHash)
	}
	return buffer
}

// decodeNext replaces span with its successor in a log object of version, and reports whether there is one.
func (span *loggedSpan) decodeNext(decoder *codec.Decoder, version uint8) bool {
	header := decoder.ReadUvarint()
	if header == endOfRange {
		return false
	}
	if header--; version < 3 { // Each span had all three differences.
		span.recordOffset += uint32(header)
		span.traceAndDuplicate += uint32(decoder.ReadVarint())
		header = hasWindowFlag
	}
	span.traceAndDuplicate += uint32(header>>(spanFlagBits+1) ^ -(header >> spanFlagBits & 1))
	if header&hasOffsetFlag != 0 {
		span.recordOffset += uint32(decoder.ReadUvarint())
	}
	if header&hasWindowFlag != 0 {
		span.window += decoder.ReadVarint()
	}
	if span.window != 0 {
		span.spanHash = decoder.ReadUint64()
	}
	return true
}

// appendEncoded appends the fields that a row of the archive has.
func (trace *traceState) appendEncoded(buffer []byte) []byte { return trace.appendWithFlags(buffer, 0) }

func (trace *traceState) appendWithFlags(buffer []byte, flags int64) []byte {
	if flags |= int64(trace.flags); trace.sample > notSampled {
		flags |= storedSampleFlag
	}
	buffer = codec.AppendVarints(buffer, flags, int64(trace.spanCount), int64(trace.firstSeen), int64(trace.lastCut))
	if trace.sample > notSampled {
		buffer = binary.AppendUvarint(buffer, uint64(math.Float32bits(float32(trace.sample))))
	}
	return buffer
}

// decodeTraceState returns a trace with legacyDecision if isLegacy, and its encoded flags.
func decodeTraceState(id []byte, decoder *codec.Decoder, isLegacy bool) (traceState, int64) {
	flags := decoder.ReadVarint()
	trace := traceState{
		flags: digest.Flags(flags), spanCount: uint32(decoder.ReadVarint()),
		firstSeen: uint32(decoder.ReadVarint()), lastCut: uint32(decoder.ReadVarint()),
	}
	if isLegacy {
		trace.sample = legacyDecision
	} else if flags&storedSampleFlag != 0 {
		trace.sample = sampleDecision(math.Float32frombits(uint32(decoder.ReadUvarint())))
	}
	copy(trace.id[:], id)
	return trace, flags
}

func decodeArchiveRow(id []byte, decoder *codec.Decoder) traceState {
	trace, _ := decodeTraceState(id, decoder, decoder.ReadVersion(1, archiveVersion) == 1)
	return trace
}

func (memory *memory) estimateLogBytes() int {
	const typicalTraceBytes = 28
	return 16 + typicalTraceBytes*len(memory.changedTraces) + len(memory.loggedSpans)
}

// encodeLog returns the log object of the changes since the last closed one. It ends with memory.loggedSpans.
func (memory *memory) encodeLog(active state.ClusterVersion) []byte {
	encoded := make([]byte, 0, memory.estimateLogBytes())
	encoded = binary.AppendUvarint(appendLogVersion(encoded, active), uint64(len(memory.changedTraces)))
	var coder policyCoder
	for _, index := range memory.changedTraces {
		trace := &memory.traces[index]
		encoded = coder.appendTrace(append(encoded, trace.id[:]...), trace, memory.getPolicy(index))
	}
	return append(encoded, memory.loggedSpans...)
}

// describeLog returns the catalog's description of the result of encodeLog. No later cut than latestCut is decided.
func (memory *memory) describeLog(encoded []byte, latestCut int64) state.Contents {
	return state.Contents{MaxTime: memory.lastLoggedWindow, SplitCount: memory.splitCount, Log: state.LogLayout{
		SpansOffset: int64(len(encoded) - len(memory.loggedSpans)), CoveringCut: latestCut, TotalTraceCount: memory.traceIndex.count,
	}}
}

func (memory *memory) addLog(name string, lastWindow int64, traceIndexes []uint32) {
	added := logObject{name: name, lastWindow: lastWindow, traceIndexes: traceIndexes}
	for _, index := range traceIndexes {
		added.lastCut = max(added.lastCut, int64(memory.traces[index].lastCut))
	}
	memory.logs = append(memory.logs, added)
}

// decodeLogHeader reads what precedes the spans in a log object of objectBytes. policies is nil if all are zero.
func decodeLogHeader(decoder *codec.Decoder, objectBytes int) (version uint8, traces []traceState, policies []loggedPolicy) {
	const idBytes = uint64(len(traceState{}.id))
	version = readLogVersion(decoder)
	// A count beyond this bound fails the decoder.
	traces = make([]traceState, min(decoder.ReadUvarint(), uint64(objectBytes)/idBytes+1))
	var coder policyCoder
	for index := range traces {
		var flags int64
		traces[index], flags = decodeTraceState(decoder.ReadFixed(idBytes), decoder, version < 3)
		if policy := coder.decodePolicy(decoder, &traces[index], flags); policy != (loggedPolicy{}) {
			if policies == nil {
				policies = make([]loggedPolicy, len(traces))
			}
			policies[index] = policy
		}
	}
	return version, traces, policies
}

func buildTraceIndexError(index, traceCount int) error {
	return fmt.Errorf("a span refers to trace %d of %d", index, traceCount)
}

// decodeLogTraces returns the traces of a log object, and validates its spans.
func decodeLogTraces(encoded []byte) ([]traceState, error) {
	decoder := codec.NewDecoder(encoded)
	version, traces, _ := decodeLogHeader(&decoder, len(encoded))
	for decoder.HasMore() {
		stream.DecodeRange(&decoder)
		for span := (loggedSpan{}); span.decodeNext(&decoder, version); {
			if index := int(span.traceAndDuplicate >> 1); index >= len(traces) {
				return nil, buildTraceIndexError(index, len(traces))
			}
		}
	}
	return traces, decoder.Err()
}
