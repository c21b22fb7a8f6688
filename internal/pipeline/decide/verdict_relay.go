package decide

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

// A combiner also relays the verdict calls of its collectors: it joins the requests that arrive together, and makes one
// call per partition for all of them. It decides nothing and retains nothing. See journal/relay.md.
const (
	// A batch starts once no request has arrived for batchGap, or at maxBatchDelay. The requests of a flush follow the
	// same commit as decide's fetch of its digests, which takes longer than that.
	batchGap      = 50 * time.Millisecond
	maxBatchDelay = 200 * time.Millisecond
	// relayWaitTimeout is when a relay answers without the partitions that are behind. It is as long as a direct call may
	// take, because an answer that arrives later is computed again.
	relayWaitTimeout = verdictWaitTimeout + transferTimeout
)

// relayOutcome precedes each partition's answer in a relay's response.
type relayOutcome uint8

const (
	// outcomeWaiting means that the partition has not answered, or is loading or behind. The caller asks the relay again.
	outcomeWaiting relayOutcome = iota
	outcomeAnswered
	// outcomeUnreachable means that the relay's call has failed without a timeout. The caller asks the partition directly.
	outcomeUnreachable
)

// verdictRoute names a partition, and the worker that the caller believes to have it.
type verdictRoute struct {
	partition int
	workerID  string
}

// relayedRequest is one collector's call. verdictRelay.mutex protects its fields.
type relayedRequest struct {
	request VerdictRequest
	routes  []verdictRoute
	// outcomes and answers have one element for each of routes.
	outcomes []relayOutcome
	answers  [][]byte
	// pendingCount is the number of routes without a result. It is 0 once the call has been answered.
	pendingCount int
	finished     platform.Event
}

// routedRequest is one route of a request.
type routedRequest struct {
	*relayedRequest
	routeIndex int
}

type verdictRelay struct {
	environment *state.Environment

	mutex sync.Mutex
	// batch holds the requests for which no call has started. lastArrival is the uptime of the newest.
	batch       []*relayedRequest
	lastArrival time.Duration
}

func encodeRelayRequest(request VerdictRequest, routes []verdictRoute) []byte {
	encoded := request.appendEncoded(nil)
	for _, route := range routes {
		encoded = codec.AppendBytes(codec.AppendVarints(encoded, int64(route.partition)), []byte(route.workerID))
	}
	return encoded
}

func (relay *verdictRelay) handleRequest(encoded []byte) ([]byte, error) {
	scheduler, decoder := relay.environment.Scheduler, codec.NewDecoder(encoded)
	relayed := &relayedRequest{request: decodeVerdictRequest(&decoder), finished: scheduler.NewEvent()}
	for decoder.HasMore() {
		relayed.routes = append(relayed.routes, verdictRoute{partition: int(decoder.ReadVarint()), workerID: string(decoder.ReadBytes())})
	}
	if err := decoder.Err(); err != nil {
		return nil, err
	}
	relayed.pendingCount = len(relayed.routes)
	relayed.outcomes, relayed.answers = make([]relayOutcome, len(relayed.routes)), make([][]byte, len(relayed.routes))
	relay.mutex.Lock()
	relay.batch, relay.lastArrival = append(relay.batch, relayed), scheduler.Uptime()
	isFirst := len(relay.batch) == 1
	relay.mutex.Unlock()
	if isFirst {
		scheduler.Go(relay.runBatch)
	}
	relayed.finished.Wait(relayWaitTimeout)

	relay.mutex.Lock()
	relayed.pendingCount = 0 // From here on, nothing writes to relayed.
	relay.mutex.Unlock()
	var response []byte
	for index, outcome := range relayed.outcomes {
		response = codec.AppendBytes(append(response, byte(outcome)), relayed.answers[index])
	}
	return response, nil
}

// takeBatch waits for the requests that follow the first one.
func (relay *verdictRelay) takeBatch() (batch []*relayedRequest) {
	scheduler := relay.environment.Scheduler
	deadline := scheduler.Uptime() + maxBatchDelay
	for delay := batchGap; batch == nil; {
		platform.Sleep(scheduler, delay)
		relay.mutex.Lock()
		if delay = min(relay.lastArrival+batchGap, deadline) - scheduler.Uptime(); delay <= 0 {
			batch, relay.batch = relay.batch, nil
		}
		relay.mutex.Unlock()
	}
	return batch
}

func (relay *verdictRelay) runBatch() {
	var routes []verdictRoute
	requestsByRoute := map[verdictRoute][]routedRequest{}
	for _, relayed := range relay.takeBatch() {
		for index, route := range relayed.routes {
			if requestsByRoute[route] == nil {
				routes = append(routes, route)
			}
			requestsByRoute[route] = append(requestsByRoute[route], routedRequest{relayed, index})
		}
	}
	for _, route := range routes {
		relay.environment.Scheduler.Go(func() {
			for pending := requestsByRoute[route]; len(pending) > 0; {
				pending = relay.callPartition(route, pending)
			}
		})
	}
}

// callPartition returns the requests to repeat. A partition answers as soon as it can answer any, so no request
// waits for another.
func (relay *verdictRelay) callPartition(route verdictRoute, pending []routedRequest) []routedRequest {
	requests := make([]VerdictRequest, len(pending))
	for index := range pending {
		requests[index] = pending[index].request
	}
	var answers [][]byte
	var err error
	if worker := relay.environment.View.Get().FindWorker(route.workerID); worker != nil {
		answers, err = callVerdicts(relay.environment.Network, nil, worker.FormatTarget(), route.partition, requests)
	} else {
		err = fmt.Errorf("the relay knows no worker %s", route.workerID)
	}
	relay.mutex.Lock()
	defer relay.mutex.Unlock()
	var remaining []routedRequest
	for index, routed := range pending {
		switch {
		case routed.pendingCount == 0:
			continue
		case err == nil && len(answers[index]) == 0:
			remaining = append(remaining, routed)
			continue
		case err == nil:
			routed.outcomes[routed.routeIndex], routed.answers[routed.routeIndex] = outcomeAnswered, answers[index]
		// After a timeout, direct calls would give the slow worker a connection from every collector.
		case !errors.Is(err, platform.ErrWaiting) && !errors.Is(err, os.ErrDeadlineExceeded):
			routed.outcomes[routed.routeIndex] = outcomeUnreachable
		}
		if routed.pendingCount--; routed.pendingCount == 0 {
			routed.finished.Set()
		}
	}
	return remaining
}

// callVerdicts returns the encoded answer of a partition to each of requests. Some may be empty, but not all. The error
// of a partition that is loading or behind is a platform.ErrWaiting.
func callVerdicts(
	network transport.Network, cancellation *transport.Cancellation, target string, partition int, requests []VerdictRequest,
) ([][]byte, error) {
	response, err := network.CallCancelable(
		cancellation, target, transport.MethodGetVerdicts, verdictWaitTimeout+transferTimeout, encodeRequests(partition, requests...))
	if _, isAnswer := errors.AsType[*transport.RemoteError](err); isAnswer {
		return nil, fmt.Errorf("%w: %w", platform.ErrWaiting, err)
	} else if err != nil {
		return nil, err
	}
	decoder, answers := codec.NewDecoder(response), make([][]byte, len(requests))
	for index := range answers {
		answers[index] = decoder.ReadBytes()
	}
	if decoder.Err() != nil || !slices.ContainsFunc(answers, func(answer []byte) bool { return len(answer) > 0 }) {
		return nil, fmt.Errorf("the response of %s has %d bytes, and answers none of %d requests", target, len(response), len(requests))
	}
	return answers, nil
}
