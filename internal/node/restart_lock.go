package node

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"time"

	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	restartLockInterval = 500 * time.Millisecond
	// unreadableLockTimeout exceeds an election. After it, queries fail whether or not this node runs.
	unreadableLockTimeout = 30 * time.Second
)

// delayCancellation returns a context that ends once ctx has, and waitForRestartLock has returned.
func (process *process) delayCancellation(ctx context.Context) (context.Context, context.CancelFunc) {
	delayed, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() {
		defer cancel()
		if queries := process.queries.Load(); queries != nil && (process.config.hasRole(state.RoleWorker) || process.config.hasRole(state.RoleMeta)) {
			process.waitForRestartLock(delayed, queries)
		}
	})
	return delayed, func() { stop(); cancel() }
}

// waitForRestartLock returns when this node may stop, after --restart-lock-timeout, or on SIGINT. All roles run meanwhile.
func (process *process) waitForRestartLock(ctx context.Context, queries *query.Service) {
	// A second SIGTERM has no effect, because a supervisor may repeat it.
	interrupts := make(chan os.Signal, 1)
	signal.Notify(interrupts, os.Interrupt)
	defer signal.Stop(interrupts)
	startTime, loggedReason := time.Now(), ""
	for readTime := startTime; process.config.RestartLockTimeout > 0 && ctx.Err() == nil; time.Sleep(restartLockInterval) {
		err := queries.AcquireRestartLock()
		if err == nil {
			return
		}
		if !errors.Is(err, query.ErrRestartLockUnreadable) {
			readTime = time.Now()
		}
		if len(interrupts) > 0 || time.Since(startTime) >= process.config.RestartLockTimeout || time.Since(readTime) >= unreadableLockTimeout {
			process.logger.Warn("stopping without the restart lock", "reason", err)
			return
		}
		if err.Error() != loggedReason {
			loggedReason = err.Error()
			process.logger.Info("waiting for the restart lock before stopping", "reason", err)
		}
	}
}
