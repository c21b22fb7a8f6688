package export

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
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
	// maxIsolatedGroupCount is the number of refused groups of one rule that a delivery isolates while other rules wait.
	// Each costs up to 24 requests.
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
	committed             state.ExportCursor
	startTime, commitTime time.Duration
	// isSeeking is true until the item position.LastItemID has been visited.
	isSeeking bool
	// isRetry is true if an earlier attempt may have delivered items after position.
	isRetry bool
	// isolatedGroupCounts holds the number of groups that were rejected alone, by rule name.
	isolatedGroupCounts map[string]int
	// isolationDeadline is one window after the uptime at which the first invalid group was isolated, or 0.
	isolationDeadline time.Duration
	// expiredTypes holds the types of sample that the destination has refused as too old. All have the same timestamp.
	expiredTypes []sampleType
	// isWhollyRefused is true while each request since the last probes of countRefusedSamples was refused for its age.
	isWhollyRefused bool

	request      []byte
	items        []item // Those of request that are unanswered.
	elementCount int
}

func (delivery *delivery) addItem(key itemKey, encoded []byte, elementCount int) error {
	if delivery.isSeeking {
		delivery.isSeeking = key.id != delivery.position.LastItemID
		return nil
	}
	if elementCount == 0 || delivery.isOmitted(key) {
		return nil
	}
	maxElementCount := maxRequestSamples
	if delivery.kind == state.KindForward {
		maxElementCount = maxRequestSpans
	}
	if delivery.elementCount+elementCount > maxElementCount || len(delivery.request)+len(encoded) > maxRequestBytes {
		// The flush can defer the item's rule, or find its type too old.
		if err := delivery.flushItems(); err != nil || delivery.isOmitted(key) {
			return err
		}
	}
	delivery.items = append(delivery.items,
		item{key, len(delivery.request), len(delivery.request) + len(encoded), elementCount})
	delivery.request, delivery.elementCount = append(delivery.request, encoded...), delivery.elementCount+elementCount
	return nil
}

// isOmitted reports whether an item is too old, or is left to its rule's lane.
func (delivery *delivery) isOmitted(key itemKey) bool {
	return slices.Contains(delivery.expiredTypes, key.sampleType) ||
		slices.ContainsFunc(delivery.position.DeferredRules, func(rule state.DeferredRule) bool {
			return rule.LastEnd == delivery.position.Sequence && rule.Name == key.ruleName
		})
}

// deleteOmittedItems also ends the current split, because its cause may be among those items.
func (delivery *delivery) deleteOmittedItems() {
	request, items := delivery.request[:0], delivery.items[:0]
	for _, current := range delivery.items {
		if !delivery.isOmitted(current.itemKey) {
			start := len(request)
			request = append(request, delivery.request[current.start:current.end]...)
			items = append(items, item{current.itemKey, start, len(request), current.elementCount})
		}
	}
	delivery.request, delivery.items, delivery.splitItemCounts = request, items, nil
}

func (delivery *delivery) flushItems() error {
	for len(delivery.items) > 0 {
		if delivery.environment.Scheduler.Uptime()-delivery.commitTime >= commitInterval {
			if err := delivery.commitPosition(); err != nil {
				return err
			}
		}
		if err := delivery.sendItems(); err != nil {
			return err
		}
	}
	delivery.request, delivery.elementCount, delivery.splitItemCounts = delivery.request[:0], 0, nil
	return nil
}

// sendRequest retries for at most as long as the delivery has run, because a new delivery reads its
// unit from the start, and a merged block can need hundreds of requests.
func (delivery *delivery) sendRequest(request []byte) error {
	return delivery.sendWithRetries(request, 0)
}

