package collectorimport

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// label is an item of by().
type label struct{ name, expression string }

var invalidLabelPattern = regexp.MustCompile(`[^a-zA-Z0-9_]`)

// appendLabel appends the label that the Collector's Prometheus exporters make of the attribute key.
func (c *converter) appendLabel(labels []label, line int, key, expression string) []label {
	name := invalidLabelPattern.ReplaceAllString(key, "_")
	if name != "" && name[0] >= '0' && name[0] <= '9' {
		name = "key_" + name
	}
	if name == "" || name == "le" || rules.IsReservedLabelName(name) {
		c.addNotef(line, NotConverted, "the dimension %q, whose label name is reserved", key)
		return labels
	}
	if slices.ContainsFunc(labels, func(other label) bool { return other.name == name }) {
		c.addNotef(line, NotConverted, "the dimension %q, because another has the label %s", key, name)
		return labels
	}
	return append(slices.Clip(labels), label{name, expression})
}

// formatRecording returns the expression of a recording rule, with one line per label.
func formatRecording(condition, function string, labels []label) string {
	expression := "{ " + condition + " }\n| " + function
	var items []string
	for _, item := range labels {
		items = append(items, item.expression+" as "+item.name)
	}
	if len(items) > 0 {
		expression += "\nby (" + strings.Join(items, ",\n    ") + ")"
	}
	return expression + "\n"
}

// formatHistogram returns a histogram of a duration, in seconds or milliseconds. Without bounds it is a native one.
func formatHistogram(duration string, isInSeconds bool, bounds []time.Duration) string {
	arguments := []string{duration}
	if !isInSeconds {
		arguments[0] += " / 1e6"
	}
	for _, bound := range bounds {
		text := strconv.FormatFloat(float64(bound)/1e6, 'f', -1, 64)
		if isInSeconds {
			text = strings.Replace(bound.String(), "µ", "u", 1)
		}
		arguments = append(arguments, text)
	}
	return formatCall("histogram_over_time", arguments...)
}

func formatCall(function string, arguments ...string) string {
	return fmt.Sprintf("%s(%s)", function, strings.Join(arguments, ", "))
}

func formatField(scope traceql.Scope, key string) string {
	return traceql.Field{Scope: scope, Attribute: key}.String()
}
