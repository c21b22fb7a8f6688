package export

import (
	"errors"
	"fmt"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// confirmationRetryCount outlasts a rate limit of one request per minute.
	confirmationRetryCount = 8
	// confirmationRoundCount is the number of probes that the destination must accept before an item is skipped for a
	// refusal with an unknown cause.
	confirmationRoundCount = 4
	// minLimitedBytes is the lowest size limit. A smaller request is only split if it is rejected.
	minLimitedBytes = 4 << 10
	// suspectFailureCount is the number of consecutive retryable failures from which the request's size may be their cause.
	suspectFailureCount = 3
)

// sizeLimit is the size of request that the destination is assumed to accept.
type sizeLimit struct {
	maxBytes     int // 0 means maxRequestBytes.
	failureCount int
}

// countFittingItems returns the length of the longest prefix of items within the limit, but at least 1.
func (limit *sizeLimit) countFittingItems(items []item) int {
	count := len(items)
	for limit.maxBytes > 0 && count > 1 && items[count-1].end-items[0].start > limit.maxBytes {
		count--
	}
	return count
}

// adaptSizeLimit reports whether the request for items, which has returned err, is to be repeated in smaller parts.
// A size limit can appear as any status, as a reset connection or as a timeout. So the limit is halved whenever a request
// keeps failing while an empty one succeeds, and grows by a sixteenth with each success.
func (delivery *delivery) adaptSizeLimit(items []item, err error) bool {
	limit, requestBytes := &delivery.sizeLimit, items[len(items)-1].end-items[0].start
	rejection, isRejected := errors.AsType[*RejectedError](err)
	switch {
	case err == nil:
		if limit.failureCount, limit.maxBytes = 0, limit.maxBytes+limit.maxBytes/16; limit.maxBytes >= maxRequestBytes {
			limit.maxBytes = 0
		}
		return false
	case isRejected && !rejection.IsCauseUnknown:
		return false
	case !isRejected:
		if limit.failureCount++; limit.failureCount < suspectFailureCount {
			return false
		}
	}
	if len(items) == 1 || requestBytes <= minLimitedBytes || delivery.send(nil) != nil {
		return false
	}
	limit.maxBytes = max(requestBytes/2, minLimitedBytes)
	return isRejected // A retryable failure keeps its delay.
}

// confirmRejection returns the last response to a request that was rejected with one item, or a *RetryError unless the
// cause is that item. A wrong URL or header, or a failing proxy, can cause the same status as invalid data, and can end
// at any time. So the destination must accept another request, and then reject the item again.
func (delivery *delivery) confirmRejection(request []byte, rejection *RejectedError) error {
	if !rejection.IsCauseUnknown {
		if err := delivery.sendValidRequest(); err != nil {
			return err
		}
		err := delivery.sendWithRetries(request, confirmationRetryCount)
		if rejection, _ = errors.AsType[*RejectedError](err); rejection != nil && rejection.MayBeTooOld {
			return delivery.confirmOldTimestamp(*rejection)
		} else if rejection == nil || !rejection.IsCauseUnknown {
			return err
		}
	}
	return delivery.confirmUnknownCause(request, rejection)
}

// sendValidRequest sends a probe for forwarding, because a Collector answers an empty request without its backend.
// Remote write sends an empty request: a receiver at its series limit would refuse the probe's new series for good.
func (delivery *delivery) sendValidRequest() (err error) {
	request, description := []byte(nil), "an empty request"
	if delivery.kind == state.KindForward {
		description = "the span " + probeName
		if request, err = delivery.source.buildProbe(delivery.position.Sequence); err != nil {
			return err
		}
	}
	if err := delivery.sendWithRetries(request, confirmationRetryCount); err != nil {
		return &RetryError{fmt.Sprintf("the destination refuses %s too: %v", description, err), computeRetryDelay(0, err)}
	}
	return nil
}

// confirmOldTimestamp sets IsTooOld if a probe with the same timestamp is rejected too. Isolating every group of such
// a window would take longer than a window, so a backlog would never end.
func (delivery *delivery) confirmOldTimestamp(rejection RejectedError) error {
	probe, err := delivery.source.buildProbe(delivery.position.Sequence)
	if err == nil {
		err = delivery.sendWithRetries(probe, confirmationRetryCount)
	}
	probeRejection, isRejected := errors.AsType[*RejectedError](err)
	if err != nil && !isRejected {
		return err
	}
	rejection.IsTooOld = isRejected && probeRejection.MayBeTooOld
	return &rejection
}

// confirmUnknownCause needs more than an empty request, which an OpenTelemetry Collector accepts while its own backend
// fails. Round n sends a probe with data, and then the item n times. A fixed pattern could send each probe to a working
// server of a load balancer, and each item to a failing one.
func (delivery *delivery) confirmUnknownCause(request []byte, rejection *RejectedError) error {
	probe, err := delivery.source.buildProbe(delivery.position.Sequence)
	if err != nil {
		return err
	}
	for round := range confirmationRoundCount {
		if err := delivery.sendWithRetries(probe, confirmationRetryCount); err != nil {
			return &RetryError{Message: rejection.Message, Delay: computeRetryDelay(0, err)}
		}
		platform.Sleep(delivery.environment.Scheduler, state.Tick/2<<round) // A rate limit may need time to refill.
		for range round + 1 {
			err = delivery.sendWithRetries(request, confirmationRetryCount)
			if _, isRejected := errors.AsType[*RejectedError](err); !isRejected {
				return err
			}
		}
	}
	return err
}
