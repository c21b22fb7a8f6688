package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/export"
	"github.com/spanfold/spanfold/internal/state"
)

// fixedDestinations stands for a worker's flags. Every cluster-wide URL leads to the same senders.
type fixedDestinations export.Destinations

func (fixed fixedDestinations) Open(state.Settings, state.WorkerSettings) (export.Destinations, func() error, error) {
	return export.Destinations(fixed), nil, nil
}

func (fixed fixedDestinations) OpenOverridden(api.ExportSettings) (export.Destinations, func() error, error) {
	return export.Destinations(fixed), nil, nil
}

func TestChangesOfExportSettingsLoseNoTraceUnderFaults(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 3, func(cluster *cluster) {
		run := startExportRun(cluster)
		setEndpoint := func(endpoint string) {
			var request api.SettingsRequest
			request.ForwardEndpoint = &endpoint
			cluster.changeSettings(request)
		}
		cluster.sleep(5 * time.Second)
		cluster.startFaults(time.Minute)
		for index := range 60 {
			if run.sendErrorSpan(); index%5 == 0 {
				setEndpoint(fmt.Sprint("grpc://backend-", index))
			}
			cluster.sleep(2 * time.Second)
		}
		cluster.checkPromises()
		cluster.waitUntil(recoveryTimeout, func() error {
			if index := slices.IndexFunc(run.acknowledgedTraces, func(id pcommon.TraceID) bool { return run.backend.statusesByTrace[id] == nil }); index >= 0 {
				return fmt.Errorf("trace %s has not been forwarded", run.acknowledgedTraces[index])
			}
			return nil
		})

		setEndpoint("")
		cluster.sleep(10 * time.Second)
		cluster.sendErrorRoot(wholeTraceID, 0)
		cluster.sleep(2 * time.Minute)
		if cursor := cluster.readSnapshot().Cursors.Exports[state.KindForward][0]; cursor.Revision != 0 || run.backend.statusesByTrace[wholeTraceID] != nil {
			t.Errorf("the cursor is %+v after the export has ended, expected none, and no further trace", cursor)
		}
		cluster.changeSettings(api.SettingsRequest{Reset: []string{api.ResetForward}})
		cluster.sendErrorRoot(lateErrorTraceID, 0)
		cluster.sleep(2 * time.Minute)
		if run.backend.statusesByTrace[lateErrorTraceID] == nil {
			t.Error("the flags' destination got no trace after the reset")
		}
	})
}

func TestRawBudgetAppliesWithoutRestart(t *testing.T) {
	runWithSettings(t, 1, func(*state.Settings) {}, func(cluster *cluster) {
		service := cluster.getQueryService()
		const rules = `groups: [{name: audit, team: sales, rules: [{keep: everything, expr: '{ name = "operation" }'}]}]`
		_, err := service.ApplyRules(context.Background(), api.ApplyRequest{Files: []api.RuleFile{{Name: "sales.yaml", Content: rules}}, Team: "sales"})
		cluster.failures = append(cluster.failures, err)
		var traceCount byte
		waitForExcess := func(isExpected bool) {
			cluster.waitUntil(5*time.Minute, func() error {
				traceCount++
				cluster.sendHealthyChildren(pcommon.TraceID{1, traceCount})
				status, err := service.GetStatus(context.Background())
				if strings.Contains(fmt.Sprint(status.Problems), "above its raw budget of 5") != isExpected {
					return errors.Join(err, fmt.Errorf("the problems are %q, expected has_excess=%t", status.Problems, isExpected))
				}
				return err
			})
		}
		var request api.SettingsRequest
		request.TeamRawBudgets = map[string]int64{"sales": 5}
		cluster.changeSettings(request)
		waitForExcess(true)
		cluster.changeSettings(api.SettingsRequest{Reset: []string{api.ResetRawBudgets}})
		waitForExcess(false)
	})
}
