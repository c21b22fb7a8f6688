package receiver

import "golang.org/x/sys/unix"

// dropHandshakes makes a listening socket ignore SYN segments. Their clients retransmit them after a second, and are
// then refused. A Multipath TCP socket does not support the filter.
func dropHandshakes(descriptor uintptr) {
	const flagsOffset, synFlag = 13, 0x02 // The input of the filter begins with the TCP header.
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flagsOffset},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: synFlag, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: ^uint32(0)},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	// Without the filter, the close resets only a connection that arrives after the last check of the accept queue.
	_ = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program)
}
