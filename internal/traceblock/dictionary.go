package traceblock

import (
	"encoding/binary"
	"hash/maphash"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
)

// A block has three dictionaries, each a list of distinct byte strings in pages. The first two have the numbers of
// PartResource and PartScope.
const (
	resourceDictionary = iota
	scopeDictionary
	valueDictionary
	dictionaryCount
)

const (
	// dictionaryPageBytes is the size at which a page ends. A lookup decompresses several pages.
	dictionaryPageBytes = 8 << 10
	// maxPageValueCount is the format's limit.
	maxPageValueCount = 1 << 16
	// maxDecodedBytes bounds the decompressed pages that one reader caches. 40,000 resources take about half of it.
	maxDecodedBytes = 64 << 20

	// valueOverheadBytes is about the memory that a value takes beyond its bytes.
	valueOverheadBytes = 16
	dictionaryKeyBytes = 2 + 4 + 4
)

// appendDictionaryKey appends the start of a page's key. The index of the page's first value follows it.
func appendDictionaryKey(key []byte, kind int, lastIndex uint32) []byte {
	return binary.BigEndian.AppendUint32(append(key, dictionaryKeyPrefix, byte(kind)), lastIndex)
}

func parseDictionaryKey(key []byte) (kind int, page dictionaryPage, isValid bool) {
	if len(key) != dictionaryKeyBytes || key[0] != dictionaryKeyPrefix || key[1] >= dictionaryCount {
		return 0, page, false
	}
	page.lastIndex, page.firstIndex = binary.BigEndian.Uint32(key[2:]), binary.BigEndian.Uint32(key[6:])
	return int(key[1]), page, true
}

func scanDictionary(block *sortedtable.Reader, kind int) sortedtable.Iterator {
	return block.Scan([]byte{dictionaryKeyPrefix, byte(kind)}, []byte{dictionaryKeyPrefix, byte(kind + 1)})
}

// hashSeeds are random, so that no client can choose colliding values. No output depends on them.
var hashSeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

type valueHash [2]uint64

func hashValue(value []byte) valueHash {
	return valueHash{maphash.Bytes(hashSeeds[0], value), maphash.Bytes(hashSeeds[1], value)}
}

// dictionaryWriter holds its values only in compressed form, and recognizes them by a 128-bit hash.
type dictionaryWriter struct {
	kind       int
	numbers    map[valueHash]uint32 // A value's index plus 1.
	valueCount uint32
	// totalBytes is the memory of the decoded values, and storedBytes the size of the finished pages.
	totalBytes, storedBytes int
	pages                   []dictionaryPage
	// The unfinished page begins with the value at firstIndex. It is in resources, or for the other kinds in data.
	firstIndex uint32
	resources  resourcePageEncoder
	data       []byte
}

type dictionaryPage struct {
	firstIndex, lastIndex uint32
	stored                []byte // The value of the page's row.
	// A reader fills these on first use. Value i of the page is data[bounds[i][0]:bounds[i][1]].
	data   []byte
	bounds [][2]uint32
}

// findNumber returns the index of value plus 1, or 0 if it is absent.
func (writer *dictionaryWriter) findNumber(value []byte) uint32 {
	return writer.numbers[hashValue(value)]
}

// addValue returns the index of value, and adds it if it is absent.
func (writer *dictionaryWriter) addValue(value []byte) uint32 {
	hash := hashValue(value)
	if number := writer.numbers[hash]; number != 0 {
		return number - 1
	}
	if writer.numbers == nil {
		writer.numbers = map[valueHash]uint32{}
	}
	index := writer.appendValue(value)
	writer.numbers[hash] = index + 1
	return index
}

// appendValue returns the index of a value that is known to be absent. findNumber and addValue will not find it.
func (writer *dictionaryWriter) appendValue(value []byte) uint32 {
	writer.valueCount++
	writer.totalBytes += len(value) + valueOverheadBytes
	if writer.kind == resourceDictionary {
		writer.resources.addValue(value)
	} else {
		writer.data = codec.AppendBytes(writer.data, value)
	}
	if len(writer.data) >= dictionaryPageBytes || writer.resources.decodedBytes >= resourcePageBytes {
		writer.finishPage()
	}
	return writer.valueCount - 1
}

func (writer *dictionaryWriter) finishPage() {
	if writer.valueCount == writer.firstIndex {
		return
	}
	page := dictionaryPage{firstIndex: writer.firstIndex, lastIndex: writer.valueCount - 1}
	if writer.kind == resourceDictionary {
		page.stored = writer.resources.finishPage()
	} else { // S2 makes lookups faster.
		page.stored = codec.AppendSection([]byte{formatVersion}, writer.data, codec.CompressionS2)
	}
	writer.storedBytes += len(page.stored)
	writer.pages, writer.data, writer.firstIndex = append(writer.pages, page), writer.data[:0], writer.valueCount
}

func (writer *dictionaryWriter) writePages(table *sortedtable.Writer) {
	writer.finishPage()
	for _, page := range writer.pages {
		key := binary.BigEndian.AppendUint32(appendDictionaryKey(nil, writer.kind, page.lastIndex), page.firstIndex)
		table.Add(key, page.stored)
	}
}
