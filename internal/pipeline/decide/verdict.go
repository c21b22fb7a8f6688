package decide

import (
	"fmt"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/stream"
	"github.com/spanfold/spanfold/internal/traceblock"
	"github.com/spanfold/spanfold/internal/transport"
)

// VerdictDuplicate is the verdict of every copy of a span but the first. Any other verdict is a
// traceblock.Reason: the reason to keep the span's trace, or ReasonNone to fold the span.
const VerdictDuplicate = 0xff

func (trace *traceState) findKeepReason(sampleRatio float64) traceblock.Reason {
	switch {
	case trace.flags&digest.FlagError != 0:
		return traceblock.ReasonError
	case trace.flags&digest.FlagKeepRule != 0:
		return traceblock.ReasonRule
	case digest.HashTrace(&trace.id).IsSampled(sampleRatio):
		return traceblock.ReasonSample
	}
	return traceblock.ReasonNone
}

// FetchVerdicts returns one verdict for each of the partition's spans in the records that start in
// positions, in stream order. releasingCut must have released positions.
func FetchVerdicts(network transport.Network, view *state.View, partition int, positions stream.Range, releasingCut int64) ([]byte, error) {
	address, err := view.FindPartitionAddress(partition)
	if err != nil {
		return nil, err
	}
	return network.Call(address, transport.MethodGetVerdicts, callTimeout, codec.AppendVarints(positions.AppendEncoded(nil), int64(partition), releasingCut))
}

func (service *service) handleVerdicts(request []byte) ([]byte, error) {
	decoder := codec.NewDecoder(request)
	positions, partition, releasingCut := stream.DecodeRange(&decoder), int(decoder.ReadVarint()), decoder.ReadVarint()
	if err := decoder.Err(); err != nil {
		return nil, err
	}
	loaded, err := service.waitForCut(partition, releasingCut)
	if err != nil {
		return nil, err
	}
	loaded.mutex.Lock()
	defer loaded.mutex.Unlock()
	progress := loaded.streams[positions.ID]
	if progress == nil || progress.committedPosition < positions.End {
		return nil, fmt.Errorf("partition %d has not committed stream %d up to position %d", partition, positions.ID, positions.End)
	}
	var verdicts []byte
	for _, held := range progress.held {
		if held.Start >= positions.End {
			break
		}
		for _, span := range held.spans {
			switch position := held.Start + int64(span.recordOffset); {
			case position < positions.Start || position >= positions.End:
			case span.traceAndDuplicate&1 != 0:
				verdicts = append(verdicts, VerdictDuplicate)
			default:
				verdicts = append(verdicts, byte(loaded.traces[span.traceAndDuplicate>>1].findKeepReason(service.environment.Settings.SampleRatio)))
			}
		}
	}
	return verdicts, nil
}
