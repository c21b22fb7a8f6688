package decide

import (
	"cmp"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/stream"
	"github.com/spanfold/spanfold/internal/traceblock"
	"github.com/spanfold/spanfold/internal/transport"
)

// VerdictDuplicate is the verdict of every copy of a span but the first. Any other verdict is a
// traceblock.Reason: the reason to keep the span's trace, or else the result of findDefaultReason.
const VerdictDuplicate = 0xff

func (trace *traceState) findKeepReason(sampleRatio float64) traceblock.Reason {
	return findKeepReason(&trace.id, trace.flags, sampleRatio)
}

func findKeepReason(id *otlp.TraceID, flags digest.Flags, sampleRatio float64) traceblock.Reason {
	switch {
	case flags&digest.FlagError != 0:
		return traceblock.ReasonError
	case flags&digest.FlagKeepRule != 0:
		return traceblock.ReasonRule
	case digest.HashTrace(id).IsSampled(sampleRatio):
		return traceblock.ReasonSample
	}
	return traceblock.ReasonNone
}

// VerdictRequest asks for the verdicts of both passes over one stream. A range selects the records that start in it.
type VerdictRequest struct {
	Evaluated, Released stream.Range
	// Release is the condition under which Released was released.
	Release state.Release
}

// Verdicts holds one verdict for each of a partition's spans in the requested ranges, in stream order.
type Verdicts struct {
	// CommittedPosition limits both ranges.
	CommittedPosition int64
	// Evaluated has a keep reason only if that is committed, so the trace can serve as an exemplar.
	Evaluated []byte
	// Released is empty unless IsReleased, which is true once the releasing cut is decided.
	Released   []byte
	IsReleased bool
}

func encodeFlag(isSet bool) int64 {
	if isSet {
		return 1
	}
	return 0
}

// FetchVerdicts returns the verdicts of one partition.
func FetchVerdicts(
	network transport.Network, view *state.View, partition int, request VerdictRequest,
) (Verdicts, error) {
	target, err := view.FindPartitionTarget(partition)
	if err != nil {
		return Verdicts{}, err
	}
	encoded := codec.AppendVarints(request.Released.AppendEncoded(request.Evaluated.AppendEncoded(nil)),
		request.Release.Cut, encodeFlag(request.Release.IsUnconfirmed), int64(partition))
	response, err := network.Call(target, transport.MethodGetVerdicts, callTimeout, encoded)
	if err != nil {
		return Verdicts{}, err
	}
	decoder := codec.NewDecoder(response)
	verdicts := Verdicts{CommittedPosition: decoder.ReadVarint(), IsReleased: decoder.ReadVarint() != 0}
	verdicts.Evaluated, verdicts.Released = decoder.ReadBytes(), decoder.ReadBytes()
	return verdicts, decoder.Err()
}

func (service *service) handleVerdicts(encoded []byte) ([]byte, error) {
	decoder := codec.NewDecoder(encoded)
	request := VerdictRequest{Evaluated: stream.DecodeRange(&decoder), Released: stream.DecodeRange(&decoder)}
	request.Release = state.Release{Cut: decoder.ReadVarint(), IsUnconfirmed: decoder.ReadVarint() != 0}
	partition := int(decoder.ReadVarint())
	if err := decoder.Err(); err != nil {
		return nil, err
	}
	loaded, err := service.waitForMemory(partition, func(loaded *memory) bool {
		needsRelease := request.Released.Start < request.Released.End
		isCommitted := loaded.findCommittedPosition(request.Evaluated.ID) >= request.Evaluated.End
		return isCommitted && (!needsRelease || loaded.hasDecided(request.Release))
	})
	if err != nil {
		return nil, err
	}
	verdicts := loaded.listVerdicts(request, service.environment.Settings.SampleRatio)
	response := codec.AppendVarints(nil, verdicts.CommittedPosition, encodeFlag(verdicts.IsReleased))
	return codec.AppendBytes(codec.AppendBytes(response, verdicts.Evaluated), verdicts.Released), nil
}

func (memory *memory) findCommittedPosition(id state.StreamID) int64 {
	switch progress := memory.streams[id]; {
	case progress == nil:
		return 0
	case failpoint.HasDefect(failpoint.EvaluateUncommittedRange):
		return progress.decidedPosition
	default:
		return progress.committedPosition
	}
}

// hasDecided requires every stream of the releasing cut, unless nothing will be folded.
func (memory *memory) hasDecided(release state.Release) bool {
	if release.IsUnconfirmed {
		return memory.progress.Cut >= release.Cut
	}
	return memory.watermark.Cut >= release.Cut
}

func (memory *memory) listVerdicts(request VerdictRequest, sampleRatio float64) Verdicts {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	end := memory.findCommittedPosition(request.Evaluated.ID)
	request.Evaluated.End, request.Released.End = min(request.Evaluated.End, end), min(request.Released.End, end)
	verdicts := Verdicts{CommittedPosition: end, IsReleased: memory.hasDecided(request.Release)}
	verdicts.Evaluated = memory.listRangeVerdicts(request.Evaluated, func(trace *traceState) traceblock.Reason {
		return findKeepReason(&trace.id, trace.committedFlags, sampleRatio)
	})
	if verdicts.IsReleased {
		verdicts.Released = memory.listRangeVerdicts(request.Released, func(trace *traceState) traceblock.Reason {
			return cmp.Or(trace.findKeepReason(sampleRatio), memory.findDefaultReason())
		})
	}
	return verdicts
}

func (memory *memory) listRangeVerdicts(
	positions stream.Range, findReason func(*traceState) traceblock.Reason,
) (verdicts []byte) {
	if positions.Start >= positions.End {
		return nil
	}
	for _, held := range memory.streams[positions.ID].held {
		if held.End <= positions.Start || held.Start >= positions.End {
			continue
		}
		for _, span := range held.spans {
			position := held.Start + int64(span.recordOffset)
			if position < positions.Start || position >= positions.End {
				continue
			}
			verdict := byte(VerdictDuplicate)
			if span.traceAndDuplicate&1 == 0 {
				verdict = byte(findReason(&memory.traces[span.traceAndDuplicate>>1]))
			}
			verdicts = append(verdicts, verdict)
		}
	}
	return verdicts
}
