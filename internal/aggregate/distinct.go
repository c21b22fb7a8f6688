package aggregate

import (
	"bytes"
	"fmt"

	"github.com/spanfold/spanfold/internal/base/codec"
)

// appendDistinctSet sorts members, whose payloads are entry indexes of set, and encodes their keys.
func appendDistinctSet(dst []byte, sorter *radixSorter, set *keySet, members []sortEntry) []byte {
	set.sortByKey(sorter, members, 0)
	for _, member := range members {
		dst = codec.AppendBytes(dst, set.getKey(&set.entries[member.payload]))
	}
	return dst
}

// countDistinctTexts returns the size of an encoded set.
func countDistinctTexts(body []byte, spanCount uint64) (uint64, error) {
	var previous []byte
	var counter distinctCounter
	textCount := uint64(0)
	for decoder := codec.NewDecoder(body); decoder.HasMore(); textCount++ {
		text := decoder.ReadBytes()
		if decoder.Err() != nil {
			return 0, decoder.Err()
		}
		if textCount > 0 && bytes.Compare(previous, text) >= 0 {
			return 0, fmt.Errorf("distinct set is not in ascending order at index %d", textCount)
		}
		previous = text
		counter.addText(text)
	}
	if textCount == 0 || textCount > spanCount {
		return 0, fmt.Errorf("distinct set has %d texts, expected 1 to the span count %d", textCount, spanCount)
	}
	return counter.textCount, nil
}

// distinctMerger computes unions. It removes duplicates by hashing, so it sorts each text once
// however many inputs hold it.
type distinctMerger struct {
	union   keySet
	members []sortEntry
	sorter  radixSorter
}

func (merger *distinctMerger) appendMerged(dst []byte, bodies [][]byte) ([]byte, error) {
	merger.union.reset(2 * len(bodies))
	merger.members = merger.members[:0]
	for _, body := range bodies {
		decoder := codec.NewDecoder(body)
		for hasMore := true; hasMore; hasMore = decoder.HasMore() { // A set has at least one text.
			text := decoder.ReadBytes()
			var stored storedKey
			stored.setKey(0, text)
			if index, isInserted := merger.union.insertEntry(&stored, stored.computeTag(), text); isInserted {
				pushElement(&merger.members, sortEntry{payload: uint64(index)})
			}
		}
		if decoder.Err() != nil {
			return nil, decoder.Err()
		}
	}
	return appendDistinctSet(dst, &merger.sorter, &merger.union, merger.members), nil
}
