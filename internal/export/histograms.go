package export

import (
	"fmt"
	"slices"
)

// histogramRefusal records that the destination takes no native histograms. It applies only to the window with that
// sequence, so a destination that has enabled them receives those of the next window.
type histogramRefusal struct {
	sequence int64
	message  string // Empty if there was no refusal.
}

func (delivery *delivery) isHistogramRefused() bool {
	return delivery.histogramRefusal.message != "" && delivery.histogramRefusal.sequence == delivery.position.Sequence
}

func (candidate item) isHistogram() bool { return candidate.sampleType == histogramSample }

// recordHistogramRefusal makes the window's further requests omit native histograms. If the refused request for items
// had none, message does not describe its data, so it is returned as a retryable error.
func (delivery *delivery) recordHistogramRefusal(items []item, message string) error {
	if delivery.isHistogramRefused() || !slices.ContainsFunc(items, item.isHistogram) {
		return &RetryError{Message: message}
	}
	delivery.histogramRefusal = histogramRefusal{delivery.position.Sequence, message}
	return nil
}

// buildRequest returns the bytes of consecutive items, without refused native histograms. It can alias delivery.request.
func (delivery *delivery) buildRequest(items []item) (request []byte) {
	if !delivery.isHistogramRefused() {
		return delivery.request[items[0].start:items[len(items)-1].end]
	}
	for _, current := range items {
		if !current.isHistogram() {
			request = append(request, delivery.request[current.start:current.end]...)
		}
	}
	return request
}

// countSkippedHistograms counts those of items that buildRequest omits. It is called as the position passes items, so
// both are committed together, and a retry counts no sample twice.
func (delivery *delivery) countSkippedHistograms(items []item) {
	if !delivery.isHistogramRefused() {
		return
	}
	for _, current := range items {
		if current.isHistogram() {
			message := fmt.Sprintf("rule %s: %s", current.ruleName, delivery.histogramRefusal.message)
			delivery.recordRejection(int64(current.elementCount), message)
		}
	}
}
