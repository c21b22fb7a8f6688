package ingest

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/storage/stream"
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

func (request mockRequest) getByteCount() int         { return request.byteCount }
func (request mockRequest) handleExclusion(err error) { request.results <- err }
func (request mockRequest) handleCommit(err error)    { request.results <- err }

// standaloneAppender is a recordAppender that enqueues no record of a chain.
type standaloneAppender func(payload []byte, lowestWindow int64) error

func (appendRecord standaloneAppender) Append(payload []byte, _ int, lowestWindow int64) error {
	return appendRecord(payload, lowestWindow)
}

func (appendRecord standaloneAppender) AppendToChain(record stream.ChainedRecord, lowestWindow int64) error {
	record.HandleEnqueue(false)
	return appendRecord(record.EncodeStandalone(), lowestWindow)
}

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
	groups.appender = standaloneAppender(func(payload []byte, lowestWindow int64) error {
		spans := digest.NewSpans()
		err := new(digest.RecordReader).ReadSpans(payload, spans)
		actualLowestWindow, actualSizes = lowestWindow, nil
		for index := range spans.Batch.Rows {
			span, _ := new(spanbatch.SpanReader).ReadSpan(spans.Batch, &spans.Batch.Rows[index])
			size, _ := strconv.Atoi(string(span.Name))
			actualSizes = append(actualSizes, size)
		}
		return cmp.Or(err, expectedErr)
	})
	addRequests := func(sizes ...int) {
		for _, size := range sizes {
			exclusions := make(chan error, 1)
			groups.addRequest(mockRequest{1, otlp.ErrMalformed, exclusions})
			if actual := <-exclusions; !errors.Is(actual, otlp.ErrMalformed) {
				t.Fatalf("a malformed request got the error %v", actual)
			}
			groups.addRequest(mockRequest{size, nil, results})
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
	groups.closeOpenGroups()
	checkRecord(10, 5, 7)

	fullSizes := slices.Repeat([]int{largeRequestBytes - 2}, 5)
	addRequests(append(fullSizes, 3)...)
	checkRecord(fullSizes...)
	groups.closeOpenGroups()
	checkRecord(3)

	groups.scheduler = platform.NewSystemScheduler()
	addRequests(4)
	checkRecord(4) // After maxGroupDelay.
}

func TestBuffersOfLargeGroupAreNotPooled(t *testing.T) {
	groups := grouper{scheduler: platform.NewSystemScheduler(), appender: standaloneAppender(func([]byte, int64) error { return nil })}
	request := mockRequest{byteCount: otlp.MaxRequestBytes, results: make(chan error)}
	groups.addRequest(request)
	if err := <-request.results; err != nil {
		t.Fatalf("the request failed: %v", err)
	}
	if groups.buffers.Get() != nil {
		t.Error("the pool holds the buffers of the largest request")
	}
}

// blockedRequest reports the start of its parse, and then waits for resume to be closed.
type blockedRequest struct {
	mockRequest
	started chan<- struct{}
	resume  <-chan struct{}
}

func (request blockedRequest) appendSpans(spans *digest.Spans) (int64, error) {
	request.started <- struct{}{}
	<-request.resume
	return request.mockRequest.appendSpans(spans)
}

// spanCounter is the destination of a grouper's records.
type spanCounter struct{ recordCount, spanCount atomic.Int64 }

func (counter *spanCounter) appendRecord(payload []byte, _ int64) error {
	counter.recordCount.Add(1)
	return new(digest.RecordReader).VisitDigests(payload, func(*digest.Digest) { counter.spanCount.Add(1) })
}

func TestParsersStartOnlyForALongQueue(t *testing.T) {
	const requestBytes, maxParserCount = queuedBytesPerParser / 16, 3
	for requestCount, expectedCount := range map[int]int64{17: 1, 18: 2, 34: 2, 35: 3, 60: maxParserCount} {
		var counter spanCounter
		groups := grouper{
			scheduler: untimedScheduler{platform.NewSystemScheduler()},
			appender:  standaloneAppender(counter.appendRecord), maxParserCount: maxParserCount,
		}
		started, resume, results := make(chan struct{}, requestCount), make(chan struct{}), make(chan error)
		request := blockedRequest{mockRequest{requestBytes, nil, results}, started, resume}
		go groups.addRequest(request)
		<-started
		for range requestCount - 1 {
			groups.addRequest(request) // It must not wait for the blocked parsers.
		}
		for range expectedCount - 1 {
			<-started
		}
		groups.closeOpenGroups() // Without timeouts, only this call can close the groups of the queued requests.
		close(resume)
		for range requestCount {
			if err := <-results; err != nil {
				t.Fatal(err)
			}
		}
		if counter.recordCount.Load() != expectedCount || counter.spanCount.Load() != int64(requestCount) {
			t.Errorf("%d requests gave %d spans in %d records, expected %d records",
				requestCount, counter.spanCount.Load(), counter.recordCount.Load(), expectedCount)
		}
	}
}

func TestEachConcurrentRequestIsAppendedOnce(t *testing.T) {
	const callerCount, requestsPerCaller = 16, 300
	var counter spanCounter
	groups := grouper{scheduler: platform.NewSystemScheduler(), appender: standaloneAppender(counter.appendRecord), maxParserCount: 4}
	results := make(chan error, callerCount*requestsPerCaller)
	var callers sync.WaitGroup
	for range callerCount {
		callers.Go(func() {
			for index := range requestsPerCaller {
				request := mockRequest{byteCount: rand.N(largeRequestBytes * 11 / 10), results: results}
				if index%3 == 0 {
					request.failure = otlp.ErrMalformed
				}
				groups.addRequest(request)
				if index%50 == 0 {
					groups.closeOpenGroups()
				}
			}
		})
	}
	callers.Wait()
	var successCount int64
	for range cap(results) {
		if <-results == nil {
			successCount++
		}
	}
	if expected := int64(cap(results) * 2 / 3); successCount != expected || counter.spanCount.Load() != expected {
		t.Errorf("%d requests succeeded with %d spans, expected %d", successCount, counter.spanCount.Load(), expected)
	}
}
