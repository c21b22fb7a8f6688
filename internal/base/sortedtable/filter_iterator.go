package sortedtable

import "cmp"

// Filter returns the rows whose key selectsKey accepts. An error of selectsKey ends the iteration.
func Filter(rows Iterator, selectsKey func(key []byte) (bool, error)) Iterator {
	return &filterIterator{Iterator: rows, selectsKey: selectsKey}
}

type filterIterator struct {
	Iterator
	selectsKey func(key []byte) (bool, error)
	err        error
}

func (rows *filterIterator) Err() error { return cmp.Or(rows.err, rows.Iterator.Err()) }

func (rows *filterIterator) Next() bool {
	isSelected := false
	for !isSelected && rows.err == nil && rows.Iterator.Next() {
		isSelected, rows.err = rows.selectsKey(rows.Key())
	}
	return isSelected && rows.err == nil
}
