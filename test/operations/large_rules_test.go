//go:build longtests

package operations_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/backup"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
)

const largeRules = `groups:
- name: large
  team: growth
  interval: 1m
  rules:
  - {record: traces, expr: '{} | count_distinct_over_time(trace:id)'}
  - {record: median, expr: '{} | quantile_over_time(duration, 0.5)'}
  - {record: by_number, expr: '{} | count_over_time() by (span.number)'}
- name: longer
  team: growth
  interval: 2m
  rules: [{record: abandoned, expr: '{} | count_over_time() by (trace:id)'}]`

// TestLongLargeRulesAreExact lowers the thresholds, and kills a worker while it has large windows.
func TestLongLargeRulesAreExact(t *testing.T) {
	t.Parallel()
	cluster := startClusterInDirectory(t, t.TempDir(), "--large-rule-bytes=4096", "--rule-budget-bytes=100000")
	rulesPath := filepath.Join(t.TempDir(), "rules.yaml")
	clustertest.RequireNoError(t, os.WriteFile(rulesPath, []byte(largeRules), 0o600))
	cluster.retryCommand("rules", "apply", rulesPath, "--team=growth")
	status, err := cluster.client.GetRulesStatus(t.Context())
	clustertest.RequireNoError(t, err)
	activeFrom := status.RuleSets[len(status.RuleSets)-1].ActiveFrom
	start := time.Unix(max(activeFrom-1, time.Now().Unix()+10), 0).Truncate(2 * time.Minute).Add(2 * time.Minute)
	time.Sleep(time.Until(start))
	stopLoad := cluster.startLoad()
	cluster.waitForStatus(matchProblem(`rule "abandoned" of team "growth" has`))
	_, _ = cluster.runAPICommand("status") // For the test's log.
	cluster.retryCommand("rules", "suspend", "abandoned", "--abandon")
	cluster.killNodes("worker-1")
	cluster.restartNodes("worker-1")
	time.Sleep(time.Until(start.Add(time.Minute)))
	var traceCount int
	for _, request := range stopLoad() {
		if request.endTime.Before(start.Add(time.Minute)) {
			traceCount += tracesPerRequest
		}
	}
	spanCount := traceCount * spansPerTrace
	checkRows := func() {
		for rule, expected := range map[string]string{
			"traces":    fmt.Sprint("1 sealed rows of ", traceCount),
			"median":    fmt.Sprint("1 sealed rows of ", spanCount/2),
			"by_number": fmt.Sprint(spanCount, " sealed rows of 1"),
			"abandoned": "0  rows of , abandoned",
		} {
			if actual := cluster.summarizeWindow(rule, start.Unix()); actual != expected {
				t.Errorf("rule %s has %q, expected %q", rule, actual, expected)
			}
		}
	}
	cluster.waitUntilSealed(start.Add(time.Minute - time.Second))
	checkRows()
	backupDirectory := t.TempDir()
	metadataWaiter.WaitUntil(t, func() error {
		summary, err := backup.Save(t.Context(), cluster.client, backupDirectory)
		if expected := start.Add(time.Minute).Unix(); err == nil && summary.SealedBefore < expected {
			return fmt.Errorf("the backup's results end at %d, expected %d", summary.SealedBefore, expected)
		}
		return err
	})
	checkRows() // They are now in results objects.
	t.Logf("the window has %d spans", spanCount)
}

func (cluster *smallDiskCluster) summarizeWindow(rule string, start int64) string {
	var last api.Result
	var rowCount int
	var suffix string
	query := api.ResultQuery{Rule: rule, Start: &start, End: new(start + 1)}
	query.VisitWarning = func(warning api.Warning) {
		if strings.Contains(warning.Text, "has abandoned") {
			suffix = ", abandoned"
		}
	}
	err := cluster.client.StreamResults(cluster.t.Context(), query, func(result api.Result) error {
		last, rowCount = result, rowCount+1
		return nil
	})
	clustertest.RequireNoError(cluster.t, err)
	return fmt.Sprintf("%d %s rows of %s%s", rowCount, last.State, last.Value+last.Quantiles["0.5"], suffix)
}
