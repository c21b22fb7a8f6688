package tuning

import (
	"log/slog"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// SetMemoryLimit returns the container's or the machine's memory, or 0 if that is unknown. Unless GOMEMLIMIT is set,
// it makes 90% of that the runtime's soft limit, so that garbage alone cannot get the process killed.
func SetMemoryLimit(logger *slog.Logger) int64 {
	memoryBytes, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	if err == nil {
		_, err = memlimit.Set(memlimit.WithProvider(memlimit.Limit(memoryBytes)))
	}
	if err != nil {
		logger.Warn("the memory limit is unknown, so set GOMEMLIMIT", "error", err)
	}
	return int64(memoryBytes)
}
