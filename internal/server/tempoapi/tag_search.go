package tempoapi

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/query/search"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// This file translates the parameters of Tempo's search from before TraceQL.

var (
	// logfmtPairPattern matches KEY=VALUE, where VALUE may be quoted.
	logfmtPairPattern = regexp.MustCompile(`^([^\s="]+)=("(?:[^"\\]|\\.)*"|[^\s"]*)(?:\s+|$)`)
	intrinsicsByTag   = map[string]string{"name": "name", "root.name": "trace:rootName", "root.service.name": "trace:rootService"}
)

// buildQuery returns the parameter q, preceded by stages for the parameters tags, minDuration and maxDuration.
func buildQuery(request *http.Request) (string, error) {
	var stages []string
	filters, err := convertTags(request.FormValue("tags"))
	if err != nil {
		return "", api.NewBadRequestError(err)
	}
	for _, bound := range []struct{ name, operator string }{{"minDuration", ">="}, {"maxDuration", "<="}} {
		text := request.FormValue(bound.name)
		duration, err := traceql.ParseDuration(text)
		if text != "" && (err != nil || duration < 0) {
			return "", api.NewBadRequestError(fmt.Errorf("parameter %s is %.100q, expected a duration such as 100ms", bound.name, text))
		}
		if duration > 0 {
			stages = append(stages, fmt.Sprintf("{ trace:duration %s %d }", bound.operator, duration))
		}
	}
	switch query := request.FormValue("q"); {
	case strings.TrimSpace(query) == "":
		if len(filters) > 0 {
			stages = append(stages, strings.Join(filters, " && "))
		}
	case len(filters) > 0:
		return "", api.NewBadRequestError(fmt.Errorf("parameters q and tags exclude each other; in q, tags is written %.200q", strings.Join(filters, " && ")))
	case len(stages) == 0:
		return query, nil
	default:
		if _, err := search.ParseSearch(query); err != nil { // Its position must be that in q.
			return "", err
		}
		stages = append(stages, query)
	}
	return strings.Join(stages, " | "), nil
}

// convertTags returns one filter per pair, because each may be of another span.
func convertTags(text string) (filters []string, err error) {
	for text = strings.TrimSpace(text); text != ""; {
		pair := logfmtPairPattern.FindStringSubmatch(text)
		if pair != nil && strings.HasPrefix(pair[2], `"`) {
			pair[2], err = strconv.Unquote(pair[2])
		}
		if pair == nil || err != nil {
			return nil, fmt.Errorf(`parameter tags has %.100q, expected pairs such as service.name=shop name="GET /"`, text)
		}
		filters, text = append(filters, "{ "+convertTag(pair[1], pair[2])+" }"), text[len(pair[0]):]
	}
	return filters, nil
}

// convertTag returns a condition for a value that contains text in any case, or is the number or boolean that it spells.
func convertTag(key, text string) string {
	pattern := strconv.Quote("(?i).*" + regexp.QuoteMeta(text) + ".*")
	switch {
	case (key == "status" || key == "status.code") && slices.Contains(traceql.StatusNames, text):
		return "status = " + text
	case key == "error" && text == "true":
		return "status = error"
	case intrinsicsByTag[key] != "":
		return intrinsicsByTag[key] + " =~ " + pattern
	}
	field, literal := traceql.Field{Attribute: key}, strconv.Quote(text)
	if text == "true" || text == "false" {
		literal = text
	}
	return fmt.Sprintf("%s =~ %s || %[1]s = %[3]s", field, pattern, literal)
}
