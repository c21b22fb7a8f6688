package decide

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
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

var (
	errReassigned = errors.New("a partition or the relay is assigned to another worker")
	errNotRelayed = errors.New("the relay has not reached the partition")
)

// VerdictFetch asks all partitions at once for the verdicts of one request. It keeps their answers, and its calls
// continue between two Wait calls, so a slow or failed partition causes no work at the others.
type VerdictFetch struct {
	Request VerdictRequest
	// Layout has the partitions that answer.
	Layout state.Layout

	environment *state.Environment
	calls       []*verdictCall // By partition.
	completed   platform.Signal
	// relayed lists the partitions whose calls await the start of one call to the relay.
	relayed []verdictRoute
}

// verdictCall is the latest call for one partition.
type verdictCall struct {
	target    string
	startTime time.Duration
	// previousErr is the failure of the previous call to target.
	previousErr error
	// relay is the target of the relay that makes the call, or "". failedRelay is one that has not reached target.
	relay, failedRelay string
	// The partitions of one call to a relay share their cancellation.
	cancellation *transport.Cancellation
	result       atomic.Pointer[verdictResult]
}

type verdictResult struct {
	verdicts Verdicts
	err      error
}

// NewVerdictFetch returns a fetch that has made no call yet.
func NewVerdictFetch(environment *state.Environment, request VerdictRequest) *VerdictFetch {
	layout := environment.GetLayout()
	request.splitCount = layout.CountSplits()
	return &VerdictFetch{
		Request: request, Layout: layout, environment: environment,
		calls: make([]*verdictCall, layout.CountPartitions()), completed: environment.Scheduler.NewSignal(),
	}
}

// CanServe reports whether the fetch is for a prefix of request that advances the same pass.
func (fetch *VerdictFetch) CanServe(request VerdictRequest) bool {
	pending := fetch.Request
	return !fetch.hasOldLayout() && pending.Evaluated.Start == request.Evaluated.Start && pending.Evaluated.End <= request.Evaluated.End &&
		pending.Released.Start == request.Released.Start && pending.Released.End <= request.Released.End &&
		pending.needsEvaluation() == request.needsEvaluation() && (!pending.needsRelease() || pending.Release == request.Release)
}

func (fetch *VerdictFetch) hasOldLayout() bool {
	return fetch.environment.GetLayout().CountSplits() > fetch.Layout.CountSplits()
}

// Start starts the calls of a new fetch without waiting for them.
func (fetch *VerdictFetch) Start() {
	view := fetch.environment.View.Get()
	relay := fetch.findRelay(view)
	for partition := range fetch.calls {
		_, _ = fetch.advanceCall(view, relay, partition, fetch.environment.Scheduler.Uptime()) // Wait reports a failure.
	}
	fetch.startRelayCall(relay)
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
		relay := fetch.findRelay(view)
		for partition := range fetch.calls {
			answer, err := fetch.advanceCall(view, relay, partition, now)
			if answer != nil {
				answers[partition] = *answer
			}
			isComplete, failure = isComplete && answer != nil, cmp.Or(failure, err)
		}
		if fetch.startRelayCall(relay); isComplete {
			return answers, nil
		}
		if fetch.hasOldLayout() {
			return nil, ErrUndecided
		}
		if now >= deadline {
			return nil, cmp.Or(failure, ErrUndecided)
		}
		fetch.completed.Wait(min(assignmentCheckInterval, deadline-now))
	}
}

// findRelay returns the target of this node's combiner, or "" if the partitions are called directly.
func (fetch *VerdictFetch) findRelay(view *state.View) string {
	combiner := view.FindWorker(fetch.environment.View.GetCombiner())
	if combiner == nil || len(fetch.calls) < digest.MinRelayedPartitionCount {
		return ""
	}
	return combiner.FormatTarget()
}

// advanceCall returns the answer of a partition, or else its latest failure, if any. It starts a call if the previous
// one has failed, or the partition's worker or the relay has changed. Only a direct call's failure is reported.
func (fetch *VerdictFetch) advanceCall(view *state.View, relay string, partition int, now time.Duration) (*Verdicts, error) {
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
	case call == nil || call.target != target || result == nil && call.relay != "" && call.relay != relay:
		fetch.startCall(partition, relay, &verdictCall{target: target, startTime: now})
		return nil, nil
	case result == nil:
		return nil, call.previousErr
	case errors.Is(result.err, errNotRelayed):
		fetch.startCall(partition, relay, &verdictCall{target: target, startTime: now, failedRelay: call.relay})
		return nil, nil
	case now >= call.startTime+minCallInterval:
		fetch.startCall(partition, relay, &verdictCall{target: target, startTime: now, previousErr: result.err, failedRelay: call.failedRelay})
	}
	return nil, result.err
}

// startCall calls the partition directly, or leaves that to startRelayCall.
func (fetch *VerdictFetch) startCall(partition int, relay string, call *verdictCall) {
	if previous := fetch.calls[partition]; previous != nil && previous.result.Load() == nil {
		previous.cancellation.Cancel(errReassigned) // A relay would hold the other answers while it waits for this one.
	}
	if fetch.calls[partition] = call; relay != "" && relay != call.failedRelay {
		workerID, _ := transport.ParseTarget(call.target)
		fetch.relayed = append(fetch.relayed, verdictRoute{partition: partition, workerID: workerID})
		return
	}
	call.cancellation = new(transport.Cancellation)
	fetch.environment.Scheduler.Go(func() {
		answers, err := callVerdicts(fetch.environment.Network, call.cancellation, call.target, partition, []VerdictRequest{fetch.Request})
		result := &verdictResult{err: err}
		if err == nil {
			result.verdicts, result.err = decodeVerdicts(answers[0])
		}
		call.result.Store(result)
		fetch.completed.Notify()
	})
}

func (fetch *VerdictFetch) startRelayCall(relay string) {
	if len(fetch.relayed) == 0 {
		return
	}
	request, cancellation := encodeRelayRequest(fetch.Request, fetch.relayed), new(transport.Cancellation)
	calls := make([]*verdictCall, len(fetch.relayed))
	for index, route := range fetch.relayed {
		calls[index] = fetch.calls[route.partition]
		calls[index].relay, calls[index].cancellation = relay, cancellation
	}
	fetch.relayed = nil
	fetch.environment.Scheduler.Go(func() {
		response, err := fetch.environment.Network.CallCancelable(
			cancellation, relay, transport.MethodRelayVerdicts, relayWaitTimeout+transferTimeout, request)
		decoder := codec.NewDecoder(response)
		for _, call := range calls {
			result := &verdictResult{err: ErrUndecided}
			switch outcome, answer := relayOutcome(decoder.ReadUint8()), decoder.ReadBytes(); {
			case err != nil && cancellation.GetCause() != nil:
			case err != nil || decoder.Err() != nil || outcome == outcomeUnreachable:
				result.err = errNotRelayed
			case outcome == outcomeAnswered:
				result.verdicts, result.err = decodeVerdicts(answer)
			}
			call.result.Store(result)
		}
		fetch.completed.Notify()
	})
}
