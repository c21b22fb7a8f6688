//go:build nextversion

package state

// MaxClusterVersion exceeds the release's in this build, which stands for the next release in test/upgrade.
const MaxClusterVersion = FirstClusterVersion + 1
