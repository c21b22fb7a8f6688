package promapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/prometheus/prometheus/promql"
)

// apiError is a failure with its Prometheus error type.
type apiError struct {
	error
	errorType  string
	statusCode int
}

func (failure *apiError) Unwrap() error { return failure.error }

func newParameterError(name string, cause error) error {
	return &apiError{error: fmt.Errorf("invalid parameter %q: %w", name, cause), errorType: "bad_data", statusCode: http.StatusBadRequest}
}

func newExecutionError(cause error) *apiError {
	return &apiError{error: cause, errorType: "execution", statusCode: http.StatusUnprocessableEntity}
}

// wrapStorageError marks err as retryable, unless it is nil or already has a type.
func wrapStorageError(err error) error {
	if _, hasType := errors.AsType[*apiError](err); hasType || err == nil {
		return err
	}
	return &apiError{error: err, errorType: "unavailable", statusCode: http.StatusServiceUnavailable}
}

func classifyError(err error) *apiError {
	if _, isTimeout := errors.AsType[promql.ErrQueryTimeout](err); isTimeout || errors.Is(err, context.DeadlineExceeded) {
		return &apiError{error: fmt.Errorf("the request exceeded its timeout parameter or --promql-timeout: %w", err), errorType: "timeout", statusCode: http.StatusServiceUnavailable}
	}
	if failure, hasType := errors.AsType[*apiError](err); hasType {
		return failure
	}
	return newExecutionError(err)
}
