//go:build !linux

package platform

func adviseHugePages([]byte) {}
