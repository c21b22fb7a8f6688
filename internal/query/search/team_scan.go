package search

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/query/spanset"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/teams"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// A teams.Reader scans the traces that have one of its spans, in which traceblock masks the others.
//
// The indexes and the distinct values of a row group describe the unmasked spans of all teams. A test of a hidden key
// against them would show in the response time whether another team has a value, so a reader's scans never make one.
// journal/bug-team-side-channels.md has the cost.

// ForRequest returns a searcher that reads as the teams.Reader of ctx. It shares the slots and caches of searcher.
func (searcher *Searcher) ForRequest(ctx context.Context) *Searcher {
	restricted := *searcher
	restricted.reader = teams.GetReader(ctx)
	return &restricted
}

// acquireTeamSlot precedes the wait for a slot of the node, so that the queue of one team delays no other.
func (current *operation) acquireTeamSlot() (release func(), err error) {
	if current.reader == nil {
		return func() {}, nil
	}
	names := fmt.Sprintf("%q", current.reader.ListTeams())
	stored, _ := current.teamSlots.LoadOrStore(names, newSemaphore(current.environment.Scheduler, maxTeamRequests))
	slots := stored.(*semaphore)
	if !slots.acquire(jobTimeout) {
		return nil, &api.Error{StatusCode: http.StatusTooManyRequests, Message: fmt.Sprintf(
			"this node is running its limit of %d scans for the teams %s; retry later", maxTeamRequests, names)}
	}
	return slots.release, nil
}

// reportCoverage returns the coverage that the operation's reader may see.
func (current *operation) reportCoverage() Coverage {
	if current.reader != nil {
		return Coverage{}
	}
	return current.coverage
}

// HasVisibleSpan reports whether a trace of any size has a stored span of the searcher's reader.
func (searcher *Searcher) HasVisibleSpan(snapshot *state.Snapshot, id otlp.TraceID, summary *decide.Summary) (bool, error) {
	return hasReachedLimit(searcher.StreamSpans(snapshot, id, summary, func(spans []traceblock.StoredSpan) error {
		if traceblock.HasOwnSpan(spans) {
			return errLimitReached
		}
		return nil
	}))
}

// hasReachedLimit converts errLimitReached to true.
func hasReachedLimit(err error) (bool, error) {
	if errors.Is(err, errLimitReached) {
		return true, nil
	}
	return false, err
}

func isHiddenLeaf(condition traceblock.Condition) bool {
	visibleKeys := []traceblock.Key{traceblock.KeyName, traceblock.KeyKind, traceblock.KeyStatus, traceblock.KeyServiceName}
	hasKey := condition.Operator == traceblock.OperatorEqual || condition.Operator == traceblock.OperatorPresent
	return hasKey && !slices.Contains(visibleKeys, condition.Key)
}

// excludesMaskedSpans reports whether condition shows that its filter is false for every masked span.
func excludesMaskedSpans(condition traceblock.Condition) bool {
	switch condition.Operator {
	case traceblock.OperatorAnd:
		return slices.ContainsFunc(condition.Operands, excludesMaskedSpans)
	case traceblock.OperatorOr:
		return !slices.ContainsFunc(condition.Operands, func(operand traceblock.Condition) bool { return !excludesMaskedSpans(operand) })
	default:
		return isHiddenLeaf(condition)
	}
}

func removeHiddenLeaves(condition traceblock.Condition) traceblock.Condition {
	if isHiddenLeaf(condition) {
		return traceblock.Condition{}
	}
	if len(condition.Operands) == 0 {
		return condition
	}
	operands := make([]traceblock.Condition, len(condition.Operands))
	for index, operand := range condition.Operands {
		operands[index] = removeHiddenLeaves(operand)
	}
	return combineConditions(condition.Operator, operands...)
}

// restrictCondition returns the condition with which reader, which may be nil, scans for condition.
// The only hidden keys in it are those of the reader's selectors, which a request cannot choose.
func restrictCondition(reader *teams.Reader, condition traceblock.Condition) traceblock.Condition {
	if reader == nil {
		return condition
	}
	visible := removeHiddenLeaves(condition)
	if !reader.SelectsOwnSpans() && !excludesMaskedSpans(condition) {
		return visible
	}
	return combineConditions(traceblock.OperatorAnd, planOwnSpans(reader), visible)
}

// planOwnSpans returns a condition that each span of reader satisfies.
func planOwnSpans(reader *teams.Reader) traceblock.Condition {
	var operands []traceblock.Condition
	for _, selector := range reader.ListSelectors() {
		filter, err := ParseFilter(selector)
		if err != nil {
			return traceblock.Condition{}
		}
		operands = append(operands, planCondition(filter))
	}
	return combineConditions(traceblock.OperatorOr, operands...)
}

// findRelatedSeconds returns the scanRequest.relatedSeconds of a scan for condition that otherwise needs seconds.
func (current *operation) findRelatedSeconds(seconds int64, condition traceblock.Condition) int64 {
	if current.reader == nil || current.reader.SelectsOwnSpans() || excludesMaskedSpans(condition) {
		return seconds
	}
	return relatedSeconds // A masked match needs a span of the reader, which may be in another block.
}

// checkPreviewRules fails unless each rule counts only the spans of a team of reader.
func checkPreviewRules(reader *teams.Reader, ruleList []*rules.Rule) error {
	for _, rule := range ruleList {
		if !reader.ReadsResultsOf(rule.Ownership) {
			return &api.Error{StatusCode: http.StatusForbidden, Message: fmt.Sprintf(
				"permission denied: rule %q has team %q, and the token can preview only the rules of the teams %q; "+
					"set the group's `team` key, which defaults to its name", rule.Name, rule.Team, reader.ListTeams())}
		}
	}
	return nil
}

// setReader must precede the scan.
func (scan *blockScan) setReader(reader *teams.Reader) {
	scan.reader = reader
	scan.projection.SetReader(reader)
}

// visibilityTest selects the spans of one scan that its reader may see.
type visibilityTest struct {
	scan   *blockScan
	loader *traceLoader // Nil until it is needed.
	// lastResult is that of the trace lastID, unless that is zero.
	lastID     otlp.TraceID
	lastResult bool
}

// isVisible reports whether the cursor's span is the reader's, or in a trace with one.
func (test *visibilityTest) isVisible(cursor *traceblock.Cursor) (_ bool, err error) {
	id, _ := cursor.GetIdentity()
	switch {
	case !cursor.IsMasked():
		test.lastID, test.lastResult = id, true
	case test.scan.reader.SelectsOwnSpans():
		return false, nil
	case id != test.lastID:
		test.lastID = id
		test.lastResult, err = test.findOwnSpan(id)
	}
	return test.lastResult, err
}

func (test *visibilityTest) findOwnSpan(id otlp.TraceID) (bool, error) {
	if test.loader == nil {
		test.loader = newSpanLoader(test.scan)
	}
	visit := func(span spanset.Span) error {
		if span.(*blockSpans).IsMasked() {
			return nil
		}
		return errLimitReached
	}
	test.loader.id = id
	if isFound, err := hasReachedLimit(test.loader.visitBlock(test.scan.table, visit)); isFound || err != nil {
		return isFound, err
	}
	holders, err := test.scan.listHolders(id)
	for index := 0; index < len(holders) && err == nil; index++ {
		err = test.loader.visitBlock(holders[index], visit)
	}
	return hasReachedLimit(err)
}
