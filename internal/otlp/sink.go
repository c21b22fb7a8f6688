package otlp

import "errors"

// MaxRequestBytes limits an export request, before and after decompression.
const MaxRequestBytes = 64 << 20

var (
	// ErrMalformed marks a request that is not valid OTLP. Clients must not retry it.
	ErrMalformed = errors.New("malformed OTLP request")
	// ErrRejected marks a well-formed request of which no span was accepted.
	// Clients must not retry it.
	ErrRejected = errors.New("OTLP request rejected")
)

// Outcome is the result of an export request that succeeded in full or in part.
type Outcome struct {
	AcceptedSpanCount int64
	RejectedSpanCount int64
	// Message gives the cause of the rejections, or a warning if there are none.
	Message string
}

// Sink consumes export requests. It must be safe for concurrent use.
type Sink interface {
	// Export takes an uncompressed ExportTraceServiceRequest that has not been
	// validated, and blocks until its spans are durable. It does not retain
	// request. Every error other than ErrMalformed and ErrRejected is retryable.
	Export(request []byte) (Outcome, error)
}
