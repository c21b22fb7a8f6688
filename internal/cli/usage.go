package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/spanfold/spanfold/internal/api"
)

// UsageCommand prints what each team sends and costs.
type UsageCommand struct {
	APIFlags
	Since time.Duration `default:"10m" help:"Period of the span counts and stored bytes, up to 1h."`
	State string        `default:"partial" enum:"partial,sealed" help:"Measure each rule's newest settled (partial) or sealed window."`
}

// Run prints one row per team, with the most spans first.
func (command *UsageCommand) Run(ctx context.Context) error {
	usage, err := command.newClient().GetUsageOfPeriod(ctx, command.State, command.Since)
	if err != nil {
		return err
	}
	return command.writeDocument(usage, func(output *printer) { printUsage(output, usage) })
}

func printUsage(output *printer, usage api.Usage) {
	slices.SortStableFunc(usage.Teams, func(left, right api.TeamUsage) int {
		return cmp.Or(cmp.Compare(right.ReceivedSpans, left.ReceivedSpans), cmp.Compare(right.RuleCost, left.RuleCost))
	})
	table := output.startTable("TEAM", "RECEIVED SPANS", "SPANS/S", "QUOTA", "REFUSED SPANS", "STORED BYTES", "ON DISK", "GROUPS", "RULE COST")
	for _, team := range usage.Teams {
		var received, rate, quota, refused, stored, onDisk string
		if usage.PeriodSeconds > 0 {
			received, rate = formatWithShare(team.ReceivedSpans, team.Shares.ReceivedSpans), fmt.Sprintf("%.0f", float64(team.ReceivedSpans)/float64(usage.PeriodSeconds))
			refused, stored = strconv.FormatInt(team.RefusedSpans, 10), formatWithShare(humanize.IBytes(uint64(team.StoredBytes)), team.Shares.StoredBytes)
		}
		if team.BlockBytes > 0 {
			onDisk = formatWithShare(humanize.IBytes(uint64(team.BlockBytes)), team.Shares.BlockBytes)
		}
		if team.RejectedSpans > 0 {
			refused += fmt.Sprintf(" (%d without retry)", team.RejectedSpans)
		}
		if team.MaxSpansPerSecond > 0 {
			quota = strconv.FormatInt(team.MaxSpansPerSecond, 10)
		}
		if team.IsLimited {
			quota += " (exceeded)"
		}
		table.addRow(cmp.Or(team.Team, "(no team)"), received, rate, quota, refused, stored, onDisk,
			formatWithShare(team.GroupCount, team.Shares.GroupCount), formatWithShare(fmt.Sprintf("%.1f", team.RuleCost), team.Shares.RuleCost))
	}
	table.flushRows()
	output.printLine("")
	if usage.PeriodSeconds > 0 {
		output.printLine("Spans and bytes cover the last %s. Stored bytes are uncompressed, and those on disk estimated. Percentages are shares of the cluster.", formatSeconds(usage.PeriodSeconds))
	} else {
		output.printLine("Spans and bytes need teams (\"spanfold teams apply\") and a coordinator.")
	}
	output.printLine("Groups and rule cost (matched spans per second) cover each rule's last window before %s.", formatUnixTime(usage.End))
}

// formatWithShare omits a share of 0, which a team's token gets for most figures.
func formatWithShare(value any, share float64) string {
	if share == 0 {
		return fmt.Sprint(value)
	}
	return fmt.Sprintf("%v (%.1f%%)", value, 100*share)
}
