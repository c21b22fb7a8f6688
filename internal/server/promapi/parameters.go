package promapi

import (
	"cmp"
	"fmt"
	"math"
	"net/url"
	"strconv"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// maxSeconds bounds times and durations, so that the difference of two times fits a time.Duration.
const maxSeconds = 9e9

var promQLParser = parser.NewParser(parser.Options{})

// parameters parses a request's form. err is the first failure.
type parameters struct {
	url.Values
	err error
}

func (form *parameters) reportInvalid(name, expected string) {
	form.reportError(name, fmt.Errorf("the value is %.100q, expected %s", form.Get(name), expected))
}

func (form *parameters) reportError(name string, cause error) {
	if cause != nil {
		form.err = cmp.Or(form.err, newParameterError(name, cause))
	}
}

// parseTime treats the parameter as required if defaultValue is zero.
func (form *parameters) parseTime(name string, defaultValue time.Time) time.Time {
	text := form.Get(name)
	if text == "" && !defaultValue.IsZero() {
		return defaultValue
	}
	seconds, err := strconv.ParseFloat(text, 64)
	if parsed, parseErr := time.Parse(time.RFC3339Nano, text); parseErr == nil {
		seconds, err = float64(parsed.UnixMilli())/1000, nil
	}
	if err != nil || math.IsNaN(seconds) {
		form.reportInvalid(name, "Unix seconds or an RFC 3339 time")
		return defaultValue
	}
	// Clients send extreme times to mean "unbounded".
	return time.UnixMilli(int64(math.Round(min(max(seconds, 0), maxSeconds) * 1000)))
}

func (form *parameters) parseTimeRange(defaultStart, defaultEnd time.Time) (start, end time.Time) {
	if start, end = form.parseTime("start", defaultStart), form.parseTime("end", defaultEnd); end.Before(start) {
		form.reportInvalid("end", "a time that is not before start")
	}
	return start, end
}

// parseWindows parses the optional parameters start and end.
func (form *parameters) parseWindows() windowRange {
	start, end := form.parseTimeRange(time.Unix(0, 0), time.Unix(maxSeconds, 0))
	return selectWindows(start.UnixMilli(), end.UnixMilli())
}

// parseDuration treats the parameter as required if defaultValue is 0.
func (form *parameters) parseDuration(name string, defaultValue time.Duration) time.Duration {
	text := form.Get(name)
	if text == "" && defaultValue != 0 {
		return defaultValue
	}
	seconds, err := strconv.ParseFloat(text, 64)
	if parsed, parseErr := model.ParseDuration(text); parseErr == nil {
		seconds, err = time.Duration(parsed).Seconds(), nil
	}
	if isInRange := seconds >= 0.001 && seconds <= maxSeconds; err != nil || !isInRange {
		form.reportInvalid(name, "seconds or a duration such as 1m, of at least 1ms")
		return defaultValue
	}
	return time.Duration(math.Round(seconds*1000)) * time.Millisecond
}

// parseLimit returns math.MaxInt if the request has no limit.
func (form *parameters) parseLimit() int {
	limit, err := strconv.Atoi(cmp.Or(form.Get("limit"), "0"))
	if err != nil || limit < 0 {
		form.reportInvalid("limit", "a non-negative integer")
	}
	return cmp.Or(max(limit, 0), math.MaxInt)
}

func (form *parameters) parseQuery(maxDepth int) parser.Expr {
	form.reportError("query", checkDepth(form.Get("query"), maxDepth))
	if form.reportError("query", checkPatterns(form.Get("query"))); form.err != nil {
		return nil
	}
	expression, err := promQLParser.ParseExpr(form.Get("query"))
	form.reportError("query", err)
	return expression
}

// parseSelectors returns the selectors in match[], or one without matchers if there are none.
func (form *parameters) parseSelectors() [][]*labels.Matcher {
	if form.reportError("match[]", checkPatterns(form.Values["match[]"]...)); form.err != nil {
		return nil
	}
	selectors, err := promQLParser.ParseMetricSelectors(form.Values["match[]"])
	if form.reportError("match[]", err); len(selectors) == 0 {
		return [][]*labels.Matcher{nil}
	}
	return selectors
}

// parseQuerySelectors returns the selectors in the parameter query.
func (form *parameters) parseQuerySelectors() [][]*labels.Matcher {
	if expression := form.parseQuery(maxQueryDepth); form.err == nil {
		return parser.ExtractSelectors(expression)
	}
	return nil
}
