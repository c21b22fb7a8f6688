//go:build !linux

package receiver

// dropHandshakes does nothing, because only Linux has socket filters.
func dropHandshakes(uintptr) {}
