package task

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

// The loss of a zone ends or replaces two thirds of all streams at once, and etcd sends each commit to every worker. So
// a combiner joins those transactions of its collectors. See journal/zone-loss-at-scale.md.
const (
	// batchDelay exceeds the time in which one round of polls reaches a combiner's collectors.
	batchDelay = 200 * time.Millisecond
	// batchTimeout exceeds that of a commit, so that a slow metadata store does not get each transaction twice.
	batchTimeout          = 4 * time.Second
	maxQueuedTransactions = 1024
)

// ErrCombinerFailed is wrapped by the errors of the call in CommitThroughCombiner.
var ErrCombinerFailed = errors.New("the combiner has not confirmed the transaction")

// transaction holds the arguments of meta.Store.Commit.
type transaction struct {
	Conditions []meta.Condition `json:"conditions"`
	Writes     []meta.Write     `json:"writes"`
}

type queuedTransaction struct {
	transaction
	// deadline is the uptime at which the caller stops waiting.
	deadline time.Duration
	// finished is set after revision and err.
	finished platform.Event
	revision meta.Revision
	err      error
}

// batcher commits the transactions of several collectors as one.
type batcher struct {
	environment *state.Environment
	loop        *platform.Loop

	mutex sync.Mutex
	queue []*queuedTransaction
}

// StartBatcher makes a worker serve CommitBatched.
func StartBatcher(environment *state.Environment, loops *platform.LoopGroup) {
	server := &batcher{environment: environment}
	server.loop = loops.Start("batch transactions", platform.NoTimeout, server.commitQueue)
	transport.HandleJSON(environment.Network, transport.MethodCommitBatched, func(received transaction) (meta.Revision, error) {
		if loops.IsStopped() {
			return 0, errors.New("this worker is stopping")
		}
		return server.submitTransaction(received)
	})
}

func (server *batcher) submitTransaction(received transaction) (meta.Revision, error) {
	scheduler := server.environment.Scheduler
	queued := &queuedTransaction{transaction: received, deadline: scheduler.Uptime() + batchTimeout, finished: scheduler.NewEvent()}
	server.mutex.Lock()
	isFull := len(server.queue) >= maxQueuedTransactions
	if !isFull {
		server.queue = append(server.queue, queued)
	}
	server.mutex.Unlock()
	server.loop.Wake()
	if isFull || !queued.finished.Wait(batchTimeout) {
		return 0, fmt.Errorf("%d transactions are queued, or the commit has taken over %s", maxQueuedTransactions, batchTimeout)
	}
	return queued.revision, queued.err
}

func (server *batcher) commitQueue() error {
	scheduler := server.environment.Scheduler
	platform.Sleep(scheduler, batchDelay)
	server.mutex.Lock()
	queue := server.queue
	server.queue = nil
	server.mutex.Unlock()
	if len(queue) > 0 {
		server.commitBatch(queue)
	}
	return nil
}

// commitBatch halves batch until its transactions can be joined, and have no conflict.
func (server *batcher) commitBatch(batch []*queuedTransaction) {
	if server.environment.Scheduler.Uptime() >= batch[len(batch)-1].deadline {
		return // All callers have left.
	}
	revision, err := meta.Revision(0), meta.ErrConflict
	if joined, isValid := joinTransactions(batch); isValid {
		revision, err = server.environment.Meta.Commit(joined.Conditions, joined.Writes)
	}
	if errors.Is(err, meta.ErrConflict) && len(batch) > 1 {
		server.commitBatch(batch[:len(batch)/2])
		server.commitBatch(batch[len(batch)/2:])
		return
	}
	for _, queued := range batch {
		queued.revision, queued.err = revision, err
		queued.finished.Set()
	}
}

// joinTransactions returns one transaction that equals those of batch in order. None exists if one of them compares or
// writes a key that an earlier one writes, or if they exceed the store's limits.
func joinTransactions(batch []*queuedTransaction) (joined transaction, isValid bool) {
	isWritten := map[string]bool{}
	for _, queued := range batch {
		for _, condition := range queued.Conditions {
			if isWritten[condition.Key] {
				return joined, false
			}
			if !slices.Contains(joined.Conditions, condition) {
				joined.Conditions = append(joined.Conditions, condition)
			}
		}
		if slices.ContainsFunc(queued.Writes, func(write meta.Write) bool { return isWritten[write.Key] }) {
			return joined, false
		}
		for _, write := range queued.Writes {
			isWritten[write.Key], joined.Writes = true, append(joined.Writes, write)
		}
		if len(joined.Writes) > meta.MaxTransactionWrites || len(joined.Conditions) > meta.MaxTransactionConditions {
			return joined, false
		}
	}
	return joined, true
}

// CommitThroughCombiner sends a transaction once to this node's combiner, or commits directly if it has none. Other
// transactions may get the same revision. After any error, the transaction may have been applied, or be applied at any
// later time, as when a paused combiner resumes.
func CommitThroughCombiner(environment *state.Environment, conditions []meta.Condition, writes []meta.Write) (meta.Revision, error) {
	combiner := environment.View.Get().FindWorker(environment.View.GetCombiner())
	if combiner == nil {
		return environment.Meta.Commit(conditions, writes)
	}
	revision, err := transport.CallJSON[meta.Revision](
		environment.Network, combiner.FormatTarget(), transport.MethodCommitBatched, batchTimeout, transaction{conditions, writes})
	if err != nil {
		return 0, fmt.Errorf("%w: %w", ErrCombinerFailed, err)
	}
	return revision, nil
}

// CommitBatched repeats the transaction directly if the combiner fails. So conditions must never hold again once it is
// applied: a record's revision qualifies, and the absence of a key does not. After any error, also meta.ErrConflict, the
// transaction may have been applied.
func CommitBatched(environment *state.Environment, conditions []meta.Condition, writes []meta.Write) (meta.Revision, error) {
	revision, err := CommitThroughCombiner(environment, conditions, writes)
	if errors.Is(err, ErrCombinerFailed) {
		return environment.Meta.Commit(conditions, writes)
	}
	return revision, err
}
