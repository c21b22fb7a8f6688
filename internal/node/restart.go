package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"syscall"
	"time"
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

// restartAfterDelay returns cause only if ctx ends first, or the restart fails.
func restartAfterDelay(ctx context.Context, logger *slog.Logger, cause error) error {
	select {
	case <-ctx.Done():
		return cause
	case <-time.After(time.Second):
		logger.Error("restarting the process", "error", cause)
		return errors.Join(cause, restartProcess())
	}
}
