package tracemetrics

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"slices"
)

// encodedTally is what a worker sends of a Tally. JSON has no infinite numbers, and would be several times as large.
type encodedTally struct {
	Flags       Flags
	GroupKeys   []string
	Cells       []cell
	Bins        []bin
	DroppedBits uint8
}

// Encode returns the argument of AddEncoded.
func (tally *Tally) Encode() []byte {
	encoded := encodedTally{Flags: tally.Flags}
	if !tally.IsOverflowed {
		encoded.GroupKeys, encoded.Cells, encoded.Bins, encoded.DroppedBits = tally.groupKeys, tally.cells, tally.bins.bins, tally.bins.droppedBits
	}
	var buffer bytes.Buffer
	_ = gob.NewEncoder(&buffer).Encode(encoded) // The type is encodable, and the buffer takes every write.
	return buffer.Bytes()
}

// AddEncoded is AddTally for the result of Encode, whose steps must be those of grid.
func (tally *Tally) AddEncoded(data []byte, grid Grid) error {
	var decoded encodedTally
	if err := gob.NewDecoder(bytes.NewReader(data)).Decode(&decoded); err != nil {
		return fmt.Errorf("decode tally: %w", err)
	}
	hasInvalidCell := slices.ContainsFunc(decoded.Cells, func(target cell) bool {
		group, step, _ := target.Key.split()
		return uint(group) >= uint(len(decoded.GroupKeys)) || step >= grid.CountSteps()
	})
	if hasInvalidCell || slices.ContainsFunc(decoded.Bins, func(target bin) bool { return target.Cell >= uint64(len(decoded.Cells)) }) {
		return fmt.Errorf("decode tally: a reference exceeds its %d groups, %d steps or %d cells", len(decoded.GroupKeys), grid.CountSteps(), len(decoded.Cells))
	}
	tally.AddTally(&Tally{
		Flags: decoded.Flags, groupKeys: decoded.GroupKeys, cells: decoded.Cells, bins: binTable{bins: decoded.Bins, droppedBits: decoded.DroppedBits},
	})
	return nil
}
