package decide

import (
	"bytes"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
)

// WriteArchiveShards divides the rows of merged archive tables into objects of about shardBytes, which one commit must list.
// All rows of a trace are in one object, so the search for a trace probes one Bloom filter per commit.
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
