package decide

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	// fetchWaitTimeout includes the time after which a partition gives a partial answer.
	fetchWaitTimeout = catchUpTimeout + 500*time.Millisecond
	// minCallInterval separates two calls to the same worker for one partition.
	minCallInterval = 500 * time.Millisecond
	// assignmentCheckInterval is how often a waiting fetch compares its targets with the view.
	assignmentCheckInterval = 100 * time.Millisecond
)

// ErrUndecided means that no call has failed, but a partition has not answered yet.
var ErrUndecided = fmt.Errorf("%w: a partition of decide is behind", platform.ErrWaiting)

var errReassigned = errors.New("the partition is assigned to another worker")

// VerdictFetch asks all partitions at once for the verdicts of one request. It keeps their answers, and its calls
// continue between two Wait calls, so a slow or failed partition causes no work at the others.
type VerdictFetch struct {
	Request VerdictRequest

	environment *state.Environment
	calls       []*verdictCall // By partition.
	completed   platform.Signal
}

// verdictCall is the latest call for one partition.
type verdictCall struct {
	target    string
	startTime time.Duration
	// previousErr is the failure of the previous call to target.
	previousErr  error
	cancellation transport.Cancellation
	result       atomic.Pointer[verdictResult]
}

type verdictResult struct {
	verdicts Verdicts
	err      error
}

// NewVerdictFetch returns a fetch that has made no call yet.
func NewVerdictFetch(environment *state.Environment, request VerdictRequest) *VerdictFetch {
	return &VerdictFetch{
		Request: request, environment: environment,
		calls: make([]*verdictCall, environment.Settings.PartitionCount), completed: environment.Scheduler.NewSignal(),
	}
}

// CanServe reports whether the fetch is for a prefix of request that advances the same pass.
func (fetch *VerdictFetch) CanServe(request VerdictRequest) bool {
	pending := fetch.Request
	return pending.Evaluated.Start == request.Evaluated.Start && pending.Evaluated.End <= request.Evaluated.End &&
		pending.Released.Start == request.Released.Start && pending.Released.End <= request.Released.End &&
		pending.needsEvaluation() == request.needsEvaluation() && (!pending.needsRelease() || pending.Release == request.Release)
}

// Wait returns the verdicts of each partition. After fetchWaitTimeout it returns the latest failure of a partition that
// has not answered, or ErrUndecided, and may be called again.
func (fetch *VerdictFetch) Wait() ([]Verdicts, error) {
	scheduler := fetch.environment.Scheduler
	deadline := scheduler.Uptime() + fetchWaitTimeout
	answers := make([]Verdicts, len(fetch.calls))
	for {
		view, now, isComplete := fetch.environment.View.Get(), scheduler.Uptime(), true
		var failure error
		for partition := range fetch.calls {
			answer, err := fetch.advanceCall(view, partition, now)
			if answer != nil {
				answers[partition] = *answer
			}
			isComplete, failure = isComplete && answer != nil, cmp.Or(failure, err)
		}
		if isComplete {
			return answers, nil
		}
		if now >= deadline {
			return nil, cmp.Or(failure, ErrUndecided)
		}
		fetch.completed.Wait(min(assignmentCheckInterval, deadline-now))
	}
}

// advanceCall returns the answer of a partition, or else its latest failure, if any. It starts a call if the previous
// one has failed, or view assigns the partition to another worker.
func (fetch *VerdictFetch) advanceCall(view *state.View, partition int, now time.Duration) (*Verdicts, error) {
	call := fetch.calls[partition]
	var result *verdictResult
	if call != nil {
		result = call.result.Load()
	}
	if result != nil && result.err == nil {
		return &result.verdicts, nil
	}
	target, err := view.FindPartitionTarget(partition)
	switch {
	case err != nil:
		return nil, err
	case call == nil || call.target != target:
		fetch.startCall(partition, &verdictCall{target: target, startTime: now})
		return nil, nil
	case result == nil:
		return nil, call.previousErr
	case now >= call.startTime+minCallInterval:
		fetch.startCall(partition, &verdictCall{target: target, startTime: now, previousErr: result.err})
	}
	return nil, result.err
}

func (fetch *VerdictFetch) startCall(partition int, call *verdictCall) {
	if previous := fetch.calls[partition]; previous != nil {
		previous.cancellation.Cancel(errReassigned)
	}
	fetch.calls[partition] = call
	request := fetch.Request.encodeFor(partition)
	fetch.environment.Scheduler.Go(func() {
		result := &verdictResult{}
		var response []byte
		response, result.err = fetch.environment.Network.CallCancelable(
			&call.cancellation, call.target, transport.MethodGetVerdicts, verdictWaitTimeout+transferTimeout, request)
		if result.err == nil {
			result.verdicts, result.err = decodeVerdicts(response)
		} else if _, isAnswer := errors.AsType[*transport.RemoteError](result.err); isAnswer { // It is loading or behind.
			result.err = fmt.Errorf("%w: %w", platform.ErrWaiting, result.err)
		}
		call.result.Store(result)
		fetch.completed.Notify()
	})
}
