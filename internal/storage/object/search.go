package object

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/spanfold/spanfold/internal/base/boundedcache"
	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

// A search sends keys to the holders of sorted tables, which probe the Bloom filters in their files. So the caller loads
// nothing, and only the holders' page cache grows with the tables. See journal/archive-search.md.
const (
	maxOutlineCacheBytes = 32 << 20
	// searchConcurrency tables of one call are read at once, which a disk needs while they are not in the page cache.
	searchConcurrency = 8
	// A filter and an index are about one tableBytesPerFilterByte-th of a table with small rows.
	tableBytesPerFilterByte = 16
	// maxSearchTimeoutBytes limits the timeout of a call to 35 s. A repeated call finds the bytes read so far in the page cache.
	maxSearchTimeoutBytes = 128 << 20
)

// outlineCache holds the outlines of the copies that were searched recently, by object name.
type outlineCache = boundedcache.Cache[string, *sortedtable.Outline]

// Row is a row of a table whose key has the index KeyIndex in a search.
type Row struct {
	KeyIndex int
	Value    []byte
}

// FindRows returns the rows with the given keys in tables, which are whole objects on workers. keys must be in strictly
// ascending order. The rows are in the order of the keys, and those of one key in the order of tables.
func (client *Client) FindRows(tables []*state.Object, keys [][]byte) (rows []Row, _ error) {
	if len(keys) == 0 {
		return nil, nil
	}
	encodedKeys := binary.AppendUvarint(nil, uint64(len(keys)))
	for _, key := range keys {
		encodedKeys = codec.AppendBytes(encodedKeys, key)
	}
	ranges := make([]Range, len(tables))
	for index, table := range tables {
		estimatedBytes := min(table.Size/tableBytesPerFilterByte+1, int64(len(keys))*chunkBytes)
		ranges[index] = Range{Object: table, Size: estimatedBytes, encodedKeys: encodedKeys}
	}
	results, err := client.ReadRanges(ranges)
	if err != nil {
		return nil, err
	}
	for index, encoded := range results {
		for decoder := codec.NewDecoder(encoded); decoder.HasMore(); {
			keyIndex, value := decoder.ReadUvarint(), decoder.ReadBytes()
			if decoder.Err() != nil || keyIndex >= uint64(len(keys)) {
				return nil, errors.Join(fmt.Errorf("object %s has an invalid row for key %d of %d", tables[index].Name, keyIndex, len(keys)), decoder.Err())
			}
			rows = append(rows, Row{KeyIndex: int(keyIndex), Value: value})
		}
	}
	slices.SortStableFunc(rows, func(left, right Row) int { return cmp.Compare(left.KeyIndex, right.KeyIndex) })
	return rows, nil
}

// searchCopies returns the encoded rows of each of ranges, which belong to one search, from the holder of call.
func (client *Client) searchCopies(cancellation *transport.Cancellation, call *rangeCall, ranges []Range) ([][]byte, error) {
	request := slices.Clone(ranges[0].encodedKeys)
	for _, selected := range ranges {
		request = binary.AppendVarint(codec.AppendBytes(request, []byte(selected.Object.Name)), selected.Object.Size)
	}
	response, err := client.callHolder(
		cancellation, call.holder, transport.MethodSearchObjects, (*Holder).handleSearch, min(call.totalSize, maxSearchTimeoutBytes), request)
	if err != nil {
		return nil, err
	}
	decoder, parts := codec.NewDecoder(response), make([][]byte, len(ranges))
	for index := range parts {
		parts[index] = append([]byte{}, decoder.ReadBytes()...) // Nil would mean that the range has not been read.
	}
	return parts, decoder.Err()
}

func decodeSearch(request []byte) (keys [][]byte, tables []*state.Object, _ error) {
	decoder := codec.NewDecoder(request)
	keys = make([][]byte, min(decoder.ReadUvarint(), uint64(len(request))))
	for index := range keys {
		if keys[index] = decoder.ReadBytes(); index > 0 && bytes.Compare(keys[index-1], keys[index]) >= 0 {
			return nil, nil, cmp.Or(decoder.Err(), fmt.Errorf("key %d of a search is not above its predecessor", index))
		}
	}
	for decoder.HasMore() {
		tables = append(tables, &state.Object{Name: string(decoder.ReadBytes()), Size: decoder.ReadVarint()})
	}
	return keys, tables, decoder.Err()
}

func (holder *Holder) handleSearch(request []byte) (response []byte, _ error) {
	keys, tables, err := decodeSearch(request)
	if err != nil {
		return nil, err
	}
	set, results := sortedtable.NewKeySet(keys), make([][]byte, len(tables))
	err = platform.RunParallel(holder.environment.Scheduler, len(tables), searchConcurrency, func(index int) (err error) {
		results[index], err = holder.searchCopy(tables[index], set)
		return err
	})
	for _, encoded := range results {
		response = codec.AppendBytes(response, encoded)
	}
	return response, err
}

// searchBuffers holds the buffers of searchCopy, so that a pass over a filter stays in the core's cache.
var searchBuffers = sync.Pool{New: func() any { return new(chunkBuffers) }}

// searchCopy returns the encoded rows of table whose keys are in set.
func (holder *Holder) searchCopy(table *state.Object, set *sortedtable.KeySet) (encoded []byte, err error) {
	buffers, _ := searchBuffers.Get().(*chunkBuffers)
	defer searchBuffers.Put(buffers)
	reader := copyReader{holder: holder, object: table, buffers: buffers, minChecksumCount: searchChecksumCount}
	defer func() { err = errors.Join(err, reader.closeFile()) }()
	outline, isCached := holder.outlines.Get(table.Name)
	if !isCached {
		if outline, err = sortedtable.ReadOutline(reader.readRange, table.Size); err != nil {
			return nil, err
		}
		holder.outlines.Put(table.Name, outline, len(table.Name)+outline.MemoryBytes())
	}
	err = outline.FindRows(reader.readRange, set, func(keyIndex int, value []byte) {
		encoded = codec.AppendBytes(binary.AppendUvarint(encoded, uint64(keyIndex)), value)
	})
	return encoded, err
}
