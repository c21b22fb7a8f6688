package decide

import (
	"bytes"
	"slices"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/state"
)

// shardSet holds the archive objects of one commit, in key order. Their ranges of trace IDs are
// disjoint, so the search for a trace probes one Bloom filter per set.
type shardSet []*sortedtable.Reader

func compareLastKey(table *sortedtable.Reader, key []byte) int {
	return bytes.Compare(table.GetLastKey(), key)
}

// findShard returns the only table that can hold traceID.
func (shards shardSet) findShard(traceID []byte) *sortedtable.Reader {
	index, _ := slices.BinarySearchFunc(shards[:len(shards)-1], traceID, compareLastKey)
	return shards[index]
}

// groupShards groups the tables of objects, which are in name order.
func groupShards(objects []*state.Object, tables []*sortedtable.Reader) []shardSet {
	var sets []shardSet
	var previousGuard state.Guard
	for index, stored := range objects {
		if guard, _ := state.ParseObjectGuard(stored.Name); index == 0 || guard != previousGuard {
			sets, previousGuard = append(sets, nil), guard
		}
		sets[len(sets)-1] = append(sets[len(sets)-1], tables[index])
	}
	for _, shards := range sets {
		slices.SortFunc(shards, func(left, right *sortedtable.Reader) int { return compareLastKey(left, right.GetLastKey()) })
	}
	return sets
}

// WriteArchiveShards divides the rows of merged archive tables into objects of about shardBytes, which one commit must list.
// All rows of a trace are in one object.
func WriteArchiveShards(rows sortedtable.Iterator, shardBytes int, addShard func([]byte) error) error {
	writer := NewArchiveWriter()
	var previousKey []byte
	for rows.Next() {
		if writer.Size() >= shardBytes && !bytes.Equal(rows.Key(), previousKey) {
			if err := addShard(writer.Finish()); err != nil {
				return err
			}
		}
		writer.Add(rows.Key(), rows.Value())
		previousKey = append(previousKey[:0], rows.Key()...)
	}
	if err := rows.Err(); err != nil {
		return err
	}
	return addShard(writer.Finish())
}
