package state

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/rules"
)

// Metadata that continues from an old state lists objects that compaction has replaced since, and lacks their
// replacements. Each partition of compact salvages those. Until then nothing may delete either.

// DetachedWindow identifies a LargeWindow of one partition, and the revision of its record before the lost writes.
type DetachedWindow struct {
	Version  rules.Version `json:"version"`
	End      int64         `json:"end"`
	Revision meta.Revision `json:"revision"`
}

// MaySalvageObject reports whether a salvage may read the object name if it is unlisted.
func MaySalvageObject(name string) bool {
	_, isCompacted := ParseCompactionRevision(name)
	collection, _, _ := strings.Cut(name, ".")
	return isCompacted || collection == string(CollectionArchive) || collection == string(CollectionResults)
}

// AwaitsSalvage reports whether a partition has not finished its salvage since the metadata last lost writes.
func (snapshot *Snapshot) AwaitsSalvage(partition int) bool {
	cursor := &snapshot.Cursors.Compact[partition]
	return cursor.IsSalvaging || snapshot.Revision-cursor.Revision >= meta.LossRevisionStep
}

// IsSalvaging reports whether any partition awaits its salvage.
func (snapshot *Snapshot) IsSalvaging() bool {
	for partition := range snapshot.Cursors.Compact {
		if snapshot.AwaitsSalvage(partition) {
			return true
		}
	}
	return false
}

// MayAdoptObjects reports whether any partition awaits its salvage, or the adoption that follows it.
func (snapshot *Snapshot) MayAdoptObjects() bool {
	return snapshot.IsSalvaging() ||
		slices.ContainsFunc(snapshot.Cursors.Compact, func(cursor CompactCursor) bool { return cursor.AdoptionRevision != 0 })
}

// MayAdoptBlock reports whether name is that of a trace block that compact may still need if it is unlisted.
func (snapshot *Snapshot) MayAdoptBlock(name string) bool {
	partition := ParseObjectPartition(name)
	if !strings.HasPrefix(name, string(CollectionBlocks)+".") || partition < 0 || len(snapshot.Cursors.Compact) == 0 {
		return false
	}
	partition %= len(snapshot.Cursors.Compact) // An ancestor adopts the blocks of a partition whose split is forgotten.
	guard, _ := ParseObjectGuard(name)
	cursor := &snapshot.Cursors.Compact[partition]
	isInRange := cursor.MinAdoptionRevision <= guard.Revision && guard.Revision <= cursor.AdoptionRevision
	return snapshot.AwaitsSalvage(partition) || (cursor.AdoptionRevision != 0 && isInRange)
}

// ParseCompactionRevision returns the revision of the guard in an object's name, if compact has written the object.
func ParseCompactionRevision(name string) (revision meta.Revision, isCompacted bool) {
	guard, isObject := ParseObjectGuard(name)
	return guard.Revision, isObject && strings.HasPrefix(string(guard.Record), string(KindCompact))
}

// AppendWriterID extends a name from FormatObjectName by the ID of the process that writes the object.
func AppendWriterID(name string, writerID uint32) string {
	return fmt.Sprintf("%s-%08x", name, writerID)
}

// ParseWriterID returns the text of the ID that AppendWriterID has added to name, or "".
func ParseWriterID(name string) string {
	_, writerID, _ := strings.Cut(name[strings.LastIndexByte(name, '.')+1:], "-")
	return writerID
}
