package ruleset

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
)

// An archive is an object with the metadata keys and values of consecutive rule sets, and of their activations. Only
// the history, rollbacks and backups need it, because all results of those sets have expired.

// archive is the catalog entry of the sets [start, end). It holds whole chains of deltas.
type archive struct {
	*state.Object
	start, end int64
}

func selectArchiveCollection(start, end int64) state.Collection {
	return state.Collection(fmt.Sprintf("%s.%012d-%012d", state.CollectionRules, start, end))
}

// listArchives returns the archives in the order of their sets.
func listArchives(store meta.Store) (archives []archive, _ error) {
	objects, err := state.ReadRecords[state.Object](store, state.CollectionRules.Range())
	for _, stored := range objects {
		listed := archive{Object: stored}
		if _, err := fmt.Sscanf(stored.Name, string(state.CollectionRules)+".%12d-%12d", &listed.start, &listed.end); err != nil {
			return nil, fmt.Errorf("object %s does not name its rule sets: %w", stored.Name, err)
		}
		archives = append(archives, listed)
	}
	return archives, err
}

func (listed archive) overlaps(keys meta.Range) bool {
	overlapsKeys := func(formatKey func(int64) string) bool {
		return keys.Start < formatKey(listed.end) && formatKey(listed.start) < keys.End
	}
	return overlapsKeys(formatSetKey) || overlapsKeys(formatHistoryKey)
}

// archivedStore is the result of IncludeArchives.
type archivedStore struct {
	meta.Store
	objects *object.Client
}

// IncludeArchives returns a store whose Read also finds the rule sets and activations that have left the metadata.
func IncludeArchives(store meta.Store, objects *object.Client) meta.Store {
	return archivedStore{store, objects}
}

// Read needs archived keys to be in the first range. It lists the archives last, because an archive is committed
// before its keys are deleted.
func (store archivedStore) Read(ranges ...meta.Range) ([]meta.Entry, meta.Revision, error) {
	entries, revision, err := store.Store.Read(ranges...)
	keys := meta.Range{Start: ranges[0].Start, End: cmp.Or(ranges[0].End, ranges[0].Start+"\x00")}
	if len(entries) > 0 && entries[0].Key < keys.End { // Keys are deleted in ascending order.
		keys.End = entries[0].Key
	}
	if err != nil || keys.Start == keys.End || !strings.HasPrefix(keys.Start, state.RuleSetPrefix) && !strings.HasPrefix(keys.Start, state.RuleHistoryPrefix) {
		return entries, revision, err
	}
	archives, err := listArchives(store.Store)
	if err != nil {
		return nil, 0, err
	}
	var archived []meta.Entry
	for _, listed := range archives {
		if listed.overlaps(keys) {
			if archived, err = store.appendEntries(archived, listed, keys); err != nil {
				return nil, 0, fmt.Errorf("read the archive of rule sets %d to %d: %w", listed.start, listed.end-1, err)
			}
		}
	}
	return append(archived, entries...), revision, nil
}

func (store archivedStore) appendEntries(entries []meta.Entry, listed archive, keys meta.Range) ([]meta.Entry, error) {
	table, err := store.objects.OpenTableForScan(listed.Object, listed.SelectWhole())
	if err != nil {
		return nil, err
	}
	rows := table.Scan([]byte(keys.Start), []byte(keys.End))
	for rows.Next() {
		entries = append(entries, meta.Entry{Key: string(rows.Key()), Value: slices.Clone(rows.Value()), Revision: listed.Revision})
	}
	return entries, rows.Err()
}

// DecodeArchive returns the entries of an object of state.CollectionRules.
func DecodeArchive(data []byte) (entries []meta.Entry, _ error) {
	table, err := sortedtable.OpenBytes(data)
	if err != nil {
		return nil, err
	}
	rows := table.Scan(nil, nil)
	for rows.Next() {
		entries = append(entries, meta.Entry{Key: string(rows.Key()), Value: slices.Clone(rows.Value())})
	}
	return entries, rows.Err()
}
