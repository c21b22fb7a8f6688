package tuning

import (
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const slack = 4 * time.Millisecond

// SetTimerSlack lets the kernel delay this process's timers by up to slack. Go's monitor thread
// polls every 20 µs after each idle period, which was a quarter of a lightly loaded node's CPU time.
// Threads inherit the slack only when they are created, so the process executes itself again.
func SetTimerSlack() error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	isSet := func() bool {
		actual, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		return err == nil && actual == int(slack)
	}
	if isSet() || unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) != nil || !isSet() {
		return nil // A sandbox or a real-time policy may refuse the setting, which affects only cost.
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	return unix.Exec(executable, os.Args, os.Environ())
}
