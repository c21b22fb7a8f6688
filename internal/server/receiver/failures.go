package receiver

import (
	"errors"
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/security"
)

var errOverloaded = errors.New("receiver is overloaded")

const (
	failureUnauthorized = iota
	failureTooLarge
	failureMalformed
	failureOverloaded
	failureInterrupted
	failureRefused
	failureQuota
	failureReasonCount
)

var failureReasons = [failureReasonCount]string{"unauthorized", "too_large", "malformed", "overloaded", "interrupted", "refused", "quota"}

// failureCounts counts the requests that failed as a whole. A successful request does not access it.
type failureCounts [failureReasonCount]atomic.Int64

// countError counts the failure of one request, and returns err.
func (counts *failureCounts) countError(err error) error {
	switch {
	case errors.Is(err, otlp.ErrRejected): // The sink counts each rejected span.
	case errors.Is(err, security.ErrUnauthenticated), errors.Is(err, security.ErrPermissionDenied), errors.Is(err, security.ErrAuthFileInvalid):
		counts[failureUnauthorized].Add(1)
	case errors.Is(err, errTooLarge):
		counts[failureTooLarge].Add(1)
	case errors.Is(err, otlp.ErrMalformed), errors.Is(err, errUnsupportedMedia):
		counts[failureMalformed].Add(1)
	case errors.Is(err, otlp.ErrQuotaExceeded):
		counts[failureQuota].Add(1)
	case errors.Is(err, errOverloaded):
		counts[failureOverloaded].Add(1)
	case errors.As(err, new(readError)):
		counts[failureInterrupted].Add(1)
	default:
		counts[failureRefused].Add(1)
	}
	return err
}

// GetFailureCounts returns the number of failed requests for each reason of docs/reference/metrics.md.
func (r *Receiver) GetFailureCounts() map[string]int64 {
	countsByReason := make(map[string]int64, failureReasonCount)
	for index, reason := range failureReasons {
		countsByReason[reason] = r.failures[index].Load()
	}
	return countsByReason
}
