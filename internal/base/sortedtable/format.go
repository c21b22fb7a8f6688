// Package sortedtable reads, writes and merges immutable tables of (key, value) rows in ascending
// bytewise key order. Equal keys are allowed and keep their order.
//
// A table is a sequence of pages, a page index, an optional Bloom filter and a footer;
// docs/formats/sorted-table.md gives the layout. It has no checksums, because the object that holds
// it does. A table with an invalid structure produces ErrCorrupt, never a panic.
package sortedtable

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/spanfold/spanfold/internal/base/codec"
)

// ErrCorrupt is wrapped by every error that invalid table contents cause.
var ErrCorrupt = errors.New("corrupt sorted table")

const (
	formatVersion = 1
	footerMagic   = "SFT"
	footerBytes   = 12
)

func newCorruptionError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, arguments...))
}

// footer holds the lengths of the two sections that precede it.
type footer struct {
	indexBytes  int64
	filterBytes int64
}

func appendFooter(buffer []byte, indexBytes, filterBytes int) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(indexBytes))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(filterBytes))
	buffer = append(buffer, formatVersion)
	return append(buffer, footerMagic...)
}

// decodeFooter decodes the footer at the end of tail, a suffix of a table of tableBytes bytes.
func decodeFooter(tail []byte, tableBytes int64) (footer, error) {
	if len(tail) < footerBytes {
		return footer{}, newCorruptionError("size=%d is below the footer size %d", tableBytes, footerBytes)
	}
	encoded := tail[len(tail)-footerBytes:]
	if magic := encoded[9:]; string(magic) != footerMagic {
		return footer{}, newCorruptionError("footer magic is %q, expected %q", magic, footerMagic)
	}
	if version := encoded[8]; version != formatVersion {
		return footer{}, newCorruptionError("format version is %d, expected %d", version, formatVersion)
	}
	decoded := footer{
		indexBytes:  int64(binary.LittleEndian.Uint32(encoded)),
		filterBytes: int64(binary.LittleEndian.Uint32(encoded[4:])),
	}
	if decoded.indexBytes+decoded.filterBytes > tableBytes-footerBytes {
		return footer{}, newCorruptionError("index_bytes=%d and filter_bytes=%d do not fit in size=%d",
			decoded.indexBytes, decoded.filterBytes, tableBytes)
	}
	if decoded.filterBytes%filterBlockBytes != 0 {
		return footer{}, newCorruptionError("filter_bytes=%d is not a multiple of %d", decoded.filterBytes, filterBlockBytes)
	}
	return decoded, nil
}

// indexEntry describes one page. Pages are contiguous from offset 0, so offset is not stored.
type indexEntry struct {
	lastKey           []byte
	offset            int64
	storedBytes       int
	uncompressedBytes int
	compression       codec.Compression
}

func (entry *indexEntry) getEndOffset() int64 { return entry.offset + int64(entry.storedBytes) }

func appendIndexEntry(index []byte, entry indexEntry) []byte {
	index = appendLengths(index, entry.storedBytes, entry.uncompressedBytes, len(entry.lastKey))
	index = append(index, byte(entry.compression))
	return append(index, entry.lastKey...)
}

// decodeIndex decodes the index of the pages in [0, pagesEnd). The entries alias index.
func decodeIndex(index []byte, pagesEnd int64) ([]indexEntry, error) {
	var entries []indexEntry
	var offset int64
	for len(index) > 0 {
		storedBytes, uncompressedBytes, keyBytes, width := decodeLengths(index)
		rest := index[width:]
		if width == 0 || keyBytes >= uint64(len(rest)) {
			return nil, newCorruptionError("index entry %d is truncated", len(entries))
		}
		compression := codec.Compression(rest[0])
		switch {
		case storedBytes == 0 || storedBytes > uint64(pagesEnd-offset):
			return nil, newCorruptionError("page at offset=%d has stored_bytes=%d, but pages end at %d", offset, storedBytes, pagesEnd)
		case compression > codec.CompressionZstd:
			return nil, newCorruptionError("page at offset=%d has unknown compression %d", offset, compression)
		case compression == codec.CompressionNone && uncompressedBytes != storedBytes,
			compression != codec.CompressionNone && uncompressedBytes > codec.MaxCompressibleBytes:
			return nil, newCorruptionError("page at offset=%d has invalid uncompressed_bytes=%d", offset, uncompressedBytes)
		}
		entries = append(entries, indexEntry{
			lastKey:           rest[1 : 1+keyBytes],
			offset:            offset,
			storedBytes:       int(storedBytes),
			uncompressedBytes: int(uncompressedBytes),
			compression:       compression,
		})
		offset += int64(storedBytes)
		index = rest[1+keyBytes:]
	}
	if offset != pagesEnd {
		return nil, newCorruptionError("index covers %d bytes of pages, expected %d", offset, pagesEnd)
	}
	return entries, nil
}

// appendLengths appends the three uvarints that begin a row or an index entry.
func appendLengths(buffer []byte, first, second, third int) []byte {
	if first|second|third < 0x80 {
		return append(buffer, byte(first), byte(second), byte(third))
	}
	buffer = binary.AppendUvarint(buffer, uint64(first))
	buffer = binary.AppendUvarint(buffer, uint64(second))
	return binary.AppendUvarint(buffer, uint64(third))
}

// decodeLengths is the inverse of appendLengths. width is their encoded size, or 0 if data is
// truncated. The lengths are separate results because Go returns an array in memory, not in registers.
func decodeLengths(data []byte) (first, second, third uint64, width int) {
	if len(data) >= 3 && data[0]|data[1]|data[2] < 0x80 {
		return uint64(data[0]), uint64(data[1]), uint64(data[2]), 3
	}
	decoder := codec.NewDecoder(data)
	first, second, third = decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadUvarint()
	if decoder.Err() != nil {
		return 0, 0, 0, 0
	}
	return first, second, third, len(data) - len(decoder.ReadRemaining())
}
