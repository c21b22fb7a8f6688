package export

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
)

func TestSplitFinishesBehindRateLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		environment, invalidLine := newEnvironment(), []byte("<0>\n")
		var actual []byte
		var admissionTime time.Time
		partition := newPartition(environment, object.NewClient(environment, nil), state.KindWrite, 0, nil)
		partition.source = &windowSource{Partition: partition}
		partition.send = func(request []byte) error {
			if time.Now().Before(admissionTime) {
				return &RetryError{Message: "too many requests"}
			}
			if admissionTime = time.Now().Add(30 * time.Second); bytes.Contains(request, invalidLine) {
				return &RejectedError{Message: "label too long"}
			}
			actual = appendUnlessProbe(actual, request)
			return nil
		}
		next := &unit{nextSequence: 1, visitItems: func(visit itemVisitor) error {
			for line := range bytes.Lines(buildLines()) {
				if err := visit(itemKey{id: xxh3.Hash(line)}, line, 1); err != nil {
					return err
				}
			}
			return nil
		}}
		for attempt := 0; attempt < 100 && partition.sendUnit(readSnapshot(t, environment), next) != nil; attempt++ {
			time.Sleep(maxRetryDelay)
		}
		if expected := bytes.TrimPrefix(buildLines(), invalidLine); !bytes.Equal(actual, expected) {
			t.Errorf("received %d bytes that differ from the %d expected", len(actual), len(expected))
		}
	})
}

func TestDuplicateAfterRetryWithinDeliveryIsNotReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		receiver, customers := newWindowReceiver(state.KindWrite, 0), listCustomers("a", maxRequestSamples+1)
		receiver.sendWindow(t, customers, customers, nil)
		responses := []error{nil, errLostResponse, &RejectedError{Message: "duplicate sample", IsDuplicate: true}}
		receiver.partition.send = func([]byte) (err error) {
			if err, responses = responses[0], responses[1:]; err == nil {
				time.Sleep(4 * time.Second)
			}
			return err
		}
		if actual := receiver.sendWindow(t, customers, customers, nil); actual != 0 {
			t.Errorf("the cursor reports %d rejected samples, expected 0", actual)
		}
	})
}
