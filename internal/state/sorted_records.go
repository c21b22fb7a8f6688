package state

import (
	"cmp"
	"slices"
)

func compareStreams(left, right *Stream) int { return cmp.Compare(left.ID, right.ID) }

func compareObjects(left, right *Object) int { return cmp.Compare(left.Name, right.Name) }

func compareOutputs(left, right *Output) int {
	if left.Revision != right.Revision {
		return cmp.Compare(left.Revision, right.Revision)
	}
	return cmp.Compare(left.Name, right.Name)
}

// updateSorted returns the records of the decoder's group in the order of compare. previous holds those of the previous
// snapshot in that order. It copies the pointers to the unchanged records, and reads only O(log n) of them per change.
func updateSorted[Record any](decoder *groupDecoder, previous []*Record, compare func(left, right *Record) int) []*Record {
	removed, added := decodeCached[Record](decoder, decoder.removed), decodeCached[Record](decoder, decoder.added)
	if decoder.err != nil || len(decoder.group) == 0 {
		return nil
	}
	slices.SortFunc(removed, compare)
	slices.SortFunc(added, compare)
	updated := make([]*Record, 0, len(decoder.group))
	copyBefore := func(record *Record) {
		count, _ := slices.BinarySearchFunc(previous, record, compare)
		updated, previous = append(updated, previous[:count]...), previous[count:]
	}
	for len(removed) > 0 || len(added) > 0 {
		if len(added) == 0 || len(removed) > 0 && compare(removed[0], added[0]) <= 0 {
			copyBefore(removed[0])
			previous, removed = previous[1:], removed[1:]
		} else {
			copyBefore(added[0])
			updated, added = append(updated, added[0]), added[1:]
		}
	}
	return append(updated, previous...)
}

// updateResultObjects is updateSorted for objects of which only one entry counts if several keys have their name.
func updateResultObjects(decoder *groupDecoder, previous []*Object) []*Object {
	if hadDuplicates := len(previous) != len(decoder.group)-len(decoder.added)+len(decoder.removed); !hadDuplicates {
		updated := updateSorted(decoder, previous, compareObjects)
		hasDuplicate := func(added *Object) bool {
			index, _ := slices.BinarySearchFunc(updated, added, compareObjects)
			return index+1 < len(updated) && updated[index+1].Name == added.Name
		}
		if decoder.err != nil || !slices.ContainsFunc(decodeCached[Object](decoder, decoder.added), hasDuplicate) {
			return updated
		}
	}
	return removeDuplicateObjects(decodeGroup[Object](decoder))
}
