package ingest

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"testing"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
)

// addSpan adds a request of requestBytes with one span, whose name and window are both that size.
func addSpan(groups *grouper, requestBytes int, failure error) (*group, bool, error) {
	return groups.addRequest(requestBytes, func(spans *digest.Spans) (int64, error) {
		spans.AppendSpan(&otlp.Span{Envelope: &otlp.Envelope{}, Name: []byte(strconv.Itoa(requestBytes))}, digest.Admission{})
		return int64(requestBytes), failure
	})
}

func TestGroupAppendsItsRequestsAsOneRecord(t *testing.T) {
	var actualLowestWindow int64
	actual, expectedErr := digest.NewSpans(), errors.New("append failed")
	groups := grouper{scheduler: platform.NewSystemScheduler(), appendRecord: func(payload []byte, lowestWindow int64) error {
		actualLowestWindow = lowestWindow
		return cmp.Or(new(digest.RecordReader).ReadSpans(payload, actual), expectedErr)
	}}
	var first *group
	var actualNames, expectedNames []string
	// The last size fills the group.
	for index, size := range append([]int{10, 5, 7}, slices.Repeat([]int{largeRequestBytes - 1}, 4)...) {
		expectedNames = append(expectedNames, strconv.Itoa(size))
		if joined, _, err := addSpan(&groups, 1, otlp.ErrMalformed); joined != nil || !errors.Is(err, otlp.ErrMalformed) {
			t.Fatalf("a malformed request returned the group %v and the error %v", joined, err)
		}
		if joined, isLeader, _ := addSpan(&groups, largeRequestBytes, nil); joined == first || !isLeader {
			t.Fatal("a large request joined the open group")
		}
		joined, isLeader, _ := addSpan(&groups, size, nil)
		if index == 0 {
			first = joined
		}
		if joined != first || isLeader != (index == 0) {
			t.Fatalf("request %d has isLeader=%t, expected one group that request 0 leads", index, isLeader)
		}
	}
	if _, isLeader, _ := addSpan(&groups, 1, nil); !isLeader {
		t.Fatal("a request joined a full group")
	}
	groups.commitGroup(first)
	for index := range actual.Batch.Rows {
		span, _ := new(spanbatch.SpanReader).ReadSpan(actual.Batch, &actual.Batch.Rows[index])
		actualNames = append(actualNames, string(span.Name))
	}
	if !slices.Equal(actualNames, expectedNames) {
		t.Fatalf("the record has the spans %v, expected %v: %v", actualNames, expectedNames, first.err)
	}
	if actualLowestWindow != 5 || !errors.Is(first.err, expectedErr) || !first.finished.Wait(0) {
		t.Fatalf("lowest window is %d and error is %v, expected 5 and %v", actualLowestWindow, first.err, expectedErr)
	}
}

func TestBuffersOfLargeGroupAreNotPooled(t *testing.T) {
	groups := grouper{scheduler: platform.NewSystemScheduler(), appendRecord: func([]byte, int64) error { return nil }}
	large, _, _ := addSpan(&groups, otlp.MaxRequestBytes, nil)
	groups.commitGroup(large)
	if groups.buffers.Get() != nil {
		t.Error("the pool holds the buffers of the largest request")
	}
}
