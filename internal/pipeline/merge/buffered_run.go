package merge

import (
	"bytes"
	"slices"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
)

// bufferedRun copies the next bufferBytes of a run's expanded rows, and then closes its shard. The runs of a LargeReader
// thus share its memory, however many there are. Each refill decodes a shard of level 0 with members from its start.
type bufferedRun struct {
	sortedtable.Iterator // Of the buffer, or nil before the first.
	// remainder has not been read from. Its start follows the buffer.
	remainder   runIterator
	bufferBytes int
	err         error
}

func (rows *bufferedRun) Err() error { return rows.err }

func (rows *bufferedRun) Next() bool {
	for rows.err == nil {
		if rows.Iterator != nil {
			if rows.Iterator.Next() {
				return true
			}
			rows.err = rows.Iterator.Err()
		}
		if rows.err != nil || len(rows.remainder.shards) == 0 {
			break
		}
		rows.err = rows.fillBuffer()
	}
	return false
}

// fillBuffer never divides the rows of one key, because remainder could not continue between them.
func (rows *bufferedRun) fillBuffer() error {
	source, writer := rows.remainder, sortedtable.NewWriter(sortedtable.Options{})
	var lastKey []byte
	hasRow := source.Next()
	for ; hasRow && (writer.Size() <= rows.bufferBytes || bytes.Equal(source.Key(), lastKey)); hasRow = source.Next() {
		writer.Add(source.Key(), source.Value())
		lastKey = append(lastKey[:0], source.Key()...)
	}
	if rows.remainder.start = slices.Concat(lastKey, []byte{0}); !hasRow {
		rows.remainder.shards = nil
	}
	table, err := sortedtable.OpenBytes(writer.Finish())
	if err != nil {
		return err
	}
	rows.Iterator = table.Scan(nil, nil)
	return source.Err()
}
