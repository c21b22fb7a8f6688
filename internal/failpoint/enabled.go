//go:build failpoints

package failpoint

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// IsCompiledIn reports whether this build has failpoints.
const IsCompiledIn = true

var (
	directory string
	defects   = map[Defect]bool{}
)

// Configure selects the control directory. It must be called before the node starts.
func Configure(dataDirectory string) {
	directory = dataDirectory + DirectorySuffix
	clear(defects)
	entries, _ := os.ReadDir(directory) // An absent directory enables nothing.
	for _, entry := range entries {
		defects[Defect(entry.Name())] = true
	}
}

// Reach kills or pauses the process if point is armed.
func Reach(point Point) {
	if directory == "" {
		return
	}
	path := filepath.Join(directory, string(point))
	action, err := os.ReadFile(path)
	if err != nil || os.Remove(path) != nil {
		return
	}
	if string(action) == PauseAction {
		fmt.Fprintln(os.Stderr, "pausing at the failpoint", point)
		_ = syscall.Kill(os.Getpid(), syscall.SIGSTOP)
		time.Sleep(time.Second) // Another thread may receive the signal, so this one does not stop at once.
		return
	}
	fmt.Fprintln(os.Stderr, "crashing at the failpoint", point)
	_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
	select {}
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
