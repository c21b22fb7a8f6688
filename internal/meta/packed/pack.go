package packed

import (
	"slices"

	"github.com/spanfold/spanfold/internal/meta"
)

const (
	// MinPageEntryCount entries start a page, so a small catalog has none.
	MinPageEntryCount = 32
	// maxPageEntryCount bounds the value that each deletion rewrites. Further entries retain their own keys.
	maxPageEntryCount = 2048
	maxMovedCount     = meta.MaxTransactionWrites - 1
)

// moveEntries moves entries from their own keys to target, unless any of those has changed.
func (store *Store) moveEntries(target *page, entries []meta.Entry) error {
	changed := page{key: target.key, entries: mergeEntries(entries, target.entries)}
	conditions, writes := []meta.Condition{target.buildCondition()}, []meta.Write{changed.buildWrite()}
	if len(changed.entries) == 0 {
		writes[0].Value = nil
	}
	for _, entry := range entries {
		conditions, writes = append(conditions, meta.Condition{Key: entry.Key, Revision: entry.Revision}), append(writes, meta.Write{Key: entry.Key})
	}
	_, err := store.Store.Commit(conditions, writes)
	return err
}

// PackEntries moves the entries in keys for which isDue is true into pages, and deletes empty pages. keys must split no page.
// It changes up to maxPageCount pages, because every watcher receives those changes, and reports whether work may remain.
func (store *Store) PackEntries(keys meta.Range, isDue func(key string) bool, maxPageCount int) (hasMore bool, err error) {
	stored, _, err := store.Store.Read(keys)
	for changedCount := 0; err == nil && len(stored) > 0; {
		target := &page{key: store.layout.findPageKey(stored[0].Key)}
		count, hasPage := searchEntries(stored, target.key)
		due := slices.DeleteFunc(slices.Clone(stored[:count]), func(entry meta.Entry) bool { return !isDue(entry.Key) })
		if hasPage {
			if target, err = decodePage(stored[count], true); err != nil {
				break
			}
			count++
		}
		stored = stored[max(count, 1):]
		if len(target.entries) >= maxPageEntryCount {
			due = slices.DeleteFunc(due, func(entry meta.Entry) bool {
				_, isOverride := searchEntries(target.entries, entry.Key)
				return !isOverride
			})
		}
		if len(due) >= MinPageEntryCount || hasPage && (len(due) > 0 || len(target.entries) == 0) {
			if changedCount++; changedCount > maxPageCount {
				return true, nil
			}
			hasMore, err = hasMore || len(due) > maxMovedCount, store.moveEntries(target, due[:min(len(due), maxMovedCount)])
		}
	}
	return hasMore || err != nil, err
}
