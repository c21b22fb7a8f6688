package promapi

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/spanfold/spanfold/internal/promview"
	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/rules"
)

// selector is the matchers of one PromQL selector.
type selector []*labelMatcher

// matchesLabel reports whether the matchers of one label name accept value.
func (matchers selector) matchesLabel(name, value string) bool {
	return !slices.ContainsFunc(matchers, func(matcher *labelMatcher) bool { return matcher.Name == name && !matcher.Matches(value) })
}

// matchesEquivalent is matchesLabel for a value with several spellings. A positive matcher must match one of
// those that listSpellings returns for it, and a negative matcher must exclude none.
func (matchers selector) matchesEquivalent(name string, listSpellings func(*labelMatcher) []string) bool {
	for _, matcher := range matchers {
		isPositive := matcher.Type == labels.MatchEqual || matcher.Type == labels.MatchRegexp
		isNamed := func(spelling string) bool { return matcher.Matches(spelling) == isPositive }
		if matcher.Name == name && slices.ContainsFunc(listSpellings(matcher), isNamed) != isPositive {
			return false
		}
	}
	return true
}

// matchesGroupLabel applies the matchers of a field of by() to its label text.
func (matchers selector) matchesGroupLabel(name, text string) bool {
	other, hasOther := promview.FindOtherSpelling(text)
	if !hasOther {
		return matchers.matchesLabel(name, promview.FormatLabelValue(text))
	}
	return matchers.matchesEquivalent(name, func(*labelMatcher) []string { return []string{text, other} })
}

// matchesBound applies the matchers of le or quantile, which compare numbers. The zero Label always matches.
func (matchers selector) matchesBound(label labels.Label) bool {
	bound, err := strconv.ParseFloat(label.Value, 64)
	if err != nil {
		return matchers.matchesLabel(label.Name, label.Value)
	}
	return matchers.matchesEquivalent(label.Name, func(matcher *labelMatcher) []string {
		spellings := append(promview.ListBoundSpellings(bound), label.Value)
		// Any number in the matcher's own text is a spelling too, as in ="0.50" or =~"(0\\.50|0.990)".
		isSeparator := func(character rune) bool { return strings.ContainsRune("|()^$", character) }
		for text := range strings.FieldsFuncSeq(strings.ReplaceAll(matcher.Value, `\`, ""), isSeparator) {
			if number, err := strconv.ParseFloat(text, 64); err == nil && number == bound {
				spellings = append(spellings, text)
			}
		}
		return spellings
	})
}

func (matchers selector) hasMatcher(name string) bool {
	return slices.ContainsFunc(matchers, func(matcher *labelMatcher) bool { return matcher.Name == name })
}

// listCandidates returns the values of a label that the selector spells out, as in ="a" or =~"a|b".
func (matchers selector) listCandidates(name string) []string {
	for _, matcher := range matchers {
		switch {
		case matcher.Name != name:
		case matcher.Type == labels.MatchEqual:
			return []string{matcher.Value}
		case matcher.Type == labels.MatchRegexp && len(matcher.SetMatches()) > 0:
			return slices.Compact(slices.Sorted(slices.Values(matcher.SetMatches())))
		}
	}
	return nil
}

// namesVersion reports whether the selector asks for versions other than the newest.
func (matchers selector) namesVersion() bool {
	requiresAbsence := func(matcher *labelMatcher) bool {
		return matcher.Name == promview.RuleVersionLabel && matcher.Value == "" && matcher.Matches("")
	}
	return matchers.hasMatcher(promview.RuleVersionLabel) && !slices.ContainsFunc(matchers, requiresAbsence) &&
		!slices.Equal(matchers.listCandidates(promview.RuleVersionLabel), []string{""})
}

// matchesConstantLabels applies the matchers of the labels that are the same, or absent, in all series of metric.
func (matchers selector) matchesConstantLabels(metric *promview.Metric) bool {
	for _, matcher := range matchers {
		switch name := matcher.Name; name {
		case model.MetricNameLabel, promview.PartialLabel, metric.SeriesLabels[0].Name:
		case promview.RuleVersionLabel:
			if matchers.namesVersion() && !matcher.Matches(metric.Rule.Version.String()) || !matchers.namesVersion() && !matcher.Matches("") {
				return false
			}
		default:
			if !slices.Contains(metric.GroupLabelNames, name) && !matcher.Matches(metric.Rule.Labels[name]) {
				return false
			}
		}
	}
	return true
}

// selectGroups converts the matchers of group labels, so that the scan applies them before it decodes or merges a row.
func (matchers selector) selectGroups(metric *promview.Metric) query.GroupSelection {
	groups := make(query.GroupSelection, len(metric.GroupLabelNames))
	for index, name := range metric.GroupLabelNames {
		if matchers.hasMatcher(name) {
			candidates := matchers.listCandidates(name)
			for _, candidate := range candidates {
				if other, hasOther := promview.FindOtherSpelling(candidate); hasOther {
					candidates = append(candidates, other)
				}
			}
			matchesText := func(text string) bool { return matchers.matchesGroupLabel(name, text) }
			groups[index] = query.LabelCondition{Matches: matchesText, Candidates: candidates}
		}
	}
	return groups
}

// family is the series of one metric name that a selector may match.
type family struct {
	matchers             selector
	metricName, ruleName string
	view                 promview.View
	metrics              map[rules.Version]*promview.Metric // Not empty.
	// maxIntervalSeconds is the longest interval of the metrics.
	maxIntervalSeconds int64
}

// isSealedOnly reports whether the selector excludes partial results.
func (selected *family) isSealedOnly() bool {
	return !selected.matchers.matchesLabel(promview.PartialLabel, "true")
}

func (selected *family) hasNativeHistogram() bool {
	for _, metric := range selected.metrics {
		if metric.IsNativeHistogram() {
			return true
		}
	}
	return false
}

// splitOverlappingVersions returns families with the same series, each of whose segments are disjoint in time.
func (selected *family) splitOverlappingVersions() []*family {
	if !selected.matchers.namesVersion() {
		return []*family{selected}
	}
	var families []*family
	for _, version := range slices.Sorted(maps.Keys(selected.metrics)) {
		single, metric := *selected, selected.metrics[version]
		single.metrics = map[rules.Version]*promview.Metric{version: metric}
		single.maxIntervalSeconds = metric.Rule.IntervalSeconds
		families = append(families, &single)
	}
	return families
}

// removeLabelMatchers returns the family of all versions of the rule, unless the selector names versions.
func (source *results) removeLabelMatchers(selected *family) *family {
	if selected.matchers.namesVersion() {
		return selected
	}
	return source.buildFamily(nil, selected.ruleName, selected.view)
}

func (source *results) buildFamily(matchers selector, ruleName string, view promview.View) *family {
	selected := &family{matchers: matchers, ruleName: ruleName, view: view, metrics: map[rules.Version]*promview.Metric{}}
	for _, rule := range source.versions[ruleName] {
		if metric := view.BuildMetric(rule); metric != nil && matchers.matchesConstantLabels(metric) {
			selected.metricName, selected.metrics[rule.Version] = metric.Name, metric
			selected.maxIntervalSeconds = max(selected.maxIntervalSeconds, rule.IntervalSeconds)
		}
	}
	return selected
}
