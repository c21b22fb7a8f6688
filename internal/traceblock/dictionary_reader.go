package traceblock

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/spanfold/spanfold/internal/base/boundedcache"
	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
)

// PageCache holds the decoded dictionary pages of recent lookups, so that a later lookup in the same block mostly
// reads only its row group. It is safe for concurrent use.
type PageCache struct {
	pages boundedcache.Cache[pageKey, dictionaryPage]
}

type pageKey struct {
	blockName string
	kind      int
	lastIndex uint32
}

// NewPageCache returns an empty cache.
func NewPageCache() *PageCache {
	return &PageCache{pages: boundedcache.Cache[pageKey, dictionaryPage]{MaxBytes: maxDecodedBytes}}
}

// dictionaryReader reads the dictionaries of one block. It reads a whole dictionary when it first lacks a page of it,
// so a lookup calls requestValue and readRequestedPages beforehand.
type dictionaryReader struct {
	block          *sortedtable.Reader
	pages          [dictionaryCount][]dictionaryPage // Those that have been read, in order.
	requestedPages []int                             // Indexes in block.
	decodedBytes   int
	// singlePageReadCount is the number of lacking pages that are still read alone.
	singlePageReadCount int
	cache               *PageCache // May be nil.
	blockName           string
	err                 error // The first failure.
}

// findPage returns the position of the page that has the value at index, or the position at which it would be.
func (reader *dictionaryReader) findPage(kind int, index uint32) (position int, isFound bool) {
	pages := reader.pages[kind]
	position = sort.Search(len(pages), func(position int) bool { return pages[position].lastIndex >= index })
	return position, position < len(pages) && pages[position].firstIndex <= index
}

func (reader *dictionaryReader) addPage(key, value []byte) error {
	kind, page, isValid := parseDictionaryKey(key)
	if !isValid {
		return fmt.Errorf("%w: invalid dictionary key %.32x", ErrCorrupt, key)
	}
	if position, isFound := reader.findPage(kind, page.lastIndex); !isFound {
		page.stored = bytes.Clone(value)
		reader.pages[kind] = slices.Insert(reader.pages[kind], position, page)
	}
	return nil
}

func (reader *dictionaryReader) requestValue(kind int, index uint32) {
	position, isFound := reader.findPage(kind, index)
	if isFound {
		return
	}
	pageIndex := reader.block.FindPage(appendDictionaryKey(make([]byte, 0, dictionaryKeyBytes), kind, index))
	pageKind, page, isValid := parseDictionaryKey(reader.block.GetPageKey(pageIndex))
	requestPosition, isRequested := slices.BinarySearch(reader.requestedPages, pageIndex)
	if isRequested || !isValid || pageKind != kind { // readValue reports an absent value.
		return
	}
	if reader.cache != nil {
		page, isFound = reader.cache.pages.Get(pageKey{blockName: reader.blockName, kind: kind, lastIndex: page.lastIndex})
	}
	if isFound {
		reader.pages[kind] = slices.Insert(reader.pages[kind], position, page)
	} else {
		reader.requestedPages = slices.Insert(reader.requestedPages, requestPosition, pageIndex)
	}
}

func (reader *dictionaryReader) readRequestedPages() {
	reader.err = cmp.Or(reader.err, reader.block.VisitPages(reader.requestedPages, reader.addPage))
	reader.requestedPages = reader.requestedPages[:0]
}

func (reader *dictionaryReader) readDictionary(kind int) {
	if reader.err == nil {
		reader.err = visitRows(scanDictionary(reader.block, kind), reader.addPage)
	}
}

