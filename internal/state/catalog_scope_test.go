package state

import (
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/meta"
)

// A name whose scope did not read its key would be deleted as garbage.
func TestEachObjectIsInTheRangesOfOnlyItsScope(t *testing.T) {
	settings := Settings{PartitionCount: 12}
	collections := []Collection{CollectionOutputs, StreamID(7).SelectParts(), "a", "count.1", "logs.1", "zone.3"}
	for _, whole := range slices.Concat(transientCollections, retainedCollections) {
		collections = append(collections, whole.SelectPartition(0), whole.SelectPartition(1)+".totals", whole.SelectPartition(11))
	}
	for _, collection := range collections {
		name := FormatObjectName(collection, Guard{Record: "compact-1", Revision: 5}, 1)
		key := collection.FormatObjectKey(name, &Contents{MinTime: 100, MaxTime: 200})
		var actual []Scope
		for scope := range Scope(settings.CountScopes()) {
			if slices.ContainsFunc(scope.ListRanges(), func(keys meta.Range) bool { return keys.Contains(key) }) {
				actual = append(actual, scope)
			}
		}
		if expected := []Scope{FindScope(name)}; !slices.Equal(actual, expected) {
			t.Errorf("key %s is in the scopes %v, expected %v", key, actual, expected)
		}
	}
	for _, name := range []string{"blocks", "blocks.x.y", "blocks.01.y", "log.-1.y"} {
		if actual := FindScope(name); actual >= 0 {
			t.Errorf("name %s has the scope %v, expected none", name, actual)
		}
	}
}
