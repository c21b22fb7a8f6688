package tempoapi

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/query/search"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

const (
	defaultTagLimit = 5000
	maxTagLimit     = 50_000
	intrinsicScope  = "intrinsic"
)

var attributeScopes = map[string]traceql.Scope{
	"span": traceql.ScopeSpan, "resource": traceql.ScopeResource, "event": traceql.ScopeEvent,
	"link": traceql.ScopeLink, "instrumentation": traceql.ScopeInstrumentation,
}

type scopeTags struct {
	Name string   `json:"name"`
	Tags []string `json:"tags"`
}

type tagValue struct {
	Type  string `json:"type"`
	Value string `json:"value"`
}

// respondWithTags completes query from the parameters, and returns the formatted tags under key.
func respondWithTags[List any](searcher traceSource, request *http.Request, query search.TagQuery, key string, formatTags func([]search.Tag) List) (response, error) {
	times, timesErr := parseTimeRange(request)
	limit, err := parseLimit(request, "limit", defaultTagLimit, maxTagLimit)
	if err = cmp.Or(timesErr, err); err != nil {
		return response{}, err
	}
	stall, err := searcher.findStall(times.End)
	if err != nil {
		return response{}, err
	}
	warnings := []string{stall.Warning}
	query.Limit, query.Filter = limit, request.FormValue("q")
	// Grafana's editor sends the unfinished query that the user is typing.
	if _, err := search.ParseFilter(query.Filter); err != nil {
		query.Filter = traceql.RepairFilter(query.Filter)
		warnings = append(warnings, "q is not a valid filter of one span, and its other parts were ignored")
	}
	var result search.TagResult
	if query.Field != nil || len(query.Scopes) > 0 {
		if result, err = searcher.ListTags(request.Context(), times, query); err != nil {
			return response{}, err
		}
	}
	if result.IsTruncated {
		warning := fmt.Sprintf("the list is partial: limit=%d", limit)
		if coverage := result.Coverage; coverage.BlockCount > 0 { // A team's token gets no coverage.
			warning += fmt.Sprintf(", %d of %d blocks scanned", coverage.ScannedBlockCount, coverage.BlockCount)
		}
		warnings = append(warnings, warning)
	}
	return newJSONResponse(map[string]any{key: formatTags(result.Tags), "metrics": formatMetrics(result.Coverage)}, joinWarnings(warnings...))
}

func listTexts(tags []search.Tag) []string {
	texts := make([]string, len(tags))
	for index, tag := range tags {
		texts[index] = tag.Text
	}
	return slices.Compact(texts)
}

func listIntrinsics() []string {
	var names []string
	for intrinsic := traceql.IntrinsicName; intrinsic <= traceql.IntrinsicTraceErrorCount; intrinsic++ {
		names = append(names, traceql.Field{Intrinsic: intrinsic}.String())
	}
	return names
}

// parseScopes returns the attribute scopes that the parameter scope selects, and whether it selects the intrinsics.
func parseScopes(request *http.Request) (scopes []traceql.Scope, hasIntrinsics bool, err error) {
	switch name := request.FormValue("scope"); name {
	case "", "all", "none":
		return slices.Sorted(maps.Values(attributeScopes)), true, nil
	case intrinsicScope:
		return nil, true, nil
	default:
		if scope, isKnown := attributeScopes[name]; isKnown {
			return []traceql.Scope{scope}, false, nil
		}
		return nil, false, api.NewBadRequestError(fmt.Errorf("parameter scope is %.100q, expected %s or one of %v", name, intrinsicScope, slices.Sorted(maps.Keys(attributeScopes))))
	}
}

func listTagNamesV1(searcher traceSource, request *http.Request) (response, error) {
	scopes, _, err := parseScopes(request)
	if err != nil {
		return response{}, err
	}
	return respondWithTags(searcher, request, search.TagQuery{Scopes: scopes}, "tagNames", func(tags []search.Tag) []string {
		if len(scopes) == 0 {
			return listIntrinsics()
		}
		return listTexts(tags)
	})
}

func listTagNamesV2(searcher traceSource, request *http.Request) (response, error) {
	scopes, hasIntrinsics, err := parseScopes(request)
	if err != nil {
		return response{}, err
	}
	return respondWithTags(searcher, request, search.TagQuery{Scopes: scopes}, "scopes", func(tags []search.Tag) []scopeTags {
		lists := []scopeTags{}
		for _, name := range slices.Sorted(maps.Keys(attributeScopes)) {
			if selected := slices.DeleteFunc(slices.Clone(tags), func(tag search.Tag) bool { return tag.Scope != attributeScopes[name] }); len(selected) > 0 {
				lists = append(lists, scopeTags{Name: name, Tags: listTexts(selected)})
			}
		}
		if hasIntrinsics {
			lists = append(lists, scopeTags{Name: intrinsicScope, Tags: listIntrinsics()})
		}
		return lists
	})
}

// parseTagName returns the TAG of a path that ends in TAG/values. An attribute key may contain slashes.
func parseTagName(request *http.Request) (string, error) {
	name, hasSuffix := strings.CutSuffix(request.PathValue("path"), "/values")
	if !hasSuffix {
		return "", api.NewNotFoundError(fmt.Errorf("path %.200q does not end in /values", request.URL.Path))
	}
	return name, nil
}

// listTagValuesV1 also accepts an attribute key without a scope.
func listTagValuesV1(searcher traceSource, request *http.Request) (response, error) {
	name, err := parseTagName(request)
	if err != nil {
		return response{}, err
	}
	field, err := search.ParseField(name)
	if err != nil {
		field = traceql.Field{Scope: traceql.ScopeSpanOrResource, Attribute: name}
	}
	return respondWithTags(searcher, request, search.TagQuery{Field: &field}, "tagValues", listTexts)
}

func listTagValuesV2(searcher traceSource, request *http.Request) (response, error) {
	name, nameErr := parseTagName(request)
	field, err := search.ParseField(name)
	if err = cmp.Or(nameErr, err); err != nil {
		return response{}, err
	}
	return respondWithTags(searcher, request, search.TagQuery{Field: &field}, "tagValues", func(tags []search.Tag) []tagValue {
		values := make([]tagValue, len(tags))
		for index, tag := range tags {
			values[index] = tagValue{Type: tag.Type, Value: tag.Text}
		}
		return values
	})
}
