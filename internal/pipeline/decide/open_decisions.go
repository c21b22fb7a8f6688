package decide

import (
	"slices"

	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// While sample rules exist, the sample decision of a new trace is open: the first span that matches one replaces the
// cluster's ratio, which can also unsample the trace, and further matches raise it. The decision is closed once the
// watermark covers the hold of the trace's first cut, and later matches have no effect.
//
// Unlike flags, decisions do not only accumulate, and two workers may close one after different cuts. So a confirmed
// release waits until the watermark of its releasing cut is committed, together with the cursor's SampledCut. An
// evaluation or an unconfirmed release gets the reason "sample" only for a trace that no match can unsample any more.

// sampleFlags qualifies a sampleDecision. It is 0 for a decision that is closed and committed.
type sampleFlags uint8

const (
	sampleIsOpen sampleFlags = 1 << iota
	// sampleHasRuleRatio says that a sample rule has matched.
	sampleHasRuleRatio
	// sampleIsRevocable says that no match has, and that one may unsample the trace.
	sampleIsRevocable
	// sampleIsUncommitted says that the log does not yet prove that the trace stays sampled. It is not stored.
	sampleIsUncommitted
)

// openDecisions is the part of a memory that sample rules need.
type openDecisions struct {
	// firstCuts holds, by trace index, a cut that is not after the first recorded one with a span of the trace.
	firstCuts map[uint32]uint32
	// hasSampleRules and lowestRuleRatio describe the rules that collectors may have used in the current cut.
	hasSampleRules  bool
	lowestRuleRatio float64
	// recordedCuts are those of the snapshot with which the current cut is decided.
	recordedCuts []*state.Cut
	// sampledCut is the next cursor's SampledCut.
	sampledCut int64
	// delaysReleases is true if a decision is open, or was at any time since the last commit, whose watermark is committedCut.
	delaysReleases bool
	committedCut   int64
	// closedTraces lists the sampled traces whose decisions were closed since then.
	closedTraces []uint32
}

// getCommittedSample returns the decision as far as no failure or later span can unsample the trace.
func (trace *traceState) getCommittedSample() sampleDecision {
	if trace.sampleFlags&(sampleIsRevocable|sampleIsUncommitted) != 0 {
		return notSampled
	}
	return trace.sample
}

func (decisions *openDecisions) beginCut(snapshot *state.Snapshot, cut *state.Cut) {
	decisions.lowestRuleRatio, decisions.hasSampleRules = snapshot.Schedule.FindLowestRuleRatio(cut.CoveredTime)
	decisions.recordedCuts = snapshot.Cuts
}

// setFirstCut opens the decision of a trace, or with firstCut 0 closes it.
func (decisions *openDecisions) setFirstCut(index, firstCut uint32) {
	if firstCut == 0 {
		delete(decisions.firstCuts, index)
		return
	}
	if decisions.firstCuts == nil {
		decisions.firstCuts = map[uint32]uint32{}
	}
	decisions.firstCuts[index], decisions.delaysReleases = firstCut, true
}

// openDecision must follow the creation of a trace.
func (memory *memory) openDecision(index uint32) {
	if !memory.decisions.hasSampleRules {
		return
	}
	memory.decisions.setFirstCut(index, memory.currentCut)
	trace := &memory.traces[index]
	if trace.sampleFlags = sampleIsOpen; trace.sample > notSampled && decideSample(trace.id, memory.decisions.lowestRuleRatio) == notSampled {
		trace.sampleFlags |= sampleIsRevocable
		memory.updateVerdictWord(index)
	}
}

// isBatchLate reports whether batch needs backdateDecision, because decide has passed one of its cuts without it.
func (memory *memory) isBatchLate(batch digest.Batch) bool {
	if len(memory.decisions.firstCuts) == 0 && !memory.decisions.hasSampleRules {
		return false
	}
	return slices.ContainsFunc(memory.decisions.recordedCuts, func(cut *state.Cut) bool {
		return cut.Cut < int64(memory.currentCut) && cut.Positions[batch.ID] > batch.Start
	})
}

// backdateDecision makes an open decision close no later than the release of a span from a stream that was missing.
func (decisions *openDecisions) backdateDecision(index uint32, id state.StreamID, position int64) {
	cutIndex := slices.IndexFunc(decisions.recordedCuts, func(cut *state.Cut) bool { return cut.Positions[id] > position })
	if firstCut, isOpen := decisions.firstCuts[index]; isOpen && cutIndex >= 0 {
		decisions.firstCuts[index] = min(firstCut, uint32(decisions.recordedCuts[cutIndex].Cut))
	}
}

// applyRuleRatio applies the highest ratio among the sample rules that one span matches. The samples of all ratios are
// nested, so the highest decision is that of the highest ratio.
func (memory *memory) applyRuleRatio(index uint32, ratio float64) {
	trace := &memory.traces[index]
	if trace.sampleFlags&sampleIsOpen == 0 {
		return
	}
	sample, wasCommitted := decideSample(trace.id, ratio), trace.getCommittedSample() > notSampled
	switch {
	case trace.sampleFlags&sampleHasRuleRatio != 0:
		sample = max(sample, trace.sample)
	case sample == notSampled && trace.sample > notSampled && trace.sampleFlags&sampleIsRevocable == 0:
		return // The rule is newer than the trace, which may be an exemplar.
	}
	if trace.sample, trace.sampleFlags = sample, sampleIsOpen|sampleHasRuleRatio; !wasCommitted {
		trace.sampleFlags |= sampleIsUncommitted
	}
	memory.updateVerdictWord(index)
}

// closeCoveredDecisions closes the decisions of the cuts that the watermark's cut can release.
func (memory *memory) closeCoveredDecisions(snapshot *state.Snapshot, cut *state.Cut) {
	for _, held := range slices.Backward(snapshot.Cuts) {
		if held.Cut <= memory.decisions.sampledCut {
			return
		}
		if held.Cut <= cut.Cut && cut.CoveredUptime >= held.FindHoldEnd(snapshot.Settings) {
			memory.closeDecisions(held.Cut)
			return
		}
	}
}

func (memory *memory) closeDecisions(sampledCut int64) {
	decisions := &memory.decisions
	decisions.sampledCut = sampledCut
	for index, firstCut := range decisions.firstCuts {
		if int64(firstCut) > sampledCut {
			continue
		}
		delete(decisions.firstCuts, index)
		if trace := &memory.traces[index]; trace.sampleFlags&sampleIsRevocable != 0 {
			trace.sampleFlags, decisions.closedTraces = sampleIsUncommitted, append(decisions.closedTraces, index)
		} else {
			trace.sampleFlags &= sampleIsUncommitted
		}
	}
}

// markDecisionsCommitted must precede the clearing of memory.changedTraces.
func (memory *memory) markDecisionsCommitted() {
	decisions := &memory.decisions
	if decisions.delaysReleases {
		for _, index := range slices.Concat(memory.changedTraces, decisions.closedTraces) {
			if trace := &memory.traces[index]; trace.sampleFlags&sampleIsUncommitted != 0 {
				trace.sampleFlags &^= sampleIsUncommitted
				memory.updateVerdictWord(index)
			}
		}
	}
	decisions.delaysReleases, decisions.committedCut, decisions.closedTraces = len(decisions.firstCuts) > 0, memory.watermark.Cut, nil
	if !decisions.delaysReleases {
		decisions.firstCuts = nil
	}
}

// findReleasableCut returns the newest cut that a confirmed release may name.
func (memory *memory) findReleasableCut() int64 {
	if memory.decisions.delaysReleases {
		return memory.decisions.committedCut
	}
	return memory.watermark.Cut
}

// withholdOpenSample returns the verdict of an unconfirmed release, for a span whose trace has word. The span of an
// open decision keeps the ratio as its detail, because it still represents the unsampled traces in estimates.
func withholdOpenSample(verdict byte, word uint64) byte {
	if verdict == byte(traceblock.ReasonSample) && byte(word>>committedReasonShift)&VerdictDuplicate != verdict {
		return byte(traceblock.ReasonMissingCollector)
	}
	return verdict
}
