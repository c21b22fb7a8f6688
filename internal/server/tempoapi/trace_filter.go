package tempoapi

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/cpulimit"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/query/search"
	"github.com/spanfold/spanfold/internal/rules/match"
)

const unlimitedDepth = math.MaxInt64

// filterTimeout is well below the 30 s for which other lookups wait for the slot that a filter holds.
const filterTimeout = 10 * time.Second

// spanFilter selects the spans of one trace that match the parameter q, and some levels of spans above and below them.
type spanFilter struct {
	evaluator                      *match.Evaluator // Nil selects all spans.
	ancestorDepth, descendantDepth int64
}

// parseSpanFilter ignores the parameters that have no effect, as Tempo does.
func parseSpanFilter(request *http.Request) (filter spanFilter, err error) {
	// FormValue would ignore a malformed parameter, and so return all spans.
	if err := request.ParseForm(); err != nil {
		return filter, api.NewBadRequestError(err)
	}
	if strings.TrimSpace(request.FormValue("q")) == "" {
		return filter, nil
	}
	if filter.evaluator, err = search.NewFilterEvaluator(request.FormValue("q")); err != nil {
		return filter, err
	}
	hierarchyText := cmp.Or(request.FormValue("keep_hierarchy"), "false")
	keepsHierarchy, err := strconv.ParseBool(hierarchyText)
	if err != nil {
		err = fmt.Errorf("parameter keep_hierarchy is %.100q, expected true or false", hierarchyText)
		return filter, api.NewBadRequestError(err)
	}
	filter.descendantDepth, err = parseDepth(request, "match_depth", 0)
	if err == nil && keepsHierarchy {
		filter.ancestorDepth, err = parseDepth(request, "ancestor_depth", unlimitedDepth)
	}
	return filter, err
}

func parseDepth(request *http.Request, name string, defaultDepth int64) (int64, error) {
	text := request.FormValue(name)
	if text == "-1" {
		return unlimitedDepth, nil
	}
	depth, err := parseInteger(request, name, defaultDepth, unlimitedDepth)
	if err != nil {
		err = fmt.Errorf("parameter %s is %.100q, expected a number of levels, or -1 for all", name, text)
		return 0, api.NewBadRequestError(err)
	}
	return depth, nil
}

// spanGraph maps a span ID to its parents, or to its children. A client and a server span may share an ID,
// so an ID can have several parents, and the graph can have cycles.
type spanGraph map[otlp.SpanID][]otlp.SpanID

// findReachable returns the IDs that are 1 to maxDepth edges from one of origins.
func (graph spanGraph) findReachable(origins []otlp.SpanID, maxDepth int64) map[otlp.SpanID]bool {
	isReached := map[otlp.SpanID]bool{}
	for depth := int64(0); depth < maxDepth && len(origins) > 0; depth++ {
		var nextLevel []otlp.SpanID
		for _, origin := range origins {
			for _, id := range graph[origin] {
				if !isReached[id] {
					isReached[id] = true
					nextLevel = append(nextLevel, id)
				}
			}
		}
		origins = nextLevel
	}
	return isReached
}

// findMatches returns whether each span of chunks matches, in order, and the IDs of the relatives to add.
func (filter spanFilter) findMatches(
	ctx context.Context, chunks query.Chunks,
) (isMatch []bool, isRelative map[otlp.SpanID]bool, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, filterTimeout, &api.Error{
		StatusCode: http.StatusUnprocessableEntity,
		Message:    fmt.Sprintf("parameter q reached its time limit of %s; use a simpler filter", filterTimeout),
	})
	defer cancel()
	filter.evaluator.SetDeadlineCheck(cpulimit.RestoreCheckpoint(ctx).Err)
	var scanner otlp.Scanner
	parents, children, matchedIDs := spanGraph{}, spanGraph{}, map[otlp.SpanID]bool{}
	for _, chunk := range chunks {
		err := scanner.Scan(chunk, func(span *otlp.Span) error {
			isMatch = append(isMatch, len(filter.evaluator.Evaluate(span)) > 0)
			if isMatch[len(isMatch)-1] {
				matchedIDs[span.SpanID] = true
			}
			if filter.ancestorDepth > 0 {
				parents[span.SpanID] = append(parents[span.SpanID], span.ParentSpanID)
			}
			if filter.descendantDepth > 0 {
				children[span.ParentSpanID] = append(children[span.ParentSpanID], span.SpanID)
			}
			return context.Cause(ctx)
		})
		if err != nil {
			return nil, nil, err
		}
	}
	origins := slices.Collect(maps.Keys(matchedIDs))
	isRelative = parents.findReachable(origins, filter.ancestorDepth)
	maps.Copy(isRelative, children.findReachable(origins, filter.descendantDepth))
	return isMatch, isRelative, nil
}

// selectSpans returns the selected spans in nonempty chunks, and a description of the omission if there is one.
func (filter spanFilter) selectSpans(
	ctx context.Context, chunks query.Chunks,
) (selected query.Chunks, omission string, err error) {
	if filter.evaluator == nil {
		return chunks, "", nil
	}
	isMatch, isRelative, err := filter.findMatches(ctx, chunks)
	if err != nil {
		return nil, "", err
	}
	var scanner otlp.Scanner
	var spanIndex, selectedCount int
	for _, chunk := range chunks {
		var builder otlp.RequestBuilder
		err := scanner.Scan(chunk, func(span *otlp.Span) error {
			if isMatch[spanIndex] || isRelative[span.SpanID] {
				builder.Add(span.Envelope, span.Encoded)
			}
			spanIndex++
			return nil
		})
		if err != nil {
			return nil, "", err
		}
		if builder.SpanCount() > 0 {
			selectedCount += builder.SpanCount()
			selected = append(selected, builder.Finish())
		}
	}
	if selectedCount < len(isMatch) {
		omission = fmt.Sprintf("filtered: q selects %d of %d stored spans", selectedCount, len(isMatch))
	}
	return selected, omission, nil
}
