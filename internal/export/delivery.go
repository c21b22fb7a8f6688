package export

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// maxRequestBytes is half the default limit of a gRPC server. Only a single item can exceed it.
	maxRequestBytes = 2 << 20
	// These are the default batch sizes of Prometheus's remote write and of the OpenTelemetry Collector.
	maxRequestSamples = 2000
	maxRequestSpans   = 8192
	// commitInterval bounds the rate of commits within a unit, and what a failover repeats.
	commitInterval = time.Second
)

// requestBuffers avoids growing a buffer for each unit, which was a quarter of the CPU time of forwarding.
var requestBuffers = sync.Pool{New: func() any { return new([maxRequestBytes]byte) }}

// item is the bytes [start, end) of a request.
type item struct {
	id                       uint64
	start, end, elementCount int
}

// delivery sends the items of one unit in order, one request at a time.
type delivery struct {
	*Partition
	// position covers the items that the destination has answered, and committed is its durable copy.
	position              state.ExportPosition
	committed             state.Cursor
	startTime, commitTime time.Duration
	// isSeeking is true until the item position.LastItemID has been visited.
	isSeeking bool
	// mayRepeatItems is true if the destination may already have items after position.
	mayRepeatItems bool
	request        []byte
	items          []item
	elementCount   int
}

func (delivery *delivery) addItem(id uint64, encoded []byte, elementCount int) error {
	if delivery.isSeeking {
		delivery.isSeeking = id != delivery.position.LastItemID
		return nil
	}
	if elementCount == 0 {
		return nil
	}
	maxElementCount := maxRequestSamples
	if delivery.kind == state.KindForward {
		maxElementCount = maxRequestSpans
	}
	if delivery.elementCount+elementCount > maxElementCount || len(delivery.request)+len(encoded) > maxRequestBytes {
		if err := delivery.flushItems(); err != nil {
			return err
		}
	}
	delivery.items = append(delivery.items, item{id: id, start: len(delivery.request), end: len(delivery.request) + len(encoded), elementCount: elementCount})
	delivery.request, delivery.elementCount = append(delivery.request, encoded...), delivery.elementCount+elementCount
	return nil
}

func (delivery *delivery) flushItems() error {
	if len(delivery.items) == 0 {
		return nil
	}
	if delivery.environment.Scheduler.Uptime()-delivery.commitTime >= commitInterval {
		if err := delivery.commitPosition(); err != nil {
			return err
		}
	}
	err := delivery.sendItems(delivery.items)
	delivery.request, delivery.items, delivery.elementCount = delivery.request[:0], delivery.items[:0], 0
	return err
}

// sendRequest retries for at most as long as the delivery has run, because a new delivery reads its
// unit from the start, and a merged block can need hundreds of requests.
func (delivery *delivery) sendRequest(request []byte) error {
	scheduler := delivery.environment.Scheduler
	deadline := scheduler.Uptime() + min(scheduler.Uptime()-delivery.startTime, maxRetryDelay)
	for delay := time.Duration(0); ; platform.Sleep(scheduler, delay) {
		err := delivery.send(request)
		delay = computeRetryDelay(delay, err)
		if _, isRejected := errors.AsType[*RejectedError](err); err == nil || isRejected || scheduler.Uptime()+delay > deadline {
			return err
		}
	}
}

// sendItems halves a rejected request until it has isolated the invalid items, because a destination
// may discard a whole request for one of them.
func (delivery *delivery) sendItems(items []item) error {
	request := delivery.request[items[0].start:items[len(items)-1].end]
	err := delivery.sendRequest(request)
	rejection, isRejected := errors.AsType[*RejectedError](err)
	if isRejected && len(items) == 1 && rejection.PartialCount == 0 && !rejection.IsDuplicate {
		// A wrong URL or header, or a failing proxy, can cause the same status as invalid data, and can end at any time.
		if err := delivery.send(nil); err != nil {
			return fmt.Errorf("the destination refuses an empty request too: %w", err)
		}
		err = delivery.sendRequest(request)
		rejection, isRejected = errors.AsType[*RejectedError](err)
	}
	switch {
	case err == nil:
	case !isRejected:
		return err
	case rejection.PartialCount > 0:
		delivery.recordRejection(rejection.PartialCount, rejection.Message)
	case len(items) > 1:
		if err := delivery.sendItems(items[:len(items)/2]); err != nil {
			return err
		}
		return delivery.sendItems(items[len(items)/2:])
	case rejection.IsDuplicate && delivery.mayRepeatItems: // An earlier attempt has delivered the item.
	default:
		delivery.recordRejection(int64(items[0].elementCount), rejection.Message)
	}
	delivery.position.LastItemID = items[len(items)-1].id
	return nil
}

func (delivery *delivery) recordRejection(count int64, message string) {
	delivery.position.Rejection.AddCount(count, delivery.environment.View.Get().ClusterTime)
	delivery.position.Rejection.LastMessage = message
}

func (delivery *delivery) commitPosition() error {
	if delivery.position == delivery.committed.Export {
		return nil
	}
	revision, err := delivery.beginAttempt(delivery.committed.Revision).Commit(state.Cursor{Export: delivery.position})
	if err != nil {
		return err
	}
	if rejection := delivery.position.Rejection; rejection != delivery.committed.Export.Rejection {
		delivery.environment.Logger.Warn("the destination rejected data as invalid", "export", delivery.Name(), "total_count", rejection.TotalCount, "error", rejection.LastMessage)
	}
	delivery.committed.Revision, delivery.committed.Export, delivery.commitTime = revision, delivery.position, delivery.environment.Scheduler.Uptime()
	return nil
}
