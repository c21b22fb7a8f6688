package compact

import (
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

// maxPostponement bounds the small objects that a lasting backlog adds to the catalog, and to each lookup.
const maxPostponement = 10 * time.Minute

// computePostponement returns by how many seconds a partition's merges of periods up to maxPeriod wait for the pipeline.
// Deletions never wait, because the pipeline may need their disk space.
func computePostponement(snapshot *state.Snapshot, partition int, maxPeriod time.Duration) int64 {
	if !snapshot.IsCatchingUp() && !snapshot.IsStoreCatchingUp(partition) {
		return 0
	}
	return state.ToSeconds(min(maxPostponement, maxPeriod/2))
}
