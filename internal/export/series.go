package export

import (
	"bytes"
	"cmp"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/promview"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
)

const partialSuffix = rules.PartialSuffix

// windowScan finds the series of one partition that have a sample, or that end, at one window end.
type windowScan struct {
	objects    *object.Client
	snapshot   *state.Snapshot
	rules      *windowRules
	partition  int
	nameSuffix string
	encoder    *seriesEncoder
	rowsByEnd  map[int64]*windowRows
	// isWithheld selects the rules whose current window gets only stale markers.
	isWithheld func(ruleVersion) bool
}

func (scan *windowScan) visitSeries() error {
	for _, rule := range scan.rules.versions {
		if err := scan.visitRule(rule); err != nil {
			return err
		}
	}
	return nil
}

// selectRows returns the partition's rows of a rule window, or nil if that window is not visible.
func (scan *windowScan) selectRows(rule ruleVersion, windowEnd int64) (rows *windowRows, err error) {
	if !rule.isVisible(windowEnd) {
		return nil, nil
	}
	if rows = scan.rowsByEnd[windowEnd]; rows == nil {
		if rows, err = scan.openRows(scan.partition, windowEnd); err != nil {
			return nil, err
		}
		scan.rowsByEnd[windowEnd] = rows
	}
	rows.selectVersion(rule.Version)
	return rows, nil
}

func (scan *windowScan) buildMetric(rule *rules.Rule) *promview.Metric {
	newMetric := promview.NewMetric
	if rule.Query.Function == traceql.FunctionHistogram {
		newMetric = promview.NewBucketMetric
	}
	metric := newMetric(rule)
	metric.Name += scan.nameSuffix
	return metric
}

// getPartialLabel marks a window that a discarded stream has left partial for good. Otherwise its value is empty.
func (scan *windowScan) getPartialLabel(rule *rules.Rule, windowEnd int64) labels.Label {
	label := labels.Label{Name: promview.PartialLabel}
	if scan.nameSuffix == "" && scan.snapshot.HasRuleLoss(rule, windowEnd) {
		label.Value = "true"
	}
	return label
}

// visitRule joins the groups of the rule's window with those of its previous window, which end if they are absent now.
func (scan *windowScan) visitRule(rule ruleVersion) error {
	windowEnd := scan.encoder.windowEnd
	previousEnd := rule.findPreviousEnd(windowEnd)
	current, currentErr := scan.selectRows(rule, windowEnd)
	previous, previousErr := scan.selectRows(rule, previousEnd)
	if err := cmp.Or(currentErr, previousErr, current.getError(), previous.getError()); err != nil || (!current.hasRow() && !previous.hasRow()) {
		return err
	}
	var continuedSeries map[uint64]bool
	var err error
	if previous.hasRow() {
		continuedSeries, err = scan.findContinuedSeries(rule, previousEnd)
	}
	metric, isWithheld := scan.buildMetric(rule.Rule), scan.isWithheld(rule)
	scan.encoder.ruleName = rule.Name
	currentLabel, previousLabel := scan.getPartialLabel(rule.Rule, windowEnd), scan.getPartialLabel(rule.Rule, previousEnd)
	for err == nil && (current.hasRow() || previous.hasRow()) {
		order := -1
		if !current.hasRow() {
			order = 1
		} else if previous.hasRow() {
			order = bytes.Compare(current.getGroupKey(), previous.getGroupKey())
		}
		var id uint64
		if order >= 0 {
			id = xxh3.HashSeed(previous.getGroupKey(), uint64(rule.Version))
			if order > 0 || currentLabel != previousLabel {
				err = scan.encoder.encodeStaleMarkers(metric.BuildLabelSets(previous.getGroupKey(), previousLabel), continuedSeries)
			}
			previous.advanceRow()
		}
		if order <= 0 && err == nil {
			id = xxh3.HashSeed(current.getGroupKey(), uint64(rule.Version))
			if !isWithheld {
				err = scan.encoder.encodeResult(metric, metric.BuildLabelSets(current.getGroupKey(), currentLabel), current.rows.Value())
			}
			current.advanceRow()
		}
		if err == nil {
			err = scan.encoder.finishItem(id)
		}
		err = cmp.Or(err, current.getError(), previous.getError()) // A failed read must not look like the end of the rows.
	}
	return err
}

// findContinuedSeries returns the label hashes of the series in which another version has had a sample
// since the rule's previous window. Such a series does not end, and its row can be in any partition.
func (scan *windowScan) findContinuedSeries(rule ruleVersion, previousEnd int64) (map[uint64]bool, error) {
	hashes, lastEnd := map[uint64]bool{}, scan.encoder.windowEnd
	for _, other := range rule.periods {
		interval := other.Rule.IntervalSeconds
		for windowEnd := lastEnd - lastEnd%interval; windowEnd > previousEnd; windowEnd -= interval {
			if other.Rule == rule.Rule || !hasWindow(other, windowEnd) {
				continue
			}
			if err := scan.addSeriesHashes(hashes, other.Rule, windowEnd); err != nil {
				return nil, err
			}
		}
	}
	return hashes, nil
}

func (scan *windowScan) addSeriesHashes(hashes map[uint64]bool, rule *rules.Rule, windowEnd int64) error {
	metric, partialLabel := scan.buildMetric(rule), scan.getPartialLabel(rule, windowEnd)
	for partition := range scan.snapshot.Settings.CountMergePartitions() {
		rows, err := scan.openRows(partition, windowEnd)
		if err != nil {
			return err
		}
		for rows.selectVersion(rule.Version); rows.hasRow(); rows.advanceRow() {
			for _, labelSet := range metric.BuildLabelSets(rows.getGroupKey(), partialLabel) {
				hashes[labelSet.Hash()] = true
			}
		}
		if err := rows.getError(); err != nil {
			return err
		}
	}
	return nil
}
