package destination

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/spanfold/spanfold/internal/promview"
)

// reservedLabelNames have a meaning in PromQL or in the exported series.
var reservedLabelNames = []string{promview.BucketLabel, promview.QuantileLabel, promview.PartialLabel}

// parseExternalLabels returns the labels in the order of their names.
func parseExternalLabels(arguments []string) (parsed []labels.Label, err error) {
	for _, argument := range arguments {
		name, value, hasValue := strings.Cut(argument, "=")
		switch {
		case !hasValue || !model.LegacyValidation.IsValidLabelName(name) || !utf8.ValidString(value):
			return nil, fmt.Errorf("--external-label=%q: expected NAME=VALUE, where NAME matches [a-zA-Z_][a-zA-Z0-9_]* and VALUE is UTF-8", argument)
		case strings.HasPrefix(name, model.ReservedLabelPrefix) || slices.Contains(reservedLabelNames, name):
			return nil, fmt.Errorf("--external-label=%q: the names %q and those that start with __ are reserved", argument, reservedLabelNames)
		case slices.ContainsFunc(parsed, func(label labels.Label) bool { return label.Name == name }):
			return nil, fmt.Errorf("--external-label=%q: the name %q is given twice", argument, name)
		}
		parsed = append(parsed, labels.Label{Name: name, Value: value})
	}
	slices.SortFunc(parsed, func(left, right labels.Label) int { return strings.Compare(left.Name, right.Name) })
	return parsed, nil
}
