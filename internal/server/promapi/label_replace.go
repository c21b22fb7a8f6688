package promapi

import (
	"context"
	"regexp"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

// prepareLabelReplace gives a call of label_replace a hook with the same result, which stops when ctx ends. The engine's
// own function cannot be interrupted, but does not copy samples, so it stays until createdLabels.activateHooks.
func (call *request) prepareLabelReplace(ctx context.Context, function *parser.Call) {
	destination, replacement := getStringArgument(function.Args[1]), getStringArgument(function.Args[2])
	source := getStringArgument(function.Args[3])
	pattern, err := regexp.Compile("^(?s:" + getStringArgument(function.Args[4]) + ")$")
	if err != nil || !model.UTF8Validation.IsValidLabelName(destination) {
		return // The engine reports the error.
	}
	replaceLabel := func(labelSet labels.Labels) labels.Labels {
		value := labelSet.Get(source)
		groups := pattern.FindReaderSubmatchIndex(&contextReader{checkContext: ctx.Err, text: value})
		if groups == nil {
			return labelSet
		}
		expanded := pattern.ExpandString(nil, replacement, value, groups)
		return labels.NewBuilder(labelSet).Set(destination, string(expanded)).Labels()
	}
	replaced := map[labels.Labels]labels.Labels{}
	replaceLabels := func(samples promql.Vector) error {
		for index, sample := range samples {
			result, isKnown := replaced[sample.Metric]
			if !isKnown {
				result = replaceLabel(sample.Metric)
				if err := ctx.Err(); err != nil {
					return err
				}
				replaced[sample.Metric] = result
			}
			samples[index].Metric = result
		}
		return nil
	}
	activateHook := func() { *function = *call.wrapInHook(function.Args[0], replaceLabels) }
	call.budget.created.inactiveHooks = append(call.budget.created.inactiveHooks, activateHook)
	call.budget.created.activateHooks(call.budget.limits.MaxSamples)
}

// activateHooks selects the hooks of prepareLabelReplace if the matches may take more than maxUncheckedSteps.
func (created *createdLabels) activateHooks(maxSampleCount int) {
	seriesCount := float64(created.seriesCount) * float64(max(created.maxValueCount, 1))
	if len(created.joins) > 0 { // Each sample may become a series.
		seriesCount = float64(maxSampleCount)
	}
	if seriesCount*created.matchSteps.computeLimit(created.maxSourceBytes+1) > maxUncheckedSteps {
		for _, activateHook := range created.inactiveHooks {
			activateHook()
		}
		created.inactiveHooks = nil
	}
}
