package state

import (
	"testing"

	"github.com/spanfold/spanfold/internal/meta"
)

func TestAdoptionRetainsOnlyBlocksOfItsRevisions(t *testing.T) {
	adopting := CompactCursor{Versioned: Versioned{Revision: 30}, MinAdoptionRevision: 10, AdoptionRevision: 20}
	snapshot := &Snapshot{Revision: 40, Cursors: Cursors{Compact: []CompactCursor{{}, adopting}}}
	for revision, expected := range map[meta.Revision]bool{0: false, 9: false, 10: true, 20: true, 21: false} {
		mayAdopt := func(collection Collection) bool {
			return snapshot.MayAdoptBlock(FormatObjectName(collection, Guard{Record: "store-1", Revision: revision}, 0))
		}
		if actual := mayAdopt(CollectionBlocks.SelectPartition(1)); actual != expected {
			t.Errorf("revision %d: MayAdoptBlock is %t, expected %t", revision, actual, expected)
		}
		if mayAdopt(CollectionBlocks.SelectPartition(0)) || mayAdopt(CollectionResults.SelectPartition(1)) {
			t.Errorf("revision %d: MayAdoptBlock is true for another collection, expected false", revision)
		}
	}
}
