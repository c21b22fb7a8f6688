package promapi

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/ruleset"
)

// maxSharedWindowSeconds bounds how far beyond its ranges a query reads the history of its rules.
const maxSharedWindowSeconds = 7 * secondsPerDay

// stepWindows is the windows that a function reads at one step. It has at least one.
type stepWindows struct {
	windowRange // Both bounds are the ends of windows.
	stepMillis  int64
	// seconds is the divisor of a rate: the step's period in whole windows, without the interrupted ones.
	seconds int64
	newest  *segment
}

const stepWindowsBytes = 40

// buildRangeGroup sets the segments and the group of each of members, whose plans have the same times and range.
func buildRangeGroup(ctx context.Context, members []*seriesLoader) (err error) {
	reader, plan, group := members[0].querier, members[0].plan, &rangeGroup{intervals: map[int64]bool{}}
	// A period must not depend on the label matchers, so it follows all versions of a rule.
	unfiltered := make([]*family, len(members))
	var reach int64 // A multiple of every interval, and so at least one shared window.
	isRepeatingSet := map[int]bool{}
	for index, member := range members {
		if member.plan.operandSet != 0 && member.plan.repeatsNewest {
			isRepeatingSet[member.plan.operandSet] = true
		}
		unfiltered[index] = reader.removeLabelMatchers(member.family)
		for _, metric := range unfiltered[index].metrics {
			reach = cmp.Or(reach, metric.Rule.IntervalSeconds)
			for addend := reach; reach%metric.Rule.IntervalSeconds != 0 && reach < maxSharedWindowSeconds; {
				reach += addend
			}
		}
	}
	// The alignment, the extension of a short range and a change of layout each move back by at most one window.
	firstMillis := min(plan.times.first, reader.SettledBoundary*1000) - plan.rangeMillis
	windows := selectWindows(firstMillis-3*reach*1000, plan.times.last+reach*1000)
	for index, member := range members {
		if member.segments, err = reader.listSegments(ctx, unfiltered[index], windows); err != nil {
			return err
		}
		member.group = group
		member.plan.repeatsNewest = member.plan.repeatsNewest || isRepeatingSet[member.plan.operandSet]
		// A sum over less than a window is empty at most times, and must not empty the other members too, unless
		// their values are combined with it.
		isSum := member.plan.function.isAdditive() && !member.plan.function.isNewestOnly
		for _, part := range member.segments {
			group.intervals[part.Rule.IntervalSeconds] = true
			if !isSum || member.plan.operandSet != 0 || part.Rule.IntervalSeconds*1000 <= plan.rangeMillis {
				group.addGrid(part)
			}
		}
		if !member.plan.function.isPresence {
			group.layoutChanges = append(group.layoutChanges, member.family.listLayoutChanges(member.segments)...)
		}
	}
	slices.SortStableFunc(group.layoutChanges, func(left, right layoutChange) int {
		return cmp.Compare(left.after.Start, right.after.Start)
	})
	group.addOutages(reader.Coverage, windows)
	return nil
}

// findPeriod returns the period of a step, and reports how it differs from the step's range.
func (loader *seriesLoader) findPeriod(stepMillis int64) period {
	function, endMillis := loader.plan.function, stepMillis
	if loader.isRepeated(stepMillis) {
		endMillis = loader.SettledBoundary * 1000
	}
	windows := selectWindows(endMillis-loader.plan.rangeMillis+1, endMillis)
	requested := period{start: windows.first - 1, end: windows.last}
	visible := period{start: loader.ExpiredBoundary, end: loader.limitToVisible(loader.family, windows).last}
	aligned := loader.group.alignRange(requested, visible, function)
	if findExtent(loader.segments, period{start: aligned.end, end: visible.end}).last != nil {
		const text = "rules with different intervals share a range, which ends with the last window that all have ended"
		if aligned.end <= requested.start {
			loader.notes.addWarning(text)
		} else {
			loader.notes.addInfo(text)
		}
	}
	if function.isNewestOnly {
		aligned = loader.group.selectNewestWindow(aligned, function)
	}
	selected := loader.group.selectNewestLayout(aligned, function)
	if selected != aligned {
		for _, change := range loader.group.layoutChanges {
			if change.isWithin(aligned) {
				loader.notes.addWarning(change.formatWarning("only one side"))
			}
		}
	}
	return selected
}

func (change layoutChange) formatWarning(sides string) string {
	return fmt.Sprintf("the type, unit or bounds of %q change at %s; a range across that time has the windows of %s",
		change.after.metric.Name, query.FormatTime(change.after.Start), sides)
}

// planSteps widens loader.windows to the windows of all steps, and sets loader.steps if the querier computes the
// function. It reports the times at which a step's range has windows of the rule and lacks others.
func (loader *seriesLoader) planSteps(ctx context.Context) (err error) {
	times, partlyCovered := loader.plan.times, period{start: ruleset.NoEnd}
	for stepMillis := times.first; err == nil && stepMillis <= times.last; stepMillis += times.step {
		selected := loader.findPeriod(stepMillis)
		covered := findExtent(loader.segments, selected)
		if err = ctx.Err(); err != nil || covered.last == nil {
			continue
		}
		rounded := loader.group.roundToWindows(selected)
		uncoveredSeconds := rounded.end - rounded.start
		for _, part := range loader.segments {
			uncoveredSeconds -= rounded.measureOverlap(period{start: part.Start, end: part.End})
		}
		if uncoveredSeconds > 0 {
			partlyCovered = period{start: min(partlyCovered.start, rounded.start), end: rounded.end}
		}
		step := stepWindows{
			windowRange: windowRange{first: covered.start + covered.first.Rule.IntervalSeconds, last: covered.end},
			stepMillis:  stepMillis, newest: covered.last,
			seconds: rounded.end - rounded.start - loader.group.measureInterrupted(rounded),
		}
		loader.windows.first = min(loader.windows.first, step.first)
		if loader.plan.isComputed && (step.seconds > 0 || !loader.plan.function.isPerSecond) {
			loader.steps = append(loader.steps, step)
			err = loader.budget.chargeBytes(stepWindowsBytes)
		}
	}
	loader.reportUncovered(partlyCovered)
	return err
}

// reportUncovered warns about each part of selected in which the rule has no windows.
func (loader *seriesLoader) reportUncovered(selected period) {
	reportUntil := func(end int64) {
		if end = min(end, selected.end); selected.start < end {
			loader.notes.addWarning(fmt.Sprintf("a range is covered in part: %q was not evaluated from %s to %s",
				loader.family.metricName, query.FormatTime(selected.start), query.FormatTime(end)))
		}
	}
	for _, part := range loader.segments {
		reportUntil(part.Start)
		selected.start = max(selected.start, part.End)
	}
	reportUntil(selected.end)
}
