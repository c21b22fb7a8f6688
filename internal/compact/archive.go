package compact

import (
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

// maxArchiveInputBytes keeps the shards of one merge, and the conditions on their holders, within one transaction.
const maxArchiveInputBytes = 32 * maxOutputBytes

// selectArchiveInputs is selectInputs for the archive. Decide probes one Bloom filter per commit for each new
// trace, so the objects of the longest period are merged whatever their size, into shards that are not merged again.
func selectArchiveInputs(objects []*state.Object, mergeBefore int64, maxPeriod time.Duration) []*state.Object {
	countsByCommit := map[state.Guard]int{}
	for _, stored := range objects {
		guard, _ := state.ParseObjectGuard(stored.Name)
		countsByCommit[guard]++
	}
	unsharded := slices.DeleteFunc(slices.Clone(objects), func(stored *state.Object) bool {
		guard, _ := state.ParseObjectGuard(stored.Name)
		return countsByCommit[guard] > 1
	})
	if inputs := selectPeriod(unsharded, mergeBefore, maxPeriod, maxArchiveInputBytes); inputs != nil {
		return inputs
	}
	return selectInputs(unsharded, mergeBefore, maxPeriod)
}
