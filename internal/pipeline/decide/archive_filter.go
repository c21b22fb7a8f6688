package decide

import (
	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
)

// FilterArchiveRows returns the archive rows that describe no span after lastCut.
func FilterArchiveRows(rows sortedtable.Iterator, lastCut int64) sortedtable.Iterator {
	return sortedtable.Filter(rows, func([]byte) (bool, error) {
		decoder := codec.NewDecoder(rows.Value())
		archived := decodeArchiveRow(nil, &decoder)
		return int64(archived.lastCut) <= lastCut, decoder.Err()
	})
}
