//go:build !nextversion

package decide

import (
	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/state"
)

// appendLogVersion begins a log object in the format of a cluster version.
func appendLogVersion(buffer []byte, _ state.ClusterVersion) []byte {
	return append(buffer, logVersion)
}

func readLogVersion(decoder *codec.Decoder) uint8 { return decoder.ReadVersion(1, logVersion) }
