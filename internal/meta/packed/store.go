// Package packed stores many rarely changed entries under one key of the metadata store, in a compressed page.
//
// A Store behaves like the meta.Store that it wraps: packing changes no key, value or revision that a caller reads,
// compares or watches. An entry that has a key of its own overrides the one in a page, so a write that sets a key never
// involves a page. See journal/catalog-pages.md.
package packed

import (
	"slices"

	"github.com/spanfold/spanfold/internal/meta"
)

// Store is a meta.Store, except that CountKeys counts a page as one key.
type Store struct {
	meta.Store
	layout Layout
}

// NewStore returns the view of stored that every client of its pages must use.
func NewStore(stored meta.Store, layout Layout) *Store { return &Store{Store: stored, layout: layout} }

// widenRanges returns ranges that also hold the pages of their keys. Only the last of those can be outside a range.
func (store *Store) widenRanges(ranges ...meta.Range) []meta.Range {
	widened := slices.Clone(ranges)
	for index, keys := range ranges {
		if pageKey := store.layout.findPageKey(max(keys.Start, keys.End)); pageKey != "" {
			widened[index].End = max(keys.End, pageKey+"\x00")
		}
	}
	return widened
}

// Read implements meta.Store.
func (store *Store) Read(ranges ...meta.Range) ([]meta.Entry, meta.Revision, error) {
	widened := store.widenRanges(ranges...)
	entries, revision, err := store.Store.Read(widened...)
	if err == nil {
		entries, err = store.selectEntries(entries, ranges, widened)
	}
	return entries, revision, err
}

// ReadAt implements meta.Store.
func (store *Store) ReadAt(revision meta.Revision, ranges ...meta.Range) ([]meta.Entry, error) {
	widened := store.widenRanges(ranges...)
	entries, err := store.Store.ReadAt(revision, widened...)
	if err != nil {
		return nil, err
	}
	return store.selectEntries(entries, ranges, widened)
}

// selectEntries returns the entries of ranges, from the stored ones of widened.
func (store *Store) selectEntries(stored []meta.Entry, ranges, widened []meta.Range) (selected []meta.Entry, err error) {
	if slices.Equal(ranges, widened) && !slices.ContainsFunc(stored, func(entry meta.Entry) bool { return store.layout.isPageKey(entry.Key) }) {
		return stored, nil
	}
	entries, err := store.layout.ExpandPages(stored)
	for _, keys := range ranges {
		for index, _ := searchEntries(entries, keys.Start); index < len(entries) && keys.Contains(entries[index].Key); index++ {
			selected = append(selected, entries[index])
		}
	}
	return selected, err
}

// Watch implements meta.Store.
func (store *Store) Watch(keys meta.Range, revision meta.Revision) (meta.Watch, error) {
	watch, err := store.Store.Watch(store.widenRanges(keys)[0], revision)
	if err != nil {
		return nil, err
	}
	return &pageWatch{Watch: watch, layout: store.layout, keys: keys}, nil
}

type pageWatch struct {
	meta.Watch
	layout Layout
	keys   meta.Range
}

// Receive omits the transactions that only move entries, and reports the deletions from pages.
func (watch *pageWatch) Receive() ([]meta.Entry, meta.Revision, error) {
	stored, revision, err := watch.Watch.Receive()
	if err != nil {
		return nil, 0, err
	}
	changes := make([]meta.Entry, 0, len(stored))
	var movingRevisions []meta.Revision
	for _, entry := range stored {
		if !watch.layout.isPageKey(entry.Key) {
			changes = append(changes, entry)
		} else if entry.Value != nil { // A deleted page was empty.
			changed, err := decodePage(entry, false)
			if err != nil {
				return nil, 0, err
			}
			if len(changed.deletedKeys) == 0 {
				movingRevisions = append(movingRevisions, entry.Revision)
			}
			for _, key := range changed.deletedKeys {
				changes = append(changes, meta.Entry{Key: key, Revision: entry.Revision})
			}
		}
	}
	return slices.DeleteFunc(changes, func(change meta.Entry) bool {
		_, isMove := slices.BinarySearch(movingRevisions, change.Revision)
		return isMove && change.Value == nil || !watch.keys.Contains(change.Key)
	}), revision, nil
}
