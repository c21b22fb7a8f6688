package traceblock

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/spanfold/spanfold/internal/base/postings"
	"github.com/spanfold/spanfold/internal/otlp"
)

// A posting holds, from its high bits: the low 24 bits of a term, the number of a key, and a target.
const (
	targetBits, keyNumberBits = 28, 12
	// allTargets is the target of a posting that applies to all of them.
	allTargets  = 1<<targetBits - 1
	maxKeyCount = 1<<keyNumberBits - 1

	// maxPostingCount bounds the memory of a postingBuffer to about 128 MiB.
	maxPostingCount = 16 << 20
	// The presence term of a key with more than maxPresenceCount targets applies to all, so it needs no more postings.
	maxPresenceCount = 1 << 16
	// A string of longTextBytes is rarely searched for as a whole.
	longTextBytes = 64
)

// indexedKey is the state of one key in a postingBuffer.
type indexedKey struct {
	Key
	hash keyHash
	// number counts the keys from 1. Postings that are never omitted have the number 0.
	number uint64
	// isOmitted says that the index has only the key's presence and omission terms.
	isOmitted bool
	// nextTarget follows the last of the presenceCount targets that have the presence term.
	nextTarget, presenceCount uint32
	// cost is the number of the key's postings, or in writePages their bits.
	cost int
	// weightSum adds a weight for each of valueCount values. It is higher for those that are rarely searched for.
	weightSum, valueCount int
}

// computeOmissionScore is highest for the key whose values are omitted first.
func (key *indexedKey) computeOmissionScore() float64 {
	score := float64(key.cost) * float64(key.weightSum+1) / float64(key.valueCount+1)
	isIdentifier := bytes.EqualFold([]byte(key.Name[max(len(key.Name)-2, 0):]), []byte("id"))
	switch {
	case key.Key == keyResourceIndex:
		return score * 2
	case key.Namespace == namespaceIntrinsic || key.Key == KeyServiceName || isIdentifier:
		return score / 8
	}
	return score
}

// postingBuffer collects the terms of targets, which its user adds in ascending order.
type postingBuffer struct {
	target       uint32        // The current one.
	buckets      [256][]uint64 // By the high 8 bits of the term.
	postingCount int
	keys         []*indexedKey // By number minus 1.
	keysByHash   map[keyHash]*indexedKey
	// hasOtherKeys says that keys is incomplete.
	hasOtherKeys bool
	omissionMask uint64
	sorted       []uint64
}

func (buffer *postingBuffer) reset() {
	const maxRetainedPostingCount = 2 << 20
	buckets := buffer.buckets
	for index := range buckets {
		if buckets[index] = buckets[index][:0]; cap(buckets[index]) > maxRetainedPostingCount/len(buckets) {
			buckets[index] = nil
		}
	}
	*buffer = postingBuffer{buckets: buckets}
}

func (buffer *postingBuffer) addPosting(term uint32, keyNumber uint64, target uint32) {
	bucket := &buffer.buckets[term>>24]
	*bucket = append(*bucket, uint64(term)<<(targetBits+keyNumberBits)|keyNumber<<targetBits|uint64(target))
}

// findKey adds the key if it is new. The values of keys beyond maxKeyCount are omitted.
func (buffer *postingBuffer) findKey(namespace Namespace, name []byte) *indexedKey {
	hash := hashKey(namespace, name)
	if key := buffer.keysByHash[hash]; key != nil {
		return key
	}
	if len(buffer.keys) == maxKeyCount {
		buffer.hasOtherKeys = true
		return &indexedKey{hash: hash, isOmitted: true}
	}
	if buffer.keysByHash == nil {
		buffer.keysByHash = map[keyHash]*indexedKey{}
	}
	key := &indexedKey{Key: Key{namespace, string(name)}, hash: hash, number: uint64(len(buffer.keys) + 1)}
	buffer.keys, buffer.keysByHash[hash] = append(buffer.keys, key), key
	return key
}

func (buffer *postingBuffer) addPresence(key *indexedKey) {
	if key.nextTarget <= buffer.target {
		target := buffer.target
		if key.presenceCount++; key.presenceCount > maxPresenceCount {
			target = allTargets
		}
		key.nextTarget = target + 1
		if buffer.addPosting(key.hash.getPresenceTerm(), 0, target); key.number == 0 {
			buffer.addOmission(key, target)
		}
	}
}

func (buffer *postingBuffer) addOmission(key *indexedKey, target uint32) {
	buffer.omissionMask |= key.hash.getOmissionBit()
	buffer.addPosting(key.hash.getOmissionTerm(), 0, target)
}

func (buffer *postingBuffer) addHash(key *indexedKey, value ValueHash) {
	if buffer.addPresence(key); !key.isOmitted {
		buffer.addPosting(key.hash.computeValueTerm(value), key.number, buffer.target)
		key.cost++
		if buffer.postingCount++; buffer.postingCount > maxPostingCount {
			buffer.postingCount = buffer.omitKeys(maxPostingCount * 3 / 4)
		}
	}
}

// addValue takes the results of otlp.DecodeValueParts. An array has the terms of its elements.
func (buffer *postingBuffer) addValue(key *indexedKey, valueType otlp.ValueType, bits uint64, data []byte) {
	if buffer.addPresence(key); valueType != otlp.ValueArray {
		buffer.addScalar(key, valueType, bits, data)
		return
	}
	for element := range otlp.IterateField(data, 1) {
		elementType, elementBits, elementData := otlp.DecodeValueParts(element)
		buffer.addScalar(key, elementType, elementBits, elementData)
	}
}

