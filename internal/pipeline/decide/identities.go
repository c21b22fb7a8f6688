package decide

import "math/bits"

const initialSlotCount = 256

// identity is 96 bits: a span's hash within its trace, mixed with the trace's hash. With 64 bits,
// two of a window's 120M spans would collide about once in 2,500 windows.
type identity [3]uint32

// identitySet is an open-addressing set without pointers. The zero identity marks an empty slot.
type identitySet struct {
	slots []identity
	count int
}

// insert adds key, and reports whether it was absent.
func (set *identitySet) insert(key identity) bool {
	if set.count >= len(set.slots)/5*4 {
		set.resize(max(2*len(set.slots), initialSlotCount))
	}
	if key == (identity{}) {
		key[2] = 1
	}
	// Slots are in hash order, so resizing writes them almost sequentially.
	index, _ := bits.Mul64(uint64(key[0])<<32|uint64(key[1]), uint64(len(set.slots)))
	for {
		switch slot := &set.slots[index]; *slot {
		case identity{}:
			*slot = key
			set.count++
			return true
		case key:
			return false
		}
		if index++; index == uint64(len(set.slots)) {
			index = 0
		}
	}
}

func (set *identitySet) resize(slotCount int) {
	previous := set.slots
	set.slots, set.count = make([]identity, slotCount), 0
	for _, key := range previous {
		if key != (identity{}) {
			set.insert(key)
		}
	}
}
