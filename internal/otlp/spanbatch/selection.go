package spanbatch

import "slices"

// RowSelector returns ascending indexes in rows. It may read only their IDs, times and kinds.
type RowSelector func(rows []Row) ([]uint32, error)

// removeUnselectedRows leaves, of the rows from firstRow on and of the pending values, only the selected ones.
func (decoder *Decoder) removeUnselectedRows(firstRow, firstCode int, selectRows RowSelector) error {
	batch, pending, decodedCount := decoder.batch, decoder.pendingValues, len(decoder.pendingValues)
	rows, codes := batch.Rows[firstRow:], batch.codes
	indexes, err := selectRows(rows)
	if err != nil {
		return err
	}
	// A selected value is appended to pending again. copyIndexes holds the index of that copy, or 0.
	copyIndexes := resetTable(decoder.finalCodes, decodedCount)
	selectValue := func(code Code) Code {
		if copyIndexes[code] == 0 {
			copyIndexes[code] = Code(len(pending))
			pending = append(pending, pending[code])
		}
		return copyIndexes[code] - Code(decodedCount)
	}
	// Rows and codes move toward the start, so no write overtakes a read.
	batch.Rows, batch.codes = batch.Rows[:firstRow], codes[:firstCode]
	for _, index := range indexes {
		row := rows[index]
		decodedCodes := codes[row.firstCode:][:len(batch.shapes[row.Shape].Columns)]
		row.firstCode, row.Resource = uint32(len(batch.codes)), selectValue(row.Resource)
		for _, code := range decodedCodes {
			batch.codes = append(batch.codes, selectValue(code))
		}
		batch.Rows = append(batch.Rows, row)
	}
	decoder.pendingValues, decoder.finalCodes = slices.Delete(pending, 0, decodedCount), copyIndexes
	return nil
}
