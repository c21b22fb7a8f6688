package stream

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/state"
)

// docs/formats/pipeline.md specifies both versions of a segment's file.
const (
	// segmentNameFormat holds the incarnation that wrote the segment, a sequence number and the segment's marker.
	segmentNameFormat = "%016x.%016x.%016x.v2"
	// version1NameFormat holds the ID of the segment's only stream, and the position of its first record.
	version1NameFormat = "%016x.%016x.v1"
	// maxFileBytes exceeds the size of a segment of either version.
	maxFileBytes = 1 << 40

	extentHeaderBytes = 8 + 8 + 8 + 4 + 4 + 4 + 4
	pageBytes         = 4 << 10
)

// Extent is the location of consecutive records of one stream in a segment.
type Extent struct {
	Range
	// Offset is the file offset of the first record.
	Offset int64
	// CommitOffset is the file offset at which the extent's commit begins. All bytes before it were synced earlier.
	CommitOffset int64
	paddingBytes int64
}

// GetHeaderOffset returns the file offset of the extent's header.
func (extent Extent) GetHeaderOffset() int64 { return extent.Offset - extentHeaderBytes }

// GetNextHeaderOffset returns the file offset at which the next extent begins, if there is one.
func (extent Extent) GetNextHeaderOffset() int64 {
	return extent.Offset + extent.End - extent.Start + extent.paddingBytes
}

// computePadding returns the number of zeros that end a commit of the file offsets [start, end). If a commit ends
// within a page, the next one writes that page again. A small commit is not padded, which bounds the wasted space.
func computePadding(start, end int64) int64 {
	if paddingBytes := -end & (pageBytes - 1); 4*paddingBytes <= end-start {
		return paddingBytes
	}
	return 0
}

// appendHeader encodes the header. marker is random and differs between the uses of a file, so neither the stale
// extents of a reused file nor the bytes that a client has sent can pass for a header.
func (extent Extent) appendHeader(buffer []byte, marker uint64) []byte {
	start := len(buffer)
	for _, field := range [...]uint64{marker, uint64(extent.ID), uint64(extent.Start)} {
		buffer = binary.LittleEndian.AppendUint64(buffer, field)
	}
	for _, field := range [...]int64{extent.End - extent.Start, extent.paddingBytes, extent.CommitOffset} {
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(field))
	}
	checksum := crc32.Update(uint32(extent.GetHeaderOffset()), codec.CRCTable, buffer[start:])
	return binary.LittleEndian.AppendUint32(buffer, checksum)
}

// decodeExtent reads the header at the start of data, which is at the file offset headerOffset.
func decodeExtent(data []byte, headerOffset int64, marker uint64) (extent Extent, isValid bool) {
	if len(data) < extentHeaderBytes {
		return Extent{}, false
	}
	extent.ID = state.StreamID(binary.LittleEndian.Uint64(data[8:]))
	extent.Start = int64(binary.LittleEndian.Uint64(data[16:]))
	extent.End = extent.Start + int64(binary.LittleEndian.Uint32(data[24:]))
	extent.paddingBytes = int64(binary.LittleEndian.Uint32(data[28:]))
	extent.CommitOffset = int64(binary.LittleEndian.Uint32(data[32:]))
	extent.Offset = headerOffset + extentHeaderBytes
	return extent, bytes.HasPrefix(data, extent.appendHeader(nil, marker))
}

// findExtent returns the first extent with a valid header in the size bytes from offset.
func findExtent(file io.ReaderAt, offset, size int64, marker uint64) (extent Extent, exists bool, err error) {
	data, err := io.ReadAll(io.NewSectionReader(file, offset, size))
	encodedMarker := binary.LittleEndian.AppendUint64(nil, marker)
	for index := 0; ; index++ {
		distance := bytes.Index(data[index:], encodedMarker)
		if distance < 0 {
			return Extent{}, false, err
		}
		index += distance
		if extent, exists = decodeExtent(data[index:], offset+int64(index), marker); exists {
			return extent, true, nil
		}
	}
}

var errUnknownFormat = errors.New("is not a segment of a known format version")

// ParseVersion1Name returns the stream of a segment of releases up to 0.2.0, and the position of its first record.
func ParseVersion1Name(fileName string) (id state.StreamID, start int64, isVersion1 bool) {
	_, err := fmt.Sscanf(fileName, version1NameFormat, &id, &start)
	return id, start, err == nil
}

func parseMarker(fileName string) (marker uint64, isVersion2 bool) {
	_, err := fmt.Sscanf(fileName, segmentNameFormat, new(uint64), new(uint64), &marker)
	return marker, err == nil
}

// IsSegmentName reports whether fileName is that of a segment of a known format version.
func IsSegmentName(fileName string) bool {
	_, _, isVersion1 := ParseVersion1Name(fileName)
	_, isVersion2 := parseMarker(fileName)
	return isVersion1 || isVersion2
}

// ScanSegment returns the extents with a valid header in file order, including those after a damaged one. It does not
// verify their records. After a read error it returns the extents before it. A segment of version 1 is one extent
// without a header, whose End is only an upper bound.
func ScanSegment(fileName string, file io.ReaderAt) ([]Extent, error) {
	if id, start, isVersion1 := ParseVersion1Name(fileName); isVersion1 {
		return []Extent{{Range: Range{ID: id, Start: start, End: start + maxFileBytes}}}, nil
	}
	marker, isVersion2 := parseMarker(fileName)
	if !isVersion2 {
		return nil, fmt.Errorf("file %q in the stream directory %w", fileName, errUnknownFormat)
	}
	var extents []Extent
	for offset := int64(0); ; {
		extent, exists, err := findExtent(file, offset, extentHeaderBytes, marker)
		if !exists {
			extent, exists, err = findExtent(file, offset, maxFileBytes, marker)
		}
		if !exists {
			return extents, err
		}
		extents, offset = append(extents, extent), extent.GetNextHeaderOffset()
	}
}
