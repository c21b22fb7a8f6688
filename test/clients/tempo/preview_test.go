package tempo

import (
	"encoding/json"
	"math"
	"os/exec"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

const previewRulesPath = "testdata/preview.yaml"

func checkPreview(t *testing.T, apiURL string) {
	runPreview := func(format string) []byte {
		output, err := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "rules", "preview", previewRulesPath, "--api", apiURL, "--output", format).CombinedOutput()
		if err != nil {
			t.Fatalf("rules preview: %v\n%s", err, output)
		}
		return output
	}
	var preview api.Preview
	otlptest.CheckNoError(t, json.Unmarshal(runPreview("json"), &preview))
	rules := map[string]api.RulePreview{}
	for _, rule := range preview.Rules {
		rules[rule.Name] = rule
	}
	// The trace IDs are fixed, so the sample is the same in every run.
	checkEstimate := func(subject string, actual api.Estimate, expected float64) {
		standardError := float64(actual.StandardError)
		if math.Abs(float64(actual.Estimated)-expected) > 3*standardError || standardError > 0.15*expected {
			t.Errorf("%s is %+v, expected %v within three standard errors of at most 15%%", subject, actual, expected)
		}
	}
	checkEstimate("span count", preview.Spans, 2*(healthyTraceCount+failedTraceCount))
	checkEstimate("match count of requests", rules["requests"].Matches, healthyTraceCount+failedTraceCount)
	checkEstimate("added span count of one_route", *rules["one_route"].AddedSpans, 2*healthyTraceCount/routeCount*0.97)
	checkEqual(t, "match count of errors", rules["errors"].Matches, api.Estimate{Observed: failedTraceCount, Estimated: failedTraceCount})
	checkEqual(t, "group count of requests", *rules["requests"].Groups, api.Estimate{Observed: routeCount, Estimated: routeCount})
	checkEqual(t, "match count of by_parity", rules["by_parity"].Matches, rules["requests"].Matches)
	checkEqual(t, "group count of by_parity", *rules["by_parity"].Groups, api.Estimate{Observed: 2, Estimated: 2})
	if actual := rules["by_trace"].Groups.Estimated; math.Abs(float64(actual)/(healthyTraceCount+failedTraceCount)-1) > 0.12 {
		t.Errorf("group count of by_trace is %d, expected %d within 12%%", actual, healthyTraceCount+failedTraceCount)
	}

	table := string(runPreview("table"))
	t.Log(table)
	for _, expected := range []string{"ESTIMATE", "may exceed max_groups=5000", "misspelled: no stored span matches"} {
		checkContains(t, "table", table, expected)
	}
}
