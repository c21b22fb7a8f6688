package search

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/teams"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	defaultPreviewSeconds = 5 * 60
	maxPreviewSeconds     = 24 * 60 * 60
	// A preview adds partitions until their blocks have targetPreviewBytes.
	targetPreviewBytes = 256 << 20
)

// PreviewRules estimates what the rules of request would have matched in the newest settled windows.
func (searcher *Searcher) PreviewRules(ctx context.Context, request api.PreviewRequest, teamSet *teams.Set) (api.Preview, error) {
	settings, rangeSeconds := searcher.environment.Settings, cmp.Or(request.RangeSeconds, defaultPreviewSeconds)
	if rangeSeconds < 0 || rangeSeconds > maxPreviewSeconds {
		return api.Preview{}, api.NewBadRequestError(fmt.Errorf("range_seconds is %d, expected 1 to %d", rangeSeconds, maxPreviewSeconds))
	}
	ruleList, err := rules.Parse(request.Files, settings.WindowSeconds())
	if err != nil {
		return api.Preview{}, api.NewBadRequestError(err)
	}
	ruleList = rules.BindTeams(ruleList, teamSet)
	if err := checkPreviewRules(teams.GetReader(ctx), ruleList); err != nil {
		return api.Preview{}, err
	}
	return runOperation(ctx, searcher, func(current *operation) (api.Preview, error) {
		// Windows before the cluster's creation would lower every rate.
		creationTime, end := current.snapshot.FindCreationTime(), findPreviewEnd(current.snapshot)
		times := TimeRange{Start: min(settings.AlignToWindow(max(end-rangeSeconds, creationTime)), end), End: end}
		change := current.snapshot.Settings.GetChange()
		if change.SampleRatioSince > times.Start { // The estimates need one ratio.
			if times.Start = settings.AlignToWindow(change.SampleRatioSince + settings.WindowSeconds() - 1); times.Start >= end {
				return api.Preview{}, api.NewNotFoundError(errors.New("no whole window has been stored since the sample ratio changed"))
			}
		}
		blocks, partitionShare, err := current.selectPartitions(times)
		if err != nil {
			return api.Preview{}, err
		}
		tally := newPreviewTally()
		encodedRules := rules.EncodeSet(ruleList)
		_, err = scanBlocks(current, scanRequest[[]byte, *previewTally]{
			method: transport.MethodPreviewRules, times: times, getParameters: func() []byte { return encodedRules },
			addResult: tally.addTally, isDone: func() bool { return tally.ExceedsLabelBytes },
		}, blocks)
		if tally.ExceedsLabelBytes {
			err = &api.Error{StatusCode: http.StatusUnprocessableEntity, Message: fmt.Sprintf(
				"a span has more than the limit of %d MiB of label texts; preview fewer rules", maxPreviewLabelBytes>>20)}
		}
		if err != nil {
			return api.Preview{}, err
		}
		preview := api.Preview{IsEstimate: true, Start: times.Start, End: times.End, SampleRatio: change.Values.SampleRatio, PartitionShare: partitionShare}
		preview.WindowSeconds = settings.WindowSeconds()
		if tally.fillPreview(&preview, ruleList); preview.Spans.Observed == 0 {
			return api.Preview{}, api.NewNotFoundError(fmt.Errorf(
				"no sampled or kept trace is stored for the last %d s of stored windows; a window is stored about 45 s after its end", rangeSeconds))
		}
		if lowest, _ := current.snapshot.Schedule.FindLowestRuleRatio(times.Start); lowest == 0 {
			preview.Warnings = append(preview.Warnings, "The estimates omit the healthy traces that a sample rule has given the ratio 0.")
		}
		return preview, nil
	})
}

// findPreviewEnd returns the end of the newest window whose spans are stored, except for late ones.
func findPreviewEnd(snapshot *state.Snapshot) int64 {
	storedTime := snapshot.FindWatermark(state.KindStore).CoveredTime
	return snapshot.Settings.AlignToWindow(max(storedTime-state.SettleDelaySeconds, snapshot.FindSealedBoundary()))
}

// selectPartitions returns the blocks of the first initial partitions and their descendants, and their share of all.
// A hash of the trace ID selects the partition, so they hold a uniform sample of the stored traces.
func (current *operation) selectPartitions(times TimeRange) (blocks []*state.Object, share float64, err error) {
	layout := current.snapshot.Settings.GetLayout()
	partitionCount, selectedCount := layout[0], 0
	for totalBytes := int64(0); selectedCount < partitionCount && totalBytes < targetPreviewBytes; selectedCount++ {
		for _, partition := range layout.ListRelatives(selectedCount) {
			selected, err := current.selectBlocks(state.CollectionBlocks.SelectPartition(partition), times)
			if err != nil {
				return nil, 0, err
			}
			for _, block := range selected {
				blocks, totalBytes = append(blocks, block), totalBytes+block.Size
			}
		}
	}
	return blocks, float64(selectedCount) / float64(partitionCount), nil
}