// sendWithRetries is sendRequest, but does not fail before minRetryCount retries.
func (delivery *delivery) sendWithRetries(request []byte, minRetryCount int) error {
	scheduler := delivery.environment.Scheduler
	deadline := scheduler.Uptime() + min(scheduler.Uptime()-delivery.startTime, maxRetryDelay)
	for retryCount, delay := 0, time.Duration(0); ; retryCount++ {
		err := delivery.send(request)
		if _, isRejected := errors.AsType[*RejectedError](err); err == nil || isRejected {
			return err
		}
		delivery.isRetry = true // Only the response may be lost.
		delay = computeRetryDelay(delay, err)
		if retryCount >= minRetryCount && scheduler.Uptime()+delay > deadline {
			return err
		}
		platform.Sleep(scheduler, delay)
	}
}

// sendItems sends the next request. It splits a rejected one until it has isolated the invalid items, because a
// destination may discard a whole request for one of them.
func (delivery *delivery) sendItems() error {
	items, laterCounts := delivery.items, delivery.splitItemCounts
	if len(laterCounts) > 0 {
		items, laterCounts = items[:min(laterCounts[0], len(items))], laterCounts[1:]
	}
	if count := delivery.sizeLimit.countFittingItems(items); count < len(items) {
		items, laterCounts = items[:count], append([]int{len(items) - count}, laterCounts...)
	}
	request := delivery.buildRequest(items)
	ruleName, ruleBoundary := items[0].ruleName, findRuleBoundary(items)
	var err error
	if len(request) > 0 {
		if err = delivery.sendRequest(request); delivery.adaptSizeLimit(items, err) {
			return nil
		}
	}
	rejection, isRejected := errors.AsType[*RejectedError](err)
	isOverLimit := isRejected && ruleName != "" && ruleBoundary == 0 && delivery.isIsolationEnded(ruleName, rejection)
	if isRejected && len(items) == 1 && !isOverLimit && rejection.PartialCount == 0 && !rejection.IsDuplicate {
		err = delivery.confirmRejection(request, items[0].elementCount, rejection)
		rejection, isRejected = errors.AsType[*RejectedError](err)
	}
	if err != nil && !isRejected {
		return err
	}
	if isRejected && rejection.IsHistogramUnsupported {
		return delivery.recordHistogramRefusal(items, rejection.Message)
	}
	if isRejected && rejection.IsCountUnknown {
		if rejection, err = delivery.countRefusedSamples(items, *rejection); err != nil {
			return err
		}
	} else {
		delivery.isWhollyRefused = false
	}
	delivery.splitItemCounts, delivery.retryDelay = laterCounts, 0
	switch {
	case !isRejected:
		delivery.recordAcceptedItem(request, items[len(items)-1])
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
		if rejection.IsTooOld && !slices.ContainsFunc(items, items[0].hasOtherType) {
			splitIndex = 1
		}
		delivery.splitItemCounts = append([]int{splitIndex, len(items) - splitIndex}, laterCounts...)
		return nil
	case rejection.IsTooOld:
		delivery.skipExpiredType(items[0].sampleType, rejection.Message)
		return nil
	default:
		delivery.skipFirstItem(rejection)
		return nil
	}
	delivery.advancePosition(len(items))
	return nil
}

func (delivery *delivery) recordAcceptedItem(request []byte, last item) {
	// buildRequest can omit a histogram.
	if encoded := delivery.request[last.start:last.end]; delivery.kind != state.KindForward && bytes.HasSuffix(request, encoded) {
		delivery.lastAcceptedItem = append(delivery.lastAcceptedItem[:0], encoded...)
	}
}

// isIsolationEnded reports whether a rejected request of one rule is skipped whole. The counters have no lanes, so they
// isolate groups for a quarter of a window. A skipped counter loses no span, because its next sample includes them.
func (delivery *delivery) isIsolationEnded(ruleName string, rejection *RejectedError) bool {
	count, elapsed := delivery.isolatedGroupCounts[ruleName], delivery.environment.Scheduler.Uptime()-delivery.startTime
	isOverdue := delivery.kind == state.KindWriteCounters && elapsed > delivery.environment.Settings.Window/4
	return count >= maxIsolatedGroupCount && !rejection.IsCauseUnknown && (rejection.StoresValidData || isOverdue)
}

