package prometheus

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	promv1 "github.com/prometheus/client_golang/api/prometheus/v1"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
)

// queryProblems returns the warnings of an instant query, or the body of its error. A zero time means the current one.
func (test *environment) queryProblems(t *testing.T, expression string, at time.Time) string {
	_, warnings, _, err := test.prometheus.Query(t.Context(), expression, at)
	if failure, isAPIError := errors.AsType[*promv1.Error](err); isAPIError {
		return failure.Detail
	}
	return fmt.Sprint("warnings: ", warnings)
}

// runQueryCommand returns the standard error of `spanfold query`.
func (test *environment) runQueryCommand(t *testing.T, arguments ...string) (string, error) {
	var standardError strings.Builder
	arguments = append([]string{"query", "--api", test.cluster.Description.API}, arguments...)
	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), arguments...)
	command.Stderr = &standardError
	err := command.Run()
	return standardError.String(), err
}

func checkContains(t *testing.T, subject, actual, expected string) {
	t.Helper()
	if !strings.Contains(actual, expected) {
		t.Errorf("%s is %q, expected it to contain %q", subject, actual, expected)
	}
}

func (test *environment) checkIncompleteInput(t *testing.T) {
	const rejection = "1 spans were rejected"
	checkContains(t, "the response",
		test.queryProblems(t, "increase(requests_total[2d])", test.getWindowEnd(1)), rejection)
	checkContains(t, "the response",
		test.queryProblems(t, `rate(versioned_total{rule_version!=""}[12s])`, test.getWindowEnd(6)), "not evaluated")
	standardError, err := test.runQueryCommand(t, "requests")
	requireNoError(t, err)
	checkContains(t, "the standard error", standardError, rejection)

	suspension := &api.Suspension{Rules: []string{"latency"}, Reason: markupRoute}
	_, err = test.native.ApplyRules(t.Context(), api.ApplyRequest{Suspension: suspension})
	requireNoError(t, err)
	standardError, err = test.runQueryCommand(t, "latency")
	requireNoError(t, err)
	checkContains(t, "the standard error", standardError, "is suspended: "+markupRoute)
	checkContains(t, "the response", test.queryProblems(t, "latency", time.Now().Add(time.Hour)),
		"is suspended: "+markupRoute)
}

// checkStall kills both replicas of one of the collector's streams, so no window can settle.
func (test *environment) checkStall(t *testing.T) {
	requireNoError(t, test.cluster.SignalNode("collector-0", syscall.SIGKILL))
	requireNoError(t, test.cluster.SignalNode("worker-2", syscall.SIGKILL))
	waitUntil(t, "an old value had a warning", func() bool {
		return strings.HasPrefix(test.queryProblems(t, "increase(requests_total[1h])", time.Time{}),
			"warnings: [results are stalled")
	})
	checkContains(t, "the response", test.queryProblems(t, "requests > 0", time.Time{}), `"error":"results are stalled`)
	standardError, err := test.runQueryCommand(t, "requests", "--start=10s")
	checkEqual(t, "the failure of the command", err != nil, true)
	checkContains(t, "the standard error", standardError, "results are stalled")
}
