package platform

// reservedStackBytes gives a goroutine a stack of 16 KiB, which holds a call with TLS.
const reservedStackBytes = 9 << 10

// Go grows the new goroutine's stack at once. The runtime would otherwise double it several times, and each time
// adjust every frame, which took 1 to 2% of a node's CPU time (journal/requests-and-rules.md).
func (systemScheduler) Go(function func()) {
	go func() {
		growStack(0)
		function()
	}()
}

// growStack needs a frame of reservedStackBytes. With an index of 0 it does not touch that memory.
//
//go:noinline
func growStack(index int) byte {
	if index == 0 {
		return 0
	}
	var frame [reservedStackBytes]byte
	frame[index] = 1
	return frame[index/2]
}
