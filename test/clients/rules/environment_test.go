// Package rules tests the `spanfold rules` commands against a multi-process cluster.
package rules

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
)

type environment struct {
	*testing.T
	executable string
	cluster    *localcluster.Cluster
}

func TestRuleWorkflow(t *testing.T) {
	if testing.Short() {
		t.Skip("this test waits for the hold")
	}
	executable := clustertest.BuildBinary(t)
	basePort, err := localcluster.FindFreeBasePort()
	clustertest.RequireNoError(t, err)
	options := localcluster.Options{DataDirectory: t.TempDir(), BasePort: basePort, CollectorCount: 2, WorkerCount: 3, NodeArguments: []string{"--window=5s"}}
	options = clustertest.ShortenHold(t, options)
	startTime := time.Now()
	cluster := clustertest.StartCluster(t, options)
	runSubtest := func(name string, run func(environment)) {
		t.Run(name, func(t *testing.T) { run(environment{T: t, executable: executable, cluster: cluster}) })
	}
	// The other subtests run while these spans are in the hold.
	expectedResults := sendSpansUnderEachVersion(environment{T: t, executable: executable, cluster: cluster})
	runSubtest("diff and history", checkDiffAndHistory)
	runSubtest("team ownership", checkTeamOwnership)
	runSubtest("rollback", checkRollback)
	runSubtest("concurrent teams", checkConcurrentTeams)
	runSubtest("concurrent edits of one rule", checkConcurrentEdits)
	runSubtest("unit tests", checkUnitTests)
	runSubtest("pending changes", checkPendingChanges)
	runSubtest("results", func(test environment) { test.waitForResults(expectedResults) })
	runSubtest("startup warnings", func(test environment) { checkStartupWarnings(test, startTime) })
	runSubtest("restart with rules", func(test environment) { checkRestartWithRules(test, options) })
}

// runCommand returns the combined output and the exit status of `spanfold rules`.
func (test environment) runCommand(arguments ...string) (string, int) {
	command := exec.CommandContext(test.Context(), test.executable, append([]string{"rules"}, arguments...)...)
	command.Env = append(os.Environ(), "SPANFOLD_API="+test.cluster.Description.API, "SPANFOLD_ROLLOUT=0s")
	output, _ := command.CombinedOutput() // The exit status is -1 if the process did not start.
	return string(output), command.ProcessState.ExitCode()
}

func (test environment) expectOutput(expectedStatus int, expected string, arguments ...string) string {
	test.Helper()
	actual, status := test.runCommand(arguments...)
	if status != expectedStatus || !strings.Contains(actual, expected) {
		test.Fatalf("rules %q: exit status is %d with output\n%s\nexpected %d and\n%s", arguments, status, actual, expectedStatus, expected)
	}
	return actual
}

func decodeOutput[Document any](test environment, arguments ...string) (document Document) {
	test.Helper()
	test.requireNoError(json.Unmarshal([]byte(test.expectOutput(0, "", append(arguments, "--output=json")...)), &document))
	return document
}

func (test environment) requireNoError(err error) {
	test.Helper()
	if err != nil {
		test.Fatal(err)
	}
}

func (test environment) writeFile(content string) string {
	test.Helper()
	path := filepath.Join(test.TempDir(), "input")
	test.requireNoError(os.WriteFile(path, []byte(content), 0o600))
	return path
}

// writeGroup returns a file with one group, whose rules count the spans longer than thresholdSeconds.
func (test environment) writeGroup(team, group string, thresholdSeconds int, ruleNames ...string) string {
	content := fmt.Sprintf("groups:\n- name: %s\n  team: %s\n  rules:\n", group, team)
	for _, name := range ruleNames {
		content += fmt.Sprintf("  - {record: %s, expr: '{ duration > %ds } | rate()'}\n", name, thresholdSeconds)
	}
	return test.writeFile(content)
}

func (test environment) getNewestNumber() string {
	test.Helper()
	return fmt.Sprint(decodeOutput[api.RuleHistoryEntry](test, "history", "--limit=1").Number)
}

func (test environment) expectRuleNames(team string, expected ...string) {
	test.Helper()
	var actual []string
	for _, rule := range decodeOutput[api.RuleSet](test, "status", test.getNewestNumber()).Rules {
		if rule.Team == team {
			actual = append(actual, rule.Name)
		}
	}
	if fmt.Sprint(actual) != fmt.Sprint(expected) {
		test.Fatalf("team %s has the rules %v, expected %v", team, actual, expected)
	}
}
