package quota

import (
	"encoding/binary"

	"github.com/spanfold/spanfold/internal/base/codec"
)

// ratioScale is the encoding of the ratio 1.
const ratioScale = 1 << 21

// Directive is the part of a poll that concerns teams. It is zero in a cluster without teams.
type Directive struct {
	// AcknowledgedSequence is the argument of usage.Meter.BuildReport.
	AcknowledgedSequence int64 `json:"acknowledged,omitempty"`
	// Unless HasRatios is true, a collector retains those that it has.
	HasRatios bool `json:"has_ratios,omitempty"`
	// Ratios holds the name and the admission ratio of each limited team whose requests the node may get.
	Ratios []byte `json:"ratios,omitempty"`
}

func appendRatio(buffer []byte, team string, ratio float64) []byte {
	return binary.AppendUvarint(codec.AppendBytes(buffer, []byte(team)), uint64(ratio*ratioScale))
}

// decodeRatios returns the ratios that precede any malformed input.
func decodeRatios(encoded []byte) map[string]uint64 {
	if len(encoded) == 0 {
		return nil
	}
	ratios := map[string]uint64{}
	for decoder := codec.NewDecoder(encoded); decoder.HasMore(); {
		team, ratio := decoder.ReadBytes(), decoder.ReadUvarint()
		if decoder.Err() != nil {
			break
		}
		ratios[string(team)] = ratio
	}
	return ratios
}
