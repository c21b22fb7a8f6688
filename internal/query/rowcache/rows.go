package rowcache

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
)

// GroupID is the index of a group key in RuleRows.GroupKeys.
type GroupID uint32

// Rows holds final values of one rule window, in ascending order of their groups' IDs. It is immutable, and nil is empty.
type Rows struct {
	ids       []GroupID
	valueEnds []uint32 // Offsets in values.
	values    []byte
}

// rowsOverheadBytes is the size of a Rows without its arrays.
const rowsOverheadBytes = 80

// IDs returns the group of each row. The caller must not modify it.
func (rows *Rows) IDs() []GroupID {
	if rows == nil {
		return nil
	}
	return rows.ids
}

// GetValue returns the read-only value of a row, for aggregate.DecodeResult.
func (rows *Rows) GetValue(index int) []byte {
	if index == 0 {
		return rows.values[:rows.valueEnds[0]]
	}
	return rows.values[rows.valueEnds[index-1]:rows.valueEnds[index]]
}

func (rows *Rows) measureBytes() int64 {
	if rows == nil {
		return 0
	}
	return int64(rowsOverheadBytes + 8*len(rows.ids) + len(rows.values))
}

// addRow is only for rows that are not published yet.
func (rows *Rows) addRow(id GroupID, value []byte) {
	rows.ids, rows.values = append(rows.ids, id), append(rows.values, value...)
	rows.valueEnds = append(rows.valueEnds, uint32(len(rows.values)))
}

// rowsBuilder collects rows in any order.
type rowsBuilder struct{ Rows }

func (builder *rowsBuilder) addRows(rows *Rows) {
	for index, id := range rows.IDs() {
		builder.addRow(id, rows.GetValue(index))
	}
}

// buildRows returns the last row of each ID.
func (builder *rowsBuilder) buildRows() *Rows {
	count := len(builder.ids)
	if count == 0 {
		return nil
	}
	order := make([]uint64, count)
	for index, id := range builder.ids {
		order[index] = uint64(id)<<32 | uint64(index)
	}
	slices.Sort(order)
	sorted := rowsBuilder{Rows{
		ids: make([]GroupID, 0, count), valueEnds: make([]uint32, 0, count), values: make([]byte, 0, len(builder.values)),
	}}
	for position, entry := range order {
		if position+1 == count || order[position+1]>>32 != entry>>32 {
			sorted.addRow(GroupID(entry>>32), builder.GetValue(int(uint32(entry))))
		}
	}
	return &sorted.Rows
}

// rowIterator has the big-endian ID of each row as its key.
type rowIterator struct {
	rows      *Rows
	nextIndex int
	key       [4]byte
}

func (iterator *rowIterator) Key() []byte   { return iterator.key[:] }
func (iterator *rowIterator) Value() []byte { return iterator.rows.GetValue(iterator.nextIndex - 1) }
func (iterator *rowIterator) Err() error    { return nil }

func (iterator *rowIterator) Next() bool {
	if iterator.nextIndex == len(iterator.rows.IDs()) {
		return false
	}
	binary.BigEndian.PutUint32(iterator.key[:], uint32(iterator.rows.ids[iterator.nextIndex]))
	iterator.nextIndex++
	return true
}

// applyUpdate returns base with the rows of update, which replace those of base if isFinal, and are otherwise merged with them.
func applyUpdate(base, update *Rows, isFinal bool) (*Rows, error) {
	if base == nil || update == nil {
		return cmp.Or(base, update), nil
	}
	var builder rowsBuilder
	if isFinal {
		builder.addRows(base)
		builder.addRows(update)
		return builder.buildRows(), nil
	}
	merged := aggregate.MergeRows([]sortedtable.Iterator{&rowIterator{rows: base}, &rowIterator{rows: update}})
	for merged.Next() {
		builder.addRow(GroupID(binary.BigEndian.Uint32(merged.Key())), merged.Value())
	}
	return builder.buildRows(), merged.Err()
}
