package destination

import (
	"errors"
	"net/http"
	"slices"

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
