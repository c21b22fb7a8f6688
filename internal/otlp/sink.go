package otlp

import (
	"errors"
	"time"
)

// MaxRequestBytes limits an export request, before and after decompression.
const MaxRequestBytes = 64 << 20

var (
	// ErrMalformed marks a request that is not valid OTLP. Clients must not retry it.
	ErrMalformed = errors.New("malformed OTLP request")
	// ErrRejected marks a well-formed request of which no span was accepted.
	// Clients must not retry it.
	ErrRejected = errors.New("OTLP request rejected")
	// ErrQuotaExceeded marks a request of which every span is above its team's quota. Clients should retry it, but
	// another node would refuse it too.
	ErrQuotaExceeded = errors.New("ingest quota exceeded")
)

// Outcome is the result of an export request that succeeded in full or in part.
type Outcome struct {
	AcceptedSpanCount int64
	RejectedSpanCount int64
	// Message gives the cause of the rejections, or a warning if there are none.
	Message string
}

// Completion receives the result of a request. It must not block, because the other requests of a commit follow it.
type Completion func(Outcome, error)

// Sink consumes export requests. It must be safe for concurrent use.
type Sink interface {
	// Submit takes an uncompressed ExportTraceServiceRequest that has not been validated, and does not wait for I/O.
	// It calls complete exactly once, before it returns or later on another goroutine: after the spans are durable, or
	// with an error. It uses request only until then. Every error other than ErrMalformed and ErrRejected is
	// retryable. After ErrMalformed, nothing of the request has been stored or counted.
	Submit(request []byte, complete Completion)
	// Flush says that no further request is ready to share a commit with the submitted ones. It does not wait for
	// that commit. Without it, the commit begins after a timeout.
	Flush()
}

// Availability says whether a Sink accepts requests and, if not, whether another node's may.
type Availability uint8

const (
	// Accepting means that no reason for a refusal is known. A request can still fail.
	Accepting Availability = iota
	// ClusterRefusing means that every collector refuses requests, so a client gains nothing by reconnecting.
	ClusterRefusing
	// NodeRefusing means that this node refuses requests for a reason of its own, such as a full disk.
	NodeRefusing
	// Draining means that this node still accepts requests, but that its clients must move.
	Draining
	// Drained means that this node will never accept requests again.
	Drained
)

// Offer describes a request of which only a prefix may have been read.
type Offer struct {
	// Request is valid only during AdmitRequest. FindSender returns its service, or else its client's address.
	Request interface{ FindSender() string }
	// ByteCount estimates the size after decompression.
	ByteCount int
	// QueueAge is for how long the request's connection has had input that was due to be read.
	QueueAge time.Duration
}

// AvailabilityReporter is an optional interface of a Sink.
type AvailabilityReporter interface {
	// GetAvailability must not block.
	GetAvailability() Availability
	// AdmitRequest reports whether the sink has the CPU time for a request. It must not block.
	AdmitRequest(Offer) bool
	// RecordOverload tells the sink that a request was refused before it was read, and so will be retried.
	RecordOverload()
	// RecordConnectionLimit tells the sink that a new connection waits, because its port has maxConnectionCount.
	RecordConnectionLimit(maxConnectionCount int)
}
