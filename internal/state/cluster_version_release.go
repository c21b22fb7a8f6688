//go:build !nextversion

package state

// MaxClusterVersion is the newest version that this executable supports.
const MaxClusterVersion = FirstClusterVersion
