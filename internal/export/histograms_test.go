package export

import (
	"bytes"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

var errHistogramsDisabled = &RejectedError{Message: "native histograms are disabled", IsHistogramUnsupported: true}

func newHistogramPartition(send Sender) *Partition {
	environment := newEnvironment()
	environment.Scheduler = &manualScheduler{Scheduler: environment.Scheduler}
	return newPartition(environment, object.NewClient(environment, nil), state.KindWrite, 0, send)
}

// sendTypedWindow sends one item per byte of samples, in which h is a native histogram and f is a float.
func sendTypedWindow(t *testing.T, partition *Partition, nextSequence int64, samples string) (state.ExportPosition, error) {
	visitItems := func(visit itemVisitor) error {
		for index, sample := range []byte(samples) {
			key := itemKey{id: uint64(index + 1), ruleName: "latency"}
			if sample == 'h' {
				key.sampleType = histogramSample
			}
			if err := visit(key, []byte{sample}, 1); err != nil {
				return err
			}
		}
		return nil
	}
	err := partition.sendUnit(readSnapshot(t, partition.environment), &unit{nextSequence: nextSequence, visitItems: visitItems})
	return partition.getCursor(readSnapshot(t, partition.environment)).Export, err
}

func TestDisabledHistogramsAreCountedAndCostNoFloatSample(t *testing.T) {
	samples := strings.Repeat("hf", maxRequestSamples) + strings.Repeat("h", maxRequestSamples) + "f"
	for _, isRateLimited := range []bool{false, true} {
		var actual []byte
		requestCount, isDisabled := 0, true
		partition := newHistogramPartition(func(request []byte) error {
			if requestCount++; isRateLimited && isDisabled && requestCount%2 == 0 {
				return &RetryError{Message: "too many requests"}
			}
			if isDisabled && bytes.ContainsRune(request, 'h') {
				return errHistogramsDisabled
			}
			actual = append(actual, request...)
			return nil
		})
		var position state.ExportPosition
		for position.Sequence == 0 && requestCount < 10 {
			position, _ = sendTypedWindow(t, partition, 1, samples) // A failure leaves Sequence at 0.
		}
		if string(actual) != strings.Repeat("f", maxRequestSamples+1) || position.Sequence != 1 || requestCount > 7 ||
			position.Rejection.TotalCount != 2*maxRequestSamples || !strings.Contains(position.Rejection.LastMessage, "rule latency") {
			t.Fatalf("isRateLimited=%t: received %d samples in %d requests with position %+v, expected every float in at most 7, and %d rejections",
				isRateLimited, len(actual), requestCount, position, 2*maxRequestSamples)
		}
		actual, isDisabled = nil, false
		position, err := sendTypedWindow(t, partition, 2, samples)
		otlptest.CheckNoError(t, err)
		if string(actual) != samples || position.Rejection.TotalCount != 2*maxRequestSamples {
			t.Errorf("received %d samples with position %+v after histograms were enabled, expected %d", len(actual), position, len(samples))
		}
	}
}

func TestHistogramRefusalOfFloatSamplesIsRetried(t *testing.T) {
	for _, samples := range []string{"ff", "hf"} {
		partition := newHistogramPartition(func([]byte) error { return errHistogramsDisabled })
		position, err := sendTypedWindow(t, partition, 1, samples)
		if err == nil || position.Sequence != 0 || position.LastItemID != 0 || position.Rejection.TotalCount != 0 {
			t.Errorf("samples=%q: position is %+v with error %v, expected no progress and an error", samples, position, err)
		}
	}
}
