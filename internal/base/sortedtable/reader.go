package sortedtable

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sort"
	"unsafe"

	"github.com/zeebo/xxh3"
)

// tailReadBytes is the size of the first read of Open. It usually covers the index and the filter,
// and a table that fits in it needs no other read.
const tailReadBytes = 16 << 10

// Reader reads one table. It is immutable, so it is safe for concurrent use and takes no locks.
type Reader struct {
	source        io.ReaderAt // Nil if the whole table is in data.
	data          []byte
	pages         []indexEntry
	filter        bloomFilter // Empty if the table has none.
	retainedBytes int         // Bytes of the table that data, pages and filter reference.
	hasLargeReads bool
	pageCache     *PageCache // May be nil.
	key           TableKey
}

// OpenBytes opens a table in memory. The Reader aliases data. Empty data is an empty table.
func OpenBytes(data []byte) (*Reader, error) {
	if len(data) == 0 {
		return &Reader{}, nil
	}
	sections, err := decodeFooter(data, int64(len(data)))
	if err != nil {
		return nil, err
	}
	index, filter := splitMetadata(data, sections)
	pages, err := decodeIndex(index, int64(len(data)-len(index)-len(filter)-footerBytes))
	if err != nil {
		return nil, err
	}
	return &Reader{data: data, pages: pages, filter: filter, retainedBytes: len(data)}, nil
}

// Open loads the index and the filter of the table in source[0:size] with at most two reads.
// Errors of source are wrapped, and are not ErrCorrupt.
func Open(source io.ReaderAt, size int64) (*Reader, error) { return OpenWithEstimate(source, size, 0) }

// OpenWithEstimate is Open. It needs one read if the index and the filter have less than estimatedBytes.
func OpenWithEstimate(source io.ReaderAt, size, estimatedBytes int64) (*Reader, error) {
	if size < 0 {
		return nil, newCorruptionError("size=%d is negative", size)
	}
	tail := make([]byte, min(size, max(estimatedBytes, tailReadBytes)))
	if err := readFullAt(source, tail, size-int64(len(tail))); err != nil {
		return nil, err
	}
	if size == int64(len(tail)) {
		return OpenBytes(tail)
	}
	sections, err := decodeFooter(tail, size)
	if err != nil {
		return nil, err
	}
	metadataBytes := sections.indexBytes + sections.filterBytes + footerBytes
	if missingBytes := metadataBytes - int64(len(tail)); missingBytes > 0 {
		metadata := make([]byte, metadataBytes)
		if err := readFullAt(source, metadata[:missingBytes], size-metadataBytes); err != nil {
			return nil, err
		}
		copy(metadata[missingBytes:], tail)
		tail = metadata
	}
	// The copies release the rest of tail, and start the filter at an allocation boundary.
	index, filter := splitMetadata(tail, sections)
	pages, err := decodeIndex(bytes.Clone(index), size-metadataBytes)
	if err != nil {
		return nil, err
	}
	return &Reader{source: source, pages: pages, filter: bytes.Clone(filter), retainedBytes: len(index) + len(filter)}, nil
}

// WithSource returns a Reader that shares the index and the filter, and reads the same table's pages from source.
func (reader *Reader) WithSource(source io.ReaderAt) *Reader {
	copied := *reader
	if reader.source != nil {
		copied.source = source
	}
	return &copied
}

// WithLargeReads returns a Reader for a source with a high latency. Each read of a scan is twice as large as the
// previous one, up to maxLargeReadBytes, so a scan that stops early wastes little.
func (reader *Reader) WithLargeReads() *Reader {
	copied := *reader
	copied.hasLargeReads = true
	return &copied
}

// splitMetadata returns the sections of tail, a suffix of the table that includes them.
func splitMetadata(tail []byte, sections footer) (index, filter []byte) {
	filterEnd := int64(len(tail) - footerBytes)
	indexEnd := filterEnd - sections.filterBytes
	return tail[indexEnd-sections.indexBytes : indexEnd], tail[indexEnd:filterEnd]
}

func readFullAt(source io.ReaderAt, buffer []byte, offset int64) error {
	if len(buffer) == 0 {
		return nil
	}
	// A complete read at the end of source may return io.EOF.
	if readBytes, err := source.ReadAt(buffer, offset); readBytes < len(buffer) {
		return fmt.Errorf("read sorted table: offset=%d length=%d: %w", offset, len(buffer), cmp.Or(err, io.ErrUnexpectedEOF))
	}
	return nil
}

