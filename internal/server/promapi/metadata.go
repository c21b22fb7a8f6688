package promapi

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"

	"github.com/spanfold/spanfold/internal/promview"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/ruleset"
)

// These errors end a scan early, and never reach the client.
var (
	errFamilyComplete = errors.New("the metric's other series add nothing to the response")
	errLimitReached   = errors.New("the response has reached the request's limit")
)

// visitLabelSets calls visit at least once for each series of a family.
func (call *request) visitLabelSets(ctx context.Context, selected *family, windows windowRange, visit func(labels.Labels) error) error {
	if err := call.reportListedWindows(ctx, selected, windows); err != nil {
		return err
	}
	// A sample is visible until the next window ends, and a counter continues without rows.
	if selected.view.IsCounter {
		windows.first -= counterLifetimeSeconds
	}
	windows.first = max(windows.first-selected.maxIntervalSeconds+1, 0)
	getSeries := func(labelSet labels.Labels) (struct{}, error) { return struct{}{}, visit(labelSet) }
	scan := seriesScan[struct{}]{source: &call.querier, family: selected, getSeries: getSeries}
	if _, err := scan.readRows(ctx, windows); !errors.Is(err, errFamilyComplete) {
		return err
	}
	return nil
}

func buildListResponse[Element any](list []Element, limit int, err error) (response, error) {
	var body response
	if err != nil && !errors.Is(err, errLimitReached) {
		return body, err
	}
	body.Data = append([]Element{}, applyLimit(&body, list, limit)...)
	return body, nil
}

func (call *request) listSeries(ctx context.Context) (response, error) {
	if !call.form.Has("match[]") {
		call.form.reportInvalid("match[]", "at least one selector")
	}
	table, windows, limit := newSeriesTable[struct{}](call.budget), call.form.parseWindows(), call.form.parseLimit()
	err := call.visitFamilies(ctx, call.form.parseSelectors(), func(selected *family) error {
		return call.visitLabelSets(ctx, selected, windows, func(labelSet labels.Labels) error {
			_, err := table.getOrAddSeries(labelSet)
			if len(table.byLabels) > limit {
				return errLimitReached
			}
			return err
		})
	})
	var labelSets []labels.Labels
	for _, series := range table.listSorted() {
		labelSets = append(labelSets, series.labels)
	}
	return buildListResponse(labelSets, limit, err)
}

// visitMetrics calls visit for the metrics of a family. If the selector restricts more than the name,
// it first looks for one matching series. Otherwise it reads no result.
func (call *request) visitMetrics(ctx context.Context, selected *family, windows windowRange, visit func(*promview.Metric)) error {
	visitAll := func() {
		for _, metric := range selected.metrics {
			visit(metric)
		}
	}
	if !slices.ContainsFunc(selected.matchers, func(matcher *labelMatcher) bool { return matcher.Name != model.MetricNameLabel }) {
		visitAll()
		return nil
	}
	return call.visitLabelSets(ctx, selected, windows, func(labels.Labels) error {
		visitAll()
		return errFamilyComplete
	})
}

// listDefinedLabels returns the labels that a metric's series can have, other than those of its groups.
func listDefinedLabels(metric *promview.Metric) []labels.Label {
	defined := append([]labels.Label{
		{Name: model.MetricNameLabel, Value: metric.Name},
		{Name: promview.PartialLabel, Value: "true"},
		{Name: promview.RuleVersionLabel, Value: metric.Rule.Version.String()},
	}, metric.SeriesLabels...)
	for name, value := range metric.Rule.Labels {
		defined = append(defined, labels.Label{Name: name, Value: value})
	}
	return slices.DeleteFunc(defined, func(label labels.Label) bool { return label.Value == "" })
}

func (call *request) listLabelNames(ctx context.Context) (response, error) {
	names, windows, limit := map[string]bool{}, call.form.parseWindows(), call.form.parseLimit()
	err := call.visitFamilies(ctx, call.form.parseSelectors(), func(selected *family) error {
		return call.visitMetrics(ctx, selected, windows, func(metric *promview.Metric) {
			for _, name := range metric.GroupLabelNames {
				names[name] = true
			}
			for _, label := range listDefinedLabels(metric) {
				names[label.Name] = true
			}
		})
	})
	return buildListResponse(slices.Sorted(maps.Keys(names)), limit, err)
}

func (selected *family) hasGroupLabel(name string) bool {
	for _, metric := range selected.metrics {
		if slices.Contains(metric.GroupLabelNames, name) {
			return true
		}
	}
	return false
}

func (call *request) listLabelValues(ctx context.Context) (response, error) {
	values, windows, limit := map[string]bool{}, call.form.parseWindows(), call.form.parseLimit()
	addGroupLabel := func(labelSet labels.Labels) error {
		value := labelSet.Get(call.labelName)
		if value == "" || values[value] {
			return nil
		}
		if values[value] = true; len(values) > limit {
			return errLimitReached
		}
		return call.budget.chargeSeries(labelSet)
	}
	visitFamilies := call.visitFamilies
	if call.labelName == model.MetricNameLabel {
		visitFamilies = call.visitAllViews
	}
	err := visitFamilies(ctx, call.form.parseSelectors(), func(selected *family) error {
		if selected.hasGroupLabel(call.labelName) {
			return call.visitLabelSets(ctx, selected, windows, addGroupLabel)
		}
		return call.visitMetrics(ctx, selected, windows, func(metric *promview.Metric) {
			for _, label := range listDefinedLabels(metric) {
				if label.Name == call.labelName && selected.matchers.matchesLabel(label.Name, label.Value) {
					values[label.Value] = true
				}
			}
		})
	})
	return buildListResponse(slices.Sorted(maps.Keys(values)), limit, err)
}

func (call *request) listMetadata(ctx context.Context) (response, error) {
	var matchers []*labels.Matcher
	if name := call.form.Get("metric"); name != "" {
		matchers = []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, name)}
	}
	entries, limit := map[string][]metadata.Metadata{}, call.form.parseLimit()
	err := call.visitFamilies(ctx, [][]*labels.Matcher{matchers}, func(selected *family) error {
		segments, err := call.listSegments(ctx, selected, windowRange{first: call.SettledBoundary, last: ruleset.NoEnd})
		if len(segments) > 0 && len(entries) < limit {
			metric := segments[len(segments)-1].metric
			entries[metric.Name] = []metadata.Metadata{describeMetric(metric, selected.view.IsCounter)}
		}
		return err
	})
	return response{Data: entries}, err
}

func describeMetric(metric *promview.Metric, isCounter bool) metadata.Metadata {
	entry := metadata.Metadata{Type: model.MetricTypeGauge, Help: metric.Rule.Expression}
	if function := metric.Rule.Query.Function; isCounter {
		entry.Type = model.MetricTypeCounter
	} else if function == traceql.FunctionHistogram || function == traceql.FunctionNativeHistogram {
		entry.Type = model.MetricTypeGaugeHistogram
	}
	if metric.IsInSeconds() {
		entry.Unit = "seconds"
	}
	return entry
}
