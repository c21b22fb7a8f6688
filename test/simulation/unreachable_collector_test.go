package simulation_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
)

// See journal/bug-outage-closes-windows.md.
func TestRetriesAtAnIsolatedCollectorStayAdmissible(t *testing.T) {
	var violation error
	runScenario(t, func(cluster *cluster) {
		cluster.startIsolation(cluster.machines[0], 2*time.Minute)
		spanCount := cluster.startPinnedClient(cluster.machines[0], time.Minute, 10*time.Second, 0)
		cluster.sleep(4 * time.Minute)
		status, err := cluster.getQueryService().GetStatus(t.Context())
		cluster.failures = append(cluster.failures, err)
		if rejected := status.RejectedSpansByService; len(rejected) > 0 {
			violation = fmt.Errorf("of %d spans that were offered on time, %v are rejected", spanCount, rejected)
		}
	})
	knownbug.ExpectFailure(t, violation)
}

func TestWindowWhoseOnlySpanIsMissingIsWithheld(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		for range 4 {
			cluster.addMachine(state.RoleCollector)
		}
		cluster.separateRoles()
		owner, streams := cluster.machines[len(cluster.machines)-1], cluster.readSnapshot().Streams
		if !cluster.exportSpans(owner, []testSpan{{traceID: [16]byte{1}, endTime: cluster.Now()}}) {
			t.Error("the span is not acknowledged")
		}
		endTime := cluster.Now().Unix()
		for _, target := range cluster.listMachines(state.RoleCollector) {
			isPeer := func(stream *state.Stream) bool {
				return stream.Owner.ID == owner.id && stream.Peer.ID == target.id
			}
			if target == owner || slices.ContainsFunc(streams, isPeer) {
				target.killNode()
			}
		}
		cluster.sleep(time.Minute)
		var spanCount uint64
		err := cluster.getQueryService().StreamResults(t.Context(), api.ResultQuery{Rule: "total"},
			func(result api.Result) error {
				spanCount += result.Count
				return nil
			})
		cluster.failures = append(cluster.failures, err)
		snapshot, window := cluster.readSnapshot(), cluster.settings.AlignToWindow(endTime)
		isWithheld := snapshot.IsWithheld(window, window+cluster.settings.WindowSeconds())
		if snapshot.FindSettledBoundary() > endTime && spanCount == 0 && !isWithheld {
			t.Errorf("the window of end_time=%d has settled without its acknowledged span, and is not withheld", endTime)
		}
	})
}
