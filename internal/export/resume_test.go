package export

import (
	"errors"
	"maps"
	"math"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
)

var errLostResponse = errors.New("connection reset")

// windowReceiver stores the samples of one timestamp. Like Prometheus, it rolls back a request that changes one.
type windowReceiver struct {
	partition      *Partition
	bitsByCustomer map[string]uint64
	// lostResponseNumber is the 1-based number of the request whose response is lost.
	requestCount, lostResponseNumber int
}

func newWindowReceiver(kind state.Kind, lostResponseNumber int) *windowReceiver {
	environment, receiver := newEnvironment(), &windowReceiver{bitsByCustomer: map[string]uint64{}, lostResponseNumber: lostResponseNumber}
	receiver.partition = newPartition(environment, object.NewClient(environment, nil), kind, 0, receiver.storeSamples)
	return receiver
}

func (receiver *windowReceiver) storeSamples(encoded []byte) error {
	var request prompb.WriteRequest
	if err := request.Unmarshal(encoded); err != nil {
		return err
	}
	accepted := map[string]uint64{}
	for _, series := range request.Timeseries {
		customer := series.ToLabels(&labels.ScratchBuilder{}, nil).Get("customer")
		accepted[customer] = math.Float64bits(series.Samples[0].Value)
		if bits, exists := receiver.bitsByCustomer[customer]; exists && bits != accepted[customer] {
			return &RejectedError{Message: "duplicate sample for timestamp", IsDuplicate: true}
		}
	}
	maps.Copy(receiver.bitsByCustomer, accepted)
	if receiver.requestCount++; receiver.requestCount == receiver.lostResponseNumber {
		return errLostResponse
	}
	return nil
}

// sendWindow makes one attempt, and returns the number of rejected samples that the cursor then reports.
func (receiver *windowReceiver) sendWindow(t *testing.T, previousCustomers, customers []string, expectedErr error) int64 {
	t.Helper()
	partition := receiver.partition
	if err := partition.sendUnit(readSnapshot(t, partition.environment), &unit{nextSequence: 1, visitItems: prepareScan(t, previousCustomers, customers)}); !errors.Is(err, expectedErr) {
		t.Fatalf("the attempt returned %v, expected %v", err, expectedErr)
	}
	return partition.getCursor(readSnapshot(t, partition.environment)).Export.Rejection.TotalCount
}

func (receiver *windowReceiver) checkSamples(t *testing.T, customers []string, expectedBits uint64) {
	t.Helper()
	for _, customer := range customers {
		if actual := receiver.bitsByCustomer[customer]; actual != expectedBits {
			t.Fatalf("the sample of %s has the bits %#x, expected %#x", customer, actual, expectedBits)
		}
	}
}

func TestChangedWindowResumesAfterItsLastAnsweredGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		receiver, ended, settled := newWindowReceiver(state.KindWritePartial, 2), listCustomers("c", maxRequestSamples), listCustomers("b", maxRequestSamples+10)
		receiver.sendWindow(t, ended, settled, errLostResponse)
		receiver.checkSamples(t, settled, math.Float64bits(1))
		answered, unanswered := settled[:maxRequestSamples], settled[maxRequestSamples:]
		for _, customer := range answered {
			delete(receiver.bitsByCustomer, customer)
		}
		// Late spans add groups before the cursor, and change a sample and a stale marker of the unanswered request.
		if actual := receiver.sendWindow(t, ended, slices.Concat(listCustomers("a", 5), settled, unanswered[:1], ended[:1]), nil); actual != 0 {
			t.Errorf("the cursor reports %d rejected samples, expected 0", actual)
		}
		receiver.checkSamples(t, answered, 0)
		receiver.checkSamples(t, unanswered, math.Float64bits(1))
		receiver.checkSamples(t, ended, value.StaleNaN)
	})
}

func TestReplacedUnitIsSentFromItsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		receiver, original, replacement := newWindowReceiver(state.KindWrite, 2), listCustomers("a", maxRequestSamples+1), listCustomers("b", 3)
		receiver.sendWindow(t, original, original, errLostResponse)
		receiver.sendWindow(t, replacement, replacement, nil)
		receiver.checkSamples(t, replacement, math.Float64bits(1))
	})
}

func TestDuplicateIsReportedOnlyForFirstAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		receiver, first, second := newWindowReceiver(state.KindWrite, 2), []string{"a"}, []string{"b"}
		receiver.sendWindow(t, first, first, nil)
		receiver.sendWindow(t, second, second, errLostResponse)
		if actual := receiver.sendWindow(t, second, []string{"b", "b", "c"}, nil); actual != 0 {
			t.Errorf("the cursor reports %d rejected samples after a retry, expected 0", actual)
		}
		if actual := receiver.sendWindow(t, second, []string{"b", "b", "d"}, nil); actual != 1 {
			t.Errorf("the cursor reports %d rejected samples after a first attempt, expected 1", actual)
		}
		receiver.checkSamples(t, []string{"a", "b", "c", "d"}, math.Float64bits(1))
	})
}
