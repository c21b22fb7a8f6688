package ingest

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
)

func TestGroupAppendsItsRequestsAsOneRecord(t *testing.T) {
	var actualRequests, expectedRequests []byte
	var actualDigests, expectedDigests []digest.Digest
	var actualLowestWindow int64
	expectedErr := errors.New("append failed")
	groups := grouper{scheduler: platform.NewSystemScheduler(), appendRecord: func(payload []byte, lowestWindow int64) error {
		record, err := digest.DecodeRecord(payload)
		for decoder := digest.NewDecoder(record.Digests); decoder.Next(); {
			actualDigests = append(actualDigests, decoder.Digest)
		}
		actualLowestWindow = lowestWindow
		return errors.Join(expectedErr, err, record.VisitRequests(new([]byte), func(request []byte) error {
			actualRequests = append(actualRequests, request...)
			return nil
		}))
	}}
	var first *group
	// The sizes are below, around and above the size of a chunk. The last one fills the group.
	for index, size := range []int{10, 60 << 10, 60 << 10, 5, 200 << 10, 7, fullGroupBytes} {
		request, entry := bytes.Repeat([]byte{byte(index)}, size), digest.Digest{Hash: uint64(index), Window: int64(size)}
		expectedRequests, expectedDigests = append(expectedRequests, request...), append(expectedDigests, entry)
		joined, isLeader := groups.addRequest(request, []digest.Digest{entry}, entry.Window)
		if index == 0 {
			first = joined
		}
		if joined != first || isLeader != (index == 0) {
			t.Fatalf("request %d has isLeader=%t, expected one group that request 0 leads", index, isLeader)
		}
	}
	if _, isLeader := groups.addRequest([]byte{1}, nil, 1); !isLeader {
		t.Fatal("a request joined a full group")
	}
	groups.commitGroup(first)
	if !bytes.Equal(actualRequests, expectedRequests) || !slices.Equal(actualDigests, expectedDigests) {
		t.Fatalf("the record has %d request bytes and digests %v, expected %d and %v: %v", len(actualRequests), actualDigests, len(expectedRequests), expectedDigests, first.err)
	}
	if actualLowestWindow != 5 || !errors.Is(first.err, expectedErr) || !first.finished.Wait(0) {
		t.Fatalf("lowest window is %d and error is %v, expected 5 and %v", actualLowestWindow, first.err, expectedErr)
	}
}
