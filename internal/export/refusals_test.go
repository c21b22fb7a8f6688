package export

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"golang.org/x/time/rate"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func isProbe(request []byte) bool { return bytes.Contains(request, []byte(probeName)) }

func appendUnlessProbe(received, request []byte) []byte {
	if isProbe(request) {
		return received
	}
	return append(received, request...)
}

func TestRefusalsSkipOnlyTheItemsThatCauseThem(t *testing.T) {
	const sizeLimitBytes = 5000
	invalidLine, random := []byte("<2345>\n"), rand.New(rand.NewPCG(1, 1))
	unknown, retryable := &RejectedError{Message: "refused", IsCauseUnknown: true}, &RetryError{Message: "refused"}
	// An attempt is a request with its 1-based number, and the time since the first one.
	type attempt struct {
		request []byte
		number  int
		elapsed time.Duration
	}
	for name, test := range map[string]struct {
		refusal   error
		isRefused func(attempt) bool
		skipped   []byte
	}{
		"size limit with an unknown status":           {unknown, func(sent attempt) bool { return len(sent.request) > sizeLimitBytes }, nil},
		"size limit with a retryable status":          {retryable, func(sent attempt) bool { return len(sent.request) > sizeLimitBytes }, nil},
		"one item":                                    {unknown, func(sent attempt) bool { return bytes.Contains(sent.request, invalidLine) }, invalidLine},
		"wrong token for an hour":                     {unknown, func(sent attempt) bool { return sent.elapsed < time.Hour }, nil},
		"failed backend behind a Collector":           {unknown, func(sent attempt) bool { return len(sent.request) > 0 && sent.elapsed < time.Hour }, nil},
		"all samples refused as invalid":              {&RejectedError{Message: "unknown tenant"}, func(sent attempt) bool { return len(sent.request) > 0 && sent.elapsed < time.Hour }, nil},
		"all samples refused after the first request": {&RejectedError{Message: "unknown tenant"}, func(sent attempt) bool { return len(sent.request) > 0 && sent.number > 1 && sent.elapsed < time.Hour }, nil},
		"one of two servers":                          {unknown, func(sent attempt) bool { return sent.number%2 == 1 }, nil},
		"two of three servers":                        {unknown, func(sent attempt) bool { return sent.number%3 != 0 }, nil},
		"random failures":                             {unknown, func(attempt) bool { return random.IntN(3) == 0 }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				environment, startTime, requestCount := newEnvironment(), time.Now(), 0
				var actual []byte
				partition := newPartition(environment, object.NewClient(environment, nil), state.KindWrite, 0, func(request []byte) error {
					if requestCount++; test.isRefused(attempt{request, requestCount, time.Since(startTime)}) {
						return test.refusal
					}
					actual = appendUnlessProbe(actual, request)
					return nil
				})
				partition.source = &windowSource{Partition: partition}
				for time.Since(startTime) < 2*time.Hour && sendLinesAgain(t, partition) != nil {
					time.Sleep(maxRetryDelay)
				}
				if expected := bytes.Replace(buildLines(), test.skipped, nil, 1); !bytes.Equal(actual, expected) {
					t.Errorf("received %d bytes that differ from the %d expected", len(actual), len(expected))
				}
				rejection := partition.getCursor(readSnapshot(t, environment)).Export.Rejection
				if expected := int64(bytes.Count(test.skipped, []byte("\n"))); rejection.TotalCount != expected {
					t.Errorf("rejection is %+v, expected the count %d", rejection, expected)
				}
			})
		})
	}
}

func TestRefusalSkipsAWindowOnlyIfItsTimestampIsRefused(t *testing.T) {
	hasLine := func(request []byte) bool { return bytes.Contains(request, []byte("<2345>")) }
	windowSkip, itemSkip := state.ExportPosition{SkippedWindows: state.ExportLoss{TotalCount: 1}}, state.ExportPosition{Rejection: state.ExportLoss{TotalCount: 1}}
	for name, test := range map[string]struct {
		refusal   RejectedError
		isRefused func(request []byte) bool
		expected  state.ExportPosition
	}{
		"old timestamp": {RejectedError{}, func(request []byte) bool {
			var decoded prompb.WriteRequest
			return len(request) > 0 && (!isProbe(request) || decoded.Unmarshal(request) != nil || decoded.Timeseries[0].Samples[0].Timestamp == 0)
		}, windowSkip},
		"old timestamp with its cause": {RejectedError{IsTooOld: true}, func(request []byte) bool { return len(request) > 0 }, windowSkip},
		"invalid sample":               {RejectedError{}, hasLine, itemSkip},
		"limit on new series":          {RejectedError{}, func(request []byte) bool { return hasLine(request) || isProbe(request) }, itemSkip},
	} {
		environment, requestCount := newEnvironment(), 0
		otlptest.CheckNoError(t, sendLines(t, environment, func(request []byte) error {
			if requestCount++; test.isRefused(request) {
				return new(test.refusal)
			}
			return nil
		}))
		actual := readSnapshot(t, environment).Cursors.Exports[state.KindWrite][0].Export
		if actual.SkippedWindows.TotalCount != test.expected.SkippedWindows.TotalCount ||
			actual.Rejection.TotalCount != test.expected.Rejection.TotalCount || requestCount > 30 {
			t.Errorf("%s: position is %+v after %d requests, expected the counts of %+v after at most 30", name, actual, requestCount, test.expected)
		}
	}
}

