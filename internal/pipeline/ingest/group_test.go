package ingest

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
)

// mockRequest has one span, whose name and window are both its size.
type mockRequest struct {
	byteCount int
	failure   error
	results   chan error
}

func (request mockRequest) appendSpans(spans *digest.Spans) (int64, error) {
	name := []byte(strconv.Itoa(request.byteCount))
	spans.AppendSpan(&otlp.Span{Envelope: &otlp.Envelope{}, Name: name}, digest.Admission{})
	return int64(request.byteCount), request.failure
}

func (request mockRequest) handleCommit(err error) { request.results <- err }

// untimedScheduler has events whose Wait does not time out.
type untimedScheduler struct{ platform.Scheduler }

type untimedEvent struct{ platform.Event }

func (scheduler untimedScheduler) NewEvent() platform.Event {
	return untimedEvent{scheduler.Scheduler.NewEvent()}
}

func (event untimedEvent) Wait(time.Duration) bool { return event.Event.Wait(platform.NoTimeout) }

func TestGroupAppendsItsRequestsAsOneRecord(t *testing.T) {
	var actualLowestWindow int64
	var actualSizes []int
	expectedErr, results := errors.New("append failed"), make(chan error)
	groups := grouper{scheduler: untimedScheduler{platform.NewSystemScheduler()}}
	groups.appendRecord = func(payload []byte, lowestWindow int64) error {
		spans := digest.NewSpans()
		err := new(digest.RecordReader).ReadSpans(payload, spans)
		actualLowestWindow, actualSizes = lowestWindow, nil
		for index := range spans.Batch.Rows {
			span, _ := new(spanbatch.SpanReader).ReadSpan(spans.Batch, &spans.Batch.Rows[index])
			size, _ := strconv.Atoi(string(span.Name))
			actualSizes = append(actualSizes, size)
		}
		return cmp.Or(err, expectedErr)
	}
	addRequests := func(sizes ...int) {
		for _, size := range sizes {
			hasJoined, err := groups.addRequest(1, mockRequest{1, otlp.ErrMalformed, results})
			if hasJoined || !errors.Is(err, otlp.ErrMalformed) {
				t.Fatalf("a malformed request returned has_joined=%t and the error %v", hasJoined, err)
			}
			if hasJoined, err := groups.addRequest(size, mockRequest{size, nil, results}); !hasJoined {
				t.Fatalf("a request of %d bytes joined no group: %v", size, err)
			}
		}
	}
	checkRecord := func(expectedSizes ...int) {
		t.Helper()
		for range expectedSizes {
			if actual := <-results; !errors.Is(actual, expectedErr) {
				t.Fatalf("error is %v, expected %v", actual, expectedErr)
			}
		}
		if !slices.Equal(actualSizes, expectedSizes) || actualLowestWindow != int64(slices.Min(expectedSizes)) {
			t.Fatalf("the record has the spans %v from window %d, expected %v",
				actualSizes, actualLowestWindow, expectedSizes)
		}
	}
	addRequests(10, 5, largeRequestBytes, 7)
	checkRecord(largeRequestBytes)
	groups.closeOpenGroup()
	checkRecord(10, 5, 7)

	fullSizes := slices.Repeat([]int{largeRequestBytes - 2}, 5)
	addRequests(append(fullSizes, 3)...)
	checkRecord(fullSizes...)
	groups.closeOpenGroup()
	checkRecord(3)

	groups.scheduler = platform.NewSystemScheduler()
	addRequests(4)
	checkRecord(4) // After maxGroupDelay.
}

func TestBuffersOfLargeGroupAreNotPooled(t *testing.T) {
	groups := grouper{scheduler: platform.NewSystemScheduler(), appendRecord: func([]byte, int64) error { return nil }}
	request := mockRequest{results: make(chan error)}
	if _, err := groups.addRequest(otlp.MaxRequestBytes, request); err != nil || <-request.results != nil {
		t.Fatalf("the request failed: %v", err)
	}
	if groups.buffers.Get() != nil {
		t.Error("the pool holds the buffers of the largest request")
	}
}
