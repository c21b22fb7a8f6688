package faults

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/api"
)

const splitName, changeSettingsName = "split", "change_settings"

var hasTraceRules = flag.Bool("trace-rules", false, "add rules across spans, sample rules and a keep rule with a trace bound")

const traceRules = `groups:
  - name: trace_rules
    rules:
      - {record: calls_by_parent, expr: '{ kind = server } | count_over_time() by (parent.resource.service.name as client)', join_windows: 2}
      - {record: errors_by_root, expr: '{ status = error } | sum_over_time(duration) by (trace:rootService as service)', join_windows: 2}
      - {sample: no_fast_clients, expr: '{ kind = client && duration < 2ms }', ratio: 0}
      - {sample: slow_servers, expr: '{ kind = server && duration > 300ms }', ratio: 0.5}
      - {keep: large_traces, expr: '{ trace:spanCount > 150 }'}
`

// isSentSeparately reports whether series is of a rule across spans. Remote write sends those after the other rules,
// and their partial samples can exceed the sealed ones.
func isSentSeparately(series string) bool {
	return strings.HasPrefix(series, "calls_by_parent") || strings.HasPrefix(series, "errors_by_root")
}

// findSealedBoundary returns the boundary of a PromQL query that reads all rules.
func findSealedBoundary(status api.Status) int64 {
	if *hasTraceRules {
		return status.JoinSealedBefore
	}
	return status.SealedBefore
}

// changedSampleRatios are the values that change_settings draws.
var changedSampleRatios = []float64{0.01, 0.03, 0.1}

// settingsTypes change the cluster's settings. Only an explicit -schedule selects them.
var settingsTypes = []*faultType{
	{name: splitName, inject: (*fault).splitPartitions},
	{name: changeSettingsName, inject: (*fault).changeSettings},
}

func hasSplit(types []*faultType) bool {
	return slices.ContainsFunc(types, func(other *faultType) bool { return other.name == splitName })
}

// retryOnEachServer calls call with each query node in turn, until it succeeds.
func (fault *fault) retryOnEachServer(call func(context.Context, *api.Client) error) {
	attemptCount := 0
	fault.requireNoError(fault.waitUntil(operationTimeout, func() error {
		ctx, cancel := context.WithTimeout(fault.ctx, queryTimeout)
		defer cancel()
		servers := fault.listNodes(roleQuery)
		attemptCount++
		return call(ctx, servers[attemptCount%len(servers)].client)
	}))
}

func (fault *fault) applySettings(request api.SettingsRequest) {
	fault.retryOnEachServer(func(ctx context.Context, client *api.Client) error {
		settings, err := client.ChangeSettings(ctx, request)
		if err == nil && settings.Pending != nil {
			return fmt.Errorf("settings %+v are pending", *settings.Pending)
		}
		if err == nil {
			fault.logEvent("settings are now %+v", settings.MutableSettings)
		}
		return err
	})
}

// splitPartitions doubles the partition count.
func (fault *fault) splitPartitions() {
	var settings api.Settings
	fault.retryOnEachServer(func(ctx context.Context, client *api.Client) (err error) {
		settings, err = client.GetSettings(ctx)
		return err
	})
	fault.applySettings(api.SettingsRequest{PartitionCount: new(2 * settings.PartitionCount)})
}

// changeSettings sets no hold or lateness below the initial ones, which the checks assume.
func (fault *fault) changeSettings() {
	fault.applySettings(api.SettingsRequest{
		SampleRatio:     new(drawElement(fault.random, changedSampleRatios)),
		HoldSeconds:     new(drawElement(fault.random, []int64{30, 40})),
		LatenessSeconds: new(int64(lateness.Seconds()) + drawElement(fault.random, []int64{0, 10})),
	})
}
