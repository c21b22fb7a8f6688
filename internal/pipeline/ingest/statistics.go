package ingest

import (
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/recent"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	rejectionInvalid = iota
	rejectionOutOfWindow
	rejectionReasonCount
)

// RejectionReasons names the elements of Statistics.Rejections.
var RejectionReasons = [rejectionReasonCount]string{"invalid", "out_of_window"}

// Statistics counts a collector's requests. A request without rejected spans costs one atomic addition.
type Statistics struct {
	AcceptedSpanCount atomic.Int64

	Rejections [rejectionReasonCount]struct {
		SpanCount atomic.Int64
		ByService recent.Counts[string]
	}
}

func (statistics *Statistics) setBounds() {
	for reason := range statistics.Rejections {
		counts := &statistics.Rejections[reason].ByService
		counts.MaxKeyCount, counts.OverflowKey = state.MaxRejectedServices, state.OtherServices
	}
}

func (statistics *Statistics) addRejections(scheduler platform.Scheduler, rejections *requestRejections) {
	for reason, spanCounts := range rejections.spanCounts {
		for service, spanCount := range spanCounts {
			statistics.Rejections[reason].SpanCount.Add(spanCount)
			statistics.Rejections[reason].ByService.Add(scheduler.Uptime(), service, spanCount)
		}
	}
}

// requestRejections counts the rejected spans of one request. The zero value is empty.
type requestRejections struct {
	spanCounts       [rejectionReasonCount]map[string]int64 // By service.
	service          string
	envelopeSequence uint64 // Of the envelope that has service.
}

func (rejections *requestRejections) addSpan(span *otlp.Span, reason int) {
	if span.Envelope.Sequence != rejections.envelopeSequence {
		rejections.envelopeSequence, rejections.service = span.Envelope.Sequence, state.FormatServiceName(span.Envelope.FindServiceName())
	}
	if rejections.spanCounts[reason] == nil {
		rejections.spanCounts[reason] = map[string]int64{}
	}
	spanCounts, service := rejections.spanCounts[reason], rejections.service
	if spanCounts[service] == 0 && len(spanCounts) >= state.MaxRejectedServices {
		service = state.OtherServices
	}
	spanCounts[service]++
}
