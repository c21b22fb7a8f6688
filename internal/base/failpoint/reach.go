package failpoint

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// directory is the control directory. It is empty while failpoints are disabled.
var directory string

// Enable selects the control directory. It must be called before the node starts.
func Enable(dataDirectory string) {
	directory = dataDirectory + DirectorySuffix
	loadDefects()
}

// Reach kills or pauses the process if point is armed.
func Reach(point Point) {
	if directory == "" {
		return
	}
	path := filepath.Join(directory, string(point))
	action, err := os.ReadFile(path)
	for string(action) == StallAction {
		time.Sleep(time.Second)
		action, err = os.ReadFile(path)
	}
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
