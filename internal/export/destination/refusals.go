package destination

import (
	"errors"
	"net/http"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"

	"github.com/spanfold/spanfold/internal/export"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/exporter"
)

// These statuses describe the data of a request, as do 400, 413 and INVALID_ARGUMENT.
var (
	dataStatusCodes = []int{http.StatusConflict, http.StatusUnprocessableEntity}
	dataGRPCCodes   = []codes.Code{codes.FailedPrecondition, codes.AlreadyExists}
)

func isDataRefused(err error) bool {
	return errors.Is(err, otlp.ErrRejected) || exporter.IsTooLarge(err) ||
		slices.Contains(dataStatusCodes, exporter.GetHTTPStatusCode(err)) || slices.Contains(dataGRPCCodes, exporter.GetGRPCCode(err))
}

// maxThrottledBytes exceeds the size of a request with one part of a trace, unless that has a very large span.
const maxThrottledBytes = 384 << 10

// isThrottled reports whether err is a limit on the ingest rate that lacks a retryable status, like those of Tempo.
// Such a limit can accept a probe while it refuses a trace. For a larger request, RESOURCE_EXHAUSTED may be a size limit.
func isThrottled(err error, requestBytes int) bool {
	if exporter.GetGRPCCode(err) == codes.ResourceExhausted {
		return requestBytes <= maxThrottledBytes && !exporter.IsTooLarge(err)
	}
	return err != nil && strings.Contains(err.Error(), "LIVE_TRACES_EXCEEDED")
}

// classifyOTLPError returns a *export.RejectedError for each status after which OTLP allows no retry.
func classifyOTLPError(err error) error {
	hasStatus := exporter.GetHTTPStatusCode(err) != 0 || exporter.GetGRPCCode(err) != codes.OK
	switch {
	case !hasStatus || exporter.IsRetryable(err):
		return err
	case isDataRefused(err):
		return &export.RejectedError{Message: err.Error()}
	case exporter.GetRetryDelay(err) > 0: // The destination expects a retry, whatever its status is.
		return err
	default:
		return &export.RejectedError{Message: err.Error(), IsCauseUnknown: true}
	}
}
