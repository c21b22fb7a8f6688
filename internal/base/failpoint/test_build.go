//go:build failpoints

package failpoint

import (
	"os"
	"path/filepath"
	"strings"
	"time"
)

// IsTestBuild reports whether this build has the tag "failpoints".
const IsTestBuild = true

var defects = map[Defect]bool{}

func loadDefects() {
	clear(defects)
	entries, _ := os.ReadDir(directory) // An absent directory enables nothing.
	for _, entry := range entries {
		defects[Defect(entry.Name())] = true
	}
}

// SetDefects replaces the defects of the simulated nodes in this process, none of which may be running.
func SetDefects(enabled ...Defect) {
	clear(defects)
	for _, defect := range enabled {
		defects[defect] = true
	}
}

// HasDefect reports whether defect is enabled.
func HasDefect(defect Defect) bool { return defects[defect] }

// GetClockOffset returns the current step of the wall clock.
func GetClockOffset() time.Duration {
	if directory == "" {
		return 0
	}
	text, _ := os.ReadFile(filepath.Join(directory, ClockOffsetFile)) // An absent file gives 0.
	offset, _ := time.ParseDuration(strings.TrimSpace(string(text)))
	return offset
}
