package ruleset

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

// A whole set that does not fit in a transaction is written in parts first. Its key then holds a reference, so the set
// still appears in one commit. The keys of parts have the set's number and hash, so concurrent applies do not mix them.

const (
	// maxInlineBytes bounds the sets of one transaction, and one part. It is below etcd's default request limit of 1.5 MiB.
	maxInlineBytes = 1 << 20
	// referenceFormatVersion is followed by the hash of the whole set. The versions of package rules are below it.
	referenceFormatVersion = 0x80
)

func formatPartsPrefix(number int64) string {
	return fmt.Sprintf("%s%012d/", state.RuleSetPartPrefix, number)
}

func formatReference(encoded []byte) []byte {
	hash := xxh3.Hash128(encoded).Bytes()
	return append([]byte{referenceFormatVersion}, hash[:]...)
}

func isReference(stored []byte) bool { return len(stored) > 0 && stored[0] == referenceFormatVersion }

// selectParts returns the keys of the parts of the set at setKey, which holds reference.
func selectParts(setKey string, reference []byte) meta.Range {
	number := strings.TrimPrefix(setKey, state.RuleSetPrefix)
	return meta.SelectPrefix(state.RuleSetPartPrefix + number + "/" + hex.EncodeToString(reference[1:]) + "/")
}

// listSetWrites returns the write of a set, and those of its parts if it exceeds maxBytes. Each of them needs its own
// transaction, before that of the set.
func listSetWrites(number int64, encoded []byte, maxBytes int) (set meta.Write, parts []meta.Write) {
	if len(encoded) <= maxBytes {
		return meta.Write{Key: formatSetKey(number), Value: encoded}, nil
	}
	set = meta.Write{Key: formatSetKey(number), Value: formatReference(encoded)}
	for part := range slices.Chunk(encoded, maxInlineBytes) {
		parts = append(parts, meta.Write{Key: fmt.Sprintf("%s%04d", selectParts(set.Key, set.Value).Start, len(parts)), Value: part})
	}
	return set, parts
}

// joinParts returns the encoded set of an entry that holds a reference.
func joinParts(set meta.Entry, parts []meta.Entry) ([]byte, error) {
	var encoded []byte
	for _, part := range parts {
		encoded = append(encoded, part.Value...)
	}
	if !bytes.Equal(formatReference(encoded), set.Value) {
		return nil, fmt.Errorf("the %d parts of %s, with %d bytes, do not have its hash", len(parts), set.Key, len(encoded))
	}
	return encoded, nil
}

// readSets returns the stored sets in keys, with the parts in place of each reference.
func readSets(store meta.Store, keys meta.Range) ([]meta.Entry, error) {
	entries, revision, err := store.Read(keys)
	for index := 0; index < len(entries) && err == nil; index++ {
		if set := &entries[index]; isReference(set.Value) {
			var parts []meta.Entry
			if parts, err = store.ReadAt(revision, selectParts(set.Key, set.Value)); err == nil {
				set.Value, err = joinParts(*set, parts)
			}
		}
	}
	return entries, err
}

// writeParts writes the parts that an earlier attempt of the update has not. The condition keeps an apply that has
// lost from adding parts after deleteUnusedParts.
func (update *setUpdate) writeParts(schedule meta.Condition) error {
	for _, part := range update.parts {
		if update.writtenParts[part.Key] {
			continue
		}
		if _, err := update.environment.Meta.Commit([]meta.Condition{schedule}, []meta.Write{part}); err != nil {
			return err
		}
		update.writtenParts[part.Key] = true
	}
	return nil
}

// deleteUnusedParts deletes the parts of applies that have lost their numbers to the committed sets [start, end).
func deleteUnusedParts(store meta.Store, start, end int64) error {
	parts, _, err := store.Read(meta.Range{Start: formatPartsPrefix(start), End: formatPartsPrefix(end)})
	if len(parts) == 0 || err != nil {
		return err
	}
	sets, _, err := store.Read(meta.Range{Start: formatSetKey(start), End: formatSetKey(end)})
	if err != nil {
		return err
	}
	for _, set := range sets {
		if isReference(set.Value) {
			prefix := selectParts(set.Key, set.Value).Start
			parts = slices.DeleteFunc(parts, func(part meta.Entry) bool { return strings.HasPrefix(part.Key, prefix) })
		}
	}
	return deleteEntries(store, parts)
}

// deleteEntries deletes entries in their order. It fails with meta.ErrConflict at one that has changed.
func deleteEntries(store meta.Store, entries []meta.Entry) error {
	for batch := range slices.Chunk(entries, meta.MaxTransactionWrites) {
		var conditions []meta.Condition
		var writes []meta.Write
		for _, entry := range batch {
			conditions, writes = append(conditions, meta.Condition{Key: entry.Key, Revision: entry.Revision}), append(writes, meta.Write{Key: entry.Key})
		}
		if _, err := store.Commit(conditions, writes); err != nil {
			return err
		}
	}
	return nil
}
