package peer

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/testkit/workload"
)

func TestTranslateCondition(t *testing.T) {
	for filter, expected := range map[string]string{
		`{ !(span.tier = "free") }`:          `(span.attributes["tier"] != nil and span.attributes["tier"] != "free")`,
		`{ !(kind = server && span.a < 2) }`: `(span.kind != 2 or span.attributes["a"] >= 2)`,
		`{ span.a % 8 = 0 }`:                 `span.attributes["a"] - span.attributes["a"] / 8 * 8 == 0`,
		`{ (span.a - 5) ^ 2 < 9 }`:           `(span.attributes["a"] - 5) * (span.attributes["a"] - 5) < 9`,
		`{ link:spanID != nil }`:             `Len(span.links) != 0`,
	} {
		query, err := traceql.Parse(filter)
		if err != nil {
			t.Fatal(err)
		}
		if actual := newTranslator().translateCondition(query.Filter, false); actual != expected {
			t.Errorf("%s: actual %s, expected %s", filter, actual, expected)
		}
	}
}

func TestPlanTreeSplitsOnlyIfCheaperThanCopying(t *testing.T) {
	services := []*serviceProfile{{"a", 100, []int{0, 1, 2}}, {"b", 100, []int{3, 4, 5}}}
	for copyCost, expected := range map[int64]bool{2: true, 3: false} {
		if actual := planTree(services, copyCost).left != nil; actual != expected {
			t.Errorf("copyCost %d: actual split %v, expected %v", copyCost, actual, expected)
		}
	}
}

func TestConfigurationDefinesEveryRule(t *testing.T) {
	options := &Options{Configuration: "C", CopyCost: 25, Prefilter: true, Workload: workload.NewDefaultConfig()}
	options.Workload.Duration = time.Second
	fleet, err := workload.NewFleet(options.Workload, time.Unix(1_800_000_000, 0))
	if err != nil {
		t.Fatal(err)
	}
	ruleList, keepRules, err := parseRules(options.Workload)
	if err != nil {
		t.Fatal(err)
	}
	config, err := buildConfig(t.Context(), options, fleet, ruleList, keepRules, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	var actual []any
	for id, settings := range config.Connectors {
		if strings.HasPrefix(id, "signal_to_metrics/") {
			for _, metric := range settings.(object)["spans"].([]object) {
				actual = append(actual, metric["name"])
			}
		}
	}
	for _, expected := range ruleList {
		if !slices.Contains(actual, any(expected.Name)) {
			t.Errorf("no connector defines rule %s", expected.Name)
		}
	}
}