// forwardLines makes attempts for 2 hours, and returns an error unless send has accepted every line.
func forwardLines(t *testing.T, send func(request []byte, elapsed time.Duration) error) (err error) {
	synctest.Test(t, func(t *testing.T) {
		environment, startTime := newEnvironment(), time.Now()
		var actual []byte
		partition := NewTracePartition(environment, object.NewClient(environment, nil), 0, func(request []byte) error {
			err := send(request, time.Since(startTime))
			if err == nil && !bytes.Contains(request, []byte(probeName)) {
				actual = append(actual, request...)
			}
			return err
		}, nil, nil)
		for time.Since(startTime) < 2*time.Hour && sendLinesAgain(t, partition) != nil {
			time.Sleep(maxRetryDelay)
		}
		if expected := buildLines(); !bytes.Equal(actual, expected) {
			err = fmt.Errorf("received %d bytes that differ from the %d expected", len(actual), len(expected))
		}
	})
	return err
}

// A Collector accepts an empty request itself, and passes on the status with which its backend refuses all spans.
func TestNoSpanIsSkippedWhileAllDataIsRefusedAsInvalid(t *testing.T) {
	otlptest.CheckNoError(t, forwardLines(t, func(request []byte, elapsed time.Duration) error {
		if len(request) > 0 && elapsed < time.Hour {
			return &RejectedError{Message: "unknown tenant"}
		}
		return nil
	}))
}

func TestOverloadWithUnknownStatusSkipsNoSpan(t *testing.T) {
	otlptest.CheckNoError(t, forwardLines(t, func(request []byte, elapsed time.Duration) error {
		// The remaining capacity suffices only for a probe, which is smaller than most traces.
		if len(request) > 0 && !bytes.Contains(request, []byte(probeName)) && elapsed < time.Minute {
			return &RejectedError{Message: "500 overloaded", IsCauseUnknown: true}
		}
		return nil
	}))
}

func TestByteRateLimitWithUnknownStatusSkipsOnlyTheInvalidTrace(t *testing.T) {
	const traceCount, invalidIndex, bytesPerSecond, burstBytes = 30, 20, 100, 60_000
	synctest.Test(t, func(t *testing.T) {
		environment, limiter, acceptedCount := newEnvironment(), rate.NewLimiter(bytesPerSecond, burstBytes), 0
		partition := NewTracePartition(environment, object.NewClient(environment, nil), 0, func(request []byte) error {
			if !limiter.AllowN(time.Now(), len(request)) {
				return &RejectedError{Message: "500 overloaded", IsCauseUnknown: true}
			}
			if isProbe(request) {
				return nil
			}
			if bytes.Contains(request, []byte("invalid")) {
				return &RejectedError{Message: "500 failed", IsCauseUnknown: true}
			}
			acceptedCount += bytes.Count(request, []byte("trace"))
			return nil
		}, nil, nil)
		next := &unit{nextSequence: 1, visitItems: func(visit itemVisitor) error {
			for index := range uint64(traceCount) {
				encoded := append([]byte("trace"), make([]byte, 40_000)...)
				if index == invalidIndex {
					encoded = []byte("invalid")
				}
				if err := visit(itemKey{id: index + 1}, encoded, 1); err != nil {
					return err
				}
			}
			return nil
		}}
		for startTime := time.Now(); time.Since(startTime) < 12*time.Hour && partition.sendUnit(readSnapshot(t, environment), next) != nil; {
			time.Sleep(maxRetryDelay)
		}
		rejectedCount := partition.getCursor(readSnapshot(t, environment)).Export.Rejection.TotalCount
		if acceptedCount != traceCount-1 || rejectedCount != 1 {
			t.Errorf("acceptedCount=%d rejectedCount=%d, expected %d and 1", acceptedCount, rejectedCount, traceCount-1)
		}
	})
}
