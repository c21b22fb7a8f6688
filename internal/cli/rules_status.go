package cli

import (
	"context"
	"fmt"

	"github.com/spanfold/spanfold/internal/api"
)

// RulesStatusCommand prints the rule sets and the progress of the rollout, or the rules of one set.
type RulesStatusCommand struct {
	APIFlags

	RuleSet *int64 `arg:"" optional:"" help:"Number of a rule set whose rules to list."`
}

// Run prints the status.
func (command *RulesStatusCommand) Run(ctx context.Context) error {
	if command.RuleSet != nil {
		ruleSet, err := command.newClient().GetRuleSet(ctx, *command.RuleSet)
		if err != nil {
			return err
		}
		return command.writeDocument(ruleSet, func(output *printer) { printRuleTable(output, ruleSet.Rules) })
	}
	status, err := command.newClient().GetRulesStatus(ctx)
	if err != nil {
		return err
	}
	return command.writeDocument(status, func(output *printer) { printRulesStatus(output, status) })
}

func printRulesStatus(output *printer, status api.RulesStatus) {
	if len(status.RuleSets) == 0 {
		output.printLine("No rule set exists. Create one with `spanfold rules apply PATH`.")
		return
	}
	newestNumber := status.RuleSets[len(status.RuleSets)-1].Number
	collectorCounts := make(map[int64]int)
	outdatedCollectors := make(map[string]int64)
	for id, number := range status.Collectors {
		collectorCounts[number]++
		if number < newestNumber {
			outdatedCollectors[id] = number
		}
	}
	table := output.startTable("RULE SET", "RULES", "APPLIED", "ROLLOUT", "ACTIVE FROM", "ACTIVE UNTIL", "COLLECTORS")
	for _, ruleSet := range status.RuleSets {
		table.addRow(ruleSet.Number, ruleSet.RuleCount, formatUnixTime(ruleSet.AppliedAt), formatSeconds(ruleSet.RolloutSeconds),
			formatUnixTime(ruleSet.ActiveFrom), formatUnixTime(ruleSet.ActiveUntil), collectorCounts[ruleSet.Number])
	}
	table.flushRows()
	output.printLine("")
	output.printLine("%d of %d live collectors hold rule set %d.", collectorCounts[newestNumber], len(status.Collectors), newestNumber)
	output.printList("Outdated collectors", formatPairs("%s: rule set %d", outdatedCollectors))
	printSuspendedRules(output, status.Suspended)
	var limited []string
	for _, rule := range status.Limited {
		limited = append(limited, fmt.Sprintf("%s (team %s): applies to %.3g%% of the traces; last ignored a match at %s",
			rule.Name, rule.Team, 100*rule.Fraction, formatUnixTime(rule.LimitedAt)))
	}
	output.printList("Rules at their limit or their team's raw budget", limited)
}

func printSuspendedRules(output *printer, ruleList []api.Rule) {
	reasons := map[string]string{}
	for _, rule := range ruleList {
		if rule.Suspension != "" {
			reasons[rule.Name+" (team "+rule.Team+")"] = rule.Suspension
		}
	}
	output.printList("Suspended rules", formatPairs("%s: %s", reasons))
}

func printRuleTable(output *printer, ruleList []api.Rule) {
	table := output.startTable("RULE", "TYPE", "VERSION", "GROUP", "TEAM", "INTERVAL", "EXPRESSION")
	for _, rule := range ruleList {
		ruleType, interval := "record", formatSeconds(rule.IntervalSeconds)
		if rule.SampleRatio != nil {
			ruleType, interval = fmt.Sprint("sample ", *rule.SampleRatio), ""
		} else if rule.Keep {
			ruleType, interval = "keep", ""
		}
		table.addRow(rule.Name, ruleType, rule.Version, rule.Group, rule.Team, interval, rule.Expression)
	}
	table.flushRows()
	printSuspendedRules(output, ruleList)
}
