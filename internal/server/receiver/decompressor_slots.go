package receiver

import "runtime"

// decompressorSlots allows one decompression per core. It bounds the state that the budget does not
// count, such as a zstd window. The input is already in memory, so a slow client cannot hold a slot.
var decompressorSlots = make(chan struct{}, runtime.GOMAXPROCS(0))

func acquireDecompressorSlot() (releaseSlot func()) {
	decompressorSlots <- struct{}{}
	return func() { <-decompressorSlots }
}
