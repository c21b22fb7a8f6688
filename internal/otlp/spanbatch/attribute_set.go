package spanbatch

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"math/rand/v2"
	"unsafe"

	"github.com/spanfold/spanfold/internal/otlp"
)

// Most attributes have from blockBytes to maxShortBytes. Four blocks, which may overlap, cover such an attribute, so it
// is hashed and compared without a branch on its length. Those branches are unpredictable
// (journal/attribute-lookup.md).
const (
	blockBytes    = 16
	maxShortBytes = 4 * blockBytes
)

// blockKeys are random, like hashSeed.
var blockKeys = func() (keys [8]uint64) {
	for index := range keys {
		keys[index] = rand.Uint64()
	}
	return keys
}()

// attributeSet maps the KeyValue bodies that AppendSpan has validated to their fields. It has no copy of a body:
// that is in the arena of Batch.values, around the value.
type attributeSet struct {
	// slots is an open-addressing table. Its length is a power of two, and exceeds 2*count.
	slots []attributeSlot
	count int
}

type attributeSlot struct {
	// The body is arena[start:start+length].
	hash, start, length uint32
	code                Code
	// column is 0 in an empty slot.
	column ColumnID
}

func isShortAttribute(attribute []byte) bool {
	return uint(len(attribute)-blockBytes) <= maxShortBytes-blockBytes
}

// loadBlock requires offset+blockBytes <= len(text). Bounds checks would double the instructions of its callers.
func loadBlock(text []byte, offset int) (low, high uint64) {
	block := (*[blockBytes]byte)(unsafe.Add(unsafe.Pointer(unsafe.SliceData(text)), offset))
	return binary.LittleEndian.Uint64(block[:8]), binary.LittleEndian.Uint64(block[8:])
}

func hashBlock(text []byte, offset, keyIndex int) uint64 {
	low, high := loadBlock(text, offset)
	high, low = bits.Mul64(low^blockKeys[keyIndex], high^blockKeys[keyIndex+1])
	return high ^ low
}

// hashAttributes stores the hash of each attribute.
func hashAttributes(hashes []uint32, attributes [][]byte) {
	for index, attribute := range attributes[:len(hashes)] {
		if !isShortAttribute(attribute) {
			hashes[index] = uint32(maphash.Bytes(hashSeed, attribute))
			continue
		}
		last := len(attribute) - blockBytes
		sum := hashBlock(attribute, 0, 0) + hashBlock(attribute, min(blockBytes, last), 2) +
			hashBlock(attribute, min(2*blockBytes, last), 4) + hashBlock(attribute, last, 6)
		hashes[index] = uint32((sum + uint64(last)) * 0x9e3779b97f4a7c15 >> 32)
	}
}

func diffBlocks(left, right []byte, offset int) uint64 {
	leftLow, leftHigh := loadBlock(left, offset)
	rightLow, rightHigh := loadBlock(right, offset)
	return leftLow ^ rightLow | (leftHigh ^ rightHigh)
}

// findSlot returns the slot of attribute, or the empty slot for it. It compares the bytes, and not only the hashes.
func (set *attributeSet) findSlot(attribute []byte, hash uint32, arena []byte) *attributeSlot {
	for position := hash; ; position++ {
		slot := &set.slots[position&uint32(len(set.slots)-1)]
		if slot.column == 0 {
			return slot
		}
		if slot.hash != hash || int(slot.length) != len(attribute) {
			continue
		}
		known, last := arena[slot.start:][:len(attribute)], len(attribute)-blockBytes
		if !isShortAttribute(attribute) {
			if bytes.Equal(attribute, known) {
				return slot
			}
		} else if diffBlocks(attribute, known, 0)|diffBlocks(attribute, known, min(blockBytes, last))|
			diffBlocks(attribute, known, min(2*blockBytes, last))|diffBlocks(attribute, known, last) == 0 {
			return slot
		}
	}
}

// reserveSlots makes room for addedCount further attributes.
func (set *attributeSet) reserveSlots(addedCount int) {
	for 2*(set.count+addedCount) >= len(set.slots) {
		previous := set.slots
		set.slots = make([]attributeSlot, max(2*len(previous), minSlotCount))
		mask := uint32(len(set.slots) - 1)
		for _, slot := range previous {
			if slot.column == 0 {
				continue
			}
			position := slot.hash
			for set.slots[position&mask].column != 0 {
				position++
			}
			set.slots[position&mask] = slot
		}
	}
}

func (set *attributeSet) reset() {
	set.slots, set.count = resetSlots(set.slots, set.count), 0
}

func (set *attributeSet) measureSize() int {
	return 2 * int(unsafe.Sizeof(attributeSlot{})) * set.count
}

// prefetchFields hashes attributes, and loads what their lookups and that of nameKey need into the CPU cache: a slot,
// and the text that it refers to. No branch depends on those loads, so their cache misses overlap.
func (batch *Batch) prefetchFields(attributes [][]byte, nameKey stringKey) {
	set, hashes := &batch.knownAttributes, batch.scratch.hashes[:len(attributes)]
	set.reserveSlots(len(attributes))
	hashAttributes(hashes, attributes)
	batch.values.prefetchEntries([]stringKey{nameKey})
	// The arena is not empty, because it has the span's resource.
	slots, arena, sum := set.slots, batch.values.arena, uint32(0)
	mask, lastOffset := uint32(len(slots)-1), uint32(len(arena)-1)
	for _, hash := range hashes {
		slot := &slots[hash&mask]
		sum += uint32(arena[min(slot.start, lastOffset)] + arena[min(slot.start+slot.length, lastOffset)])
	}
	batch.values.prefetchSink += sum
}

// addAttributeFields follows prefetchFields, and adds a field for each attribute. It validates the new ones, and
// reports false for a malformed one.
func (batch *Batch) addAttributeFields(attributes [][]byte) bool {
	set := &batch.knownAttributes
	for index, hash := range batch.scratch.hashes[:len(attributes)] {
		slot := set.findSlot(attributes[index], hash, batch.values.arena)
		if slot.column == 0 && !batch.addAttribute(slot, attributes[index], hash) {
			return false
		}
		batch.addField(slot.column, slot.code)
	}
	return true
}

// addAttribute fills an empty slot, unless attribute is malformed.
func (batch *Batch) addAttribute(slot *attributeSlot, attribute []byte, hash uint32) bool {
	if !otlp.IsValidAttribute(attribute) {
		return false
	}
	key, valueType, payload := otlp.SplitTypedAttribute(attribute)
	column, values := batch.AddColumn(Column{Key: key, Type: valueType}), &batch.values
	*slot = attributeSlot{hash: hash, start: uint32(len(values.arena)), length: uint32(len(attribute)), column: column}
	batch.knownAttributes.count++
	// The payload is usually the end of the attribute, so the two share their bytes.
	if len(payload) > 0 && &payload[len(payload)-1] == &attribute[len(attribute)-1] {
		attribute = attribute[:len(attribute)-len(payload)]
	}
	values.arena = append(values.arena, attribute...)
	slot.code = batch.addLiteral(column, payload)
	return true
}
