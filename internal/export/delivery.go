package export

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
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
	// maxIsolatedGroupCount is the number of rejected groups of one rule that a delivery isolates. Each costs up to
	// 24 requests. After them, the rule costs one request per batch, as an accepted rule does.
	maxIsolatedGroupCount = 16
)

// requestBuffers avoids growing a buffer for each unit, which was a quarter of the CPU time of forwarding.
var requestBuffers = sync.Pool{New: func() any { return new([maxRequestBytes]byte) }}

// item is the bytes [start, end) of a request.
type item struct {
	itemKey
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
	// isRetry is true if an earlier attempt may have delivered items after position.
	isRetry bool
	// isolatedGroupCounts holds the number of groups that were rejected alone, by rule name.
	isolatedGroupCounts map[string]int

	request      []byte
	items        []item
	elementCount int
}

func (delivery *delivery) addItem(key itemKey, encoded []byte, elementCount int) error {
	if delivery.isSeeking {
		delivery.isSeeking = key.id != delivery.position.LastItemID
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
	delivery.items = append(delivery.items,
		item{key, len(delivery.request), len(delivery.request) + len(encoded), elementCount})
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

// sendItems splits a rejected request until it has isolated the invalid items, because a destination may discard a
// whole request for one of them. It always separates rules, but stops within a rule at maxIsolatedGroupCount.
func (delivery *delivery) sendItems(items []item) error {
	request := delivery.request[items[0].start:items[len(items)-1].end]
	ruleName, ruleBoundary := items[0].ruleName, findRuleBoundary(items)
	isOverLimit := ruleName != "" && ruleBoundary == 0 &&
		delivery.isolatedGroupCounts[ruleName] >= maxIsolatedGroupCount
	err := delivery.sendRequest(request)
	rejection, isRejected := errors.AsType[*RejectedError](err)
	if isRejected && len(items) == 1 && !isOverLimit && rejection.PartialCount == 0 && !rejection.IsDuplicate {
		// A wrong URL or header, or a failing proxy, can cause the same status as invalid data, and can end at any time.
		if err := delivery.send(nil); err != nil {
			return fmt.Errorf("the destination refuses an empty request too: %w", err)
		}
		err = delivery.sendRequest(request)
		rejection, isRejected = errors.AsType[*RejectedError](err)
	}
	isPartial := delivery.kind == state.KindWritePartial || delivery.kind == state.KindWritePartialLarge
	switch {
	case err == nil:
	case !isRejected:
		return err
	case rejection.PartialCount > 0:
		delivery.recordRejection(rejection.PartialCount, rejection.Message)
	case isOverLimit:
		message := fmt.Sprintf(
			"rule %s has %d or more rejected groups in one window, so its rejected requests count whole: %s",
			ruleName, maxIsolatedGroupCount, rejection.Message)
		for _, rejected := range items {
			delivery.recordRejection(int64(rejected.elementCount), message)
		}
	case len(items) > 1:
		splitIndex := cmp.Or(ruleBoundary, len(items)/2)
		if err := delivery.sendItems(items[:splitIndex]); err != nil {
			return err
		}
		return delivery.sendItems(items[splitIndex:])
	case rejection.IsDuplicate && delivery.isRetry: // An earlier attempt has delivered the item.
	case rejection.IsDuplicate && isPartial:
		// At a version change, another partition may have ended the series before a late span continued it.
		delivery.isolatedGroupCounts[ruleName]++
	default:
		delivery.isolatedGroupCounts[ruleName]++
		delivery.recordRejection(int64(items[0].elementCount), rejection.Message)
	}
	delivery.position.LastItemID = items[len(items)-1].id
	return nil
}

// findRuleBoundary returns the index that halves the rules of items, or 0 if all items have one rule.
func findRuleBoundary(items []item) int {
	starts := []int{0}
	for index := 1; index < len(items); index++ {
		if items[index].ruleName != items[index-1].ruleName {
			starts = append(starts, index)
		}
	}
	return starts[len(starts)/2]
}

func (delivery *delivery) recordRejection(count int64, message string) {
	delivery.position.Rejection.AddCount(count, delivery.environment.View.Get().ClusterTime)
	delivery.position.Rejection.LastMessage = message
}

func (delivery *delivery) commitPosition() error {
	if reflect.DeepEqual(delivery.position, delivery.committed.Export) {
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
