package decide

import (
	"math/bits"
	"sync"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/otlp"
)

const (
	initialSlotCount  = 256
	slotsPerCacheLine = 5
	// prefetchCount identities are prefetched at a time.
	prefetchCount = 128
)

// identity is 96 bits: a span's hash within its trace, mixed with the trace's hash. With 64 bits,
// two of a window's 120M spans would collide about once in 2,500 windows.
//
// It is no array, because the compiler would not keep that in registers.
type identity struct{ high, middle, low uint32 }

func (key identity) getLeadingBits() uint64 { return uint64(key.high)<<32 | uint64(key.middle) }

// addErrorStatus returns the identity that a span has as an error, given the one that it has as a healthy span.
func (key identity) addErrorStatus() identity {
	mixed := otlp.ComputeIdentity(key.getLeadingBits(), true)
	return identity{uint32(mixed >> 32), uint32(mixed), key.low}
}

// identitySet is an open-addressing set without pointers. The zero identity marks an empty slot.
type identitySet struct {
	slots []identity
	count int
	// expectedCount is the size of the previous window, or 0.
	expectedCount int
	// prefetchSink keeps the compiler from removing the loads of prefetchSlots.
	prefetchSink uint32
	// replayMutex serializes the goroutines of a replay.
	replayMutex sync.Mutex
}

// countSlots returns the slot count for a set that will have about identityCount elements.
func countSlots(identityCount int) int { return identityCount / 5 * 7 }

// findFirstSlot keeps the slots in hash order, so resizing writes them almost sequentially.
func (set *identitySet) findFirstSlot(key identity) uint64 {
	index, _ := bits.Mul64(key.getLeadingBits(), uint64(len(set.slots)))
	return index
}

// prefetchSlots loads the slots of keys into the CPU cache. The loads are independent, so their cache misses overlap.
func (set *identitySet) prefetchSlots(keys []identity) {
	if len(set.slots) == 0 {
		return
	}
	var sink uint32
	for _, key := range keys {
		index := set.findFirstSlot(key)
		sink += set.slots[index].high + set.slots[min(index+slotsPerCacheLine, uint64(len(set.slots)-1))].low
	}
	set.prefetchSink = sink
}

// insert adds key, and reports whether it was absent.
func (set *identitySet) insert(key identity) bool {
	if set.count >= len(set.slots)/5*4 {
		set.resize(set.selectSlotCount())
	}
	if key == (identity{}) {
		key.low = 1
	}
	slots := set.slots
	for index := set.findFirstSlot(key); ; {
		// Each comparison is one branch.
		slot := &slots[index]
		if slot.high|slot.middle|slot.low == 0 {
			*slot = key
			set.count++
			return true
		}
		if (slot.high^key.high)|(slot.middle^key.middle)|(slot.low^key.low) == 0 {
			return false
		}
		if index++; index == uint64(len(slots)) {
			index = 0
		}
	}
}

// contains reports whether insert has added key. It is false for the zero identity.
func (set *identitySet) contains(key identity) bool {
	if set.count == 0 {
		return false
	}
	index := set.findFirstSlot(key)
	for ; set.slots[index] != (identity{}); index = (index + 1) % uint64(len(set.slots)) {
		if set.slots[index] == key {
			return true
		}
	}
	return false
}

// selectSlotCount doubles the set, but goes straight to the expected size once the window is clearly
// a busy one. That takes 17 bytes per span, against 15 to 30 with doubling.
func (set *identitySet) selectSlotCount() int {
	if set.count < set.expectedCount && set.count >= set.expectedCount/16 {
		return max(countSlots(set.expectedCount), 2*len(set.slots), initialSlotCount)
	}
	return max(2*len(set.slots), initialSlotCount)
}

func (set *identitySet) resize(slotCount int) {
	previous := set.slots
	set.slots, set.count = platform.MakeHugeSlice[identity](slotCount, slotCount), 0
	for _, key := range previous {
		if key != (identity{}) {
			set.insert(key)
		}
	}
}
