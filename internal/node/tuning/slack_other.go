//go:build !linux

package tuning

import "time"

// SetTimerSlack does nothing, because only Linux has the setting.
func SetTimerSlack(time.Duration) error { return nil }
