package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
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

// CheckRedundancy returns the reason why the loss of a meta node could stop the cluster or lose metadata,
// as far as this member knows. It does not block.
func (member *Member) CheckRedundancy() error {
	running, _ := member.getState()
	if problem := member.health.getProblem(); problem != "" || running == nil {
		return fmt.Errorf("the metadata member is not serving: %s", cmp.Or(problem, "it is starting"))
	}
	return checkVoters(member.roster.getEntries(), running.listVoters())
}

// checkVoters fails unless there are two voters or more, and they are exactly the nodes in entries.
// An address without a node ID has only been listed in --join, and never held metadata.
func checkVoters(entries rosterEntries, voters []string) error {
	if len(voters) < minVoterCount {
		return errors.New("the metadata is on one disk, and losing it loses acknowledged spans: " +
			"start a node with the meta role")
	}
	for _, address := range slices.Sorted(maps.Keys(entries)) {
		entry, isVoter := entries[address], slices.Contains(voters, address)
		if entry.IsRemoved && isVoter {
			return fmt.Errorf("the removed meta node %s at %s still counts toward the quorum", entry.NodeID, address)
		}
		if !entry.IsRemoved && !isVoter && entry.NodeID != "" {
			return fmt.Errorf("the meta node %s does not vote: start or remove it. Each write is still on two disks",
				entry.NodeID)
		}
	}
	return nil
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
