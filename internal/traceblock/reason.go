package traceblock

import "strconv"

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

// String returns the name that the API uses for the reason.
func (reason Reason) String() string {
	if reason >= ReasonCount {
		return "reason_" + strconv.Itoa(int(reason))
	}
	return reasonNames[reason]
}
