package match

import (
	"slices"

	"github.com/spanfold/spanfold/internal/otlp"
)

const attributeBucketCount = 128

// attributeTable is a chained hash table over the encoded attributes of one span
// or resource. Building it compares no keys, so it has no unpredictable branch.
type attributeTable struct {
	attributes [][]byte
	// heads and next hold 1 + an index in attributes, or 0. Chains are in wire order.
	heads [attributeBucketCount]int32
	next  []int32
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
	truncateBuffer(&t.next)
	t.attributes, t.next = attributes, slices.Grow(t.next, len(attributes))[:len(attributes)]
	for index := len(attributes) - 1; index >= 0; index-- {
		key, _ := otlp.SplitAttribute(attributes[index])
		head := &t.heads[hashAttributeKey(key)]
		t.next[index], *head = *head, int32(index+1)
	}
}

// findValue returns the AnyValue of the first attribute with the field's key, or nil.
func (t *attributeTable) findValue(field *fieldDefinition) []byte {
	for ordinal := t.heads[field.keyHash]; ordinal != 0; ordinal = t.next[ordinal-1] {
		if key, anyValue := otlp.SplitAttribute(t.attributes[ordinal-1]); string(key) == field.key {
			return anyValue
		}
	}
	return nil
}
