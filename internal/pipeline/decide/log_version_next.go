//go:build nextversion

package decide

import (
	"encoding/binary"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/state"
)

// nextLogVersion exists only for test/upgrade. A further field follows it, so the release cannot read such an object.
const nextLogVersion = logVersion + 1

// appendLogVersion begins a log object in the format of a cluster version.
func appendLogVersion(buffer []byte, active state.ClusterVersion) []byte {
	if active < state.MaxClusterVersion {
		return append(buffer, logVersion)
	}
	return binary.LittleEndian.AppendUint64(append(buffer, nextLogVersion), uint64(active))
}

func readLogVersion(decoder *codec.Decoder) uint8 {
	version := decoder.ReadVersion(1, nextLogVersion)
	if version == nextLogVersion {
		decoder.ReadUint64()
	}
	return version
}
