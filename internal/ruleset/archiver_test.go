package ruleset

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// interruptedStore fails every second commit.
type interruptedStore struct {
	meta.Store
	commitCount int
}

func (store *interruptedStore) Commit(conditions []meta.Condition, writes []meta.Write) (meta.Revision, error) {
	if store.commitCount++; store.commitCount%2 == 0 {
		return 0, errors.New("the commit is interrupted")
	}
	return store.Store.Commit(conditions, writes)
}

// applyRepeatingEdits changes two rules among few definitions, often with a delay, so that versions return in later
// sets and in interim sets.
func (fixture scheduleFixture) applyRepeatingEdits(random *rand.Rand) {
	for step := range int64(25) {
		fixture.setTime(60 * (step + 1))
		fixture.applyEdit(ruleEdit{
			name: []string{"a", "b"}[random.IntN(2)], definition: random.IntN(12), intervalSeconds: 60,
			delaySeconds: []int64{0, 0, 200, 600}[random.IntN(4)],
		})
	}
}

func TestDeletionRetainsTheVersionsOfLaterSets(t *testing.T) {
	deletedCount := 0
	for seed := range 20 * *seedCount {
		fixture, random := newScheduleFixture(t), rand.New(rand.NewPCG(seed, 0))
		fixture.applyRepeatingEdits(random)
		store := fixture.environment.Meta
		history, err := ReadHistory(store)
		otlptest.CheckNoError(t, err)
		expiredCount := 1 + random.IntN(len(history)-1)
		data, end, err := encodeArchive(store, history[:expiredCount], history[expiredCount].Number)
		if otlptest.CheckNoError(t, err); data == nil {
			continue
		}
		if entries, err := DecodeArchive(data); len(entries) != 2*int(end-1) {
			t.Fatalf("seed=%d: the archive has %d entries with error %v, expected %d", seed, len(entries), err, 2*(end-1))
		}
		previous, err := ReadVersions(store, "")
		otlptest.CheckNoError(t, err)
		archiver := NewArchiver(&state.Environment{Meta: &interruptedStore{Store: store}}, nil)
		for range 3 { // A real cluster would repeat this until it succeeds.
			_ = archiver.deleteArchivedKeys(end)
		}
		otlptest.CheckNoError(t, NewArchiver(fixture.environment, nil).deleteArchivedKeys(end))
		if _, err := ReadSet(store, end-1); err == nil {
			t.Fatalf("seed=%d: set %d remains, expected its deletion", seed, end-1)
		}
		versions, err := ReadVersions(store, "")
		otlptest.CheckNoError(t, err)
		deletedCount += len(previous) - len(versions)
		for _, activation := range history[end-1:] {
			ruleList, err := ReadSet(store, activation.Number)
			otlptest.CheckNoError(t, err)
			for _, rule := range ruleList {
				if versions[rule.Version] == nil {
					t.Fatalf("seed=%d: the deletion of the sets before %d has deleted a version of set %d", seed, end, activation.Number)
				}
			}
		}
	}
	if deletedCount == 0 {
		t.Error("no version was deleted")
	}
}
