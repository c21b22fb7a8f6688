package traceblock

import (
	"cmp"
	"math"
	"strconv"
)

// Reason says why a span is stored raw. The values are stored in blocks, so they must not change.
type Reason uint8

// The keep-exceptions, and out_of_window for a rejected span.
const (
	ReasonNone Reason = iota
	ReasonError
	ReasonRule
	ReasonSample
	ReasonRulesUnavailable
	ReasonCardinality
	ReasonOutOfWindow
	// ReasonMissingCollector keeps a span whose trace may have an error in a stream that cannot be read.
	ReasonMissingCollector
	// ReasonCount is the length of an array indexed by Reason. Every decoded Reason is below it.
	ReasonCount
)

var reasonNames = [ReasonCount]string{
	"none", "error", "rule", "sample", "rules_unavailable", "cardinality", "out_of_window", "missing_collector",
}

// KeepsTrace reports whether the reason applies to a whole trace, and not to one span.
func (reason Reason) KeepsTrace() bool { return reason >= ReasonError && reason <= ReasonSample }

// HasSampleRatio reports whether a span with the reason is stored with a StoredSpan.SampleRatio.
func (reason Reason) HasSampleRatio() bool {
	return reason == ReasonSample || reason == ReasonMissingCollector
}

// ComputeWeight returns the number of spans for which a stored one stands in an estimate over all traffic. A single
// span outside the sample has 0, because the sample represents it. sampleRatio is that of StoredSpan. With
// ReasonSample, legacyRatio, the cluster's initial one, replaces 0.
func (reason Reason) ComputeWeight(sampleRatio float32, legacyRatio float64) float64 {
	switch ratio := cmp.Or(ExpandRatio(sampleRatio), legacyRatio); {
	case reason == ReasonSample && ratio > 0, sampleRatio > 0:
		return 1 / ratio
	case reason.KeepsTrace():
		return 1
	}
	return 0
}

// ExpandRatio returns the shortest decimal that rounds to a stored ratio, so that the weight of 0.1 is exactly 10.
func ExpandRatio(ratio float32) float64 {
	for scale := 1.0; scale < 1e23; scale *= 10 {
		if decimal := math.Round(float64(ratio)*scale) / scale; float32(decimal) == ratio {
			return decimal
		}
	}
	return float64(ratio)
}

// String returns the name that the API uses for the reason.
func (reason Reason) String() string {
	if reason >= ReasonCount {
		return "reason_" + strconv.Itoa(int(reason))
	}
	return reasonNames[reason]
}
