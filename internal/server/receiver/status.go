package receiver

import (
	"errors"
	"net/http"
	"strings"
	"time"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/security"
)

// retryDelaySeconds replaces the backoff of some SDKs. They make up to 6 attempts within 10 s, and drop a batch if
// the hint exceeds the time that remains. So their last attempt is after 8 s, but with a hint of 1 after only 5 s.
const retryDelaySeconds = 2

// classifyError returns the gRPC status and the HTTP status code for a failed
// export. An unknown error is retryable, because clients drop the data on
// INTERNAL and 500.
func classifyError(err error) (rpcStatus *status.Status, httpStatusCode int) {
	switch {
	case errors.Is(err, security.ErrUnauthenticated):
		return newStatus(codes.Unauthenticated, err.Error()), http.StatusUnauthorized
	case errors.Is(err, security.ErrPermissionDenied):
		return newStatus(codes.PermissionDenied, err.Error()), http.StatusForbidden
	case errors.Is(err, errTooLarge):
		// Clients do not retry RESOURCE_EXHAUSTED without RetryInfo.
		return newStatus(codes.ResourceExhausted, err.Error()), http.StatusRequestEntityTooLarge
	case errors.Is(err, errUnsupportedEncoding):
		return newStatus(codes.Unimplemented, err.Error()), http.StatusUnsupportedMediaType
	case errors.Is(err, errUnsupportedMedia):
		return newStatus(codes.InvalidArgument, err.Error()), http.StatusUnsupportedMediaType
	case errors.Is(err, otlp.ErrMalformed), errors.Is(err, otlp.ErrRejected):
		return newStatus(codes.InvalidArgument, err.Error()), http.StatusBadRequest
	}
	rpcStatus, httpStatusCode = newStatus(codes.Unavailable, err.Error()), http.StatusServiceUnavailable
	if errors.Is(err, otlp.ErrQuotaExceeded) { // A balancer may eject a node for 503, which would affect the other teams.
		rpcStatus, httpStatusCode = newStatus(codes.ResourceExhausted, err.Error()), http.StatusTooManyRequests
	}
	retryInfo := &errdetails.RetryInfo{RetryDelay: durationpb.New(retryDelaySeconds * time.Second)}
	if detailedStatus, err := rpcStatus.WithDetails(retryInfo); err == nil {
		rpcStatus = detailedStatus
	}
	return rpcStatus, httpStatusCode
}

// newStatus shortens message, which may quote the request, and replaces its invalid UTF-8, which protobuf cannot
// encode in a string. Even with every byte escaped, the header then fits the 8 KiB that gRPC clients accept.
func newStatus(code codes.Code, message string) *status.Status {
	const maxMessageBytes = 1536
	message = strings.ToValidUTF8(message, "\uFFFD")
	return status.New(code, strings.ToValidUTF8(message[:min(len(message), maxMessageBytes)], ""))
}
