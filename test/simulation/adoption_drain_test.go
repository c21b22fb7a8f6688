package simulation_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

func TestDrainAndRemovalWaitForAdoption(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		recoverFromLog := cluster.meta.CaptureLog()
		// Its block is adopted only after this future window has closed.
		cluster.sendUntilFinal(testSpan{traceID: wholeTraceID, endTime: cluster.Now().Add(50 * time.Second), isError: true})
		cluster.sleep(time.Minute)
		cluster.restartAcross(recoverFromLog)
		var workerID string
		cluster.waitUntil(recoveryTimeout, func() error {
			snapshot := cluster.readSnapshot()
			if snapshot.IsSalvaging() || !snapshot.MayAdoptObjects() {
				return errors.New("no partition is between its salvage and the end of its adoption")
			}
			for _, node := range snapshot.Nodes {
				if node.HasRole(state.RoleWorker) {
					workerID = node.ID
				}
			}
			return nil
		})
		const expected = "blocks that may await adoption"
		err := cluster.getQueryService().RemoveNode(t.Context(), workerID, api.RemoveRequest{})
		if !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("the removal's error is %v, expected it to name %s", err, expected)
		}
		cluster.waitUntil(10*time.Minute, cluster.checkAdoptionHasEnded)
		err = cluster.getQueryService().RemoveNode(t.Context(), workerID, api.RemoveRequest{})
		if strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("the removal's error is %v after the adoption", err)
		}
	}, setShortTimeouts)
}
