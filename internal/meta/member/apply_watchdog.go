package member

import (
	"context"
	"time"
)

// maxApplyStallChecks is the number of checks, one second apart, for which etcd may apply no committed entry. It counts
// checks, so that a pause of the process is no stall.
const maxApplyStallChecks = 60

// applyStall counts the consecutive checks at which committed entries have waited behind one applied index.
type applyStall struct {
	appliedIndex uint64
	checkCount   int
}

// observeIndexes reports whether the stall has reached maxApplyStallChecks. A defragmentation blocks the applier for a
// time that grows with the database, so it is no stall.
func (stall *applyStall) observeIndexes(appliedIndex, committedIndex uint64, isDefragmenting bool) bool {
	if stall.checkCount++; appliedIndex != stall.appliedIndex || committedIndex <= appliedIndex || isDefragmenting {
		*stall = applyStall{appliedIndex: appliedIndex}
	}
	return stall.checkCount >= maxApplyStallChecks
}

// restartAfterApplyStall restarts the process if etcd applies nothing. Such a member still votes, so the others do not
// replace it, and it holds locks that an orderly stop needs. See journal/bug-etcd-commit-deadlock.md.
func (member *Member) restartAfterApplyStall(ctx context.Context, running *server) {
	var stall applyStall
	for ; ctx.Err() == nil && member.options.RestartProcess != nil; sleepUnlessDone(ctx, time.Second) {
		appliedIndex, committedIndex := running.Server.AppliedIndex(), running.Server.CommittedIndex()
		if stall.observeIndexes(appliedIndex, committedIndex, running.isDefragmenting.Load()) {
			logger := member.options.Logger
			logger.Error("restarting the process, because etcd applies no entries",
				"applied_index", appliedIndex, "committed_index", committedIndex, "seconds", stall.checkCount)
			logger.Error("could not restart the process", "error", member.options.RestartProcess())
			stall = applyStall{}
		}
	}
}
