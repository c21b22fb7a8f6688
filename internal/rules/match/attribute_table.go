package match

import (
	"slices"

	"github.com/spanfold/spanfold/internal/otlp"
)

const attributeBucketCount = 128

// attributeTable is a chained hash table over the encoded attributes of one span
// or resource. Building it compares no keys, so it has no unpredictable branch.
type attributeTable struct {
	// heads and attributeEntry.next hold 1 + an index in entries, or 0. Chains are in wire order.
	heads   [attributeBucketCount]int32
	entries []attributeEntry
}

type attributeEntry struct {
	key, anyValue []byte
	next          int32
}

// hashAttributeKey is weak but cheap; a collision costs one key comparison.
func hashAttributeKey(key []byte) uint8 {
	if len(key) == 0 {
		return 0
	}
	return (uint8(len(key))*29 + key[len(key)-1]*7 + key[len(key)/2]) % attributeBucketCount
}

func (t *attributeTable) setAttributes(attributes [][]byte) {
	clear(t.heads[:])
	truncateBuffer(&t.entries)
	entries := slices.Grow(t.entries, len(attributes))[:len(attributes)]
	for index := len(attributes) - 1; index >= 0; index-- {
		key, anyValue := otlp.SplitAttribute(attributes[index])
		entry, head := &entries[index], &t.heads[hashAttributeKey(key)]
		entry.key, entry.anyValue, entry.next, *head = key, anyValue, *head, int32(index+1)
	}
	t.entries = entries
}

// findValue returns the AnyValue of the first attribute with the field's key, or nil.
func (t *attributeTable) findValue(field *fieldDefinition) []byte {
	for ordinal := t.heads[field.keyHash]; ordinal != 0; {
		entry := &t.entries[ordinal-1]
		if string(entry.key) == field.key {
			return entry.anyValue
		}
		ordinal = entry.next
	}
	return nil
}
