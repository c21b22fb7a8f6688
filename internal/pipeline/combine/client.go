package combine

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/base/steptime"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/transport"
	"github.com/spanfold/spanfold/internal/transport/hedge"
)

const (
	// A flush of over maxPartBytes per partition commits alone: its parts are large enough for a read and a dictionary
	// each, and would only concentrate memory and CPU time on one worker. So does one of over maxEncodedBytes.
	maxPartBytes    = 384 << 10
	maxEncodedBytes = 4 << 20
	// A combiner only copies the tuples of the rules across spans, so they have a limit of their own.
	maxTupleBytes = 4 << 20
	// A typical flush of 33,000 spans has 3 MB of records, and encodes to 1 MB.
	recordBytesPerEncodedByte = 3
	// maxResidualBytes bounds the memory of residuals that compress well.
	maxResidualBytes = 64 << 20

	// callTimeout detects a paused combiner, and commitTimeout one that runs but does not commit.
	callTimeout   = 2 * time.Second
	commitTimeout = 5 * time.Second
	// After a failure a member commits alone for minSuspension, unless it gets another combiner. Each further failure
	// without a success doubles that time.
	minSuspension = 30 * time.Second
	maxSuspension = 8 * time.Minute
)

// Client is the member's side. It is not safe for concurrent use.
type Client struct {
	// CombinerID is state.Poll.Combiner.
	CombinerID string

	environment *state.Environment
	objects     *object.Client
	// The flushes for the combiner failedID commit alone until the uptime retryTime.
	failedID  string
	retryTime time.Duration
	// suspension is the duration of the latest suspension, or 0 after a success.
	suspension time.Duration
	hedger     hedge.Hedger
}

// NewClient returns a client without a combiner.
func NewClient(environment *state.Environment, objects *object.Client) *Client {
	return &Client{environment: environment, objects: objects}
}

// findCombiner returns nil if there is no usable one.
func (client *Client) findCombiner() *state.Worker {
	if client.CombinerID == client.failedID && client.environment.Scheduler.Uptime() < client.retryTime {
		return nil
	}
	return client.environment.View.Get().FindWorker(client.CombinerID)
}

func (client *Client) computeMaxBytes() int {
	return min(maxPartBytes*client.environment.GetLayout().CountPartitions(), maxEncodedBytes)
}

// ShouldCombine reports whether to Submit a flush of stream, whose longer pass reads recordBytes.
func (client *Client) ShouldCombine(stream *state.Stream, recordBytes int64) bool {
	return len(stream.Parts) <= maxCombinedParts && recordBytes <= recordBytesPerEncodedByte*int64(client.computeMaxBytes()) && client.findCombiner() != nil
}

// Submit sends flush, whose residuals took residualBytes of memory, to the combiner. The caller must call commit, which
// waits for the combiner, or else commits flush alone. Its results are those of task.Attempt.Commit.
func (client *Client) Submit(flush *Flush, residualBytes int) (commit func() (meta.Revision, error)) {
	environment, combiner := client.environment, client.findCombiner()
	commitAlone := func() (meta.Revision, error) {
		return commitFlushes(environment, client.objects, steptime.Reduce, []*Flush{flush})
	}
	id, encoded := binary.LittleEndian.AppendUint64(nil, environment.Scheduler.GenerateRandom()), flush.appendEncoded(nil)
	tupleBytes := flush.measureTuples()
	if combiner == nil || len(encoded)-tupleBytes > client.computeMaxBytes() || tupleBytes > maxTupleBytes || residualBytes > maxResidualBytes {
		client.suspendCombining() // The next flushes are probably as large, and reduce divides them at less cost.
		return commitAlone
	}
	endWait := environment.StartWait(steptime.Reduce, steptime.Copying)
	combiner, err := client.selectResponsiveCombiner(combiner)
	if err == nil {
		_, err = environment.Network.Call(combiner.FormatTarget(), transport.MethodSubmitOutput, callTimeout, id, encoded)
	}
	if endWait(); err != nil {
		client.recordFailure(err)
		return commitAlone
	}
	failpoint.Reach(failpoint.BeforeCommit(string(steptime.Reduce)))
	deadline := environment.Scheduler.Uptime() + commitTimeout
	return func() (meta.Revision, error) {
		result, err := client.awaitResult(combiner, id, deadline)
		switch {
		case err != nil:
			client.recordFailure(err)
			return commitAlone()
		case result == resultStale:
			return 0, fmt.Errorf("commit %s: %w", flush.getGuard().Record, meta.ErrConflict)
		}
		client.suspension = 0
		failpoint.Reach(failpoint.AfterCommit(string(steptime.Reduce)))
		return result, nil
	}
}

func (client *Client) awaitResult(combiner *state.Worker, id []byte, deadline time.Duration) (meta.Revision, error) {
	environment := client.environment
	defer environment.StartWait(steptime.Reduce, steptime.Copying)()
	for {
		response, err := environment.Network.Call(combiner.FormatTarget(), transport.MethodAwaitOutput, callTimeout, id)
		decoder := codec.NewDecoder(response)
		result := meta.Revision(decoder.ReadVarint())
		if err = cmp.Or(err, decoder.Err()); err != nil || result != resultPending {
			return result, err
		}
		if environment.Scheduler.Uptime() >= deadline {
			return 0, fmt.Errorf("no commit within %s", commitTimeout)
		}
	}
}

func (client *Client) recordFailure(err error) {
	client.suspendCombining()
	client.environment.Logger.Info("flushes commit without their combiner", "combiner", client.CombinerID, "duration", client.suspension, "error", err)
}

func (client *Client) suspendCombining() {
	now := client.environment.Scheduler.Uptime()
	if client.CombinerID != client.failedID {
		client.failedID, client.retryTime, client.suspension = client.CombinerID, 0, 0
	}
	if now >= client.retryTime {
		client.suspension = min(max(2*client.suspension, minSuspension), maxSuspension)
		client.retryTime = now + client.suspension
	}
}
