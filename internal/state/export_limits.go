package state

import (
	"fmt"
	"slices"
	"time"
)

const (
	// MaxExportLead is export.MaxLead.
	MaxExportLead = 50 * time.Minute
	// sealingAllowance exceeds the normal time from the end of a window's lateness and hold to its export.
	sealingAllowance = 270 * time.Second
)

// CheckExports reports whether windows seal in time for the exports kinds, whose --remote-write-max-age is maxAge.
func (settings Settings) CheckExports(kinds []Kind, maxAge time.Duration) error {
	sealingDelay, flag := settings.Window+settings.Lateness+settings.Hold+sealingAllowance, ""
	if slices.Contains(kinds, KindWritePartial) {
		flag = "--remote-write-partial"
	} else if slices.Contains(kinds, KindWriteCounters) {
		flag = "--remote-write-counters"
	}
	if flag != "" && sealingDelay > MaxExportLead {
		return fmt.Errorf("%s: --window=%s plus --lateness=%s exceeds %s, so Prometheus would refuse the sealed samples as too old",
			flag, settings.Window, settings.Lateness, MaxExportLead-settings.Hold-sealingAllowance)
	}
	if maxAge != 0 && maxAge < sealingDelay {
		return fmt.Errorf("--remote-write-max-age=%s: expected 0 or at least %s, so that a window has time to seal", maxAge, sealingDelay)
	}
	return nil
}

// AllowsCounters reports whether windows seal in time for KindWriteCounters.
func (settings Settings) AllowsCounters() bool {
	return settings.CheckExports([]Kind{KindWriteCounters}, 0) == nil
}
