package traceblock

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/spanfold/spanfold/internal/base/postings"
	"github.com/spanfold/spanfold/internal/otlp"
)

// A posting holds, from its high bits: the low 24 bits of a term, the number of a key, rangeFlag and a target.
const (
	targetBits, keyNumberBits = 28, 12
	// rangeFlag marks the first of consecutive targets. The next posting has the last one.
	rangeFlag = 1 << (targetBits - 1)
	// allTargets is the target of a posting that applies to all of them.
	allTargets  = rangeFlag - 1
	maxKeyCount = 1<<keyNumberBits - 1

	// maxPostingCount bounds the memory of a postingBuffer to about 128 MiB.
	maxPostingCount = 16 << 20
	// The presence term of a key with more than maxPresenceCount ranges of targets applies to all, so it needs no more postings.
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
	// The targets [firstTarget, nextTarget) have the presence term, and no posting yet. presenceCount ranges precede them.
	firstTarget, nextTarget, presenceCount uint32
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

// addRange adds the postings of the targets [first, end), and returns their number.
func (buffer *postingBuffer) addRange(term uint32, keyNumber uint64, first, end uint32) (postingCount int) {
	if first+1 < end {
		buffer.addPosting(term, keyNumber, first|rangeFlag)
		postingCount++
	}
	buffer.addPosting(term, keyNumber, end-1)
	return postingCount + 1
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
	if key.nextTarget < buffer.target || key.number == 0 {
		buffer.beginPresence(key)
	}
	key.nextTarget = buffer.target + 1
}

func (buffer *postingBuffer) beginPresence(key *indexedKey) {
	if key.number != 0 {
		buffer.finishPresence(key)
		key.firstTarget = buffer.target
	} else if key.nextTarget <= buffer.target {
		buffer.addPosting(key.hash.getPresenceTerm(), 0, buffer.target)
		buffer.addOmission(key, buffer.target)
	}
}

func (buffer *postingBuffer) finishPresence(key *indexedKey) {
	if key.firstTarget == key.nextTarget || key.presenceCount > maxPresenceCount {
		return
	}
	if key.presenceCount++; key.presenceCount > maxPresenceCount {
		buffer.addPosting(key.hash.getPresenceTerm(), 0, allTargets)
	} else {
		buffer.addRange(key.hash.getPresenceTerm(), 0, key.firstTarget, key.nextTarget)
	}
	key.firstTarget = key.nextTarget
}

func (buffer *postingBuffer) addOmission(key *indexedKey, target uint32) {
	buffer.omissionMask |= key.hash.getOmissionBit()
	buffer.addPosting(key.hash.getOmissionTerm(), 0, target)
}

// valueTerm is the term of one value of key. With the weight 0 it only says that the key is present.
type valueTerm struct {
	key          *indexedKey
	term, weight uint32
}

func (buffer *postingBuffer) addHash(key *indexedKey, value ValueHash) {
	buffer.addPresence(key)
	buffer.addValueRange(key, key.hash.computeValueTerm(value), buffer.target, buffer.target+1)
}

// addTerms adds terms to the current target.
func (buffer *postingBuffer) addTerms(terms []valueTerm) {
	for _, added := range terms {
		buffer.addPresence(added.key)
		buffer.addWeightedRange(added, buffer.target, buffer.target+1)
	}
}

// addWeightedRange adds a term, but not the presence of its key, to the targets [first, end).
func (buffer *postingBuffer) addWeightedRange(added valueTerm, first, end uint32) {
	if key, count := added.key, int(end-first); added.weight != 0 {
		key.valueCount, key.weightSum = key.valueCount+count, key.weightSum+count*int(added.weight)
		buffer.addValueRange(key, added.term, first, end)
	}
}

func (buffer *postingBuffer) addValueRange(key *indexedKey, term, first, end uint32) {
	if key.isOmitted {
		return
	}
	postingCount := buffer.addRange(term, key.number, first, end)
	key.cost += postingCount
	if buffer.postingCount += postingCount; buffer.postingCount > maxPostingCount {
		buffer.postingCount = buffer.omitKeys(maxPostingCount * 3 / 4)
	}
}

// appendValueTerms takes the results of otlp.DecodeValueParts. An array has the terms of its elements.
func appendValueTerms(terms []valueTerm, key *indexedKey, valueType otlp.ValueType, bits uint64, data []byte) []valueTerm {
	terms = append(terms, buildScalarTerm(key, valueType, bits, data))
	if valueType == otlp.ValueArray {
		for element := range otlp.IterateField(data, 1) {
			elementType, elementBits, elementData := otlp.DecodeValueParts(element)
			terms = append(terms, buildScalarTerm(key, elementType, elementBits, elementData))
		}
	}
	return terms
}

func buildScalarTerm(key *indexedKey, valueType otlp.ValueType, bits uint64, data []byte) valueTerm {
	hash, isScalar := hashScalar(valueType, bits, data)
	built := valueTerm{key: key, term: key.hash.computeValueTerm(hash), weight: 1}
	switch {
	case !isScalar:
		built.weight = 0
	case valueType == otlp.ValueFloat:
		built.weight = 16
	case valueType == otlp.ValueInt || len(data) >= longTextBytes:
		built.weight = 4
	}
	return built
}

// appendAttributeTerms appends the terms of a KeyValue message.
func (buffer *postingBuffer) appendAttributeTerms(terms []valueTerm, namespace Namespace, attribute []byte) []valueTerm {
	name, anyValue := otlp.SplitAttribute(attribute)
	valueType, bits, data := otlp.DecodeValueParts(anyValue)
	return appendValueTerms(terms, buffer.findKey(namespace, name), valueType, bits, data)
}

// appendFieldTerms appends the terms of the KeyValue messages in a repeated field of message.
func (buffer *postingBuffer) appendFieldTerms(terms []valueTerm, namespace Namespace, message []byte, fieldNumber int) []valueTerm {
	for attribute := range otlp.IterateField(message, fieldNumber) {
		terms = buffer.appendAttributeTerms(terms, namespace, attribute)
	}
	return terms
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

func compareTerms(left, right uint64) int {
	return cmp.Compare(left>>(targetBits+keyNumberBits), right>>(targetBits+keyNumberBits))
}

// sortBucket orders postings by term. It is stable, so the two postings of a range stay adjacent.
func (buffer *postingBuffer) sortBucket(bucket []uint64) {
	const firstBit, minRadixCount = targetBits + keyNumberBits, 48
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

// visitTerms passes each term of the sorted buckets to visit, with the number of its first key and its postings.
func (buffer *postingBuffer) visitTerms(visit func(term uint32, keyNumber uint64, termPostings []uint64)) {
	const firstBit = targetBits + keyNumberBits
	for index, bucket := range buffer.buckets {
		for start, end := 0, 0; start < len(bucket); start = end {
			first := bucket[start]
			for end++; end < len(bucket) && (bucket[end]^first)>>firstBit == 0; {
				end++
			}
			visit(uint32(index)<<24|uint32(first>>firstBit), first>>targetBits&maxKeyCount, bucket[start:end])
		}
	}
}

// listTargets overwrites targets with the distinct, ascending targets of one term. The result is empty if the term
// applies to all, or has more than maxCount.
func listTargets(targets []uint32, termPostings []uint64, maxCount int) []uint32 {
	targets, isAscending := targets[:0], true
	for position := 0; position < len(termPostings); position++ {
		first := uint32(termPostings[position] & allTargets)
		if termPostings[position]&rangeFlag != 0 {
			position++
		}
		last := uint32(termPostings[position] & allTargets)
		if len(targets) > 0 && first == targets[len(targets)-1] {
			first++
		}
		if last == allTargets || len(targets)+int(last+1-first) > maxCount {
			return targets[:0]
		}
		isAscending = isAscending && (len(targets) == 0 || first > targets[len(targets)-1])
		for target := first; target <= last; target++ {
			targets = append(targets, target)
		}
	}
	if !isAscending { // A range is added at its end, so those of equal terms may overlap.
		slices.Sort(targets)
		return slices.Compact(targets)
	}
	return targets
}

// sortPostings must follow the last target. It returns the layout of the index.
func (buffer *postingBuffer) sortPostings() postings.Layout {
	const firstBit = targetBits + keyNumberBits
	for _, key := range buffer.keys {
		buffer.finishPresence(key)
	}
	layout := postings.Layout{TargetCount: int(buffer.target), MaxListLength: max(int(buffer.target)/4, 1)}
	for _, bucket := range buffer.buckets {
		if !slices.IsSortedFunc(bucket, compareTerms) {
			buffer.sortBucket(bucket)
		}
		for position := range bucket {
			layout.TermCount += int(min((bucket[position]^bucket[max(position, 1)-1])>>firstBit, 1))
		}
		layout.TermCount += min(len(bucket), 1)
	}
	return layout
}

// writePages passes the pages of the index to addPage. It omits the values of keys until they fit into maxBytes.
func (buffer *postingBuffer) writePages(maxBytes int, addPage func(lastTerm uint32, page []byte)) {
	layout := buffer.sortPostings()
	bitCounts := make([]int, len(buffer.keys)+1)
	var targets []uint32
	buffer.visitTerms(func(_ uint32, keyNumber uint64, termPostings []uint64) {
		targets = listTargets(targets, termPostings, layout.MaxListLength)
		bitCounts[keyNumber] += layout.EstimateBits(cmp.Or(len(targets), layout.MaxListLength+1))
	})
	totalBits := 0
	for _, key := range buffer.keys {
		key.cost, totalBits = bitCounts[key.number], totalBits+bitCounts[key.number]
	}
	if buffer.omitKeys(8*maxBytes-bitCounts[0]) < totalBits {
		layout = buffer.sortPostings()
	}
	encoder := postings.Encoder{Layout: layout, PageBytes: indexPageBytes, AddPage: addPage}
	buffer.visitTerms(func(term uint32, _ uint64, termPostings []uint64) {
		targets = listTargets(targets, termPostings, layout.MaxListLength)
		encoder.AddTerm(term, targets)
	})
	encoder.FinishPage()
}
