package decide

import (
	"math"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// A trace is sampled or not when decide first sees it, by the ratio of that cut. The decision is part of its state, so
// the commit that allows its first verdict also stores it, and it is never made again while decide or the archive has
// the trace. A trace that is not kept is forgotten, and may return under a higher ratio. The folded index reveals that.
// open_decisions.go describes what sample rules change.

// sampleDecision is the ratio with which a trace was sampled, notSampled or legacyDecision.
type sampleDecision float32

const (
	notSampled sampleDecision = 0
	// legacyDecision is decoded from the objects of releases up to 0.4.0, whose ratio was constant. See resolveDecision.
	legacyDecision sampleDecision = -1
	// storedSampleFlag is above digest.Flags in an encoded state. The bits of the decision then end that state.
	storedSampleFlag = 1 << 8
)

func decideSample(id otlp.TraceID, ratio float64) sampleDecision {
	if digest.HashTrace(&id).IsSampled(ratio) {
		return max(sampleDecision(ratio), math.SmallestNonzeroFloat32)
	}
	return notSampled
}

// resolveDecision replaces legacyDecision. initialRatio is that of the cluster that stored the state, at its creation.
func (trace *traceState) resolveDecision(initialRatio float64) {
	if trace.sample == legacyDecision {
		trace.sample = decideSample(trace.id, initialRatio)
	}
}

func findKeepReason(flags digest.Flags, sample sampleDecision) traceblock.Reason {
	switch {
	case flags&digest.FlagError != 0:
		return traceblock.ReasonError
	case flags&digest.FlagKeepRule != 0:
		return traceblock.ReasonRule
	case sample > notSampled:
		return traceblock.ReasonSample
	}
	return traceblock.ReasonNone
}
