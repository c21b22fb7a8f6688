package tuning

import (
	"log/slog"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// SetMemoryLimit sets the runtime's soft memory limit to 90% of the container's or the machine's memory, unless
// GOMEMLIMIT is set. Garbage alone then cannot get the process killed, and a worker reports the limit to the coordinator.
func SetMemoryLimit(logger *slog.Logger) {
	provider := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)
	if _, err := memlimit.Set(memlimit.WithProvider(provider)); err != nil {
		logger.Warn("the memory limit is unknown, so set GOMEMLIMIT", "error", err)
	}
}
