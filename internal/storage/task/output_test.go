package task

import (
	"fmt"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
)

// readLocatedItems returns the data of the items of one partition, and the holders of their object.
func (fixture *consumerFixture) readLocatedItems(located object.Range) (texts, holders []string) {
	data, err := fixture.Objects.Read(located.Object, located.Offset, located.Size)
	fixture.checkNoError(err)
	fixture.checkNoError(ScanItems(data, func(_ int64, item Item) error {
		texts = append(texts, string(item.Data))
		return nil
	}))
	return texts, located.Object.Holders
}

// Each worker is a zone, except that a1 and a2 share the writer's.
func TestCombinedOutputHasCopyInZoneOfEachReader(t *testing.T) {
	runWithConsumer(t, func(fixture *consumerFixture) {
		view := fixture.Environment.View.Get()
		view.FindWorker("b2").Zone, view.Assignments = "c", []string{"b2", "a1", "b1", "b2", "a2", "b1"}
		for round := range 10 {
			builder := NewOutputBuilder(len(view.Assignments))
			builder.IsCombined = true
			expected := map[string][]string{}
			for step, section := range map[state.Kind][][]Item{state.KindStore: builder.StoreItems, state.KindMerge: builder.MergeItems} {
				for partition := range section {
					for index, key := 0, fmt.Sprint(step, partition); index < (round+partition)%3; index++ {
						text := fmt.Sprint(key, " item ", index)
						section[partition], expected[key] = append(section[partition], Item{Data: []byte(text)}), append(expected[key], text)
					}
				}
			}
			attempt := Begin(fixture.Environment, fixture.Objects, state.KindStream.FormatName(round), 0)
			fixture.checkNoError(attempt.AddOutput(builder))
			_, err := attempt.Commit(nil)
			fixture.checkNoError(err)
			snapshot, err := fixture.Environment.NewReader().ReadAll(state.CollectionOutputs.Range())
			fixture.checkNoError(err)
			for partition, readerID := range view.Assignments {
				for _, step := range []state.Kind{state.KindStore, state.KindMerge} {
					actual, holders := fixture.readLocatedItems(LocateItems(snapshot, snapshot.Outputs[round], step, partition))
					isNear := func(id string) bool { return view.FindWorker(id).Zone == view.FindWorker(readerID).Zone }
					if expected := expected[fmt.Sprint(step, partition)]; !slices.Equal(actual, expected) || len(actual) > 0 && !slices.ContainsFunc(holders, isNear) {
						t.Errorf("partition %d of %s has %q on %v, expected %q in the zone of %s", partition, step, actual, holders, expected, readerID)
					}
				}
			}
		}
	})
}
