package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

const problemLogInterval = 10 * time.Second

// health holds the reason why a member does not serve. It is safe for concurrent use.
type health struct {
	mutex sync.Mutex
	// problem is nil while the member serves.
	problem   error
	updatedAt time.Time
}

// setProblem must be called more often than problemLogInterval while problem is nil.
func (health *health) setProblem(problem error) {
	health.mutex.Lock()
	defer health.mutex.Unlock()
	health.problem, health.updatedAt = problem, time.Now()
}

// getProblem returns "" while the member serves.
func (health *health) getProblem() string {
	health.mutex.Lock()
	defer health.mutex.Unlock()
	if health.problem != nil {
		return health.problem.Error()
	}
	if age := time.Since(health.updatedAt); age > problemLogInterval {
		return fmt.Sprintf("a call to etcd has not returned for %s", age.Round(time.Second))
	}
	return ""
}

// logProblems reports a problem that has lasted for quorumTimeout, and repeats that until it ends.
// It runs in its own goroutine, so that a blocked call to etcd cannot suppress the report.
func (health *health) logProblems(ctx context.Context, logger *slog.Logger) {
	nextLogTime := time.Now().Add(quorumTimeout)
	for ; ctx.Err() == nil; sleepUnlessDone(ctx, time.Second) {
		if problem := health.getProblem(); problem == "" {
			nextLogTime = time.Now().Add(quorumTimeout)
		} else if time.Now().After(nextLogTime) {
			logger.Warn("the metadata member is not serving", "reason", problem)
			nextLogTime = time.Now().Add(problemLogInterval)
		}
	}
}

// newEtcdLogger returns a logger that handles only the failures after which etcd cannot
// continue. etcd logs normal stops and joins as errors, so the other levels are discarded.
func (member *Member) newEtcdLogger() *zap.Logger {
	hook := etcdFailureHook{&member.options}
	return zap.NewNop().WithOptions(zap.WithPanicHook(hook), zap.WithFatalHook(hook))
}

type etcdFailureHook struct{ options *Options }

// OnWrite does not return. Its panic wraps the cause, which etcd's own omits, so that startServer can classify it.
func (hook etcdFailureHook) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	failure := errors.New(entry.Message)
	for _, field := range fields {
		if cause, isError := field.Interface.(error); isError {
			failure = fmt.Errorf("%w: %w", failure, cause)
		}
	}
	hook.options.Logger.Error("etcd has failed", "error", failure)
	if isEnvironmentError(failure) && hook.options.RestartProcess != nil {
		hook.options.Logger.Error("restarting the process, because etcd cannot continue after a failed system call")
		time.Sleep(time.Second) // It bounds the rate of restarts if the failure persists.
		failure = errors.Join(failure, hook.options.RestartProcess())
	}
	if entry.Level == zapcore.FatalLevel { // etcd holds locks here, so its deferred calls could block.
		zapcore.WriteThenFatal.OnWrite(entry, fields)
	}
	panic(failure)
}
