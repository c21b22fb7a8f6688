package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules"
)

// RulesPreviewCommand estimates the effect of rule files from a cluster's stored traces.
type RulesPreviewCommand struct {
	APIFlags

	Path   string        `arg:"" help:"Rule file, or directory of rule files."`
	Range  time.Duration `default:"5m" help:"Length of the period to scan. It ends with the newest settled window."`
	Values bool          `help:"Also show the labels and values that each recording rule would have had in its last windows."`
}

// Run prints the estimate. It applies no rule.
func (command *RulesPreviewCommand) Run(ctx context.Context) error {
	if command.Range < time.Second {
		return fmt.Errorf("--range=%s: expected at least 1s", command.Range)
	}
	files, err := rules.ReadFiles(command.Path)
	if err != nil {
		return err
	}
	client := command.newClient()
	preview, err := client.PreviewRules(ctx, api.PreviewRequest{Files: files, RangeSeconds: int64(command.Range / time.Second)})
	if err != nil {
		return err
	}
	var valueRules []*rules.Rule
	if command.Values {
		if valueRules, err = listValueRules(files, preview.WindowSeconds); err != nil {
			return err
		}
	}
	document := struct {
		api.Preview
		Values []ruleValues `json:"values,omitempty"`
	}{preview, queryRuleValues(ctx, client, valueRules, preview)}
	err = command.writeDocument(document, func(output *printer) {
		printPreview(output, preview)
		printRuleValues(output, document.Values)
	})
	if err == nil && slices.ContainsFunc(document.Values, func(values ruleValues) bool { return values.Error != "" }) {
		return errors.New("the values of some rules could not be computed")
	}
	return err
}

func printPreview(output *printer, preview api.Preview) {
	formatRate := func(count api.Estimate) string {
		seconds := float64(preview.End - preview.Start)
		rate, margin := float64(count.Estimated)/seconds, 2*float64(count.StandardError)/seconds
		if rate < 10 {
			return fmt.Sprintf("%.2g ± %.2g", rate, margin)
		}
		return fmt.Sprintf("%.0f ± %.0f", rate, margin)
	}
	output.printLine("ESTIMATE from %d stored spans that ended from %s to %s.", preview.Spans.Observed, formatUnixTime(preview.Start), formatUnixTime(preview.End))
	output.printLine("They represent %s spans/s. Each ± is two standard errors.", formatRate(preview.Spans))
	output.printLine("")
	table := output.startTable("RULE", "TEAM", "STORED MATCHES", "MATCHES/S", "OF ALL SPANS", "GROUPS/WINDOW", "ADDED RAW SPANS/S")
	for _, rule := range preview.Rules {
		var groups, addedSpans string
		if rule.Groups != nil {
			groups = fmt.Sprintf("~%d (%d seen)", rule.Groups.Estimated, rule.Groups.Observed)
		}
		if rule.AddedSpans != nil {
			addedSpans = formatRate(*rule.AddedSpans)
		}
		if rule.RemovedSpans != nil && rule.RemovedSpans.Estimated > rule.AddedSpans.Estimated {
			net := *rule.RemovedSpans
			net.Estimated -= rule.AddedSpans.Estimated
			addedSpans = "-" + formatRate(net)
		}
		share := fmt.Sprintf("%.1f%%", 100*float64(rule.Matches.Estimated)/float64(preview.Spans.Estimated))
		table.addRow(rule.Name, rule.Team, rule.Matches.Observed, formatRate(rule.Matches), share, groups, addedSpans)
	}
	table.flushRows()
	output.printList("Warnings", preview.Warnings)
}
