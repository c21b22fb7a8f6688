package ruleset

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func TestSmallChangesStoreFewBytesAndEverySetSurvivesRestore(t *testing.T) {
	const ruleCount, setCount = 150, 50
	fixture, random := newScheduleFixture(t), rand.New(rand.NewPCG(1, 1))
	generateRule := func() string {
		return fmt.Sprintf("{record: r%x, expr: '{ span.a = %d } | rate()'}", random.Uint64(), random.Int32())
	}
	var definitions []string
	for range ruleCount {
		definitions = append(definitions, generateRule())
	}
	var expectedSets [][]*rules.Rule
	wholeBytes := 0
	for step := range int64(setCount) {
		switch index := random.IntN(len(definitions)); step % 3 {
		case 0:
			definitions = slices.Insert(definitions, index, generateRule())
		case 1:
			definitions = slices.Delete(definitions, index, index+1)
		default:
			definitions[index] = strings.Replace(definitions[index], "span.a", "span.ab", 1)
		}
		files := []api.RuleFile{{Content: "groups: [{name: a, rules: [" + strings.Join(definitions, ",") + "]}]"}}
		fixture.setTime(60 * step)
		fixture.applyRequest(api.ApplyRequest{Files: files, Prune: true})
		expected, err := rules.Parse(files, 60)
		otlptest.CheckNoError(t, err)
		expectedSets, wholeBytes = append(expectedSets, expected), wholeBytes+len(rules.EncodeSet(expected))
	}
	checkSets := func(store meta.Store) {
		t.Helper()
		storedBytes := 0
		for index, expected := range expectedSets {
			actual, err := ReadUnparsedSet(store, int64(index+1))
			if changes := rules.Compare(expected, actual); err != nil || len(changes) > 0 || len(actual) != len(expected) {
				t.Fatalf("rule set %d differs in %d rules, with error %v", index+1, len(changes), err)
			}
			encoded, err := readEncodedSet(store, int64(index+1))
			otlptest.CheckNoError(t, err)
			storedBytes += len(encoded)
		}
		if storedBytes > wholeBytes/5 {
			t.Errorf("the sets have %d bytes, expected at most %d", storedBytes, wholeBytes/5)
		}
	}
	checkSets(fixture.environment.Meta)

	sets, err := SaveSets(fixture.environment.Meta, fixture.readSnapshot().Schedule)
	otlptest.CheckNoError(t, err)
	writes, err := ListDefinitionWrites(sets)
	otlptest.CheckNoError(t, err)
	restored := newScheduleFixture(t)
	for _, write := range append(writes, ListScheduleWrites(sets, 0, &state.Coordinator{}, "")...) {
		restored.commitWrites(write)
	}
	expectedSets = append(expectedSets, expectedSets[setCount-1])
	checkSets(restored.environment.Meta)
}

func TestDeltaRetainsOrderAndRejectsInvalidInput(t *testing.T) {
	previous, err := rules.Parse([]api.RuleFile{{Content: legacyRules}}, 60)
	otlptest.CheckNoError(t, err)
	suspended := *previous[1]
	suspended.Suspension = "test"
	expected := []*rules.Rule{previous[2], &suspended, previous[0]}
	encoded := rules.EncodeDelta(previous, rules.DeltaChain{}, expected)
	actual, err := rules.DecodeNextSet(previous, encoded)
	if err != nil || !bytes.Equal(rules.EncodeSet(actual), rules.EncodeSet(expected)) {
		t.Errorf("the rules are %v with error %v, expected %v", actual, err, expected)
	}
	if _, err := rules.DecodeNextSet(previous[:2], encoded); err == nil {
		t.Error("a delta was decoded after a shorter set, expected an error")
	}
	for size := range encoded {
		if _, err := rules.DecodeNextSet(previous, encoded[:size]); err == nil {
			t.Errorf("a delta was decoded from its first %d bytes, expected an error", size)
		}
	}
}
