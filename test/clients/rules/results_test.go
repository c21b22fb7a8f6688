package rules

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
)

const (
	windowSeconds = 5
	resultTimeout = 4 * time.Minute
)

// sendSpansUnderEachVersion imports rules, narrows their filter and rolls that back. It sends a server span
// and a client span to the first window of each rule set, and returns the expected rows of the calls rule.
func sendSpansUnderEachVersion(test environment) (expected []string) {
	const configurationPath = "../../../internal/rules/collectorimport/testdata/collector.yaml"
	test.expectOutput(0, `not converted: policy "no-health"`, "import", configurationPath)
	imported, err := exec.CommandContext(test.Context(), test.executable, "rules", "import", configurationPath, "--team=platform").Output()
	test.requireNoError(err)
	original, narrowed := test.writeFile(string(imported)), test.writeFile(strings.ReplaceAll(string(imported), "!= nil }", "!= nil && kind = server }"))
	test.expectOutput(0, "Compared with rule set 0: 14 added", "diff", original)
	var windowStart int64
	for index, step := range []struct{ command, argument, kinds string }{
		{"apply", original, "SERVER CLIENT"}, {"apply", narrowed, "SERVER"}, {"rollback", "1", "SERVER CLIENT"},
	} {
		// The increasing delays give each set at least one window.
		response := decodeOutput[api.ApplyResponse](test, step.command, step.argument, "--team=platform", fmt.Sprintf("--activate-after=%ds", index*windowSeconds))
		windowStart = response.ActiveFrom
		if index == 0 {
			appliedAt := decodeOutput[api.RuleSet](test, "status", "1").AppliedAt
			windowStart = appliedAt - appliedAt%windowSeconds
		}
		test.sendSpans(windowStart)
		for kind := range strings.FieldsSeq(step.kinds) {
			expected = append(expected, fmt.Sprintf("%d SPAN_KIND_%s 1", windowStart, kind))
		}
	}
	// Until then, an apply would also create interim sets, and the other subtests count sets.
	test.waitUntil(func(client *api.Client) error {
		status, err := client.GetStatus(test.Context())
		if err == nil && status.ClusterTime < windowStart {
			err = fmt.Errorf("cluster time is %d, expected at least %d", status.ClusterTime, windowStart)
		}
		return err
	})
	slices.Sort(expected)
	return expected
}

func (test environment) sendSpans(endSeconds int64) {
	formatSpan := func(kind int) string {
		return fmt.Sprintf(`{"traceId":"%032x","spanId":"%016x","kind":%[2]d,"startTimeUnixNano":"%[1]d000000000","endTimeUnixNano":"%[1]d000000000"}`, endSeconds, kind)
	}
	const resource = `"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"shop"}}]}`
	spans := formatSpan(2) + "," + formatSpan(3)
	path := test.writeFile(`{"resourceSpans":[{` + resource + `,"scopeSpans":[{"spans":[` + spans + `]}]}]}`)
	nodes := test.cluster.Description.Nodes
	collector := nodes[slices.IndexFunc(nodes, func(node localcluster.Node) bool { return node.OTLPHTTP != "" })]
	if output, err := exec.CommandContext(test.Context(), test.executable, "send", path, "--endpoint", collector.OTLPHTTP).CombinedOutput(); err != nil {
		test.Fatalf("send spans: %v\n%s", err, output)
	}
}

func (test environment) waitForResults(expected []string) {
	test.waitUntil(func(client *api.Client) error {
		var actual []string
		err := client.StreamResults(test.Context(), api.ResultQuery{Rule: "traces_span_metrics_calls"}, func(result api.Result) error {
			actual = append(actual, fmt.Sprintf("%d %s %s", result.WindowStart, result.Group["span_kind"], result.Value))
			return nil
		})
		if slices.Sort(actual); err == nil && !slices.Equal(actual, expected) {
			err = fmt.Errorf("rows are %q, expected %q", actual, expected)
		}
		return err
	})
}

func (test environment) waitUntil(check func(*api.Client) error) {
	test.Helper()
	client, deadline := api.NewClient(test.cluster.Description.API), time.Now().Add(resultTimeout)
	for err := check(client); err != nil; err = check(client) {
		if time.Now().After(deadline) {
			test.Fatal(err)
		}
		time.Sleep(time.Second)
	}
}
