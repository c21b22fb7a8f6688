package promapi

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/spanfold/spanfold/internal/promview"
	"github.com/spanfold/spanfold/internal/query"
)

// listFamilies resolves the selector's metric names. A pattern selects the derived views of a rule only if it does not
// select the rule's own series, so that sum({__name__=~"calls.*"}) counts each span once.
func (source *results) listFamilies(matchers selector) (families []*family) {
	if matchers.listCandidates(model.MetricNameLabel) != nil {
		return source.listAllViews(matchers)
	}
	for _, ruleName := range source.ruleNames {
		views := source.listViews(matchers, ruleName, promview.Views[:1])
		if len(views) == 0 && matchers.allowsDerivedViews(ruleName) {
			views = source.listViews(matchers, ruleName, promview.Views[1:])
		}
		families = append(families, views...)
	}
	return families
}

// allowsDerivedViews reports whether the selector has a name pattern, and no negative matcher excludes the rule.
func (matchers selector) allowsDerivedViews(ruleName string) (hasPattern bool) {
	for _, matcher := range matchers {
		switch {
		case matcher.Name != model.MetricNameLabel:
		case matcher.Type == labels.MatchRegexp:
			hasPattern = true
		case !matcher.Matches(ruleName):
			return false
		}
	}
	return hasPattern
}

// listAllViews returns every family that the selector matches. Rules of different times may share a metric name.
func (source *results) listAllViews(matchers selector) (families []*family) {
	names := matchers.listCandidates(model.MetricNameLabel)
	if names == nil {
		for _, ruleName := range source.ruleNames {
			families = append(families, source.listViews(matchers, ruleName, promview.Views)...)
		}
	}
	for _, name := range names {
		for _, view := range promview.Views {
			if base, hasSuffix := strings.CutSuffix(name, view.Suffix); hasSuffix {
				families = append(families, source.listViews(matchers, base+view.RuleSuffix, []promview.View{view})...)
			}
		}
	}
	return families
}

func (source *results) listViews(matchers selector, ruleName string, views []promview.View) (families []*family) {
	for _, view := range views {
		base, hasSuffix := strings.CutSuffix(ruleName, view.RuleSuffix)
		if !hasSuffix || !matchers.matchesLabel(model.MetricNameLabel, base+view.Suffix) {
			continue
		}
		if selected := source.buildFamily(matchers, ruleName, view); len(selected.metrics) > 0 {
			families = append(families, selected)
		}
	}
	return families
}

// groupByName preserves the order of families.
func groupByName(families []*family) (groups [][]*family) {
	indexes := map[string]int{}
	for _, selected := range families {
		if index, exists := indexes[selected.metricName]; exists {
			groups[index] = append(groups[index], selected)
		} else {
			indexes[selected.metricName], groups = len(groups), append(groups, []*family{selected})
		}
	}
	return groups
}

// resolveSharedNames keeps one of families for each metric name of the selector at path.
func (reader *querier) resolveSharedNames(
	ctx context.Context, families []*family, path *nodePath,
) (resolved []*family, err error) {
	for _, candidates := range groupByName(families) {
		selected := candidates[0]
		if len(candidates) > 1 {
			times := path.findTimes()
			if matrix, isMatrix := path.parent.node.(*parser.MatrixSelector); isMatrix {
				times.first -= matrix.Range.Milliseconds() - 1
			}
			selected, err = reader.selectNewestFamily(ctx, candidates, selectWindows(times.first, times.last))
			if err != nil {
				return nil, err
			}
		}
		resolved = append(resolved, selected)
	}
	return resolved, nil
}

// selectNewestFamily returns the candidate with the newest visible window up to windows.last. It warns if windows has
// those of another one, whose samples have a different meaning.
func (reader *querier) selectNewestFamily(
	ctx context.Context, candidates []*family, windows windowRange,
) (*family, error) {
	lastWindowEnds := make([]int64, len(candidates))
	for index, candidate := range candidates {
		end := reader.limitToVisible(candidate, windows).last
		reach := period{start: min(windows.first, end) - candidate.maxIntervalSeconds, end: end}
		segments, err := reader.listSegments(ctx, candidate, reach.toWindows())
		if err != nil {
			return nil, err
		}
		lastWindowEnds[index] = findExtent(segments, reach).end
	}
	// A fallback view yields to a rule whose next window may still end later.
	for index, candidate := range candidates {
		for otherIndex, other := range candidates {
			isCurrent := lastWindowEnds[otherIndex] > max(0, lastWindowEnds[index]-other.maxIntervalSeconds)
			if candidate.view.IsFallback && !other.view.IsFallback && isCurrent {
				lastWindowEnds[index] = 0
			}
		}
	}
	newest := candidates[slices.Index(lastWindowEnds, slices.Max(lastWindowEnds))]
	for index, candidate := range candidates {
		if candidate != newest && lastWindowEnds[index] >= max(windows.first, 1) {
			reader.notes.addWarning(fmt.Sprintf("%q selects rule %q, and omits the windows of rule %q up to %s",
				newest.metricName, newest.ruleName, candidate.ruleName, query.FormatTime(lastWindowEnds[index])))
		}
	}
	return newest, ctx.Err()
}
