package promapi

import (
	"github.com/prometheus/prometheus/model/labels"

	"github.com/spanfold/spanfold/internal/promview"
)

// maxCachedGroupCount bounds the memory of a scan whose caller retains no series.
const maxCachedGroupCount = 100_000

// groupIndex finds the selected series of each group of one segment.
type groupIndex[Series any] struct {
	seriesScan[Series]
	metric     *promview.Metric
	isSelected []bool // For each of the metric's SeriesLabels.
	isPartial  bool   // The series get the label partial.

	byKey, byProjectedKey map[string][]seriesOfGroup[Series]
	byNumber              [][]seriesOfGroup[Series]
	projectedKey          []byte
	// summedSeriesCount counts the series that summedBy has replaced.
	summedSeriesCount int
}

// findNumberedSeries saves the hashing of groupKey unless number is negative.
func (groups *groupIndex[Series]) findNumberedSeries(number int, groupKey []byte) (_ []seriesOfGroup[Series], err error) {
	if number < 0 {
		return groups.findSeries(groupKey)
	}
	for len(groups.byNumber) <= number {
		groups.byNumber = append(groups.byNumber, nil)
	}
	if groups.byNumber[number] == nil {
		groups.byNumber[number], err = groups.findSeries(groupKey)
	}
	return groups.byNumber[number], err
}

func (groups *groupIndex[Series]) findSeries(groupKey []byte) (group []seriesOfGroup[Series], err error) {
	group, isKnown := groups.byKey[string(groupKey)]
	switch {
	case isKnown:
		return group, nil
	case groups.summedBy != nil:
		group, err = groups.findSummedSeries(groupKey)
	default:
		if group, err = groups.buildSeries(groupKey); len(groups.byKey) == maxCachedGroupCount {
			clear(groups.byKey)
		}
	}
	if err != nil {
		return nil, err
	}
	groups.byKey[string(groupKey)] = group
	return group, nil
}

// findSummedSeries applies the limit on series to the groups, so the sum of a large rule is refused as early as its rows.
func (groups *groupIndex[Series]) findSummedSeries(groupKey []byte) (group []seriesOfGroup[Series], err error) {
	groups.projectedKey = groups.summedBy.appendProjectedKey(groups.projectedKey[:0], groups.metric, groupKey)
	group, isKnown := groups.byProjectedKey[string(groups.projectedKey)]
	if !isKnown {
		group, err = groups.buildSeries(groups.projectedKey)
		groups.byProjectedKey[string(groups.projectedKey)] = group
	}
	used := groups.source.budget
	used.addScanBytes(summedGroupBytes + len(groupKey))
	if groups.summedSeriesCount += max(len(group), 1); err == nil && groups.summedSeriesCount > used.limits.MaxSeries {
		err = used.newSeriesError(groups.metric.Name)
	}
	return group, err
}

func (groups *groupIndex[Series]) buildSeries(groupKey []byte) ([]seriesOfGroup[Series], error) {
	var extraLabels []labels.Label
	if groups.isPartial {
		extraLabels = append(extraLabels, labels.Label{Name: promview.PartialLabel, Value: "true"})
	}
	if groups.family.matchers.namesVersion() {
		extraLabels = append(extraLabels, labels.Label{Name: promview.RuleVersionLabel, Value: groups.metric.Rule.Version.String()})
	}
	var group []seriesOfGroup[Series]
	for index, labelSet := range groups.metric.BuildLabelSets(groupKey, extraLabels...) {
		if groups.isSelected[index] {
			series, err := groups.getSeries(labelSet)
			if err != nil {
				return nil, err
			}
			group = append(group, seriesOfGroup[Series]{index: index, series: series})
		}
	}
	return group, nil
}