func roundCount(count float64) uint64 { return uint64(math.Round(count)) }

// estimateSpans weights each span by the inverse of the probability that it was stored, and that it was scanned.
func (tally *spanTally) estimateSpans(scannedShare float64) api.Estimate {
	variance := max(tally.Sums[2]/(scannedShare*scannedShare)-tally.Sums[1]/scannedShare, 0)
	return api.Estimate{
		Observed: tally.Counts[stratumKept] + tally.Counts[stratumSampled], Estimated: roundCount(tally.Sums[0] / scannedShare),
		StandardError: roundCount(math.Sqrt(variance)),
	}
}

// estimateChange returns how many more and fewer spans would be stored if the traces of matched had the given ratio.
func (tally *previewTally) estimateChange(matched map[uint64]bool, ratio, scannedShare float64) (added, removed api.Estimate) {
	var tallies [2]spanTally
	for _, traceHash := range slices.Sorted(maps.Keys(matched)) {
		trace := tally.SampledTraces[traceHash]
		change, target := float64(trace.SpanCount)*(ratio-1/trace.Weight), &tallies[0]
		if change < 0 {
			target = &tallies[1]
		}
		target.Counts[stratumSampled] += trace.SpanCount
		target.addToSums(trace.Weight, math.Abs(change), change*change)
	}
	return tallies[0].estimateSpans(scannedShare), tallies[1].estimateSpans(scannedShare)
}

// fillPreview sets the estimates of preview from its SampleRatio and PartitionShare.
func (tally *previewTally) fillPreview(preview *api.Preview, ruleList []*rules.Rule) {
	share := preview.PartitionShare
	probabilities := [stratumCount]float64{stratumKept: share, stratumSampled: share * preview.SampleRatio}
	if counts := tally.Spans.Counts; counts[stratumSampled] > 0 { // Sample rules may have changed the mean ratio.
		probabilities[stratumSampled] = share * float64(counts[stratumSampled]) / (tally.Spans.Sums[0] - float64(counts[stratumKept]))
	}
	preview.Spans, preview.Rules, preview.Warnings = tally.Spans.estimateSpans(share), []api.RulePreview{}, []string{}
	if tally.Spans.Counts[stratumSampled] == 0 {
		preview.Warnings = append(preview.Warnings, "No sampled trace is in the range, so the estimates omit all healthy traffic.")
	}
	for index, rule := range ruleList {
		found := tally.getOrCreateRule(index)
		result := api.RulePreview{Name: rule.Name, Team: rule.Team, Matches: found.Matches.estimateSpans(share)}
		addWarning := func(applies bool, format string, arguments ...any) {
			if applies {
				preview.Warnings = append(preview.Warnings, rule.Name+": "+fmt.Sprintf(format, arguments...))
			}
		}
		addWarning(result.Matches.Observed == 0, "no stored span matches.")
		addWarning(rule.IsJoin(), "a preview joins only the spans that were stored together, so it misses some parents and roots that the rule will find.")
		if rule.Keep {
			added, removed := tally.estimateChange(found.SampledTraces, *cmp.Or(rule.SampleRatio, new(1.0)), share)
			if result.AddedSpans = &added; rule.IsSample() {
				result.RemovedSpans = &removed
			}
			addWarning(rule.HasTraceBounds(), "a preview measures only the spans of a trace that were stored together, so it misses some traces that the rule will keep.")
		} else {
			observed, estimated := found.Groups.estimateGroups(probabilities)
			if len(rule.Query.GroupBy) == 0 {
				observed, estimated = min(observed, 1), min(observed, 1)
			}
			result.Groups = &api.Estimate{Observed: roundCount(observed), Estimated: roundCount(estimated)}
			addWarning(estimated > float64(rule.MaxGroups), "about %.0f groups per window may exceed max_groups=%d, above which spans are stored raw.", estimated, rule.MaxGroups)
			addWarning(rule.IntervalSeconds > preview.End-preview.Start, "its interval of %d s is longer than the range, so a window may have more groups.", rule.IntervalSeconds)
		}
		preview.Rules = append(preview.Rules, result)
	}
}
