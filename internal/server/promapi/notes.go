package promapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/promview"
	"github.com/spanfold/spanfold/internal/query"
)

// responseNotes collects what one response must say about its input. query.Coverage defines the cases.
type responseNotes struct {
	warnings, infos []string
	// stall is the warning of a stall that affects the response, or "".
	stall string
}

func appendDistinct(texts []string, text string) []string {
	if text == "" || len(texts) == query.MaxWarningCount || slices.Contains(texts, text) {
		return texts
	}
	return append(texts, text)
}

func (notes *responseNotes) addWarning(texts ...string) {
	for _, text := range texts {
		notes.warnings = appendDistinct(notes.warnings, text)
	}
}

func (notes *responseNotes) addInfo(text string) { notes.infos = appendDistinct(notes.infos, text) }

// addStall ignores an empty text.
func (notes *responseNotes) addStall(text string) { notes.stall = cmp.Or(notes.stall, text) }

// annotateResponse adds the notes to body, or fails if body is empty during a stall.
func (notes *responseNotes) annotateResponse(body *response) error {
	if notes.stall != "" && body.isEmpty {
		return wrapStorageError(errors.New(notes.stall))
	}
	body.Warnings = slices.Concat(appendDistinct(nil, notes.stall), notes.warnings, body.Warnings)
	body.Infos = slices.Concat(notes.infos, body.Infos)
	return nil
}

// reportWindows notes why results of a family may be missing from windows, other than that they are not settled,
// and whether they make the request partial. isCombined says that one value of the response may have several windows.
func (reader *querier) reportWindows(
	ctx context.Context, selected *family, windows windowRange, isCombined bool,
) error {
	segments, err := reader.listSegments(ctx, selected, windows)
	if err != nil {
		return err
	}
	// The time decides too, or the label of a rule with a long interval would change at each of its seals.
	isPartial := reader.HasUnsealedWindow(windows.last) || !selected.matchers.matchesLabel(promview.PartialLabel, "")
	for _, part := range segments {
		limited, interval := part.limitWindows(windows), part.Rule.IntervalSeconds
		if limited.first > limited.last {
			continue
		}
		start, end := limited.first-interval, limited.last/interval*interval
		reader.notes.addWarning(reader.DescribeMissingSpans(start, end)...)
		if limited.first <= reader.ExpiredBoundary {
			reader.notes.addWarning(reader.DescribeExpiry())
		}
		isOpen := func(outage query.Interruption) bool { return outage.IsOpen }
		if selected.isSealedOnly() {
			reader.reportUnsealedWindows(start, end, isCombined || selected.view.IsCounter)
		} else if slices.ContainsFunc(reader.ListOutages(start, limited.last), isOpen) {
			reader.notes.addStall(reader.DescribeStall())
		}
		isPartial = isPartial || reader.IsPartial(start, end)
	}
	reader.isPartial = reader.isPartial || isPartial && !selected.isSealedOnly()
	// After a restore by release 0.3.0 or older, no segment covers the time before the new cluster's first window.
	lastWindowEnd := windows.last / selected.maxIntervalSeconds * selected.maxIntervalSeconds
	reader.notes.addWarning(reader.DescribeGaps(windows.first-1, lastWindowEnd)...)
	suspensions, err := reader.listSuspensions(ctx, selected.ruleName, windows.first, windows.last)
	reader.notes.addWarning(query.DescribeSuspensions(suspensions, windows.first-1, windows.last)...)
	return wrapStorageError(err)
}

// reportUnsealedWindows is for a selector that excludes them. That needs a warning only if nothing
// remains, or if a value of several windows could be taken for that of its whole range.
func (reader *querier) reportUnsealedWindows(start, end int64, isCombined bool) {
	reader.notes.addStall(reader.DescribeSealingStall(start, end))
	if start >= reader.SealedBoundary || isCombined && end > reader.SealedBoundary {
		reader.notes.addWarning(fmt.Sprintf("results are incomplete: windows that end after %s are not sealed",
			query.FormatTime(reader.SealedBoundary)))
	}
}

// reportListedWindows is for an endpoint that lists what the settled ones of windows hold.
func (call *request) reportListedWindows(ctx context.Context, selected *family, windows windowRange) error {
	if call.form.Get("start") == "" && windows.last > call.ExpiredBoundary {
		windows.first = max(windows.first, call.ExpiredBoundary+1) // The request asks for whatever exists.
	}
	unsettled, err := call.findUnsettledWindow(ctx, selected, windows.last*1000)
	if err != nil {
		return err
	}
	if unsettled != nil {
		call.notes.addStall(call.DescribeStall())
		if windows.first*1000 > unsettled.start {
			call.notes.addWarning(call.DescribeUnsettled())
		}
	}
	return call.reportWindows(ctx, selected, windows, false)
}

// reportInexactFunction warns if name is a counter function, which the engine applies to the families' samples.
func (reader *querier) reportInexactFunction(name string, families []*family) {
	if !isCounterFunction(name) {
		return
	}
	for _, selected := range families {
		if selected.view.IsCounter {
			reader.notes.addWarning(fmt.Sprintf("%s() estimates from samples of %q; for the exact value, "+
				"apply it to a range selector of that counter only", name, selected.metricName))
		} else if name != "delta" && name != "idelta" {
			reader.notes.addWarning(fmt.Sprintf("%s() needs a counter, but each sample of %q is the result of one "+
				"window; use sum_over_time(), or a counter view such as %s_count",
				name, selected.metricName, selected.ruleName))
		}
	}
}

// reportShortRange warns about a range that is empty at some times only because it is shorter than a window.
// The adjacent or overlapping ranges of a chart together miss no window.
func (loader *seriesLoader) reportShortRange(ctx context.Context) error {
	plan := loader.plan
	isContiguous := plan.times.countTimes() > 1 && plan.times.step <= plan.rangeMillis
	isExtended := plan.function != nil && !plan.function.isAdditive()
	mayBeShort := plan.rangeMillis > 0 && plan.rangeMillis < loader.family.maxIntervalSeconds*1000
	if !mayBeShort || isContiguous || isExtended {
		return nil
	}
	windows := selectWindows(plan.times.first, plan.times.last)
	segments, err := loader.listSegments(ctx, loader.family, windows)
	for _, part := range segments {
		interval := part.Rule.IntervalSeconds
		if plan.rangeMillis < interval*1000 && part.Start < windows.last && windows.first <= part.End {
			loader.notes.addWarning(fmt.Sprintf(
				"the range of %g s is shorter than the %d s window of %q, and so misses windows",
				float64(plan.rangeMillis)/1000, interval, loader.family.metricName))
		}
	}
	return err
}

// reportMixedLayouts is for the ranges that have no period: those of a subquery, or of no window function.
func (loader *seriesLoader) reportMixedLayouts(ctx context.Context) error {
	if !loader.plan.combinesWindows {
		return nil
	}
	segments, err := loader.listSegments(ctx, loader.family, loader.windows)
	for _, change := range loader.family.listLayoutChanges(segments) {
		if change.isWithin(period{start: loader.windows.first - 1, end: loader.windows.last}) {
			loader.notes.addWarning(change.formatWarning("both sides"))
		}
	}
	return err
}
