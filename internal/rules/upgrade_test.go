package rules

import (
	"testing"

	"github.com/spanfold/spanfold/internal/rules/traceql"
)

func TestUpgradeChangesOnlyAffectedVersions(t *testing.T) {
	const unaffected, relabeled, revised = "unaffected", "affected with the same version", "revised"
	for expression, expected := range map[string]string{
		`{ status = error } | rate() by (name)`:                     unaffected,
		`{ name =~ "a|b[.]\\.(?s:.*)" } | rate()`:                   unaffected,
		`{ span:id = "00000000000000ab" } | rate()`:                 unaffected,
		`{ event:name = "a" } | rate() by (link:spanID)`:            unaffected,
		`{} | sum_over_time(event:timeSinceStart)`:                  unaffected,
		`{} | sum_over_time(event.size)`:                            revised,
		`{} | avg_over_time(duration - 0ms)`:                        unaffected,
		`{} | histogram_over_time(duration - 0ms, 1000000)`:         unaffected,
		`{} | histogram_over_time(duration)`:                        unaffected,
		`{} | rate() by (event.type)`:                               relabeled,
		`{} | count_distinct_over_time(span.a)`:                     relabeled,
		`{ name !~ "a." } | rate()`:                                 revised,
		`{ span:id = "00000000000000AB" } | rate()`:                 revised,
		`{ event.type = "a" } | rate() by (event.type)`:             revised,
		`{} | histogram_over_time(duration - event:timeSinceStart)`: revised,
	} {
		encoded := EncodeSet([]*Rule{{Name: "a", Expression: expression, IntervalSeconds: 60}})
		encoded[0] = legacySetFormatVersion
		legacy, err := DecodeSet(encoded)
		if err != nil || !legacy[0].Query.IsLegacy {
			t.Fatalf("%s: rules are %v with error %v, expected a legacy rule", expression, legacy, err)
		}
		upgraded, isAffected, err := UpgradeSet(legacy)
		if err != nil {
			t.Fatal(err)
		}
		actual := unaffected
		if upgraded[0].Version != legacy[0].Version {
			actual = revised
		} else if isAffected {
			actual = relabeled
		}
		if actual != expected || isAffected == (expected == unaffected) {
			t.Errorf("%s is %s with isAffected=%t, expected %s", expression, actual, isAffected, expected)
		}
		// A restore encodes legacy rules again, in the current format.
		for _, rule := range []*Rule{legacy[0], upgraded[0]} {
			decoded, err := DecodeSet(EncodeSet([]*Rule{rule}))
			if err != nil || decoded[0].Version != rule.Version || decoded[0].Query.IsLegacy != rule.IsLegacy {
				t.Errorf("%s: decoded rules are %+v with error %v, expected %+v", expression, decoded, err, rule)
			}
		}
	}
}

// Release 0.2.0 took duration / 6e10 for nanoseconds, and counted the buckets of its native histogram accordingly.
func TestStoredNativeHistogramKeepsItsUnit(t *testing.T) {
	const expression = `{} | histogram_over_time(duration / 6e10)`
	encoded := EncodeSet([]*Rule{{Name: "a", Expression: expression, IntervalSeconds: 60, IsRevised: true}})
	encoded[0] = 2
	released, err := DecodeSet(encoded)
	if err != nil || !released[0].Query.IsDuration() {
		t.Fatalf("rules are %+v with error %v, expected a duration", released, err)
	}
	upgraded, isAffected, err := UpgradeSet(released)
	if err != nil || !isAffected || upgraded[0].Version == released[0].Version || !released[0].Query.IsDuration() {
		t.Fatalf("rules are %+v with isAffected=%t and error %v, expected a new version", upgraded, isAffected, err)
	}
	decoded, err := DecodeSet(EncodeSet(upgraded))
	if err != nil || decoded[0].Query.IsDuration() || decoded[0].Version != upgraded[0].Version {
		t.Fatalf("rules are %+v with error %v, expected a plain number", decoded, err)
	}
	if _, isAffected, _ := UpgradeSet(decoded); isAffected {
		t.Error("the upgraded rule is affected by a second upgrade")
	}
}

// Release 0.3.0 read each of these fields from the first event that has it.
func TestStoredRuleKeepsSeparateEventFields(t *testing.T) {
	encoded := EncodeSet([]*Rule{{Name: "a", Expression: `{} | rate() by (event:name, event.type)`, IntervalSeconds: 60}})
	encoded[0] = 3
	released, err := DecodeSet(encoded)
	if err != nil || released[0].Query.ListSelectedFields(traceql.ScopeEvent) != nil {
		t.Fatalf("rules are %+v with error %v, expected no selected event", released, err)
	}
	upgraded, isAffected, err := UpgradeSet(released)
	if err != nil || !isAffected || upgraded[0].Version == released[0].Version {
		t.Fatalf("rules are %+v with isAffected=%t and error %v, expected a new version", upgraded, isAffected, err)
	}
	decoded, err := DecodeSet(EncodeSet(upgraded))
	if err != nil || decoded[0].Query.ListSelectedFields(traceql.ScopeEvent) == nil ||
		decoded[0].Version != upgraded[0].Version {
		t.Fatalf("rules are %+v with error %v, expected a selected event", decoded, err)
	}
	if _, isAffected, _ := UpgradeSet(decoded); isAffected {
		t.Error("the upgraded rule is affected by a second upgrade")
	}
}
