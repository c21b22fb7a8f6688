package traceblock

import (
	"iter"
	"math/bits"
	"slices"
)

// targetSet is an immutable set of row groups, resources or blocks. The zero value is empty.
type targetSet struct {
	isAll bool
	words []uint64 // The last one is not 0.
}

var allTargetSet = targetSet{isAll: true}

func newTargetSet(ascending []uint32) (set targetSet) {
	if len(ascending) > 0 {
		set.words = make([]uint64, ascending[len(ascending)-1]/64+1)
	}
	for _, target := range ascending {
		set.words[target/64] |= 1 << (target % 64)
	}
	return set
}

func (set targetSet) isEmpty() bool { return !set.isAll && len(set.words) == 0 }

func (set targetSet) contains(target uint32) bool {
	return set.isAll || int(target/64) < len(set.words) && set.words[target/64]>>(target%64)&1 != 0
}

func (set targetSet) intersect(other targetSet) targetSet {
	switch {
	case set.isAll:
		return other
	case other.isAll:
		return set
	}
	words := slices.Clone(set.words[:min(len(set.words), len(other.words))])
	for index := range words {
		words[index] &= other.words[index]
	}
	for len(words) > 0 && words[len(words)-1] == 0 {
		words = words[:len(words)-1]
	}
	return targetSet{words: words}
}

func (set targetSet) unite(other targetSet) targetSet {
	switch {
	case set.isAll || other.isEmpty():
		return set
	case other.isAll || set.isEmpty():
		return other
	case len(set.words) < len(other.words):
		set, other = other, set
	}
	words := slices.Clone(set.words)
	for index, word := range other.words {
		words[index] |= word
	}
	return targetSet{words: words}
}

// iterateTargets yields nothing if isAll is set.
func (set targetSet) iterateTargets() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for index, word := range set.words {
			for ; word != 0; word &= word - 1 {
				if !yield(uint32(64*index + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}
