package ruleset

import (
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

// requestLimiter refuses a transaction above etcd's default limit.
type requestLimiter struct{ meta.Store }

func (limiter requestLimiter) Commit(conditions []meta.Condition, writes []meta.Write) (meta.Revision, error) {
	byteCount := 0
	for _, write := range writes {
		byteCount += len(write.Key) + len(write.Value)
	}
	if byteCount > 3<<19 {
		return 0, fmt.Errorf("the request has %d bytes, expected at most 1.5 MiB", byteCount)
	}
	return limiter.Store.Commit(conditions, writes)
}

// newLargeSetFixture applies a set that compresses to about ruleCount KB.
func newLargeSetFixture(t *testing.T, ruleCount int) scheduleFixture {
	fixture, random := newScheduleFixture(t), rand.New(rand.NewPCG(1, 1))
	fixture.environment.Meta = requestLimiter{fixture.environment.Meta}
	var definitions []string
	for index := range ruleCount {
		var text []byte
		for range 125 {
			text = fmt.Appendf(text, "%016x", random.Uint64())
		}
		definitions = append(definitions, fmt.Sprintf(`{record: r%d, expr: '{ span.a = "%s" } | rate()'}`, index, text))
	}
	content := "groups: [{name: large, rules: [" + strings.Join(definitions, ",") + "]}]"
	fixture.applyRequest(api.ApplyRequest{Files: []api.RuleFile{{Content: content}}})
	return fixture
}

func countParts(t *testing.T, store meta.Store) int {
	keyCount, err := store.CountKeys(meta.SelectPrefix(state.RuleSetPartPrefix))
	otlptest.CheckNoError(t, err)
	return keyCount
}

func TestSetAboveRequestLimitIsAppliedAndRestored(t *testing.T) {
	const ruleCount, partCount = 2500, 3
	fixture := newLargeSetFixture(t, ruleCount)
	store := fixture.environment.Meta
	fixture.setTime(60)
	fixture.applyEdit(ruleEdit{name: "pending", definition: 1, intervalSeconds: 60, delaySeconds: day})
	// This change needs an interim set, because it must not wait for the pending one.
	if response := fixture.applyEdit(ruleEdit{name: "a", definition: 1, intervalSeconds: 60}); response.ActiveFrom >= day {
		t.Errorf("the change takes effect at %d, expected before the pending one", response.ActiveFrom)
	}
	if actual := countParts(t, store); actual != partCount {
		t.Errorf("the sets have %d parts, expected the %d of the first", actual, partCount)
	}
	sets, err := SaveSets(store, fixture.readSnapshot().Schedule)
	otlptest.CheckNoError(t, err)
	writes, err := ListDefinitionWrites(sets)
	otlptest.CheckNoError(t, err)
	restored := newScheduleFixture(t)
	restored.environment.Meta = requestLimiter{restored.environment.Meta}
	for _, write := range writes {
		restored.commitWrites(write)
	}
	restored.commitWrites(ListScheduleWrites(sets, 0, &state.Coordinator{}, "")...)
	otlptest.CheckNoError(t, deleteUnusedParts(restored.environment.Meta, 1, 6))
	for index, addedCount := range []int{0, 1, 1, 2, 2} {
		if actual, err := ReadSet(restored.environment.Meta, int64(index+1)); len(actual) != ruleCount+addedCount {
			t.Errorf("restored set %d has %d rules with error %v, expected %d", index+1, len(actual), err, ruleCount+addedCount)
		}
	}
}

func TestUnusedPartsAreDeletedAndMissingOnesDetected(t *testing.T) {
	fixture := newLargeSetFixture(t, 1500)
	store := fixture.environment.Meta
	_, lostParts := listSetWrites(1, make([]byte, 2*maxInlineBytes), maxInlineBytes)
	_, pendingParts := listSetWrites(2, make([]byte, maxInlineBytes), 0)
	for _, write := range slices.Concat(lostParts, pendingParts) {
		fixture.commitWrites(write)
	}
	otlptest.CheckNoError(t, NewArchiver(fixture.environment, nil).Advance(fixture.readSnapshot()))
	entries, _, err := store.Read(meta.SelectPrefix(state.RootPrefix))
	otlptest.CheckNoError(t, err)
	if _, err := ResolveStoredSets(entries); err != nil || countParts(t, store) != 3 {
		t.Fatalf("%d parts remain with error %v, expected the 2 of the set and 1 of the next", countParts(t, store), err)
	}
	parts, _, err := store.Read(meta.SelectPrefix(formatPartsPrefix(1)))
	otlptest.CheckNoError(t, err)
	fixture.commitWrites(meta.Write{Key: parts[1].Key})
	if _, err := ReadSet(store, 1); err == nil {
		t.Error("a set was read without its last part, expected an error")
	}
}

func TestLongChainIsReadInAnyOrder(t *testing.T) {
	const ruleCount, setCount = 330, 200 // A chain has about 165 deltas.
	fixture := newLargeSetFixture(t, ruleCount)
	counter := &setReadCounter{Store: fixture.environment.Meta}
	cache := NewCache(counter)
	for number := 2; number <= setCount; number++ {
		fixture.applyEdit(ruleEdit{name: "a", definition: number, intervalSeconds: 60})
		otlptest.CheckNoError(t, cache.Load([]state.Activation{{Number: int64(number)}}))
	}
	if counter.setCount != setCount {
		t.Errorf("the cache has read %d sets, expected each of the %d once", counter.setCount, setCount)
	}
	encoded, err := readEncodedSet(counter, 150)
	if chain := rules.ParseDeltaChain(encoded); err != nil || chain.SetCount != 149 {
		t.Fatalf("set 150 is delta %d with error %v, expected 149", chain.SetCount, err)
	}
	reader := NewSetReader(counter)
	for _, number := range []int64{160, 159, 32, 31, 2, 150, 161, 200, 199, 3} {
		ruleList, err := reader.ReadSet(number)
		otlptest.CheckNoError(t, err)
		if actual := rules.IndexByName(ruleList)["a"].Labels["v"]; actual != fmt.Sprint(number) || len(ruleList) != ruleCount+1 {
			t.Errorf("set %d has definition %s and %d rules, expected its number and %d", number, actual, len(ruleList), ruleCount+1)
		}
	}
}

func TestVersionSetsShareTheirBase(t *testing.T) {
	const versionCount, setCount = 400, 100
	var set versionSet
	isBase := map[*[]rules.Version]bool{}
	for first := range rules.Version(setCount) {
		var versions []rules.Version
		for offset := range rules.Version(versionCount) {
			versions = append(versions, first+versionCount-1-offset)
		}
		set = newVersionSet(versions, set.base)
		isBase[set.base] = true
		for version := range rules.Version(versionCount + setCount) {
			if actual, expected := set.contains(version), first <= version && version < first+versionCount; actual != expected {
				t.Fatalf("the set from %d contains %d: %t, expected %t", first, version, actual, expected)
			}
		}
	}
	if len(isBase) > setCount/10 {
		t.Errorf("%d sets have %d bases, expected at most %d", setCount, len(isBase), setCount/10)
	}
}

func TestSuspensionInLargeSetPrecedesPendingChanges(t *testing.T) {
	const pendingCount = 2
	fixture := newScheduleFixture(t)
	content := []byte("groups: [{name: large, rules: [")
	for index := range maxCreatedRuleCount / (pendingCount + 1) {
		content = fmt.Appendf(content, "{keep: r%d, expr: '{}'},", index)
	}
	fixture.applyRequest(api.ApplyRequest{Files: []api.RuleFile{{Content: string(content) + "{record: a, expr: '{} | rate()'}]}]"}}})
	fixture.setTime(60)
	for index := range int64(pendingCount) {
		fixture.applyEdit(ruleEdit{name: fmt.Sprint("pending", index), definition: 1, intervalSeconds: 60, delaySeconds: (index + 1) * day})
	}
	if response := fixture.suspendRule("a", false); response.ActiveFrom > 180 {
		t.Errorf("the suspension takes effect at %d, expected at most 180", response.ActiveFrom)
	}
}
