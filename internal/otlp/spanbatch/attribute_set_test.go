package spanbatch

import (
	"bytes"
	"slices"
	"testing"
)

func TestEqualHashesDoNotMakeAttributesEqual(t *testing.T) {
	const hash = 7
	for length := 1; length <= 2*maxShortBytes; length++ {
		var set attributeSet
		set.reserveSlots(1)
		known := bytes.Repeat([]byte{'a'}, length)
		knownSlot := set.findSlot(known, hash, nil)
		*knownSlot = attributeSlot{hash: hash, length: uint32(length), column: FixedColumnCount}
		if set.findSlot(bytes.Clone(known), hash, known) != knownSlot || set.findSlot(known[1:], hash, known) == knownSlot {
			t.Fatalf("length=%d: an equal attribute is not found, or a shorter one is", length)
		}
		for index := range known {
			other := bytes.Clone(known)
			if other[index]++; set.findSlot(other, hash, known) == knownSlot {
				t.Fatalf("length=%d: an attribute that differs at index %d is found", length, index)
			}
		}
	}
}

func TestEveryByteOfAttributeAffectsItsHash(t *testing.T) {
	for length := 1; length <= 2*maxShortBytes; length++ {
		// Two changes of each byte, so that one chance collision does not fail the test.
		attributes, hashes := [][]byte{make([]byte, length), make([]byte, length), make([]byte, length)}, make([]uint32, 3)
		for index := range length {
			attributes[1][index], attributes[2][index] = 1, 2
			if hashAttributes(hashes, attributes); slices.Min(hashes) == slices.Max(hashes) {
				t.Fatalf("length=%d: the byte at index %d does not affect the hash", length, index)
			}
			attributes[1][index], attributes[2][index] = 0, 0
		}
	}
}
