package simulation_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/server/promapi"
	"github.com/spanfold/spanfold/internal/state"
)

// sendCalls sends a child and its parent each second during duration. The parent ends and arrives 15 s later.
func (cluster *cluster) sendCalls(duration time.Duration, isError bool) {
	collector, start := cluster.listMachines(state.RoleCollector)[0], cluster.Now()
	for second := range duration / time.Second {
		child := testSpan{index: 1, service: 1, isError: isError}
		binary.BigEndian.PutUint64(child.traceID[8:], cluster.Random.Uint64())
		for index, span := range []testSpan{child, {traceID: child.traceID}} {
			delay := (second + 15*time.Duration(index)) * time.Second
			span.endTime = start.Add(delay)
			cluster.startActivity(delay, func() { cluster.exportSpans(collector, []testSpan{span}) })
		}
	}
}

func TestPromQLNeverSeesLowValuesOfRulesAcrossSpans(t *testing.T) {
	t.Parallel()
	startEdgeCluster(t, func(cluster *cluster, _, _ testSpan) {
		var limits promapi.Limits
		cluster.failures = append(cluster.failures, kong.ApplyDefaults(&limits))
		handler := promapi.NewHandler(cluster.getQueryService(), limits)
		cluster.sendCalls(5*time.Minute, false)
		cluster.sleep(200 * time.Second)
		for range 25 {
			for query, expected := range map[string]string{
				`sum(edges{client="service-0"})`:                                `,"10"]`,
				`sum(rate(edges_total{client="service-0"}[30s]))`:               `,"1"]`,
				`sum(edges) / sum(total)`:                                       `,"1"]`,
				`sum(last_over_time(edges{client="service-0",partial=""}[5m]))`: `,"10"]`,
			} {
				path, recorder := promapi.PathPrefix+"api/v1/query?query="+url.QueryEscape(query), httptest.NewRecorder()
				handler.ServeHTTP(recorder, httptest.NewRequestWithContext(context.Background(), http.MethodGet, path, nil))
				if !strings.Contains(recorder.Body.String(), expected) {
					cluster.failures = append(cluster.failures, fmt.Errorf("%s is %s, expected %s", query, recorder.Body, expected))
				}
			}
			cluster.sleep(time.Second)
		}
	})
}

func TestPreviewJoinsStoredTraces(t *testing.T) {
	t.Parallel()
	startEdgeCluster(t, func(cluster *cluster, child, parent testSpan) {
		child.isError, parent.endTime = true, child.endTime
		cluster.exportSpans(cluster.listMachines(state.RoleCollector)[0], []testSpan{child, parent})
		cluster.sleep(2 * time.Minute)
		const content = `groups: [{name: a, rules: [{record: all, expr: '{} | rate()'},` +
			`{record: calls, expr: '{ parent.resource.service.name = "service-0" && root.span.customer = 0 && trace:spanCount = 2 && name != "" } | rate()'},` +
			`{keep: errors, expr: '{ status = error }'}]}]`
		preview, err := cluster.getQueryService().PreviewRules(context.Background(), api.PreviewRequest{Files: []api.RuleFile{{Content: content}}})
		var actual []uint64
		for _, rule := range preview.Rules {
			actual = append(actual, rule.Matches.Observed)
		}
		if fmt.Sprint(actual) != "[2 1 1]" {
			cluster.failures = append(cluster.failures, errors.Join(err, fmt.Errorf("the match counts are %v, expected [2 1 1]", actual)))
		}
	})
}

// When missing streams return, their windows are whole for other rules before they are joined again.
func TestWithheldWindowsSettleAgainForRulesAcrossSpans(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 2, func(cluster *cluster) {
		run := startSettlingRun(cluster, maxFaultSettleDelay)
		cluster.startWithRuleFile(`groups: [{name: joins, rules: [{record: joined, join_windows: 1, expr: '{ trace:spanCount > 0 } | count_over_time()'}]}]`)
		run.sleep(time.Minute)
		firstWindow := run.settings.AlignToWindow(run.Now().Unix())
		_, _, endFault := run.failPair(killGroup, false)
		run.sleep(90 * time.Second)
		run.isStopped = true
		run.expectTrue(len(run.readSnapshot().ListWithheldTimes()) > 0, "no window is withheld")
		endFault()
		for range 300 {
			counts := map[string]map[int64]uint64{"total": {}, "joined": {}}
			err := run.getQueryService().StreamResults(context.Background(), api.ResultQuery{Start: &firstWindow}, func(row api.Result) error {
				if counts[row.Rule] != nil && row.Settled && len(row.MissingCollectors) == 0 {
					counts[row.Rule][row.WindowStart] = row.Count
				}
				return nil
			})
			for window, actual := range counts["joined"] {
				run.expectTrue(err != nil || actual >= run.settledCounts[window], "window %d is settled with %d of %d spans", window, actual, run.settledCounts[window])
			}
			run.sleep(100 * time.Millisecond)
		}
	})
}
