package state

import "github.com/spanfold/spanfold/internal/meta"

// DiscardedKey holds an empty record, whose revision is that of the latest deletion of lost objects from the catalog.
// An older backup may have the last copy of those objects.
const DiscardedKey = RootPrefix + "discarded"

// BuildDiscardedWrite returns the write that must accompany each deletion of a partition's lost objects.
func BuildDiscardedWrite() meta.Write {
	return meta.Write{Key: DiscardedKey, Value: Encode(Versioned{})}
}
