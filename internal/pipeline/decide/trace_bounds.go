package decide

import (
	"unique"

	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/rules/tracepolicy"
)

// A keep rule with a bound on the duration or span count matches once a span has matched its other conditions, and the
// trace has reached the bound. All three only accumulate, so the result is an ordinary FlagKeepRule, in any order of
// spans. The archive has no boundState.

// boundState is what trace bounds need of one trace.
type boundState struct {
	tracepolicy.Extent
	// bounds holds those of the trace's spans, or is the zero handle. Once one keeps the trace, only its RuleTag remains.
	bounds unique.Handle[digest.Bounds]
}

func (state *boundState) getBounds() digest.Bounds {
	if state.bounds == (unique.Handle[digest.Bounds]{}) {
		return ""
	}
	return state.bounds.Value()
}

// boundTable holds the boundState of each trace by its index. It is empty while all are zero.
type boundTable struct {
	states    []boundState
	usedCount int
	// latestUnion caches uniteBounds, because consecutive spans mostly have the same rules.
	latestUnion struct {
		current, result unique.Handle[digest.Bounds]
		added           digest.Bounds
	}
}

func (table *boundTable) getState(index uint32) boundState {
	if int(index) < len(table.states) {
		return table.states[index]
	}
	return boundState{}
}

func (table *boundTable) setState(index uint32, state boundState) {
	previous := table.getState(index)
	switch {
	case state == previous:
		return
	case previous == boundState{}:
		table.usedCount++
	case state == boundState{}:
		if table.usedCount--; table.usedCount == 0 {
			table.states = nil
			return
		}
	}
	if missingCount := int(index) + 1 - len(table.states); missingCount > 0 {
		table.states = append(table.states, make([]boundState, missingCount)...)
	}
	table.states[index] = state
}

func makeBounds(bounds ...tracepolicy.Bound) unique.Handle[digest.Bounds] {
	return unique.Make(digest.Bounds(digest.AppendBounds(nil, bounds)))
}

func (table *boundTable) uniteBounds(state *boundState, added digest.Bounds) {
	current, latest := state.getBounds(), &table.latestUnion
	if added == "" || added == current {
		return
	}
	if latest.current != state.bounds || latest.added != added {
		var united []tracepolicy.Bound
		for _, bounds := range []digest.Bounds{current, added} {
			for index := range bounds.Len() {
				united = tracepolicy.AddBound(united, bounds.At(index))
			}
		}
		latest.current, latest.added, latest.result = state.bounds, added, makeBounds(united...)
	}
	state.bounds = latest.result
}

// applyPolicy must follow the counting of an admitted span.
func (memory *memory) applyPolicy(index uint32, span *digest.Digest) {
	trace := &memory.traces[index]
	if ratio, exists := span.Policy.GetRatio(); exists {
		memory.applyRuleRatio(index, ratio)
	}
	if trace.flags&(digest.FlagError|digest.FlagKeepRule) != 0 {
		return
	}
	state := memory.bounds.getState(index)
	if memory.bounds.uniteBounds(&state, span.Policy.GetBounds()); span.Policy.NeedsTimes() {
		state.AddSpan(span.StartUnixNanos, span.EndUnixNanos)
	}
	for bounds, boundIndex := state.getBounds(), 0; boundIndex < bounds.Len(); boundIndex++ {
		if bound := bounds.At(boundIndex); bound.IsReachedBy(state.GetDuration(), trace.spanCount) {
			trace.flags |= digest.FlagKeepRule
			memory.bounds.setState(index, boundState{bounds: makeBounds(tracepolicy.Bound{RuleTag: bound.RuleTag})})
			memory.updateVerdictWord(index)
			return
		}
	}
	memory.bounds.setState(index, state)
}

// findRuleTag returns the tag of the bound that keeps a trace, or 0.
func (memory *memory) findRuleTag(index uint32) uint32 {
	if state := memory.bounds.getState(index); state.getBounds() != "" && state.getBounds().At(0).IsReachedBy(0, 0) {
		return state.getBounds().At(0).RuleTag
	}
	return 0
}
