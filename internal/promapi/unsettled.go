package promapi

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/spanfold/spanfold/internal/pipeline/query"
)

// A time is unsettled for a rule if one of its windows has ended by then and is not settled. That holds for the
// current time during most of each window, and an alert must not take the missing window for an empty one.
const (
	// settleAllowanceSeconds exceeds the normal time from the end of a window's hold until it is settled.
	settleAllowanceSeconds = 270
	// currentTimeSlackSeconds is the distance from the node's clock within which a time means "now".
	currentTimeSlackSeconds = 5
)

// getMaxSettleDelaySeconds returns how long after the end of an unsettled window its predecessor may replace it.
func (source *results) getMaxSettleDelaySeconds() int64 {
	return source.GetHoldSeconds() + settleAllowanceSeconds
}

// unsettledWindow is the oldest window of a family that is not settled, in Unix milliseconds.
type unsettledWindow struct{ start, end int64 }

// findUnsettledWindow returns nil if lastMillis is a settled time, or the selector reads only sealed windows.
func (source *results) findUnsettledWindow(
	ctx context.Context, selected *family, lastMillis int64,
) (oldest *unsettledWindow, err error) {
	windows := windowRange{first: source.SettledBoundary + 1, last: lastMillis / 1000}
	if windows.first > windows.last || selected.isSealedOnly() {
		return nil, nil
	}
	segments, err := source.listSegments(ctx, selected, windows)
	for _, part := range segments {
		limited := part.limitWindows(windows)
		if limited.first <= limited.last && (oldest == nil || limited.first*1000 < oldest.end) {
			start := limited.first - part.Rule.IntervalSeconds
			oldest = &unsettledWindow{start: start * 1000, end: limited.first * 1000}
		}
	}
	return oldest, err
}

// timeAnchor is the node that fixes the one time from which a selector's times derive: the nearest node
// with @, or else the statement of an instant query.
type timeAnchor struct {
	path *nodePath
	// offset belongs to the outermost selector or subquery under the anchor. It moves all times of the selector.
	offset *time.Duration
	// millis is the anchor's time, and offsetMillis the sum of all offsets between it and the selector.
	millis, offsetMillis int64
}

// findAnchor returns nil in a range query without @, and where the response holds samples at their own times.
func (path *nodePath) findAnchor() *timeAnchor {
	var anchor timeAnchor
	for ; path.parent != nil; path = path.parent {
		var timestamp *int64
		switch node := path.node.(type) {
		case *parser.VectorSelector:
			timestamp, anchor.offset = node.Timestamp, &node.OriginalOffset
		case *parser.SubqueryExpr:
			timestamp, anchor.offset = node.Timestamp, &node.OriginalOffset
		default:
			continue
		}
		anchor.offsetMillis += anchor.offset.Milliseconds()
		if timestamp != nil {
			anchor.path, anchor.millis = path, *timestamp
			return &anchor
		}
	}
	statement, isStatement := path.node.(*parser.EvalStmt)
	if !isStatement || statement.Interval != 0 || statement.Expr.Type() == parser.ValueTypeMatrix {
		return nil
	}
	anchor.path, anchor.millis = path, statement.Start.UnixMilli()
	return &anchor
}

// moveToSettledWindows adds an offset to the selectors of each anchor that has one at an unsettled time.
// All move by the same duration, so that the operands of x - x offset 1m stay a minute apart.
func (call *request) moveToSettledWindows(ctx context.Context, selectors []plannedSelector) error {
	delays, anchorsByOffset := map[*nodePath]time.Duration{}, map[*time.Duration]*nodePath{}
	for _, selected := range selectors {
		anchor := selected.path.findAnchor()
		if anchor == nil {
			continue
		}
		anchorsByOffset[anchor.offset] = anchor.path
		lastMillis := selected.path.findTimes().last
		for _, selectedFamily := range selected.families {
			delay, err := call.findDelay(ctx, selectedFamily, lastMillis, anchor)
			if err != nil {
				return err
			}
			delays[anchor.path] = max(delays[anchor.path], delay)
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	for offset, anchor := range anchorsByOffset {
		*offset += delays[anchor]
	}
	return nil
}

// findDelay returns the duration by which a family's selector must move back, and reports the move.
func (call *request) findDelay(
	ctx context.Context, selected *family, lastMillis int64, anchor *timeAnchor,
) (time.Duration, error) {
	unsettled, err := call.findUnsettledWindow(ctx, selected, lastMillis)
	if err != nil || unsettled == nil {
		return 0, err
	}
	stall, endMillis := call.DescribeStall(), anchor.millis-anchor.offsetMillis
	if endMillis >= unsettled.end+call.getMaxSettleDelaySeconds()*1000 {
		if stall != "" {
			return 0, wrapStorageError(errors.New(stall))
		}
		return 0, nil // The time is in the future.
	}
	call.notes.addStall(stall)
	isCurrent := anchor.millis/1000 >= call.Now-currentTimeSlackSeconds &&
		endMillis/1000 <= call.Now+currentTimeSlackSeconds
	if isCurrent {
		call.notes.addInfo(call.describeReplacement())
	} else {
		call.notes.addWarning(call.describeReplacement())
	}
	return time.Duration(endMillis-call.SettledBoundary*1000) * time.Millisecond, nil
}

func (source *results) describeReplacement() string {
	return fmt.Sprintf("times after %s are not settled, and have the values of that time",
		query.FormatTime(source.SettledBoundary))
}

// planUnsettledSteps handles the steps that are unsettled although the selector could not move. It sets
// loader.repeated, and reports the other steps. A step that only lacks its point is no reason for a warning.
func (loader *seriesLoader) planUnsettledSteps(ctx context.Context) error {
	plan := loader.plan
	unsettled, err := loader.findUnsettledWindow(ctx, loader.family, plan.times.last)
	if err != nil || unsettled == nil {
		return err
	}
	stall := loader.DescribeStall()
	loader.notes.addStall(stall)
	firstStep := plan.times.findFirstFrom(unsettled.end)
	// During a stall, a chart must end instead of continuing as a constant, but no series becomes absent.
	if plan.repeatsNewest && (stall == "" || plan.isAbsenceVisible) {
		replacementEnd := unsettled.end + loader.getMaxSettleDelaySeconds()*1000
		last := min((loader.Now+currentTimeSlackSeconds+1)*1000, replacementEnd) - 1
		loader.repeated = timeGrid{first: firstStep, last: min(last, plan.times.last), step: plan.times.step}
		if loader.repeated.countTimes() > 0 {
			loader.notes.addInfo(loader.describeReplacement())
			firstStep = plan.times.findFirstFrom(last + 1)
		}
	}
	if firstStep > plan.times.last {
		return nil
	}
	isTruncated := plan.rangeMillis > 0 && firstStep-plan.rangeMillis < unsettled.start
	lacksAllInput := firstStep == plan.times.first && !isTruncated
	switch {
	case lacksAllInput && stall != "":
		return wrapStorageError(errors.New(stall))
	case lacksAllInput || isTruncated || plan.isAbsenceVisible:
		loader.notes.addWarning(loader.DescribeUnsettled())
	default:
		loader.notes.addInfo(fmt.Sprintf("windows that end after %s are not settled, and have no points yet",
			query.FormatTime(loader.SettledBoundary)))
	}
	return nil
}
