package query

import (
	"fmt"

	"github.com/spanfold/spanfold/internal/state"
)

// IdentifySealedResults returns a cache key that is equal for two snapshots in which each sealed window has the same
// rows. isStable is false during a restore, which adds rows to sealed windows.
func (coverage *Coverage) IdentifySealedResults() (key string, isStable bool) {
	var encoded []byte
	for _, loss := range coverage.snapshot.Losses {
		if loss.Cause == state.LossDuringRestore {
			return "", false
		}
		encoded = fmt.Appendln(encoded, loss.Cause, loss.Start, loss.End, loss.JoinStart, len(loss.IntactRanges))
	}
	return string(encoded), true
}
