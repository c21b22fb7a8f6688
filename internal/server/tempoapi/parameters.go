package tempoapi

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/query/search"
)

const defaultRangeSeconds = 3600

// parseInteger returns defaultValue for an absent parameter.
func parseInteger(request *http.Request, name string, defaultValue, maximum int64) (int64, error) {
	text := request.FormValue(name)
	if text == "" {
		return defaultValue, nil
	}
	value, err := strconv.ParseInt(text, 10, 64)
	if err != nil || value < 0 || value > maximum {
		return 0, api.NewBadRequestError(fmt.Errorf("parameter %s is %.100q, expected an integer from 0 to %d", name, text, maximum))
	}
	return value, nil
}

// parseLimit returns defaultValue for a parameter that is absent or 0.
func parseLimit(request *http.Request, name string, defaultValue, maximum int64) (int, error) {
	value, err := parseInteger(request, name, 0, maximum)
	return int(cmp.Or(value, defaultValue)), err
}

// parseTimeRange includes the second of the parameter end, because Grafana rounds its range down.
func parseTimeRange(request *http.Request) (search.TimeRange, error) {
	requestedEnd, endErr := parseInteger(request, "end", 0, math.MaxUint32)
	end := cmp.Or(requestedEnd, math.MaxUint32) // Tempo's clients send 0 for a time that is not set.
	defaultStart := max(min(end, time.Now().Unix())-defaultRangeSeconds, 0)
	start, startErr := parseInteger(request, "start", defaultStart, math.MaxUint32)
	if start == 0 && request.FormValue("end") == "0" {
		start = defaultStart
	}
	if err := cmp.Or(startErr, endErr); err != nil {
		return search.TimeRange{}, err
	}
	if start > end {
		return search.TimeRange{}, api.NewBadRequestError(fmt.Errorf("start=%d is after end=%d", start, end))
	}
	return search.TimeRange{Start: start, End: end + 1}, nil
}
