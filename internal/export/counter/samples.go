package counter

import (
	"bytes"
	"encoding/hex"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/promview"
)

// Series is the newest sample of one counter.
type Series struct {
	Name string
	// Bound is the label le, or empty.
	Bound string
	Value promview.Value
	// A series that IsNew has been 0 at the previous window end. One that IsEnded has a stale marker instead of Value.
	IsNew, IsEnded bool
	// TraceID is empty unless the sample has an exemplar.
	TraceID       string
	ExemplarValue float64
}

// Group is the series of one rule that share their other labels.
type Group struct {
	// ID is a hash of RuleName and Labels.
	ID       uint64
	RuleName string
	Labels   labels.Labels
	Series   []Series
}

// VisitGroups calls visit for each row of a table of totals, or with onlyNew for those with a new entry. It reuses the group.
func VisitGroups(totals *sortedtable.Reader, onlyNew bool, visit func(*Group) error) error {
	var group Group
	var total row
	var builder labels.ScratchBuilder
	var texts map[string]Series // The Name and Bound of the current rule's entries, by ID.
	rows := totals.Scan(nil, nil)
	for rows.Next() {
		err := total.decodeValue(rows.Value())
		if err != nil {
			return err
		}
		if onlyNew && !slices.ContainsFunc(total.entries, func(current entry) bool { return current.state == stateNew }) {
			continue
		}
		if name := getRuleName(rows.Key()); string(name) != group.RuleName || texts == nil {
			group.RuleName, texts = string(name), map[string]Series{}
		}
		if group.Labels, err = decodeLabels(&builder, rows.Key()); err != nil {
			return err
		}
		group.ID, group.Series = xxh3.Hash(rows.Key()), appendSeries(group.Series[:0], group.RuleName, &total, texts)
		if err := visit(&group); err != nil {
			return err
		}
	}
	return rows.Err()
}

func appendSeries(seriesList []Series, ruleName string, total *row, texts map[string]Series) []Series {
	for entries := total.entries; len(entries) > 0; {
		first, length := entries[0], 1
		view, part := first.id.splitView()
		series, isKnown := texts[string(first.id)]
		if !isKnown {
			if series.Name = first.id.formatMetricName(ruleName); part[0] == partCount {
				series.Bound = string(part[1:])
			}
			texts[string(first.id)] = series
		}
		series.Value.Float, series.IsNew, series.IsEnded = first.value, first.state == stateNew, isEnded(first)
		if first.id.isNative() { // The first part is the count.
			for length < len(entries) && bytes.HasPrefix(entries[length].id, view) && entries[length].id.isNative() {
				length++
			}
			series.Value.Histogram = buildHistogram(entries[:length])
		}
		if len(total.traceID) > 0 && (series.Bound == "+Inf" || bytes.HasPrefix(view, []byte("_total"))) {
			series.TraceID, series.ExemplarValue = hex.EncodeToString(total.traceID), total.exemplarValue
		}
		// When a rule changes its function, one series can have an entry that ends and another that begins.
		if last := len(seriesList) - 1; last < 0 || seriesList[last].Name != series.Name || seriesList[last].Bound != series.Bound {
			seriesList = append(seriesList, series)
		} else if seriesList[last].IsEnded {
			seriesList[last] = series
		}
		entries = entries[length:]
	}
	return seriesList
}
