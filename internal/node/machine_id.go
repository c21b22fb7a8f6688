package node

import (
	"bytes"
	"os"
)

// readBootID returns the ID that Linux draws at each boot, which all its containers share, or "" on another system.
// /etc/machine-id belongs to a container's image.
func readBootID() string {
	contents, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(bytes.TrimSpace(contents))
}