func (buffer *postingBuffer) addScalar(key *indexedKey, valueType otlp.ValueType, bits uint64, data []byte) {
	hash, isScalar := hashScalar(valueType, bits, data)
	if !isScalar {
		return
	}
	buffer.addHash(key, hash)
	switch key.valueCount++; {
	case valueType == otlp.ValueFloat:
		key.weightSum += 16
	case valueType == otlp.ValueInt || len(data) >= longTextBytes:
		key.weightSum += 4
	default:
		key.weightSum++
	}
}

// addAttributes adds the KeyValue messages in a repeated field of message.
func (buffer *postingBuffer) addAttributes(namespace Namespace, message []byte, fieldNumber int) {
	for attribute := range otlp.IterateField(message, fieldNumber) {
		name, anyValue := otlp.SplitAttribute(attribute)
		valueType, bits, data := otlp.DecodeValueParts(anyValue)
		buffer.addValue(buffer.findKey(namespace, name), valueType, bits, data)
	}
}

// omitKeys removes the values of keys until the costs of the others add up to at most maxCost, and returns that sum.
func (buffer *postingBuffer) omitKeys(maxCost int) (totalCost int) {
	for _, key := range buffer.keys {
		totalCost += key.cost
	}
	if totalCost <= maxCost {
		return totalCost
	}
	var isOmitted [maxKeyCount + 1]bool
	for _, key := range slices.SortedStableFunc(slices.Values(buffer.keys), func(left, right *indexedKey) int {
		return cmp.Compare(right.computeOmissionScore(), left.computeOmissionScore())
	}) {
		if totalCost > maxCost && key.cost > 0 {
			totalCost, key.cost, key.isOmitted, isOmitted[key.number] = totalCost-key.cost, 0, true, true
			buffer.addOmission(key, allTargets)
		}
	}
	for index, bucket := range buffer.buckets {
		buffer.buckets[index] = slices.DeleteFunc(bucket, func(posting uint64) bool {
			return isOmitted[posting>>targetBits&maxKeyCount]
		})
	}
	return totalCost
}

// sortBucket orders postings by term. It is stable, so the targets of a term stay ascending.
func (buffer *postingBuffer) sortBucket(bucket []uint64) {
	const firstBit, minRadixCount = targetBits + keyNumberBits, 48
	compareTerms := func(left, right uint64) int { return cmp.Compare(left>>firstBit, right>>firstBit) }
	if len(bucket) < minRadixCount {
		slices.SortStableFunc(bucket, compareTerms)
		return
	}
	var offsets [3][256]uint32
	for _, posting := range bucket {
		offsets[0][byte(posting>>firstBit)]++
		offsets[1][byte(posting>>(firstBit+8))]++
		offsets[2][byte(posting>>(firstBit+16))]++
	}
	buffer.sorted = append(buffer.sorted[:0], bucket...)
	source, target := buffer.sorted, bucket
	for pass := range offsets {
		starts, start, shift := &offsets[pass], uint32(0), uint(firstBit+8*pass)&63
		for digit, count := range starts {
			starts[digit], start = start, start+count
		}
		for _, posting := range source {
			digit := byte(posting >> shift)
			target[starts[digit]] = posting
			starts[digit]++
		}
		source, target = target, source
	}
}

// visitTerms passes each term of the sorted buckets to visit, with the number of its first key and its distinct
// targets. Those are empty if the term applies to all.
func (buffer *postingBuffer) visitTerms(visit func(term uint32, keyNumber uint64, targets []uint32)) {
	const firstBit = targetBits + keyNumberBits
	var targets []uint32
	for index, bucket := range buffer.buckets {
		for position := 0; position < len(bucket); {
			first, appliesToAll := bucket[position], false
			for targets = targets[:0]; position < len(bucket) && (bucket[position]^first)>>firstBit == 0; position++ {
				target := uint32(bucket[position] & allTargets)
				if appliesToAll = appliesToAll || target == allTargets; len(targets) == 0 || targets[len(targets)-1] != target {
					targets = append(targets, target)
				}
			}
			if appliesToAll {
				targets = targets[:0]
			}
			visit(uint32(index)<<24|uint32(first>>firstBit), first>>targetBits&maxKeyCount, targets)
		}
	}
}

// sortPostings returns the layout of the index.
func (buffer *postingBuffer) sortPostings() postings.Layout {
	const firstBit = targetBits + keyNumberBits
	layout := postings.Layout{TargetCount: int(buffer.target), MaxListLength: max(int(buffer.target)/4, 1)}
	for _, bucket := range buffer.buckets {
		buffer.sortBucket(bucket)
		for position, posting := range bucket {
			if position == 0 || (posting^bucket[position-1])>>firstBit != 0 {
				layout.TermCount++
			}
		}
	}
	return layout
}

// writePages passes the pages of the index to addPage. It omits the values of keys until they fit into maxBytes.
func (buffer *postingBuffer) writePages(maxBytes int, addPage func(lastTerm uint32, page []byte)) {
	layout := buffer.sortPostings()
	bitCounts := make([]int, len(buffer.keys)+1)
	buffer.visitTerms(func(_ uint32, keyNumber uint64, targets []uint32) {
		bitCounts[keyNumber] += layout.EstimateBits(len(targets))
	})
	totalBits := 0
	for _, key := range buffer.keys {
		key.cost, totalBits = bitCounts[key.number], totalBits+bitCounts[key.number]
	}
	if buffer.omitKeys(8*maxBytes-bitCounts[0]) < totalBits {
		layout = buffer.sortPostings()
	}
	encoder := postings.Encoder{Layout: layout, PageBytes: indexPageBytes, AddPage: addPage}
	buffer.visitTerms(func(term uint32, _ uint64, targets []uint32) { encoder.AddTerm(term, targets) })
	encoder.FinishPage()
}
