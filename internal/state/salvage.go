package state

import (
	"strings"

	"github.com/spanfold/spanfold/internal/meta"
)

// Metadata that continues from an old state lists objects that compaction has replaced since, and lacks their
// replacements. Each partition of compact salvages those. Until then nothing may delete either.

// AwaitsSalvage reports whether a partition has not finished its salvage since the metadata last lost writes.
func (snapshot *Snapshot) AwaitsSalvage(partition int) bool {
	cursor := &snapshot.Cursors[KindCompact][partition]
	return cursor.IsSalvaging || snapshot.Revision-cursor.Revision >= meta.LossRevisionStep
}

// IsSalvaging reports whether any partition awaits its salvage.
func (snapshot *Snapshot) IsSalvaging() bool {
	for partition := range snapshot.Cursors[KindCompact] {
		if snapshot.AwaitsSalvage(partition) {
			return true
		}
	}
	return false
}

// ParseCompactionRevision returns the revision of the guard in an object's name, if compact has written the object.
func ParseCompactionRevision(name string) (revision meta.Revision, isCompacted bool) {
	guard, isObject := ParseObjectGuard(name)
	return guard.Revision, isObject && strings.HasPrefix(string(guard.Record), string(KindCompact))
}