// readValue returns read-only bytes that stay valid, or nil after a failure.
func (reader *dictionaryReader) readValue(kind int, index uint32) []byte {
	position, isFound := reader.findPage(kind, index)
	if !isFound && reader.singlePageReadCount > 0 {
		reader.singlePageReadCount--
		reader.requestValue(kind, index)
		reader.readRequestedPages()
		position, isFound = reader.findPage(kind, index)
	}
	if !isFound {
		reader.readDictionary(kind)
		position, isFound = reader.findPage(kind, index)
	}
	if !isFound && reader.err == nil {
		reader.err = fmt.Errorf("%w: dictionary %d has no value %d", ErrCorrupt, kind, index)
	}
	if reader.err == nil && reader.pages[kind][position].bounds == nil {
		reader.err = wrapCorruption(reader.decodePage(kind, &reader.pages[kind][position]))
	}
	if reader.err != nil {
		return nil
	}
	page := &reader.pages[kind][position]
	bounds := page.bounds[index-page.firstIndex]
	return page.data[bounds[0]:bounds[1]:bounds[1]]
}

func (reader *dictionaryReader) decodePage(kind int, page *dictionaryPage) error {
	if reader.decodedBytes > maxDecodedBytes {
		reader.decodedBytes = 0
		for _, pages := range reader.pages {
			for position := range pages {
				pages[position].data, pages[position].bounds = nil, nil
			}
		}
	}
	if page.lastIndex-page.firstIndex >= maxPageValueCount {
		return errInvalidReference
	}
	input, decodeValues := codec.NewDecoder(page.stored), decodePlainPage
	if input.ReadVersion(formatVersion, indexVersion) == indexVersion {
		decodeValues = decodeResourcePage
	}
	page.bounds = make([][2]uint32, page.lastIndex-page.firstIndex+1)
	if err := decodeValues(&input, page); err != nil {
		return err
	}
	decodedBytes := len(page.data) + 8*len(page.bounds)
	reader.decodedBytes += decodedBytes
	if reader.cache != nil {
		key := pageKey{blockName: reader.blockName, kind: kind, lastIndex: page.lastIndex}
		reader.cache.pages.Put(key, *page, max(len(page.stored)+decodedBytes, dictionaryPageBytes))
	}
	return nil
}

// decodePlainPage sets the data and the bounds of page. input follows the version of its row.
func decodePlainPage(input *codec.Decoder, page *dictionaryPage) error {
	page.data = input.ReadSection(new([]byte))
	end := 0
	for position := range page.bounds {
		value, encodedBytes := protowire.ConsumeBytes(page.data[end:])
		if encodedBytes < 0 {
			return cmp.Or(input.Err(), codec.ErrTruncated)
		}
		end += encodedBytes
		page.bounds[position] = [2]uint32{uint32(end - len(value)), uint32(end)}
	}
	return nil
}

// dictionaryIterator reads the values of one dictionary in order. It holds one page at a time.
type dictionaryIterator struct {
	kind  int
	pages sortedtable.Iterator
	page  dictionaryReader
	// value is at the index valueCount - 1, and stays valid.
	value      []byte
	valueCount uint32
}

func iterateDictionary(block *sortedtable.Reader, kind int) *dictionaryIterator {
	return &dictionaryIterator{kind: kind, pages: scanDictionary(block, kind), page: dictionaryReader{block: block}}
}

// advanceValue reports false at the end, and after a failure.
func (iterator *dictionaryIterator) advanceValue() bool {
	page := &iterator.page
	for page.err == nil && (len(page.pages[iterator.kind]) == 0 || iterator.valueCount > page.pages[iterator.kind][0].lastIndex) {
		if *page = (dictionaryReader{block: page.block}); !iterator.pages.Next() {
			page.err = iterator.pages.Err()
			return false
		}
		page.err = page.addPage(iterator.pages.Key(), iterator.pages.Value())
	}
	iterator.value = page.readValue(iterator.kind, iterator.valueCount)
	iterator.valueCount++
	return page.err == nil
}

// visitDictionary calls visit for each value of one dictionary, in order.
func visitDictionary(block *sortedtable.Reader, kind int, visit func(value []byte) error) error {
	values := iterateDictionary(block, kind)
	for values.advanceValue() {
		if err := visit(values.value); err != nil {
			return err
		}
	}
	return values.page.err
}
