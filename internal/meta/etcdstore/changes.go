package etcdstore

import (
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/spanfold/spanfold/internal/meta"
)

// maxChangedRangeCount bounds the calls that read changed values. Beyond it, one call reads all.
const maxChangedRangeCount = 3 * meta.MaxTransactionWrites

// ReadChanges implements meta.Store. It lists the keys of cached, and reads the required values at the same revision.
func (store *Store) ReadChanges(
	knownRevision meta.Revision, cached meta.Range, ranges ...meta.Range,
) ([]meta.Entry, meta.Revision, error) {
	entries, revision, err := store.readFromAnyMember(0, &etcdserverpb.RangeRequest{
		Key: []byte(cached.Start), RangeEnd: []byte(cached.End), Limit: pageKeyCount, KeysOnly: true,
	})
	if err != nil {
		return nil, 0, err
	}
	changedRanges := listChangedRanges(entries, knownRevision)
	if len(changedRanges) > maxChangedRangeCount {
		entries, changedRanges = nil, []meta.Range{cached}
	}
	found, err := store.ReadAt(revision, slices.Concat(changedRanges, ranges)...)
	if err != nil {
		return nil, 0, err
	}
	for index, listed := range entries {
		if listed.Revision <= knownRevision {
			continue
		}
		if len(found) == 0 || found[0].Key != listed.Key {
			return nil, 0, fmt.Errorf("etcd lists key %q at revision %d, but has no value for it", listed.Key, revision)
		}
		entries[index], found = found[0], found[1:]
	}
	return append(entries, found...), revision, nil
}

// listChangedRanges returns one range for each sequence of adjacent entries that were written after knownRevision.
func listChangedRanges(entries []meta.Entry, knownRevision meta.Revision) (ranges []meta.Range) {
	for index, entry := range entries {
		if entry.Revision <= knownRevision {
			continue
		}
		if index == 0 || entries[index-1].Revision <= knownRevision {
			ranges = append(ranges, meta.Range{Start: entry.Key})
		}
		ranges[len(ranges)-1].End = entry.Key + "\x00"
	}
	return ranges
}
