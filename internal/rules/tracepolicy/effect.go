// Package tracepolicy evaluates the rules that select traces for storage: keep rules and sample rules. A collector
// reduces each span to an Effect, and decide combines the effects of a trace's spans in any order.
package tracepolicy

import (
	"math"
	"slices"
	"time"
)

// Effect is what one span means for the storage of its trace.
type Effect struct {
	// KeepsTrace is true if the span matches a keep rule, whatever the rest of the trace is. No other field is then set.
	KeepsTrace bool
	// NeedsTimes is true if any rule has a bound on the duration, to which every span contributes.
	NeedsTimes bool
	// Ratio is the highest of the sample rules that the span matches, if HasRatio.
	HasRatio bool
	Ratio    float64
	// The trace is kept once it reaches any of Bounds. None implies another.
	Bounds []Bound
}

// HasReachedBound reports whether the span keeps its trace through a bound that every trace reaches.
func (effect *Effect) HasReachedBound() bool {
	return len(effect.Bounds) == 1 && effect.Bounds[0].IsReachedBy(0, 0)
}

// Bound holds inclusive lower bounds, both of which a trace must reach.
type Bound struct {
	MinDuration  time.Duration
	MinSpanCount uint32
	// RuleTag is the ComputeRuleTag of the bound's rule.
	RuleTag uint32
}

// IsReachedBy reports whether a trace has at least the bound's duration and span count.
func (bound Bound) IsReachedBy(duration time.Duration, spanCount uint32) bool {
	return duration >= bound.MinDuration && spanCount >= bound.MinSpanCount
}

// AddBound adds a bound, unless a trace that reaches it reaches one of bounds too. It removes those that become redundant.
func AddBound(bounds []Bound, added Bound) []Bound {
	if slices.ContainsFunc(bounds, func(bound Bound) bool { return bound.IsReachedBy(added.MinDuration, added.MinSpanCount) }) {
		return bounds
	}
	return append(slices.DeleteFunc(bounds, func(bound Bound) bool { return added.IsReachedBy(bound.MinDuration, bound.MinSpanCount) }), added)
}

// Extent is the earliest start and the latest end of a trace's spans. The zero value has no span.
type Extent struct{ StartUnixNanos, EndUnixNanos uint64 }

// AddSpan extends the extent. endUnixNanos must not be 0.
func (extent *Extent) AddSpan(startUnixNanos, endUnixNanos uint64) {
	if extent.EndUnixNanos == 0 || startUnixNanos < extent.StartUnixNanos {
		extent.StartUnixNanos = startUnixNanos
	}
	extent.EndUnixNanos = max(extent.EndUnixNanos, endUnixNanos)
}

// GetDuration returns the value of trace:duration.
func (extent Extent) GetDuration() time.Duration {
	return time.Duration(min(extent.EndUnixNanos-min(extent.StartUnixNanos, extent.EndUnixNanos), math.MaxInt64))
}