// countRefusedSamples estimates the PartialCount of a request whose other samples the destination has stored. An exact
// count would take two requests per item. All items have the same timestamp, so if the first and the last are also
// refused alone, the cause is that timestamp, as in a backlog, and not one series.
func (delivery *delivery) countRefusedSamples(items []item, rejection RejectedError) (*RejectedError, error) {
	if len(items) > 1 && !delivery.isWhollyRefused {
		for _, probe := range []item{items[0], items[len(items)-1]} {
			err := delivery.sendWithRetries(delivery.request[probe.start:probe.end], confirmationRetryCount)
			probeRejection, isRejected := errors.AsType[*RejectedError](err)
			if err != nil && !isRejected {
				return nil, err
			}
			if !isRejected || !probeRejection.IsCountUnknown {
				rejection.Message = "a request with some samples that are too old counts once: " + rejection.Message
				return &rejection, nil
			}
		}
		delivery.isWhollyRefused = true
	}
	rejection.PartialCount = 0
	for _, refused := range items {
		rejection.PartialCount += int64(refused.elementCount)
	}
	return &rejection, nil
}

func (first item) hasOtherType(other item) bool { return other.sampleType != first.sampleType }

func (delivery *delivery) advancePosition(itemCount int) {
	delivery.countSkippedHistograms(delivery.items[:itemCount])
	delivery.position.LastItemID, delivery.items = delivery.items[itemCount-1].id, delivery.items[itemCount:]
}

// skipExpiredType counts the window as skipped. Prometheus 2.42 can accept old floats but not old native histograms.
func (delivery *delivery) skipExpiredType(expired sampleType, message string) {
	if len(delivery.expiredTypes) == 0 {
		delivery.position.SkippedWindows.AddCount(1, delivery.environment.View.Get().ClusterTime)
		delivery.position.SkippedWindows.LastMessage = message
	}
	delivery.expiredTypes = append(delivery.expiredTypes, expired)
	delivery.deleteOmittedItems()
}

// skipFirstItem passes an item that was refused alone. At maxIsolatedGroupCount, it defers the rest of the item's rule.
// It also does so at isolationDeadline, because with a slow destination fewer groups make all other rules fall behind.
func (delivery *delivery) skipFirstItem(rejection *RejectedError) {
	refused := delivery.items[0]
	// An earlier attempt may have delivered the item. At a version change, another partition may have ended a partial
	// series before a late span continued it.
	isPartial := delivery.kind == state.KindWritePartial || delivery.kind == state.KindWritePartialLarge
	isOverdue := false
	if isDelivered := rejection.IsDuplicate && (delivery.isRetry || isPartial); !isDelivered {
		delivery.recordRejection(int64(refused.elementCount), rejection.Message)
		now := delivery.environment.Scheduler.Uptime()
		delivery.isolationDeadline = cmp.Or(delivery.isolationDeadline, now+delivery.environment.Settings.Window)
		isOverdue = now > delivery.isolationDeadline
	}
	delivery.advancePosition(1)
	delivery.isolatedGroupCounts[refused.ruleName]++
	_, hasLanes := largeKinds[delivery.kind]
	isAtLimit := isOverdue || delivery.isolatedGroupCounts[refused.ruleName] >= maxIsolatedGroupCount
	if hasLanes && refused.ruleName != "" && isAtLimit && !rejection.StoresValidData {
		delivery.position.DeferRemainingItems(refused.ruleName)
		delivery.deleteOmittedItems()
	}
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
	revision, err := delivery.commitCursor(&delivery.committed, delivery.position)
	if err != nil {
		return err
	}
	if rejection := delivery.position.Rejection; rejection != delivery.committed.Export.Rejection {
		delivery.environment.Logger.Warn("the destination rejected data as invalid", "export", delivery.Name(), "total_count", rejection.TotalCount, "error", rejection.LastMessage)
	}
	delivery.committed.Revision, delivery.committed.Export, delivery.commitTime = revision, delivery.position, delivery.environment.Scheduler.Uptime()
	return nil
}
