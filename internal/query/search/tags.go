package search

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

// tagScanDuration is the time after which a tag listing starts no more jobs. Editors request tags while the user types.
const tagScanDuration = 2 * time.Second

// TagQuery lists attribute keys, or the values of one field, over the spans that satisfy Filter.
type TagQuery struct {
	Filter string `json:"filter"`
	// Field selects its values. If it is nil, Scopes selects the attribute keys of those scopes.
	Field  *traceql.Field  `json:"field"`
	Scopes []traceql.Scope `json:"scopes"`
	Limit  int             `json:"limit"`
}

// Tag is an attribute key with its Scope, or a value with its Type: string, int, float, bool or keyword.
type Tag struct {
	Scope traceql.Scope `json:"scope,omitempty"`
	Type  string        `json:"type,omitempty"`
	Text  string        `json:"text"`
}

func compareTags(left, right Tag) int {
	return cmp.Or(cmp.Compare(left.Text, right.Text), cmp.Compare(left.Scope, right.Scope), cmp.Compare(left.Type, right.Type))
}

// TagResult holds distinct tags, sorted by text.
type TagResult struct {
	Tags        []Tag
	Coverage    Coverage
	IsTruncated bool // There may be other tags.
}

// ParseField parses one attribute or intrinsic, as it is written in a filter.
func ParseField(text string) (traceql.Field, error) {
	if search, err := traceql.ParseSearch("select(" + text + "\n)"); err == nil {
		if field := search.Pipeline[0].(traceql.Selection).Fields[0]; field.Text == text {
			return field, nil
		}
	}
	return traceql.Field{}, api.NewBadRequestError(fmt.Errorf("tag %.200q is not a field, such as name or resource.service.name", text))
}

// ListTags scans blocks, newest first, until it has more than query.Limit tags or tagScanDuration has passed.
func (searcher *Searcher) ListTags(ctx context.Context, times TimeRange, query TagQuery) (TagResult, error) {
	filter, err := ParseFilter(query.Filter)
	if err != nil {
		return TagResult{}, err
	}
	if field := query.Field; field != nil && field.IsJoined() {
		if field.FindSource().IsJoined() { // A number that no span stores.
			return TagResult{}, nil
		}
		// The filter is about another span.
		if query.Field, query.Filter, filter = new(field.FindSource()), "", trueLiteral; field.IsOfRoot() {
			query.Filter = "{" + traceql.RootCondition.String() + "}"
		}
	}
	return runOperation(ctx, searcher, func(current *operation) (TagResult, error) {
		blocks, err := current.selectBlocks(state.CollectionBlocks, times)
		if err != nil {
			return TagResult{}, err
		}
		distinct, deadline := map[Tag]bool{}, current.measureElapsed()+tagScanDuration
		_, err = scanBlocks(current, scanRequest[TagQuery, []Tag]{
			method: transport.MethodListTags, times: times, maxSlice: tagScanDuration / 4, getParameters: func() TagQuery { return query },
			relatedSeconds: current.findRelatedSeconds(0, planTagCondition(query, filter)),
			addResult: func(found []Tag) {
				for _, tag := range found {
					distinct[tag] = true
				}
			},
			isDone: func() bool { return len(distinct) > query.Limit || current.measureElapsed() > deadline },
		}, blocks)
		tags := slices.SortedFunc(maps.Keys(distinct), compareTags)
		isTruncated := len(tags) > query.Limit || current.coverage.ScannedBlockCount < len(blocks)
		return TagResult{Tags: tags[:min(len(tags), query.Limit)], Coverage: current.reportCoverage(), IsTruncated: isTruncated}, err
	})
}
