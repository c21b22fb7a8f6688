package tracemetrics

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"fmt"
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
)

// encodedTally is what a worker sends of a Tally. JSON has no infinite numbers, and would be several times as large.
type encodedTally struct {
	Flags       Flags
	GroupKeys   []string
	Cells       []cell
	Bins        []byte // See encodeBins.
	DroppedBits uint8
}

// Encode returns the argument of AddEncoded.
func (tally *Tally) Encode() []byte {
	encoded := encodedTally{Flags: tally.Flags}
	if !tally.IsOverflowed {
		encoded.GroupKeys, encoded.Cells, encoded.Bins, encoded.DroppedBits = tally.groupKeys, tally.cells, tally.bins.encodeBins(), tally.bins.droppedBits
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
	bins, err := decodeBins(decoded.Bins, decoded.DroppedBits)
	if err != nil {
		return fmt.Errorf("decode tally: %w", err)
	}
	if hasInvalidCell || slices.ContainsFunc(bins, func(target bin) bool { return target.Cell >= uint64(len(decoded.Cells)) }) {
		return fmt.Errorf("decode tally: a reference exceeds its %d groups, %d steps or %d cells", len(decoded.GroupKeys), grid.CountSteps(), len(decoded.Cells))
	}
	tally.AddTally(&Tally{
		Flags: decoded.Flags, groupKeys: decoded.GroupKeys, cells: decoded.Cells, bins: binTable{bins: bins, droppedBits: decoded.DroppedBits},
	})
	return nil
}

// binWeights is a bin's Weight and SampledWeight. Most are small multiples of one weight, so they repeat.
type binWeights [2]float64

// encodeBins returns their count, and for each its Cell, its significant Bits, and the number of its weights in order of
// first use, which they then follow.
func (table *binTable) encodeBins() []byte {
	encoded, numbers := binary.AppendUvarint(nil, uint64(len(table.bins))), map[binWeights]uint64{}
	var last binWeights
	var number uint64
	for _, source := range table.bins {
		isKnown := len(numbers) > 0
		if weights := (binWeights{source.Weight, source.SampledWeight}); !isKnown || weights != last {
			last = weights
			if number, isKnown = numbers[last]; !isKnown {
				number = uint64(len(numbers))
				numbers[last] = number
			}
		}
		encoded = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(encoded, source.Cell), source.Bits>>table.droppedBits), number)
		for index := 0; index < len(last) && !isKnown; index++ {
			encoded = binary.LittleEndian.AppendUint64(encoded, math.Float64bits(last[index]))
		}
	}
	return encoded
}

// decodeBins takes the result of encodeBins, or no bytes.
func decodeBins(encoded []byte, droppedBits uint8) ([]bin, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	input := codec.NewDecoder(encoded)
	bins := make([]bin, min(input.ReadUvarint(), uint64(len(encoded))))
	var weights []binWeights
	for index := range bins {
		cell, significantBits, number := input.ReadUvarint(), input.ReadUvarint(), input.ReadUvarint()
		if number > uint64(len(weights)) {
			return nil, fmt.Errorf("bin %d has the weights number %d, expected at most %d", index, number, len(weights))
		} else if number == uint64(len(weights)) {
			weights = append(weights, binWeights{math.Float64frombits(input.ReadUint64()), math.Float64frombits(input.ReadUint64())})
		}
		bins[index] = bin{Cell: cell, Bits: significantBits << droppedBits, Weight: weights[number][0], SampledWeight: weights[number][1]}
	}
	return bins, input.Err()
}
