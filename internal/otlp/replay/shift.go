package replay

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/spanfold/spanfold/internal/otlp"
)

// batchInterval is the minimum time between two batches of a real-time replay.
const batchInterval = 100 * time.Millisecond

type scheduledSpan struct {
	envelope     *otlp.Envelope
	encoded      []byte
	fileIndex    int
	endUnixNanos int64 // Before the shift. Zero means unset.
}

// sendShifted loads the whole file, because its spans are not in end time order.
func (s *fileSender) sendShifted(ctx context.Context) error {
	var spans []scheduledSpan
	envelope := new(otlp.Envelope)
	err := s.scanFile(ctx, func(span *otlp.Span) error {
		if span.EndUnixNanos > math.MaxInt64 {
			return fmt.Errorf("span %s: end_time_unix_nano %d is after the year 2262", span.SpanID, span.EndUnixNanos)
		}
		if envelope.Sequence != span.Envelope.Sequence {
			envelope = new(*span.Envelope)
		}
		spans = append(spans, scheduledSpan{
			envelope: envelope, encoded: span.Encoded, fileIndex: len(spans), endUnixNanos: int64(span.EndUnixNanos),
		})
		return nil
	})
	if err != nil || len(spans) == 0 {
		return err
	}
	slices.SortFunc(spans, func(a, b scheduledSpan) int { return cmp.Compare(a.endUnixNanos, b.endUnixNanos) })
	if err := s.sendInRealTime(ctx, spans); err != nil {
		return fmt.Errorf("%s: %w", s.path, err)
	}
	return nil
}

// sendInRealTime sends spans, which are nonempty and sorted by end time. Spans
// without an end time do not affect the offset, and are sent first.
func (s *fileSender) sendInRealTime(ctx context.Context, spans []scheduledSpan) error {
	firstEnd := spans[min(countEndedSpans(spans, 0), len(spans)-1)].endUnixNanos
	duration := time.Duration(spans[len(spans)-1].endUnixNanos - firstEnd)
	startTime := time.Now()
	offsetNanos := startTime.UnixNano() - firstEnd
	s.Logger.Info("replaying in real time", "file", s.path, "span_count", len(spans),
		"duration", duration.Round(time.Millisecond), "offset_nanos", offsetNanos)
	for {
		dueCount := countEndedSpans(spans, firstEnd+int64(time.Since(startTime)))
		due := spans[:dueCount]
		// In file order, spans with the same envelope are consecutive and share it.
		slices.SortFunc(due, func(a, b scheduledSpan) int { return cmp.Compare(a.fileIndex, b.fileIndex) })
		for _, span := range due {
			otlp.ShiftTimes(span.encoded, offsetNanos)
			if err := s.addSpan(ctx, span.envelope, span.encoded); err != nil {
				return err
			}
		}
		spans = spans[dueCount:]
		if err := s.flushBatch(ctx); err != nil || len(spans) == 0 {
			return err
		}
		delay := time.Duration(spans[0].endUnixNanos-firstEnd) - time.Since(startTime)
		if err := waitForDuration(ctx, max(delay, batchInterval)); err != nil {
			return err
		}
	}
}

// countEndedSpans returns how many of the sorted spans end at or before unixNanos.
func countEndedSpans(spans []scheduledSpan, unixNanos int64) int {
	return sort.Search(len(spans), func(index int) bool { return spans[index].endUnixNanos > unixNanos })
}
