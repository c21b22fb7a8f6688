package ingest

import (
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

func TestCheckWindowUsesNewestPoll(t *testing.T) {
	const clusterTime = 1_800_000_000
	var clock clusterClock
	clock.polledView.Update(&state.View{Revision: 2, ClusterTime: clusterTime})
	clock.polledView.Update(&state.View{Revision: 1, ClusterTime: clusterTime + 7200})
	for window, expectedRefusal := range map[int64]bool{clusterTime + 900: false, clusterTime + 901: true} {
		err := clock.checkWindow(window, state.Settings{MaxClockSkew: 5 * time.Minute})
		if (err != nil) != expectedRefusal {
			t.Errorf("window=%d: error is %v, expected refusal=%t", window, err, expectedRefusal)
		}
	}
}
