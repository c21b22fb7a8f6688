package httpapi

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/spanfold/spanfold/internal/api"
)

// groupParameter stands for every parameter with api.GroupParameterPrefix.
const groupParameter = api.GroupParameterPrefix + "FIELD"

var resultParameters = []string{"rule", "start", "end", "top", "quantile", "newest", groupParameter}

// parseParameters rejects a malformed, unknown or repeated parameter, because ignoring it would select other rows.
func parseParameters(request *http.Request, knownNames ...string) (url.Values, error) {
	parameters, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return nil, api.NewBadRequestError(fmt.Errorf("parse the query string %.200q: %w", request.URL.RawQuery, err))
	}
	for name, values := range parameters {
		isGroup := strings.HasPrefix(name, api.GroupParameterPrefix) && slices.Contains(knownNames, groupParameter)
		if !isGroup && !slices.Contains(knownNames, name) {
			return nil, api.NewBadRequestError(fmt.Errorf("parameter %.100q is unknown, expected one of %v", name, knownNames))
		}
		if len(values) > 1 {
			return nil, api.NewBadRequestError(fmt.Errorf("parameter %.100q has %d values, expected 1", name, len(values)))
		}
	}
	return parameters, nil
}

// parseInteger returns nil for an empty text.
func parseInteger(name, text string) (*int64, error) {
	if text == "" {
		return nil, nil
	}
	value, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return nil, api.NewBadRequestError(fmt.Errorf("parameter %s is %q, expected an integer", name, text))
	}
	return &value, nil
}

func parseSelection(request *http.Request, knownNames ...string) (api.ResultQuery, error) {
	parameters, err := parseParameters(request, knownNames...)
	if err != nil {
		return api.ResultQuery{}, err
	}
	start, startErr := parseInteger("start", parameters.Get("start"))
	end, endErr := parseInteger("end", parameters.Get("end"))
	top, topErr := parseInteger("top", cmp.Or(parameters.Get("top"), "0"))
	newest, newestErr := parseInteger("newest", cmp.Or(parameters.Get("newest"), "0"))
	if err := cmp.Or(startErr, endErr, topErr, newestErr); err != nil {
		return api.ResultQuery{}, err
	}
	selection := api.ResultQuery{Rule: parameters.Get("rule"), Start: start, End: end, Top: int(*top), Group: map[string]string{}}
	selection.Newest = int(*newest)
	if text := parameters.Get("quantile"); text != "" {
		quantile, err := strconv.ParseFloat(text, 64)
		if isInRange := quantile >= 0 && quantile <= 1; err != nil || !isInRange {
			return api.ResultQuery{}, api.NewBadRequestError(fmt.Errorf("parameter quantile is %q, expected 0 to 1", text))
		}
		selection.Quantile = &quantile
	}
	for name := range parameters {
		if field, isGroup := strings.CutPrefix(name, api.GroupParameterPrefix); isGroup {
			selection.Group[field] = parameters.Get(name)
		}
	}
	return selection, nil
}
