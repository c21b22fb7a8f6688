package sortedtable

// Concat returns the rows of each iterator that openNext returns, until that is nil. Their keys must ascend.
// It calls openNext only after the previous iterator has ended.
func Concat(openNext func() (Iterator, error)) Iterator {
	return &concatIterator{Iterator: Merge(nil), openNext: openNext}
}

type concatIterator struct {
	Iterator // Nil after the last one.
	openNext func() (Iterator, error)
	err      error
}

func (rows *concatIterator) Err() error { return rows.err }

func (rows *concatIterator) Next() bool {
	for rows.Iterator != nil && rows.err == nil {
		if rows.Iterator.Next() {
			return true
		}
		if rows.err = rows.Iterator.Err(); rows.err == nil {
			rows.Iterator, rows.err = rows.openNext()
		}
	}
	return false
}
