package decide

import (
	"runtime/metrics"
	"unsafe"
)

// MeasureRequiredMemory returns the process's live heap in bytes, plus what partitions may allocate at once.
func MeasureRequiredMemory(partitions []*Partition) int64 {
	liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(liveHeap)
	requiredBytes := int64(liveHeap[0].Value.Uint64())
	for _, partition := range partitions {
		if loaded := partition.memory.Load(); loaded != nil {
			requiredBytes += loaded.growthBytes.Load()
		}
	}
	return requiredBytes
}

// updateGrowthBytes saves the size of the largest array that replaces a full one. Both exist during the copy.
func (memory *memory) updateGrowthBytes() {
	maxBytes := memory.selectTraceCapacity() * int(unsafe.Sizeof(traceState{}))
	for _, identities := range memory.identities {
		maxBytes = max(maxBytes, identities.selectSlotCount()*int(unsafe.Sizeof(identity{})))
	}
	memory.growthBytes.Store(int64(maxBytes))
}
