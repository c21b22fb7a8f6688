package node

import (
	"os"
	"syscall"
)

// restartProcess runs the node's command again under the same process ID. For the
// node's data this is a crash: no cleanup runs, and all files and locks are closed.
func restartProcess() error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(executable, os.Args, os.Environ())
}
