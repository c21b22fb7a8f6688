//go:build !failpoints

package failpoint

import "time"

// IsTestBuild reports whether this build has the tag "failpoints".
const IsTestBuild = false

func loadDefects() {}

// HasDefect is false in this build.
func HasDefect(Defect) bool { return false }

// GetClockOffset is 0 in this build.
func GetClockOffset() time.Duration { return 0 }
