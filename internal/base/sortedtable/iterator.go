package sortedtable

import (
	"bytes"
	"slices"
	"sync"

	"github.com/spanfold/spanfold/internal/base/codec"
)

// readAheadBytes bounds one read of a scan, unless a single page is larger. A merge of 600 tables
// therefore buffers about 150 MiB at most.
const readAheadBytes = 256 << 10

// maxLargeReadBytes replaces readAheadBytes after WithLargeReads.
const maxLargeReadBytes = 8 << 20

// Iterator yields rows in ascending key order. It needs no Close, and is not safe for concurrent use.
type Iterator interface {
	// Next advances to the next row. It returns false at the end or after an error.
	Next() bool
	// Key and Value return read-only slices that are valid until the next call of Next.
	Key() []byte
	Value() []byte
	// Err returns the error that ended the iteration, if any.
	Err() error
}

type scanBuffers struct {
	key       []byte
	page      []byte // The current page, if it had to be decompressed.
	readAhead []byte
}

var scanBufferPool = sync.Pool{New: func() any { return new(scanBuffers) }}

// tableIterator scans the pages [nextPageIndex, endPageIndex) of one table. It verifies the key
// order, so its rows are valid input for a Writer even if the table is corrupt.
type tableIterator struct {
	key, value    []byte
	unreadRows    []byte // Rest of the current page.
	start, end    []byte // start becomes nil once the scan has reached it.
	reader        *Reader
	nextPageIndex int
	endPageIndex  int
	maxReadBytes  int          // Of the last read.
	unreadPages   []byte       // Whole stored pages, from nextPageIndex, in buffers.readAhead.
	buffers       *scanBuffers // Held from the first page until the scan ends.
	cachesPages   bool
	err           error
}

func (scan *tableIterator) Key() []byte   { return scan.key }
func (scan *tableIterator) Value() []byte { return scan.value }
func (scan *tableIterator) Err() error    { return scan.err }

func (scan *tableIterator) Next() bool {
	for {
		if len(scan.unreadRows) == 0 {
			if scan.nextPageIndex >= scan.endPageIndex {
				return scan.stop(scan.err)
			}
			if err := scan.loadPage(); err != nil {
				return scan.stop(err)
			}
		}
		if defect := scan.decodeRow(); defect != "" {
			return scan.stop(newCorruptionError("page at offset=%d: %s", scan.reader.pages[scan.nextPageIndex-1].offset, defect))
		}
		if scan.start != nil {
			if bytes.Compare(scan.key, scan.start) < 0 {
				continue
			}
			scan.start = nil
		}
		if scan.end != nil && bytes.Compare(scan.key, scan.end) >= 0 {
			return scan.stop(nil)
		}
		return true
	}
}

// decodeRow moves one row from unreadRows to key and value, or describes why the row is invalid.
func (scan *tableIterator) decodeRow() (defect string) {
	sharedBytes, suffixBytes, valueBytes, width := decodeLengths(scan.unreadRows)
	rest := scan.unreadRows[width:]
	if width == 0 || suffixBytes > uint64(len(rest)) || valueBytes > uint64(len(rest))-suffixBytes {
		return "row is truncated"
	}
	if sharedBytes > uint64(len(scan.key)) {
		return "shared prefix is longer than the previous key"
	}
	suffix, previousSuffix := rest[:suffixBytes], scan.key[sharedBytes:]
	// Within a page the first byte decides the order, so the full comparison is rare.
	if len(previousSuffix) > 0 && (len(suffix) == 0 || suffix[0] <= previousSuffix[0]) && bytes.Compare(suffix, previousSuffix) < 0 {
		return "key is less than the previous key"
	}
	scan.key = append(scan.key[:sharedBytes], suffix...)
	rowEnd := suffixBytes + valueBytes
	scan.value, scan.unreadRows = rest[suffixBytes:rowEnd:rowEnd], rest[rowEnd:]
	return ""
}

// loadPage makes the page at nextPageIndex the current page.
func (scan *tableIterator) loadPage() error {
	if scan.buffers == nil {
		scan.buffers = scanBufferPool.Get().(*scanBuffers)
		scan.key = scan.buffers.key[:0]
	}
	entry := &scan.reader.pages[scan.nextPageIndex]
	page, err := scan.readPage(entry)
	if err != nil {
		return err
	}
	if len(page) == 0 || page[0] != 0 {
		return newCorruptionError("page at offset=%d does not begin with a whole key", entry.offset)
	}
	scan.unreadRows = page
	scan.nextPageIndex++
	return nil
}

// readPage returns the rows of entry, the page at nextPageIndex.
func (scan *tableIterator) readPage(entry *indexEntry) ([]byte, error) {
	cache, key := scan.reader.pageCache, PageKey{table: scan.reader.key, offset: entry.offset}
	if cache != nil && len(scan.unreadPages) == 0 {
		if page, isCached := cache.Get(key); isCached {
			return page, nil
		}
	}
	page, err := scan.readStoredPage(entry)
	if err != nil {
		return nil, err
	}
	if entry.compression != codec.CompressionNone {
		page, err = codec.Decompress(scan.buffers.page, page, entry.compression, entry.uncompressedBytes)
		if err != nil {
			return nil, newCorruptionError("decompress page at offset=%d: %v", entry.offset, err)
		}
		scan.buffers.page = page
	}
	if scan.cachesPages && len(page) <= maxCachedPageBytes {
		cache.Put(key, bytes.Clone(page), pageOverheadBytes+len(page))
	}
	return page, nil
}

// readStoredPage returns the stored form of entry, the page at nextPageIndex. A read from the source
// also covers the following pages of the scan, up to readAheadBytes.
func (scan *tableIterator) readStoredPage(entry *indexEntry) ([]byte, error) {
	reader := scan.reader
	if reader.source == nil {
		return reader.data[entry.offset:entry.getEndOffset()], nil
	}
	if len(scan.unreadPages) == 0 {
		scan.maxReadBytes = max(scan.maxReadBytes, readAheadBytes)
		if reader.hasLargeReads {
			scan.maxReadBytes = min(2*scan.maxReadBytes, maxLargeReadBytes)
		}
		readBytes := entry.storedBytes
		for _, next := range reader.pages[scan.nextPageIndex+1 : scan.endPageIndex] {
			if readBytes+next.storedBytes > scan.maxReadBytes {
				break
			}
			readBytes += next.storedBytes
		}
		scan.buffers.readAhead = slices.Grow(scan.buffers.readAhead[:0], readBytes)[:readBytes]
		if err := readFullAt(reader.source, scan.buffers.readAhead, entry.offset); err != nil {
			return nil, err
		}
		scan.unreadPages = scan.buffers.readAhead
	}
	stored := scan.unreadPages[:entry.storedBytes]
	scan.unreadPages = scan.unreadPages[entry.storedBytes:]
	return stored, nil
}

// stop ends the scan with err, which may be nil, releases the buffers and returns false. After an
// error they are not pooled, because a read that timed out may still write to them.
func (scan *tableIterator) stop(err error) bool {
	if buffers := scan.buffers; err == nil && buffers != nil && max(cap(buffers.page), cap(buffers.readAhead)) <= maxPooledBufferBytes {
		buffers.key = scan.key
		scanBufferPool.Put(buffers)
	}
	*scan = tableIterator{err: err}
	return false
}
