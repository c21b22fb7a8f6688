package state

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
)

const (
	// maxUnpackedWindowCount exceeds the open windows of any settings. Only a long outage or stall leaves more.
	maxUnpackedWindowCount = 5000
	packedCountsVersion    = 1
)

// listFields returns the columns of the packed form.
func (counts *Counts) listFields() []*uint64 {
	fields := []*uint64{&counts.Unique, &counts.Duplicate, &counts.Folded, &counts.Evaluated}
	for reason := range counts.Raw {
		fields = append(fields, &counts.Raw[reason])
	}
	return fields
}

// MarshalJSON writes an object, or a packed string above maxUnpackedWindowCount. At 50 bytes per window, the object
// would exceed etcd's request limit after an outage of 30,000 windows.
func (windows WindowCounts) MarshalJSON() ([]byte, error) {
	if len(windows) <= maxUnpackedWindowCount {
		return json.Marshal(map[int64]*Counts(windows))
	}
	var starts []byte
	var previousStart int64
	columns := make([][]byte, len(new(Counts).listFields()))
	for _, start := range slices.Sorted(maps.Keys(windows)) {
		starts, previousStart = binary.AppendVarint(starts, start-previousStart), start
		for index, field := range windows[start].listFields() {
			columns[index] = binary.AppendUvarint(columns[index], *field)
		}
	}
	packed := codec.AppendSection([]byte{packedCountsVersion}, starts, codec.CompressionZstd)
	for _, column := range columns {
		packed = codec.AppendSection(packed, column, codec.CompressionZstd)
	}
	return json.Marshal(packed)
}

// UnmarshalJSON reads both forms of MarshalJSON.
func (windows *WindowCounts) UnmarshalJSON(encoded []byte) error {
	if !bytes.HasPrefix(encoded, []byte(`"`)) {
		return json.Unmarshal(encoded, (*map[int64]*Counts)(windows))
	}
	var packed []byte
	if err := json.Unmarshal(encoded, &packed); err != nil {
		return err
	}
	input := codec.NewDecoder(packed)
	input.ExpectVersion(packedCountsVersion)
	sections := make([]codec.Decoder, 1+len(new(Counts).listFields()))
	for index := range sections {
		sections[index] = codec.NewDecoder(input.ReadSection(new([]byte)))
	}
	*windows = WindowCounts{}
	for start := int64(0); sections[0].HasMore(); {
		start += sections[0].ReadVarint()
		for index, field := range windows.GetOrCreate(start).listFields() {
			*field = sections[1+index].ReadUvarint()
		}
	}
	for _, decoder := range slices.Insert(sections, 0, input) {
		if err := decoder.Err(); err != nil {
			return fmt.Errorf("decode packed window counts: %w", err)
		}
	}
	return nil
}