// MayContain returns false only if the table has no row with this key. It reads nothing from the source.
func (reader *Reader) MayContain(key []byte) bool { return reader.mayContainHash(xxh3.Hash(key)) }

func (reader *Reader) mayContainHash(keyHash uint64) bool {
	if len(reader.filter) == 0 {
		return len(reader.pages) > 0
	}
	return reader.filter.mayContain(keyHash)
}

// SelectByFilter overwrites readers with those for which MayContain(key) is true. It loads the
// filter blocks of all readers before it tests any, so their cache misses overlap.
func SelectByFilter(readers []*Reader, key []byte) []*Reader {
	keyHash, loadedBits := xxh3.Hash(key), byte(0)
	for _, reader := range readers {
		if len(reader.filter) > 0 {
			block, _ := reader.filter.locateBits(keyHash)
			loadedBits |= block[0]
		}
	}
	runtime.KeepAlive(loadedBits)
	selected := readers[:0]
	for _, reader := range readers {
		if reader.mayContainHash(keyHash) {
			selected = append(selected, reader)
		}
	}
	return selected
}

// GetLastKey returns the read-only key of the last row, or nil for an empty table. It reads nothing from the source.
func (reader *Reader) GetLastKey() []byte {
	if len(reader.pages) == 0 {
		return nil
	}
	return reader.pages[len(reader.pages)-1].lastKey
}

// SumPageBytes returns the uncompressed size of the rows. It reads nothing from the source.
func (reader *Reader) SumPageBytes() (totalBytes int64) {
	for index := range reader.pages {
		totalBytes += int64(reader.pages[index].uncompressedBytes)
	}
	return totalBytes
}

// MemoryBytes returns the memory that the Reader retains, including the table if that is in memory.
func (reader *Reader) MemoryBytes() int {
	return int(unsafe.Sizeof(*reader)) + cap(reader.pages)*int(unsafe.Sizeof(indexEntry{})) + reader.retainedBytes
}

// Scan returns the rows whose key is in [start, end). A nil bound is unbounded. The bounds are copied.
func (reader *Reader) Scan(start, end []byte) Iterator {
	scan := &tableIterator{
		reader:        reader,
		start:         bytes.Clone(start),
		end:           bytes.Clone(end),
		nextPageIndex: reader.FindPage(start),
		endPageIndex:  reader.findEndPage(end),
	}
	scan.cachesPages = reader.pageCache != nil && scan.endPageIndex-scan.nextPageIndex <= maxCachingPageCount
	return scan
}

// findEndPage returns the index that follows the last page of a scan up to end, which may be nil.
func (reader *Reader) findEndPage(end []byte) int {
	if end == nil {
		return len(reader.pages)
	}
	return min(reader.FindPage(end)+1, len(reader.pages))
}

// FindPage returns the index of the first page with a key that is not less than key, or the page count.
func (reader *Reader) FindPage(key []byte) int {
	return sort.Search(len(reader.pages), func(index int) bool {
		return bytes.Compare(reader.pages[index].lastKey, key) >= 0
	})
}

// FindRows calls visit for each row whose key is in keys, which must be in ascending order. Keys on
// the same or adjacent pages share one scan. The arguments of visit are valid until it returns.
func (reader *Reader) FindRows(keys [][]byte, visit func(key, value []byte) error) error {
	for len(keys) > 0 {
		keyCount := 1
		for keyCount < len(keys) && reader.FindPage(keys[keyCount]) <= reader.FindPage(keys[keyCount-1])+1 {
			keyCount++
		}
		batch := keys[:keyCount]
		keys = keys[keyCount:]
		rows := reader.Scan(batch[0], append(slices.Clip(batch[keyCount-1]), 0))
		for rows.Next() {
			if _, found := slices.BinarySearchFunc(batch, rows.Key(), bytes.Compare); !found {
				continue
			}
			if err := visit(rows.Key(), rows.Value()); err != nil {
				return err
			}
		}
		if err := rows.Err(); err != nil {
			return err
		}
	}
	return nil
}
