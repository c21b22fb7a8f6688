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

// computeMachineID returns --machine-id or its default. That includes the zone, because a machine is in one zone, and
// virtual machines that are resumed from one memory snapshot have the same bootID.
func (config *Config) computeMachineID(bootID string) string {
	if config.MachineID != "" || bootID == "" {
		return config.MachineID
	}
	return bootID + "/" + config.Zone
}
