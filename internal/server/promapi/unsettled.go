package promapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/spanfold/spanfold/internal/query"
)

// A time is unsettled for a rule if one of its windows has ended by then and is not settled. That holds for the
// current time during most of each window, and an alert must not take the missing window for an empty one.
const (
	// maxSettleDelaySeconds is how long after the end of an unusable window its predecessor may replace it.
	maxSettleDelaySeconds = 300
	// alertOffsetSlackSeconds is how far beyond the time to settle an alert's own offset may still mean "now".
	// By default it excludes offset 5m, which is a comparison with the past.
	alertOffsetSlackSeconds = 180
	// maxReplacedIntervalSeconds is the longest interrupted window that its predecessor replaces.
	// A rule with a long interval would fail for hours after ingest has resumed.
	maxReplacedIntervalSeconds = 300
	// maxClientSkewSeconds covers the clock error and the evaluation delay of a client that queries the current time.
	maxClientSkewSeconds = 40
	// currentTimeSlackSeconds is the distance from the node's clock within which a time means "now".
	currentTimeSlackSeconds = 5
)

// unsettledWindow is the oldest window of a family that is not settled, in Unix milliseconds.
type unsettledWindow struct{ start, end int64 }

// findUnsettledWindow returns nil if lastMillis is a settled time, or the selector reads only sealed windows.
// It also considers the windows of grids.
func (source *results) findUnsettledWindow(
	ctx context.Context, selected *family, lastMillis int64, grids ...*segment,
) (oldest *unsettledWindow, err error) {
	windows := windowRange{first: source.SettledBoundary + 1, last: lastMillis / 1000}
	if windows.first > windows.last || selected.isSealedOnly() {
		return nil, nil
	}
	segments, err := source.listSegments(ctx, selected, windows)
	for _, part := range append(segments, grids...) {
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

// findLastTime returns the last time of a selector under the anchor, if that moves back by delayMillis.
// The steps of a subquery stay aligned, so they do not move by the same duration.
func (anchor *timeAnchor) findLastTime(selector *nodePath, delayMillis int64) int64 {
	defer func(offset time.Duration) { *anchor.offset = offset }(*anchor.offset)
	*anchor.offset += time.Duration(delayMillis) * time.Millisecond
	return selector.findTimes().last
}

// moveToSettledWindows adds an offset to the selectors of each anchor that is at the current or an unsettled time.
// All move by the same duration, so that the operands of x - x offset 1m stay a minute apart.
func (call *request) moveToSettledWindows(ctx context.Context, selectors []plannedSelector) error {
	delayMillis, anchorsByOffset := map[*nodePath]int64{}, map[*time.Duration]*timeAnchor{}
	// A move can put any selector at another interrupted window. Delays only grow, and have a limit.
	// All selectors of a round see the same delays, so their order does not matter.
	for previous := map[*nodePath]int64(nil); previous == nil || !maps.Equal(previous, delayMillis); {
		previous = maps.Clone(delayMillis)
		for _, selected := range selectors {
			anchor := selected.path.findAnchor()
			if anchor == nil {
				continue
			}
			anchorsByOffset[anchor.offset] = anchor
			lastMillis := anchor.findLastTime(selected.path, previous[anchor.path])
			for _, selectedFamily := range selected.families {
				delay, err := call.findDelay(ctx, selectedFamily, anchor, lastMillis, previous[anchor.path])
				if err = cmp.Or(err, ctx.Err()); err != nil {
					return err
				}
				delayMillis[anchor.path] = max(delayMillis[anchor.path], delay)
			}
		}
	}
	for offset, anchor := range anchorsByOffset {
		delay := time.Duration(delayMillis[anchor.path]) * time.Millisecond
		*offset += delay
		text := fmt.Sprintf("the newest windows are not settled, so the values are those of %s",
			query.FormatTime((anchor.millis-delay.Milliseconds())/1000))
		meansNow := anchor.millis/1000 >= call.Now-currentTimeSlackSeconds &&
			(anchor.millis-anchor.offsetMillis)/1000 <= call.Now+currentTimeSlackSeconds
		if delay > 0 && meansNow {
			call.notes.addInfo(text)
		} else if delay > 0 {
			call.notes.addWarning(text)
		}
	}
	return nil
}

// isNearNow reports whether the anchor is less than maxClientSkewSeconds from Now.
func (call *request) isNearNow(anchor *timeAnchor) bool {
	seconds := anchor.millis / 1000
	return max(seconds-call.Now, call.Now-seconds) < maxClientSkewSeconds
}

// isCurrent reports whether the anchor is near Now, and no window that ends at its time can be settled.
func (call *request) isCurrent(anchor *timeAnchor) bool {
	seconds := anchor.millis / 1000
	return call.isNearNow(anchor) && seconds > max(call.SettledBoundary, call.Now-call.ComputeDelays().MinSettle)
}

// findDelay returns a longer delay if a family's selector must move back by more than delayMillis.
// lastMillis is the selector's last time after that move.
func (call *request) findDelay(
	ctx context.Context, selected *family, anchor *timeAnchor, lastMillis, delayMillis int64,
) (int64, error) {
	if selected.isSealedOnly() {
		return 0, nil
	}
	unsettled, err := call.findUnsettledWindow(ctx, selected, lastMillis)
	if err != nil {
		return 0, err
	}
	// At the current time, both decisions depend only on the query's text. So successive evaluations of
	// an alert have the same labels, and read each window once however the time to settle varies.
	if call.isCurrent(anchor) {
		delays := call.ComputeDelays()
		call.isPartial = call.isPartial || anchor.offsetMillis < delays.MaxSeal*1000
		if max(anchor.offsetMillis, delayMillis) < delays.MaxSettle*1000 {
			if unsettled != nil || call.IsIngestInterrupted() {
				call.notes.addStall(call.DescribeStall())
			}
			return delays.MaxSettle * 1000, nil
		}
	}
	if unsettled == nil {
		return call.findOutageDelay(ctx, selected, anchor, delayMillis)
	}
	return call.replaceWindow(anchor, unsettled.end/1000, call.SettledBoundary, call.DescribeStall())
}

// findOutageDelay is findDelay for a selector at a settled time, whose newest window may be interrupted.
func (call *request) findOutageDelay(
	ctx context.Context, selected *family, anchor *timeAnchor, delayMillis int64,
) (int64, error) {
	endMillis := anchor.millis - anchor.offsetMillis
	if endMillis/1000 <= call.Now-call.ComputeDelays().MaxSettle-alertOffsetSlackSeconds {
		return 0, nil
	}
	end := (endMillis - delayMillis) / 1000
	reach := period{start: end - selected.maxIntervalSeconds, end: end}
	segments, err := call.listSegments(ctx, selected, reach.toWindows())
	newest := findExtent(segments, reach)
	if newest.last == nil || newest.end+newest.last.Rule.IntervalSeconds <= end {
		return 0, err
	}
	interval := newest.last.Rule.IntervalSeconds
	newest.start = newest.end - interval
	if !newest.isInterrupted(call.Coverage, call.ListOutageTimes()) {
		return 0, err
	}
	stall := cmp.Or(call.DescribeStall(), fmt.Sprintf("results are stalled: an outage or a missing collector has "+
		"interrupted the window that ends at %s", query.FormatTime(newest.end)))
	call.notes.addStall(stall)
	if call.isNearNow(anchor) && interval <= maxReplacedIntervalSeconds {
		return call.replaceWindow(anchor, newest.end, newest.start, stall)
	}
	return 0, err
}

// replaceWindow returns the delay that moves a selector to replacementEnd, because the window that ends at
// missingEnd is unusable. stall says why, or is "" if the window is not due. Both times are Unix seconds.
func (call *request) replaceWindow(anchor *timeAnchor, missingEnd, replacementEnd int64, stall string) (int64, error) {
	switch endMillis := anchor.millis - anchor.offsetMillis; {
	case endMillis < (missingEnd+maxSettleDelaySeconds)*1000:
		call.notes.addStall(stall)
		return endMillis - replacementEnd*1000, nil
	case stall != "":
		return 0, wrapStorageError(errors.New(stall))
	default: // The time is in the future.
		return 0, nil
	}
}

// planUnsettledSteps handles the steps that are unsettled although the selector could not move. It sets
// loader.repeated, and reports the other steps. A step that only lacks its point is no reason for a warning.
func (loader *seriesLoader) planUnsettledSteps(ctx context.Context) error {
	plan := loader.plan
	var grids []*segment // All members of a group must repeat the same steps.
	if loader.group != nil {
		grids = loader.group.grids
	}
	unsettled, err := loader.findUnsettledWindow(ctx, loader.family, plan.times.last, grids...)
	if err != nil || unsettled == nil {
		return err
	}
	loader.notes.addStall(loader.DescribeStall())
	firstStep := plan.times.findFirstFrom(unsettled.end)
	// During a stall, a chart must end instead of continuing as a constant, but no series becomes absent.
	if plan.repeatsNewest && (!loader.IsStalled() || plan.isAbsenceVisible) {
		replacementEnd := unsettled.end + maxSettleDelaySeconds*1000
		last := min((loader.Now+currentTimeSlackSeconds+1)*1000, replacementEnd) - 1
		loader.repeated = timeGrid{first: firstStep, last: min(last, plan.times.last), step: plan.times.step}
		if loader.repeated.countTimes() > 0 {
			loader.notes.addInfo(fmt.Sprintf("times after %s are not settled, and have the values of that time",
				query.FormatTime(loader.SettledBoundary)))
			firstStep = plan.times.findFirstFrom(last + 1)
		}
	}
	if firstStep > plan.times.last {
		return nil
	}
	isTruncated := plan.rangeMillis > 0 && firstStep-plan.rangeMillis < unsettled.start
	lacksAllInput := firstStep == plan.times.first && !isTruncated
	switch {
	case lacksAllInput && loader.IsStalled():
		return wrapStorageError(errors.New(loader.DescribeStall()))
	case lacksAllInput || isTruncated || plan.isAbsenceVisible:
		loader.notes.addWarning(loader.DescribeUnsettled())
	default:
		loader.notes.addInfo(fmt.Sprintf("windows that end after %s are not settled, and have no points yet",
			query.FormatTime(loader.SettledBoundary)))
	}
	return nil
}
