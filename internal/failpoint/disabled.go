//go:build !failpoints

package failpoint

import "time"

// IsCompiledIn reports whether this build has failpoints.
const IsCompiledIn = false

// Configure does nothing in this build.
func Configure(string) {}

// Reach does nothing in this build.
func Reach(Point) {}

// HasDefect is false in this build.
func HasDefect(Defect) bool { return false }

// GetClockOffset is 0 in this build.
func GetClockOffset() time.Duration { return 0 }
