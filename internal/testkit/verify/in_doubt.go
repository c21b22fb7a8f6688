package verify

import (
	"fmt"
	"slices"
)

// This file checks that each span in doubt counts in every rule or in none. It searches for one subset of
// those spans that explains every sealed row, audit and trace reply together.

// maxSearchSteps bounds the constraints and samples that one search visits, because the problem
// contains subset sum. A search that reaches the bound is a violation, never a pass.
const maxSearchSteps = 200_000_000

// inDoubtSpan is a span that was in an attempt in doubt and was never acknowledged.
type inDoubtSpan struct {
	windowStart    int64
	attemptIndexes []int
	constraints    []*constraint
	variable       *variable // Of the current search.
}

// constraint requires that exactly actualCount - acknowledgedCount of spans are counted.
type constraint struct {
	subject                        string // Describes actualCount.
	spans                          []*inDoubtSpan
	actualCount, acknowledgedCount int
	hasExpectedValue               func() bool // Optional; called when every span is decided.

	// The state of the current search, in spans.
	requiredCount, undecidedCount int
}

type variableState uint8

const (
	stateUndecided variableState = iota
	stateCounted
	stateAbsent
)

// variable is a set of spans that a search decides together.
type variable struct {
	state variableState
	spans []*inDoubtSpan
}

// addConstraint reports a count that no subset can explain under check, and otherwise defers to the search.
func (run *checker) addConstraint(check CheckName, added *constraint) {
	if added.actualCount < added.acknowledgedCount || added.actualCount > added.acknowledgedCount+len(added.spans) {
		run.addViolation(check, "%s is %d, expected %d plus at most %d spans in doubt",
			added.subject, added.actualCount, added.acknowledgedCount, len(added.spans))
		return
	}
	for _, span := range added.spans {
		span.constraints = append(span.constraints, added)
	}
	if len(added.spans) > 0 {
		run.constraints = append(run.constraints, added)
	}
}

func (run *checker) checkInDoubtSpans() {
	isVisited := map[*constraint]bool{}
	for _, first := range run.constraints {
		if isVisited[first] {
			continue
		}
		component := search{constraints: collectComponent(first, isVisited)}
		// The spans of one request and window normally share an outcome, which makes the search small.
		// The promise does not require that, so a failed search is repeated with one variable per span.
		if component.findSubset(true) || component.findSubset(false) {
			continue
		}
		conclusion := "no subset of the spans in doubt explains all replies"
		if component.stepCount > maxSearchSteps {
			conclusion = fmt.Sprintf("a search of %d steps found no subset of the spans in doubt that explains all replies", maxSearchSteps)
		}
		conflict := component.lastConflict
		run.addViolation(CheckInDoubt, "%s; last conflict: %s is %d, with %d acknowledged spans and %d in doubt",
			conclusion, conflict.subject, conflict.actualCount, conflict.acknowledgedCount, len(conflict.spans))
	}
}

// collectComponent returns the constraints that are connected with first through shared spans.
func collectComponent(first *constraint, isVisited map[*constraint]bool) []*constraint {
	component := []*constraint{first}
	isVisited[first] = true
	for index := 0; index < len(component); index++ {
		for _, span := range component[index].spans {
			for _, neighbor := range span.constraints {
				if !isVisited[neighbor] {
					isVisited[neighbor], component = true, append(component, neighbor)
				}
			}
		}
	}
	return component
}

// search is a backtracking search with unit propagation.
type search struct {
	constraints  []*constraint
	assigned     []*variable // In order of assignment.
	stepCount    int
	lastConflict *constraint
}

func (solver *search) findSubset(groupByRequest bool) bool {
	// Small constraints come first, because their values prune the search earliest.
	slices.SortStableFunc(solver.constraints, func(left, right *constraint) int { return len(left.spans) - len(right.spans) })
	solver.assigned, solver.stepCount, solver.lastConflict = nil, 0, solver.constraints[0]
	variables, hasVariable := map[string]*variable{}, map[*inDoubtSpan]bool{}
	for _, current := range solver.constraints {
		current.requiredCount, current.undecidedCount = current.actualCount-current.acknowledgedCount, len(current.spans)
		for _, span := range current.spans {
			if hasVariable[span] {
				continue
			}
			slices.Sort(span.attemptIndexes)
			key := fmt.Sprint(span.windowStart, span.attemptIndexes)
			if variables[key] == nil || !groupByRequest {
				variables[key] = &variable{}
			}
			hasVariable[span], span.variable = true, variables[key]
			span.variable.spans = append(span.variable.spans, span)
		}
	}
	return solver.propagateConstraints(slices.Clone(solver.constraints)) && solver.decideRemaining(solver.constraints)
}

// decideRemaining extends the current assignment to all spans of remaining, or restores it and returns false.
func (solver *search) decideRemaining(remaining []*constraint) bool {
	for len(remaining) > 0 && remaining[0].undecidedCount == 0 {
		remaining = remaining[1:]
	}
	if len(remaining) == 0 {
		return true
	}
	spans := remaining[0].spans
	next := spans[slices.IndexFunc(spans, func(span *inDoubtSpan) bool { return span.variable.state == stateUndecided })].variable
	assignedCount := len(solver.assigned)
	for _, state := range []variableState{stateAbsent, stateCounted} {
		if solver.stepCount > maxSearchSteps {
			return false
		}
		if solver.propagateConstraints(solver.assignVariable(nil, next, state)) && solver.decideRemaining(remaining) {
			return true
		}
		for _, reverted := range solver.assigned[assignedCount:] {
			reverted.updateConstraints(1)
			reverted.state = stateUndecided
		}
		solver.assigned = solver.assigned[:assignedCount]
	}
	return false
}

// assignVariable appends the constraints that the assignment changes to queue.
func (solver *search) assignVariable(queue []*constraint, target *variable, state variableState) []*constraint {
	target.state, solver.assigned = state, append(solver.assigned, target)
	target.updateConstraints(-1)
	for _, span := range target.spans {
		queue = append(queue, span.constraints...)
	}
	return queue
}

func (target *variable) updateConstraints(delta int) {
	for _, span := range target.spans {
		for _, current := range span.constraints {
			current.undecidedCount += delta
			if target.state == stateCounted {
				current.requiredCount += delta
			}
		}
	}
}

// propagateConstraints makes every assignment that the counts force, and returns false on a conflict.
func (solver *search) propagateConstraints(queue []*constraint) bool {
	for index := 0; index < len(queue); index++ {
		current, forced := queue[index], stateAbsent
		switch {
		case current.requiredCount < 0 || current.requiredCount > current.undecidedCount:
			solver.lastConflict = current
			return false
		case current.undecidedCount == 0:
			continue
		case current.requiredCount == current.undecidedCount:
			forced = stateCounted
		case current.requiredCount > 0:
			continue
		}
		for _, span := range current.spans {
			if span.variable.state == stateUndecided {
				queue = solver.assignVariable(queue, span.variable, forced)
			}
		}
	}
	solver.stepCount += len(queue)
	isCompared := map[*constraint]bool{}
	for _, current := range queue {
		if current.undecidedCount > 0 || current.hasExpectedValue == nil || isCompared[current] {
			continue
		}
		isCompared[current] = true
		solver.stepCount += current.acknowledgedCount + len(current.spans)
		if !current.hasExpectedValue() {
			solver.lastConflict = current
			return false
		}
	}
	return true
}
