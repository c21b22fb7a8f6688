package decide

import (
	"encoding/binary"
	"unique"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
)

// In a log object, these flags of a trace are above storedSampleFlag. Each of the first three announces fields that
// follow its state. The others are its sampleFlags.
const (
	storedOpenFlag = storedSampleFlag << (1 + iota)
	storedExtentFlag
	storedBoundsFlag
	storedSampleFlagsShift = 12
)

// loggedPolicy is the state of one trace of a log object for sample rules and trace bounds.
type loggedPolicy struct {
	boundState
	// firstCut is 0 if the sample decision is closed.
	firstCut uint32
}

// policyCoder encodes or decodes the loggedPolicy of each trace of one log object.
type policyCoder struct {
	previousEnd    uint64
	previousBounds unique.Handle[digest.Bounds]
}

func (memory *memory) getPolicy(index uint32) loggedPolicy {
	return loggedPolicy{boundState: memory.bounds.getState(index), firstCut: memory.decisions.firstCuts[index]}
}

func (memory *memory) setPolicy(index uint32, policy loggedPolicy) {
	memory.bounds.setState(index, policy.boundState)
	memory.decisions.setFirstCut(index, policy.firstCut)
}

// appendTrace appends every persistent field of a trace but the ID.
func (coder *policyCoder) appendTrace(buffer []byte, trace *traceState, policy loggedPolicy) []byte {
	var flags int64
	if policy.firstCut != 0 {
		flags |= storedOpenFlag | int64(trace.sampleFlags&^sampleIsUncommitted)<<storedSampleFlagsShift
	}
	if policy.EndUnixNanos != 0 {
		flags |= storedExtentFlag
	}
	if policy.bounds != coder.previousBounds {
		flags |= storedBoundsFlag
	}
	if buffer = trace.appendWithFlags(buffer, flags); flags&storedOpenFlag != 0 {
		buffer = binary.AppendVarint(buffer, int64(trace.lastCut)-int64(policy.firstCut))
	}
	if flags&storedExtentFlag != 0 {
		buffer = codec.AppendVarints(buffer, int64(policy.EndUnixNanos-coder.previousEnd), int64(policy.EndUnixNanos-policy.StartUnixNanos))
		coder.previousEnd = policy.EndUnixNanos
	}
	if flags&storedBoundsFlag != 0 {
		buffer, coder.previousBounds = codec.AppendBytes(buffer, []byte(policy.getBounds())), policy.bounds
	}
	return buffer
}

// decodePolicy reads what follows the state of a trace, whose encoded flags are flags.
func (coder *policyCoder) decodePolicy(decoder *codec.Decoder, trace *traceState, flags int64) (policy loggedPolicy) {
	if flags&storedOpenFlag != 0 {
		policy.firstCut, trace.sampleFlags = trace.lastCut-uint32(decoder.ReadVarint()), sampleFlags(flags>>storedSampleFlagsShift)
	}
	if flags&storedExtentFlag != 0 {
		coder.previousEnd += uint64(decoder.ReadVarint())
		policy.EndUnixNanos, policy.StartUnixNanos = coder.previousEnd, coder.previousEnd-uint64(decoder.ReadVarint())
	}
	if flags&storedBoundsFlag != 0 {
		coder.previousBounds = unique.Handle[digest.Bounds]{}
		if bounds := digest.Bounds(decoder.ReadBytes()); bounds.Len() > 0 {
			coder.previousBounds = unique.Make(bounds)
		}
	}
	policy.bounds = coder.previousBounds
	return policy
}
