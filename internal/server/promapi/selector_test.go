package promapi

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/prometheus/common/model"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/promview"
)

func TestBoundsMatchInEverySpelling(t *testing.T) {
	const buckets = "histogram_over_time(span.v, 0.00001, 1, 2.5, 1000000)"
	const quantiles = "quantile_over_time(span.v, .50, 1)"
	for _, test := range []struct{ function, selector, expected string }{
		{buckets, `calls_bucket{le="1"}`, "1"},
		{buckets, `calls_bucket{le="1.0"}`, "1"},
		{buckets, `calls:bucket{le="1e-05"}`, "0.00001"},
		{buckets, `calls_bucket{le="Inf"}`, "+Inf"},
		{buckets, `calls_bucket{le=~"1e\\+06|2.50"}`, "1000000 2.5"},
		{buckets, `calls_bucket{le=~"\\d\\.0"}`, "1"},
		{buckets, `calls_bucket{le!="1.0",le!~".*e.*"}`, "+Inf 2.5"},
		{buckets, `calls_bucket{le=""}`, ""},
		{buckets, `calls_bucket{le="1.1"}`, ""},
		{quantiles, `calls{quantile="0.5"}`, ".50"},
		{quantiles, `calls{quantile=~"0.500|1.0"}`, ".50 1"},
	} {
		source := makeResults(t, 1, selectAllWindows, makePeriod(t, test.function, 60, 0, 600))
		recorder := sendRequest(newTestHandler(source, defaultLimits), formatInstantQuery(test.selector, 60))
		var body struct{ Data struct{ Result model.Vector } }
		requireNoError(t, json.Unmarshal(recorder.Body.Bytes(), &body))
		var bounds []string
		for _, point := range body.Data.Result {
			bounds = append(bounds, string(point.Metric["le"]+point.Metric["quantile"]))
		}
		if actual := strings.Join(bounds, " "); recorder.Code != http.StatusOK || actual != test.expected {
			t.Errorf("%s: status=%d bounds=%q, expected %q", test.selector, recorder.Code, actual, test.expected)
		}
	}
}

func TestGroupLabelsMatchAsInPrometheus(t *testing.T) {
	metric := promview.NewMetric(makePeriod(t, countFunction+" by (span.v)", 60, 0, 600).Rule)
	for _, test := range []struct {
		selector, text string
		expected       bool
	}{
		{`{v="1e-7"}`, "0.0000001", true},
		{`{v="1e+21"}`, "1000000000000000000000", true},
		{`{v=~"-1.5e.*"}`, "-0.00000015", true},
		{`{v!="1e-7"}`, "0.0000001", false},
		{`{v="Infinity"}`, "+Inf", true},
		{`{v="1.10"}`, "1.1", false},
		{`{v="1e21"}`, "1000000000000000000000", false},
		{`{v=~".*FROM.*"}`, "SELECT 1\nFROM t\n", true},
		{`{v=~"S.+1.F[A-Z]+ t."}`, "SELECT 1\nFROM t\n", true},
		{`{v!~".+"}`, "\n", false},
	} {
		matchers, err := promQLParser.ParseMetricSelector(test.selector)
		requireNoError(t, err)
		condition := newSelector(t.Context(), matchers).selectGroups(metric)[0]
		isCandidate := len(condition.Candidates) == 0 || slices.Contains(condition.Candidates, test.text)
		if actual := isCandidate && condition.Matches(test.text); actual != test.expected {
			t.Errorf("%s selects %q: %t, expected %t", test.selector, test.text, actual, test.expected)
		}
	}
}

func TestLongLabelsStayValidAndDistinct(t *testing.T) {
	metric := promview.NewMetric(makePeriod(t, countFunction+" by (span.v)", 60, 0, 600).Rule)
	formatLabel := func(suffix string) string {
		return metric.BuildLabelSets(codec.AppendBytes(nil, []byte(strings.Repeat("€", 6<<20)+suffix)))[0].Get("v")
	}
	if first, second := formatLabel("a"), formatLabel("b"); first == second || !utf8.ValidString(first) {
		t.Errorf("equal=%t valid=%t, expected distinct values in UTF-8", first == second, utf8.ValidString(first))
	}
}
