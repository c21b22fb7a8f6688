//go:build !linux

package tuning

// SetTimerSlack does nothing, because only Linux has the setting.
func SetTimerSlack() error { return nil }
