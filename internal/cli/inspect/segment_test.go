package inspect

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
)

const testSegmentName = "0000000000000001.0000000000000001.0123456789abcdef.v2"

// appendExtent encodes an extent with one record as docs/formats/pipeline.md specifies it.
func appendExtent(data, payload []byte, id uint64, recordIndex, commitOffset int) []byte {
	offset, recordBytes := len(data), 8+len(payload)
	position := uint64(recordIndex * recordBytes)
	data, _ = binary.Append(data, binary.LittleEndian, []uint64{0x0123456789abcdef, id, position})
	data, _ = binary.Append(data, binary.LittleEndian, []uint32{uint32(recordBytes), 0, uint32(commitOffset)})
	locationHash := uint32((id*0x9e3779b97f4a7c15 + position) * 0xd6e8feb86659fd93 >> 32)
	data, _ = binary.Append(data, binary.LittleEndian, []uint32{
		crc32.Update(uint32(offset), codec.CRCTable, data[offset:]),
		uint32(len(payload)), crc32.Checksum(payload, codec.CRCTable) ^ locationHash,
	})
	return append(data, payload...)
}

// The segment has two commits, each with an extent of stream 1 and one of stream 2.
func TestSegmentIsCorruptOnlyWhereItWasSynced(t *testing.T) {
	payload := new(digest.RecordWriter).AppendRecord(nil, digest.NewSpans(), nil, 10)
	var intact []byte
	var offsets []int
	for index := range 4 {
		offsets = append(offsets, len(intact))
		intact = appendExtent(intact, payload, uint64(1+index%2), index/2, offsets[index-index%2])
	}
	const headerBytes, noCorruption = 40, -1
	changeByte := func(offset int) []byte {
		data := slices.Clone(intact)
		data[offset]++
		return data
	}
	for name, testCase := range map[string]struct {
		data           []byte
		isInCut        bool
		expectedOffset int
	}{
		"intact":                    {intact, true, noCorruption},
		"stale extents":             {slices.Concat(intact, intact), true, noCorruption},
		"header of an early commit": {changeByte(offsets[1] + 20), false, offsets[1]},
		"record of an early commit": {changeByte(offsets[2] - 1), false, offsets[1] + headerBytes},
		"header of the last commit": {changeByte(offsets[2]), false, noCorruption},
		"torn record":               {intact[:len(intact)-1], false, noCorruption},
		"torn record in the cut":    {intact[:len(intact)-1], true, offsets[3] + headerBytes},
		"missing extent in the cut": {intact[:offsets[3]], true, offsets[3]},
	} {
		directory := t.TempDir()
		path := filepath.Join(directory, testSegmentName)
		if err := os.WriteFile(path, testCase.data, 0o600); err != nil {
			t.Fatal(err)
		}
		metadata := &catalog{streams: map[state.StreamID]*state.Stream{2: {}}}
		if testCase.isInCut {
			metadata.cutPositions = map[state.StreamID]int64{2: int64(2 * (offsets[1] - headerBytes))}
		}
		reader := &fileReader{report: Report{Path: path}, inspection: &inspection{
			catalogs:     map[string]*catalog{filepath.Join(directory, "../.."): metadata},
			extentStarts: map[streamCopy][]int64{}, storedRanges: map[streamCopy][]storedRange{},
		}}
		reader.indexSegment(path)
		actualOffset, err := noCorruption, reader.readSegment()
		if corruption, isCorrupt := errors.AsType[*codec.CorruptionError](err); isCorrupt {
			actualOffset = int(corruption.Offset)
		} else if err != nil || (reader.report.Note == "") != (name == "intact") {
			t.Errorf("%s: error=%v note=%q, expected only a note on invalid bytes", name, err, reader.report.Note)
		}
		if actualOffset != testCase.expectedOffset {
			t.Errorf("%s: the error is %v, expected the offset %d", name, err, testCase.expectedOffset)
		}
	}
}
