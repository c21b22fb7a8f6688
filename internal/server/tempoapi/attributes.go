package tempoapi

import (
	"strconv"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/query/search"
)

// columnTypes has the type of each key of one response. Grafana gives a key one column type, and panics on an array
// or a value of another type, so a key with several types has strings.
type columnTypes map[string]otlp.ValueType

func (types columnTypes) addLabels(labels []search.Label) {
	isNumber := func(valueType otlp.ValueType) bool { return valueType == otlp.ValueInt || valueType == otlp.ValueFloat }
	for _, label := range labels {
		if number, _ := strconv.ParseFloat(label.Text, 64); label.Type == otlp.ValueFloat && !isFinite(number) {
			label.Type = otlp.ValueString // JSON has no such number.
		}
		switch previous, isKnown := types[label.Name]; {
		case !isKnown || previous == label.Type:
			types[label.Name] = label.Type
		case !isNumber(previous) || !isNumber(label.Type):
			types[label.Name] = otlp.ValueString
		}
	}
}

// formatLabels requires that addLabels has seen all labels of the response.
func (types columnTypes) formatLabels(labels []search.Label) (attributes []api.KeyValue) {
	for _, label := range labels {
		var value api.AnyValue
		switch columnType := types[label.Name]; {
		case columnType == otlp.ValueBool:
			value.Bool = new(label.Text == "true")
		case columnType != otlp.ValueInt && columnType != otlp.ValueFloat:
			value.String = &label.Text
		case label.Type == otlp.ValueInt:
			integer, _ := strconv.ParseInt(label.Text, 10, 64) // The text is that of an int64.
			value.Int = &integer
		default:
			number, _ := strconv.ParseFloat(label.Text, 64) // The text is that of a float64.
			value.Double = &number
		}
		attributes = append(attributes, api.KeyValue{Key: label.Name, Value: value})
	}
	return attributes
}
