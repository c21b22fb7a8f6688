package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules"
)

// RulesDiffCommand prints what RulesApplyCommand would change.
type RulesDiffCommand struct {
	APIFlags
	RuleScopeFlags

	Path     string `arg:"" help:"Rule file, or directory of rule files."`
	ExitCode bool   `help:"Exit with status 2 if there are changes."`
}

// Run prints the changes.
func (command *RulesDiffCommand) Run(ctx context.Context) error {
	request, err := command.buildRequest()
	if err != nil {
		return err
	}
	if request.Files, err = rules.ReadFiles(command.Path); err != nil {
		return err
	}
	diff, err := command.printRulesDiff(ctx, request)
	if err == nil && command.ExitCode && len(diff.Changes) > 0 {
		return rulesDifferError{ruleSet: diff.BaseRuleSet}
	}
	return err
}

type rulesDifferError struct{ ruleSet int64 }

func (err rulesDifferError) Error() string {
	return fmt.Sprintf("the files differ from rule set %d", err.ruleSet)
}

// ExitCode implements kong.ExitCoder.
func (rulesDifferError) ExitCode() int { return 2 }

func (flags *APIFlags) printRulesDiff(ctx context.Context, request api.ApplyRequest) (api.RulesDiff, error) {
	diff, err := flags.newClient().DiffRules(ctx, request)
	if err != nil {
		return diff, err
	}
	return diff, flags.writeDocument(diff, func(output *printer) {
		printRuleChanges(output, diff.Changes)
		output.printLine("Compared with rule set %d: %s.", diff.BaseRuleSet, summarizeRuleChanges(diff.Changes))
		if diff.NeedsPrune {
			output.printLine("Deleting rules needs --prune.")
		}
	})
}

func summarizeRuleChanges(changes []api.RuleChange) string {
	counts := map[string]int{}
	for _, change := range changes {
		counts[selectChangeMarker(change)]++
	}
	return fmt.Sprintf("%d added, %d changed, %d removed", counts["+"], counts["~"], counts["-"])
}

func selectChangeMarker(change api.RuleChange) string {
	switch {
	case change.Before == nil:
		return "+"
	case change.After == nil:
		return "-"
	default:
		return "~"
	}
}

// printRuleChanges prints a heading for each rule, and the fields that differ.
func printRuleChanges(output *printer, changes []api.RuleChange) {
	for _, change := range changes {
		rule := cmp.Or(change.After, change.Before)
		output.printLine("%s %s (group %s, team %s)", selectChangeMarker(change), rule.Name, rule.Group, rule.Team)
		isModified := change.Before != nil && change.After != nil
		before, after := formatRuleFields(change.Before, isModified), formatRuleFields(change.After, isModified)
		printDistinctFields(output, "-", before, after)
		printDistinctFields(output, "+", after, before)
		output.printLine("")
	}
}

func printDistinctFields(output *printer, marker string, fields, otherFields []string) {
	for _, field := range fields {
		if !slices.Contains(otherFields, field) {
			for line := range strings.SplitSeq(field, "\n") {
				output.printLine("%s   %s", marker, line)
			}
		}
	}
}

// formatRuleFields returns "key: value" for each field, except for default budgets.
func formatRuleFields(rule *api.Rule, includeOwner bool) []string {
	if rule == nil {
		return nil
	}
	fields := []string{"expr: " + strings.ReplaceAll(rule.Expression, "\n", "\n      "), "interval: " + formatSeconds(rule.IntervalSeconds)}
	fields = append(fields, formatPairs("labels.%s: %q", rule.Labels)...)
	if rule.SampleRatio != nil {
		fields = append(fields, fmt.Sprint("ratio: ", *rule.SampleRatio))
	}
	if rule.JoinWindows > 0 {
		fields = append(fields, fmt.Sprint("join_windows: ", rule.JoinWindows))
	}
	if !rule.Keep && rule.MaxGroups != rules.DefaultMaxGroups {
		fields = append(fields, fmt.Sprint("max_groups: ", rule.MaxGroups))
	}
	if !rule.Keep && rule.MaxBytes != rules.DefaultMaxBytes {
		fields = append(fields, fmt.Sprint("max_bytes: ", rule.MaxBytes))
	}
	if rule.MaxSpansPerMinute > 0 {
		fields = append(fields, fmt.Sprint("max_spans_per_minute: ", rule.MaxSpansPerMinute))
	}
	if rule.Expires > 0 {
		fields = append(fields, "expires: "+formatUnixTime(rule.Expires))
	}
	if rule.Selector != "" {
		fields = append(fields, fmt.Sprintf("team's selector: %s, after %d overlapping ones", rule.Selector, rule.ExcludedSelectorCount))
	}
	if rule.Export != nil {
		fields = append(fields, fmt.Sprint("export: ", *rule.Export))
	}
	if rule.Suspension != "" {
		fields = append(fields, "suspended: "+rule.Suspension)
	}
	if includeOwner {
		fields = append(fields, "group: "+rule.Group, "team: "+rule.Team)
	}
	return fields
}
