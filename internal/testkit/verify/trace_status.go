package verify

import (
	"fmt"
	"time"

	"github.com/spanfold/spanfold/internal/api"
)

// checkTraceStatus checks every claim of a final trace reply.
func (run *checker) checkTraceStatus(trace *traceComparison) {
	reply := trace.reply
	if !trace.hasTrueKeepReason() {
		run.addViolation(CheckTraceStatus, "%v: the keep reason does not apply", trace)
	}
	folded := &constraint{
		subject: fmt.Sprintf("%v: folded_span_count", trace), spans: trace.missingInDoubt,
		actualCount: int(reply.FoldedSpanCount), acknowledgedCount: trace.missingCount,
	}
	switch {
	case reply.Status == api.TraceComplete && len(reply.Reasons) == 0 && reply.FoldedSpanCount == 0:
		run.addConstraint(CheckTraceStatus, folded)
	case reply.Status == api.TraceIncomplete && len(reply.Reasons) > 0:
		for _, reason := range reply.Reasons {
			if !run.isTrueReason(trace, reason) {
				run.addViolation(CheckTraceStatus, "%v: the reason %q does not apply", trace, reason)
			}
		}
		switch {
		case folded.actualCount <= trace.missingCount+len(trace.missingInDoubt) && run.mayBeForgotten(trace):
		case trace.ambiguousCount > 0 && folded.actualCount >= trace.missingCount &&
			folded.actualCount <= trace.missingCount+len(trace.missingInDoubt)+trace.ambiguousCount:
		default:
			run.addConstraint(CheckTraceStatus, folded)
		}
	default:
		run.addViolation(CheckTraceStatus, "%v: its windows are sealed, so it must be complete with no folded span, or incomplete with a reason", trace)
	}
}

func (trace *traceComparison) hasTrueKeepReason() bool {
	switch trace.reply.KeepReason {
	case keepError:
		return trace.errorKeep.isPossible
	case keepRule:
		return trace.ruleKeep.isPossible
	case keepOutOfWindow:
		return trace.mayBeOutOfWindow
	case keepSample, keepRulesUnavailable, keepCardinality, keepMissingCollector:
		return true // A client cannot refute these for one trace.
	default:
		return false
	}
}

func (run *checker) isTrueReason(trace *traceComparison, reason string) bool {
	hasFoldedSpans := trace.reply.FoldedSpanCount > 0
	switch reason {
	case api.ReasonLateError:
		return hasFoldedSpans && trace.errorKeep.isPossible && !trace.isWithinHold(trace.errorKeep, run.options.Hold)
	case api.ReasonLateKeep:
		return hasFoldedSpans && trace.ruleKeep.isPossible && !trace.isWithinHold(trace.ruleKeep, run.options.Hold)
	case api.ReasonNotKept:
		return (hasFoldedSpans || run.mayBeForgotten(trace)) && !trace.errorKeep.isCertain() && !trace.ruleKeep.isCertain()
	case api.ReasonRootMissing:
		return trace.earliestRootStart.IsZero()
	case api.ReasonOldRoot:
		return !trace.earliestRootStart.IsZero() && run.isBeyondTraceMemory(trace.earliestRootStart)
	case api.ReasonFoldedEarlier:
		// A false positive of the index is too rare for a checked run. The index also has traces of single spans.
		mayLackSpans := trace.missingCount+len(trace.missingInDoubt)+trace.ambiguousCount > 0
		return !hasFoldedSpans && run.mayBeForgotten(trace) && (mayLackSpans || trace.mayHaveSpanScopedKeep)
	default:
		return false // A checked run neither outlasts the retention nor loses both copies of a stream.
	}
}

// mayBeForgotten reports whether the cluster may have discarded the trace's count of folded spans.
// It never does so once the trace is kept, however late the check runs.
func (run *checker) mayBeForgotten(trace *traceComparison) bool {
	if keepTime := trace.findKeepTime(); !keepTime.IsZero() {
		return keepTime.Sub(trace.firstSentAt) > run.options.TraceMemory
	}
	return run.isBeyondTraceMemory(trace.firstSentAt)
}

func (run *checker) isBeyondTraceMemory(instant time.Time) bool {
	return time.Unix(run.status.ClusterTime+1, 0).Sub(instant)+run.options.ClockTolerance > run.options.TraceMemory
}
