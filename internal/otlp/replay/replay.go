// Package replay sends the spans of OTLP files to an endpoint, with retries,
// either at once or shifted to the present and in real time.
package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/exporter"
	"github.com/spanfold/spanfold/internal/otlp/otlpfile"
)

const (
	// A batch is sent once it reaches targetBatchBytes. That leaves room for its
	// last span within the 4 MiB that gRPC servers accept by default.
	targetBatchBytes = 2 << 20

	attemptTimeout = 30 * time.Second
	initialBackoff = 100 * time.Millisecond
	maxBackoff     = 5 * time.Second
)

var errNoSpans = errors.New("file has no spans, expected OTLP traces with resourceSpans, scopeSpans and spans")

// Options configures SendFile.
type Options struct {
	Client   *exporter.Client
	Encoding exporter.Options
	// ShiftTime adds one offset to all times in the file, such that the first
	// span ends now, and sends each span when it ends.
	ShiftTime bool
	// RetryTimeout limits the time after its first attempt in which a batch is retried.
	RetryTimeout time.Duration
	Logger       *slog.Logger
}

// SendFile sends the spans in the file at path. The outcome covers the batches
// that were answered, even after an error, and holds the first server message.
// A rejected batch is counted in the outcome, and is not an error.
func SendFile(ctx context.Context, path string, options Options) (otlp.Outcome, error) {
	sender := fileSender{Options: options, path: path}
	sendSpans := sender.sendUnchanged
	if options.ShiftTime {
		sendSpans = sender.sendShifted
	}
	err := sendSpans(ctx)
	return sender.outcome, err
}

type fileSender struct {
	Options
	path    string
	batch   otlp.RequestBuilder
	outcome otlp.Outcome
}

// scanFile visits the spans of the file. Their bytes stay valid afterwards.
// A span with an invalid value is counted as rejected instead.
func (s *fileSender) scanFile(ctx context.Context, visit func(*otlp.Span) error) error {
	var scanner otlp.Scanner
	var spanCount int64
	err := otlpfile.ReadFile(s.path, func(request []byte) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		spanCount += otlp.CountSpans(request)
		return scanner.Scan(request, func(span *otlp.Span) error {
			if !span.IsPlaceholder() {
				return visit(span)
			}
			s.outcome.RejectedSpanCount++
			s.outcome.Message = cmp.Or(s.outcome.Message, span.Defect)
			return nil
		})
	})
	if err == nil && spanCount == 0 {
		return fmt.Errorf("%s: %w", s.path, errNoSpans)
	}
	return err
}

func (s *fileSender) sendUnchanged(ctx context.Context) error {
	scanErr := s.scanFile(ctx, func(span *otlp.Span) error { return s.addSpan(ctx, span.Envelope, span.Encoded) })
	// The requests before a malformed one are sent too, so that the result does
	// not depend on the batch size.
	if err := s.flushBatch(ctx); err != nil {
		return errors.Join(scanErr, fmt.Errorf("%s: %w", s.path, err))
	}
	return scanErr
}

func (s *fileSender) addSpan(ctx context.Context, envelope *otlp.Envelope, encodedSpan []byte) error {
	s.batch.Add(envelope, encodedSpan)
	if s.batch.Size() < targetBatchBytes {
		return nil
	}
	return s.flushBatch(ctx)
}

func (s *fileSender) flushBatch(ctx context.Context) error {
	spanCount := s.batch.SpanCount()
	if spanCount == 0 {
		return nil
	}
	outcome, err := s.exportWithRetries(ctx, s.batch.Finish())
	if errors.Is(err, otlp.ErrRejected) {
		outcome, err = otlp.Outcome{RejectedSpanCount: int64(spanCount), Message: err.Error()}, nil
	}
	s.outcome.AcceptedSpanCount += outcome.AcceptedSpanCount
	s.outcome.RejectedSpanCount += outcome.RejectedSpanCount
	if s.outcome.Message == "" {
		s.outcome.Message = outcome.Message
	}
	return err
}

func (s *fileSender) exportWithRetries(ctx context.Context, request []byte) (otlp.Outcome, error) {
	deadline := time.Now().Add(s.RetryTimeout)
	for backoff := initialBackoff; ; backoff = min(2*backoff, maxBackoff) {
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		outcome, err := s.Client.Export(attemptContext, request, s.Encoding)
		cancel()
		if !exporter.IsRetryable(err) || ctx.Err() != nil {
			return outcome, err
		}
		delay := max(backoff/2+rand.N(backoff/2), exporter.GetRetryDelay(err))
		if delay > time.Until(deadline) {
			return outcome, fmt.Errorf("retry timeout of %s exceeded: %w", s.RetryTimeout, err)
		}
		s.Logger.Warn("export failed, retrying", "file", s.path, "delay", delay.Round(time.Millisecond), "error", err)
		if err := waitForDuration(ctx, delay); err != nil {
			return outcome, err
		}
	}
}

func waitForDuration(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
