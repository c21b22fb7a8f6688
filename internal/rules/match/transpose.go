package match

// A vector that is built by itself loads one code of each row, and so reads all codes from beyond the CPU cache. The
// fields that the previous traversal has read from many rows therefore get their vectors in one pass.

const (
	// Fewer than minTransposedCount vectors cost less one at a time.
	minTransposedCount = 4
	// keysPerCacheLine pads the vectors, so that their elements for one row are in different sets of the CPU cache.
	keysPerCacheLine = 16
)

// transposition is the memory of rowSet.transposeCodes.
type transposition struct {
	// fields have the keySource sourceColumn.
	fields []int32
	// keys holds a vector that receives the codes of all other columns, and then that of each of fields.
	keys []valueKey
	// These hold the index in keys at which a vector starts.
	startsByField, startsByColumn []uint32
}

// isFrequent reports whether a vector costs less than the keys that have been computed for the field.
func (s *rowSet) isFrequent(state *fieldKeys) bool { return state.computedCount > len(s.rowIndexes)/4 }

// recordFrequentFields ends a traversal.
func (s *rowSet) recordFrequentFields() {
	fields := s.transposed.fields[:0]
	for field := range s.fieldKeys {
		state := &s.fieldKeys[field]
		if state.vector != nil && s.isFrequent(state) && s.program.fields[field].keySource == sourceColumn {
			fields = append(fields, int32(field))
		}
	}
	s.transposed.fields = fields
}

// transposeCodes builds the vectors of the recorded fields.
func (s *rowSet) transposeCodes() {
	t, rowCount := &s.transposed, len(s.rowIndexes)
	if len(t.fields) < minTransposedCount {
		return
	}
	stride := (rowCount/keysPerCacheLine + 1 | 1) * keysPerCacheLine
	keys := resizeBuffer(&t.keys, (1+len(t.fields))*stride)
	clear(keys)
	clear(resizeBuffer(&t.startsByField, len(s.program.fields)))
	clear(resizeBuffer(&t.startsByColumn, len(s.fieldsByColumn)))
	for index, field := range t.fields {
		start := &t.startsByField[field]
		if definition := &s.program.fields[field]; !definition.isSpanAttribute() {
			start = &t.startsByColumn[definition.fixedColumn] // Several fields may have this column.
		}
		if *start == 0 {
			*start = uint32((1 + index) * stride)
		}
		s.fieldKeys[field].vector = keys[*start:][:rowCount]
	}
	for column, field := range s.fieldsByColumn {
		if field != noField {
			t.startsByColumn[column] = t.startsByField[field]
		}
	}
	s.transposedCount = len(t.fields)
	codes, starts := s.batch.Codes(), t.startsByColumn
	for position, location := range s.locations {
		columns := s.batch.GetShape(location.shape).Columns
		rowCodes, rowKeys := codes[location.firstCode:][:len(columns)], keys[position:]
		for index, column := range columns { // No attribute repeats in a row that has attribute columns.
			rowKeys[starts[column]] = valueKey(1 + rowCodes[index])
		}
	}
	s.yielder.AddWork(4 * rowStepNanos * rowCount)
}
