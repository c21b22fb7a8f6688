package export

import "errors"

const (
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
