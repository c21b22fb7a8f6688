package replay

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/exporter"
	"github.com/spanfold/spanfold/internal/server/receiver"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func sendContents(t *testing.T, contents []byte, options Options, sink otlptest.SinkFunc) (otlp.Outcome, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "traces")
	otlptest.CheckNoError(t, os.WriteFile(path, contents, 0o600))
	client, err := exporter.Dial(otlptest.StartServer(t, receiver.Options{}, sink).GRPCURL)
	otlptest.CheckNoError(t, err)
	defer client.Close()
	options.Client, options.Logger = client, slog.New(slog.DiscardHandler)
	return SendFile(t.Context(), path, options)
}

// failFirstRequest returns a sink that answers its first request with err.
func failFirstRequest(err error) otlptest.SinkFunc {
	var requestCount atomic.Int32
	return func([]byte) (otlp.Outcome, error) {
		if requestCount.Add(1) == 1 {
			return otlp.Outcome{}, err
		}
		return otlp.Outcome{}, nil
	}
}

func TestShiftTimeUsesOneOffsetAndWaitsForSpanEnd(t *testing.T) {
	traces := otlptest.BuildTraces(6)
	firstSpans := traces.ResourceSpans().At(0).ScopeSpans().At(0).Spans()
	firstSpans.At(0).SetEndTimestamp(firstSpans.At(0).EndTimestamp() + 300_000_000) // Ends last.
	firstSpans.At(1).SetEndTimestamp(0)
	request := otlptest.EncodeTraces(t, traces)
	type spanTimes struct{ start, end, event uint64 }
	readTimes := func(span *otlp.Span) spanTimes {
		return spanTimes{span.StartUnixNanos, span.EndUnixNanos, otlp.DecodeEvent(span.Events[0]).TimeUnixNanos}
	}
	startUnixNanos := uint64(time.Now().UnixNano())
	shiftedTimes := map[otlp.SpanID]spanTimes{}
	outcome, err := sendContents(t, request, Options{ShiftTime: true}, func(request []byte) (otlp.Outcome, error) {
		return otlp.Outcome{}, new(otlp.Scanner).Validate(request, func(span *otlp.Span) error {
			if end, now := span.EndUnixNanos, uint64(time.Now().UnixNano()); end != 0 && (end < startUnixNanos || end > now) {
				t.Errorf("span %s ends at %d, expected a time in [%d, %d]", span.SpanID, end, startUnixNanos, now)
			}
			shiftedTimes[span.SpanID] = readTimes(span)
			return nil
		})
	})
	if expected := (otlp.Outcome{AcceptedSpanCount: 6}); err != nil || outcome != expected {
		t.Fatalf("outcome is %+v with error %v, expected %+v", outcome, err, expected)
	}
	offset := shiftedTimes[otlp.SpanID(firstSpans.At(0).SpanID())].start - uint64(firstSpans.At(0).StartTimestamp())
	otlptest.CheckNoError(t, new(otlp.Scanner).Scan(request, func(span *otlp.Span) error {
		expected := readTimes(span)
		expected.start, expected.event = expected.start+offset, expected.event+offset
		if expected.end != 0 {
			expected.end += offset
		}
		if actual := shiftedTimes[span.SpanID]; actual != expected {
			t.Errorf("span %s: times are %+v, expected %+v", span.SpanID, actual, expected)
		}
		return nil
	}))
}

func TestRetryableFailureIsRetriedUntilTimeout(t *testing.T) {
	request := otlptest.EncodeTraces(t, otlptest.BuildTraces(5))
	actual, err := sendContents(t, request, Options{RetryTimeout: time.Minute}, failFirstRequest(errors.New("no replica")))
	if expected := (otlp.Outcome{AcceptedSpanCount: 5}); err != nil || actual != expected {
		t.Errorf("outcome is %+v with error %v, expected %+v", actual, err, expected)
	}
	actual, err = sendContents(t, request, Options{RetryTimeout: time.Millisecond}, failFirstRequest(errors.New("no replica")))
	if err == nil || !strings.Contains(err.Error(), "no replica") || actual != (otlp.Outcome{}) {
		t.Errorf("outcome is %+v with error %v, expected no spans and the error of the sink", actual, err)
	}
}

func TestRejectedBatchDoesNotStopFile(t *testing.T) {
	request := otlptest.EncodeTraces(t, otlptest.BuildTraces(1))
	spanCount := 2 * targetBatchBytes / len(request)
	actual, err := sendContents(t, bytes.Repeat(request, spanCount), Options{}, failFirstRequest(otlp.ErrRejected))
	if err != nil || actual.AcceptedSpanCount == 0 || actual.RejectedSpanCount == 0 ||
		actual.AcceptedSpanCount+actual.RejectedSpanCount != int64(spanCount) || !strings.Contains(actual.Message, otlp.ErrRejected.Error()) {
		t.Fatalf("outcome is %+v with error %v, expected %d spans of which one batch is rejected", actual, err, spanCount)
	}
}

func TestFileWithoutSpansIsError(t *testing.T) {
	for _, shiftTime := range []bool{false, true} {
		_, actual := sendContents(t, []byte(`{"data":[]}`), Options{ShiftTime: shiftTime}, failFirstRequest(nil))
		if !errors.Is(actual, errNoSpans) {
			t.Errorf("ShiftTime=%t: error is %v, expected %v", shiftTime, actual, errNoSpans)
		}
	}
}

func TestInvalidValueRejectsOnlyItsSpan(t *testing.T) {
	const validSpan = `{"traceId":"0123456789abcdef0123456789abcdef","spanId":"0123456789abcdef"},`
	for validCount := range 2 {
		contents := `{"resourceSpans":[{"scopeSpans":[{"spans":[` + strings.Repeat(validSpan, validCount) + `{"kind":"a"}]}]}]}`
		for _, shiftTime := range []bool{false, true} {
			actual, err := sendContents(t, []byte(contents), Options{ShiftTime: shiftTime}, failFirstRequest(nil))
			hasExpectedCounts := actual.AcceptedSpanCount == int64(validCount) && actual.RejectedSpanCount == 1
			if err != nil || !hasExpectedCounts || !strings.Contains(actual.Message, `kind: value is "a"`) {
				t.Errorf("outcome is %+v with error %v, expected %d accepted and 1 rejected", actual, err, validCount)
			}
		}
	}
}
