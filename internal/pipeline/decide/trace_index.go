package decide

import (
	"hash/maphash"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/otlp"
)

// traceIndexSeed affects only the order of slots, on which no behavior depends.
var traceIndexSeed = maphash.MakeSeed()

// traceIndex maps trace IDs to indexes in memory.traces, by linear probing. Unlike a Go map, it can be prefetched.
type traceIndex struct {
	slots []traceSlot
	count int
	// prefetchSink keeps the compiler from removing the loads of prefetchSlots.
	prefetchSink uint32
}

// traceSlot holds a trace's index plus 1, or 0 if it is empty.
type traceSlot struct{ hash, indexPlusOne uint32 }

func hashTraceID(id otlp.TraceID) uint32 { return uint32(maphash.Comparable(traceIndexSeed, id)) }

func (table *traceIndex) findFirstSlot(hash uint32) int {
	return int(uint64(hash) * uint64(len(table.slots)) >> 32)
}

func (table *traceIndex) findNextSlot(slotIndex int) int {
	if slotIndex++; slotIndex == len(table.slots) {
		return 0
	}
	return slotIndex
}

// prefetchSlots loads the slots of hashes into the CPU cache.
func (table *traceIndex) prefetchSlots(hashes []uint32) {
	if len(table.slots) == 0 {
		return
	}
	var sink uint32
	for _, hash := range hashes {
		sink += table.slots[table.findFirstSlot(hash)].hash
	}
	table.prefetchSink = sink
}

// findTrace returns the index of id in traces.
func (table *traceIndex) findTrace(id otlp.TraceID, traces []traceState) (index uint32, exists bool) {
	if table.count == 0 {
		return 0, false
	}
	hash := hashTraceID(id)
	for slotIndex := table.findFirstSlot(hash); ; slotIndex = table.findNextSlot(slotIndex) {
		slot := table.slots[slotIndex]
		if slot.indexPlusOne == 0 || slot.hash == hash && traces[slot.indexPlusOne-1].id == id {
			return slot.indexPlusOne - 1, slot.indexPlusOne != 0
		}
	}
}

// addTrace adds an id that is absent.
func (table *traceIndex) addTrace(id otlp.TraceID, index uint32) {
	if table.count >= len(table.slots)/4*3 {
		table.resize(max(2*len(table.slots), initialSlotCount))
	}
	table.insertSlot(traceSlot{hash: hashTraceID(id), indexPlusOne: index + 1})
	table.count++
}

func (table *traceIndex) insertSlot(slot traceSlot) {
	slotIndex := table.findFirstSlot(slot.hash)
	for table.slots[slotIndex].indexPlusOne != 0 {
		slotIndex = table.findNextSlot(slotIndex)
	}
	table.slots[slotIndex] = slot
}

func (table *traceIndex) resize(slotCount int) {
	previous := table.slots
	table.slots = platform.MakeHugeSlice[traceSlot](slotCount, slotCount)
	for _, slot := range previous {
		if slot.indexPlusOne != 0 {
			table.insertSlot(slot)
		}
	}
}

// deleteTrace removes an id that is present with index, and reinserts the rest of its probe sequence.
func (table *traceIndex) deleteTrace(id otlp.TraceID, index uint32) {
	slotIndex := table.findFirstSlot(hashTraceID(id))
	for table.slots[slotIndex].indexPlusOne != index+1 {
		slotIndex = table.findNextSlot(slotIndex)
	}
	table.slots[slotIndex] = traceSlot{}
	table.count--
	for slotIndex = table.findNextSlot(slotIndex); table.slots[slotIndex].indexPlusOne != 0; slotIndex = table.findNextSlot(slotIndex) {
		slot := table.slots[slotIndex]
		table.slots[slotIndex] = traceSlot{}
		table.insertSlot(slot)
	}
}
