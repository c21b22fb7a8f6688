package export

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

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
		"size limit with an unknown status":  {unknown, func(sent attempt) bool { return len(sent.request) > sizeLimitBytes }, nil},
		"size limit with a retryable status": {retryable, func(sent attempt) bool { return len(sent.request) > sizeLimitBytes }, nil},
		"one item":                           {unknown, func(sent attempt) bool { return bytes.Contains(sent.request, invalidLine) }, invalidLine},
		"wrong token for an hour":            {unknown, func(sent attempt) bool { return sent.elapsed < time.Hour }, nil},
		"failed backend behind a Collector":  {unknown, func(sent attempt) bool { return len(sent.request) > 0 && sent.elapsed < time.Hour }, nil},
		"one of two servers":                 {unknown, func(sent attempt) bool { return sent.number%2 == 1 }, nil},
		"two of three servers":               {unknown, func(sent attempt) bool { return sent.number%3 != 0 }, nil},
		"random failures":                    {unknown, func(attempt) bool { return random.IntN(3) == 0 }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				environment, startTime, requestCount := newEnvironment(), time.Now(), 0
				var actual []byte
				partition := newPartition(environment, object.NewClient(environment, nil), state.KindWrite, 0, func(request []byte) error {
					if requestCount++; test.isRefused(attempt{request, requestCount, time.Since(startTime)}) {
						return test.refusal
					}
					if !bytes.Contains(request, []byte(probeName)) {
						actual = append(actual, request...)
					}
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

func TestConflictSkipsAWindowOnlyIfItsTimestampIsRefused(t *testing.T) {
	for refused, expected := range map[string]state.ExportPosition{
		"":       {SkippedWindows: state.ExportLoss{TotalCount: 1}},
		"<2345>": {Rejection: state.ExportLoss{TotalCount: 1}},
	} {
		environment, requestCount := newEnvironment(), 0
		otlptest.CheckNoError(t, sendLines(t, environment, func(request []byte) error {
			if requestCount++; len(request) > 0 && bytes.Contains(request, []byte(refused)) {
				return &RejectedError{Message: "conflict", MayBeTooOld: true}
			}
			return nil
		}))
		actual := readSnapshot(t, environment).Cursors.Exports[state.KindWrite][0].Export
		if actual.SkippedWindows.TotalCount != expected.SkippedWindows.TotalCount ||
			actual.Rejection.TotalCount != expected.Rejection.TotalCount || requestCount > 30 {
			t.Errorf("refused=%q: position is %+v after %d requests, expected the counts of %+v after at most 30", refused, actual, requestCount, expected)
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
	knownbug.ExpectFailure(t, forwardLines(t, func(request []byte, elapsed time.Duration) error {
		// The remaining capacity suffices only for a probe, which is smaller than most traces.
		if len(request) > 0 && !bytes.Contains(request, []byte(probeName)) && elapsed < time.Minute {
			return &RejectedError{Message: "500 overloaded", IsCauseUnknown: true}
		}
		return nil
	}))
}
