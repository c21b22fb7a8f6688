package sortedtable

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/base/codec"
)

const (
	defaultPageBytes = 32 << 10
	// Buffers above this capacity are not pooled, so one large table does not pin its memory.
	maxPooledBufferBytes = 4 << 20
)

// Options configures a Writer. A Reader needs no options.
type Options struct {
	Compression codec.Compression
	// PageBytes is the uncompressed size at which a page ends; 0 means 32 KiB. Rows are never split.
	PageBytes   int
	BloomFilter bool
	// IsolatesLargeRows gives each value of at least PageBytes its own page, so a scan of the preceding keys does not read it.
	IsolatesLargeRows bool
	// HashRows enables Writer.RowDigest.
	HashRows bool
}

// Writer builds tables in memory. It is reusable, and not safe for concurrent use.
type Writer struct {
	options   Options
	rowCount  int
	rowDigest uint32
	buffers   *writerBuffers // Nil if and only if rowCount is 0, so an idle Writer holds no memory.
}

type writerBuffers struct {
	output    []byte // Finished pages in their stored form.
	page      []byte // Rows of the unfinished page.
	index     []byte
	lastKey   []byte
	keyHashes []uint64 // One per distinct key, if the table has a filter.
}

var writerBufferPool = sync.Pool{New: func() any { return new(writerBuffers) }}

// NewWriter returns a Writer with no rows.
func NewWriter(options Options) *Writer {
	if options.PageBytes <= 0 {
		options.PageBytes = defaultPageBytes
	}
	return &Writer{options: options}
}

// Add copies a row into the table. It panics if key is less than the previous key.
func (writer *Writer) Add(key, value []byte) {
	if writer.rowCount == 0 {
		writer.buffers, writer.rowDigest = writerBufferPool.Get().(*writerBuffers), 0
	}
	buffers := writer.buffers
	sharedBytes := codec.MeasureSharedPrefix(buffers.lastKey, key)
	if sharedBytes < len(buffers.lastKey) && (sharedBytes == len(key) || key[sharedBytes] < buffers.lastKey[sharedBytes]) {
		// The conversion to string keeps key from escaping to the heap.
		panic(fmt.Sprintf("sortedtable: key %x is less than the previous key %x", string(key), buffers.lastKey))
	}
	if writer.options.BloomFilter && (writer.rowCount == 0 || sharedBytes < len(key)) {
		buffers.keyHashes = append(buffers.keyHashes, xxh3.Hash(key))
	}
	if len(value) >= writer.options.PageBytes && writer.options.IsolatesLargeRows && len(buffers.page) > 0 {
		writer.finishPage()
	}
	buffers.lastKey = append(buffers.lastKey[:sharedBytes], key[sharedBytes:]...)
	if len(buffers.page) == 0 {
		sharedBytes = 0
	}
	page := appendLengths(buffers.page, sharedBytes, len(key)-sharedBytes, len(value))
	page = append(page, key[sharedBytes:]...)
	page = append(page, value...)
	buffers.page = page
	writer.rowCount++
	if writer.options.HashRows {
		writer.rowDigest += HashRow(key, value)
	}
	if len(page) >= writer.options.PageBytes {
		writer.finishPage()
	}
}

// AddFilterKey makes MayContain true for key, and gives the table a filter even without Options.BloomFilter. That
// filter then lacks the keys of the rows. The table must have a row.
func (writer *Writer) AddFilterKey(key []byte) {
	writer.buffers.keyHashes = append(writer.buffers.keyHashes, xxh3.Hash(key))
}

// RowCount returns the number of rows added since the last Finish.
func (writer *Writer) RowCount() int { return writer.rowCount }

// HashRow returns the contribution of one row to a digest.
func HashRow(key, value []byte) uint32 { return uint32(xxh3.HashSeed(key, xxh3.Hash(value))) }

// RowDigest returns the sum of HashRow over the table's rows. It stays valid from Finish until the next Add.
func (writer *Writer) RowDigest() uint32 { return writer.rowDigest }

// Size estimates the length of the result of Finish. It counts the last page as uncompressed.
func (writer *Writer) Size() int {
	if writer.rowCount == 0 {
		return 0
	}
	buffers := writer.buffers
	return len(buffers.output) + len(buffers.page) + len(buffers.index) + len(buffers.keyHashes)*filterBitsPerKey/8 + footerBytes
}

// Finish returns the table, or nil if it has no rows, and resets the Writer. The caller owns the result.
func (writer *Writer) Finish() []byte {
	if writer.rowCount == 0 {
		return nil
	}
	buffers := writer.buffers
	if len(buffers.page) > 0 {
		writer.finishPage()
	}
	writer.buffers, writer.rowCount = nil, 0

	buffers.output = append(buffers.output, buffers.index...)
	table := appendFilter(buffers.output, buffers.keyHashes)
	table = appendFooter(table, len(buffers.index), len(table)-len(buffers.output))
	if max(cap(table), cap(buffers.page)) > maxPooledBufferBytes {
		return table
	}
	result := bytes.Clone(table)
	*buffers = writerBuffers{
		output:    table[:0],
		page:      buffers.page[:0],
		index:     buffers.index[:0],
		lastKey:   buffers.lastKey[:0],
		keyHashes: buffers.keyHashes[:0],
	}
	writerBufferPool.Put(buffers)
	return result
}

func (writer *Writer) finishPage() {
	buffers := writer.buffers
	start := len(buffers.output)
	if cap(buffers.output)-start < len(buffers.page) {
		// Double the capacity: append grows a large slice by only a quarter, which copies more.
		buffers.output = slices.Grow(buffers.output, start+2*len(buffers.page))
	}
	entry := indexEntry{lastKey: buffers.lastKey, uncompressedBytes: len(buffers.page)}
	buffers.output, entry.compression = codec.AppendCompressed(buffers.output, buffers.page, writer.options.Compression)
	entry.storedBytes = len(buffers.output) - start
	buffers.index = appendIndexEntry(buffers.index, entry)
	buffers.page = buffers.page[:0]
}
