package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/api"
)

// QueryCommand prints the results of recording rules, or the windows with their audit.
type QueryCommand struct {
	APIFlags

	Rule    string            `arg:"" optional:"" help:"Name of a recording rule. Default: all rules."`
	Start   timeBound         `placeholder:"TIME" help:"Select windows that start at or after TIME: Unix seconds, RFC 3339, or a duration before now such as 15m."`
	End     timeBound         `placeholder:"TIME" help:"Select windows that start before TIME."`
	Group   map[string]string `placeholder:"FIELD=LABEL" mapsep:"none" help:"Select the groups in which a field of the rule's by() has this label. Repeatable."`
	Top     int               `placeholder:"K" help:"Select the K groups with the highest values in each window."`
	Windows bool              `help:"List the windows with their state and audit instead of results."`
}

// Run streams the selected rows to standard output.
func (command *QueryCommand) Run(ctx context.Context) error {
	start, end := command.Start.unixSeconds, command.End.unixSeconds
	if start != nil && end != nil && *start > *end {
		return fmt.Errorf("--start=%s is after --end=%s", formatUnixTime(*start), formatUnixTime(*end))
	}
	if command.Windows && command.Rule != "" {
		return errors.New("--windows takes no rule name: the audit of a window covers all rules")
	}
	return command.writeOutput(func(output *printer) error {
		if command.Windows {
			return command.printWindows(ctx, output)
		}
		return command.printResults(ctx, output)
	})
}

// streamResults prints each distinct warning, of the response or of a row, to standard error.
func (command *QueryCommand) streamResults(ctx context.Context, visit func(api.Result) error) error {
	query := api.ResultQuery{Rule: command.Rule, Start: command.Start.unixSeconds, End: command.End.unixSeconds, Group: command.Group, Top: command.Top}
	isPrinted := map[string]bool{}
	printWarning := func(text string) {
		if !isPrinted[text] {
			isPrinted[text] = true
			fmt.Fprintln(os.Stderr, "Warning:", escapeText(text))
		}
	}
	query.VisitWarning = func(warning api.Warning) { printWarning(warning.Text) }
	return command.newClient().StreamResults(ctx, query, func(result api.Result) error {
		for _, text := range result.Warnings {
			printWarning(text)
		}
		return visit(result)
	})
}

func (command *QueryCommand) printResults(ctx context.Context, output *printer) error {
	var table *textTable
	hasResults := false
	err := command.streamResults(ctx, func(result api.Result) error {
		if hasResults = true; command.isJSON() {
			return output.printJSON(result)
		}
		if table == nil {
			table = output.startTable("WINDOW", "STATE", "RULE", "VERSION", "GROUP", "COUNT", "VALUE")
		}
		table.addRow(formatUnixTime(result.WindowStart), formatWindowState(result.State, result.Settled), result.Rule,
			result.RuleVersion, strings.Join(formatPairs("%s=%q", result.Group), " "), result.Count, formatResultValue(result))
		return nil
	})
	if table != nil {
		table.flushRows()
	}
	if err != nil || hasResults {
		return err
	}
	if err = command.checkRuleExists(ctx); err == nil && !command.isJSON() {
		output.printLine("No results. `spanfold query --windows` shows what each window waits for.")
	}
	return err
}

// checkRuleExists fails if no rule set has had the selected rule.
func (command *QueryCommand) checkRuleExists(ctx context.Context) error {
	if command.Rule == "" {
		return nil
	}
	failure := fmt.Errorf("no rule set has had a rule named %q", command.Rule)
	err := command.newClient().StreamRuleHistory(ctx, api.RuleHistoryQuery{Rule: command.Rule, Limit: 1}, func(api.RuleHistoryEntry) error {
		failure = nil
		return nil
	})
	return cmp.Or(err, failure)
}

func (command *QueryCommand) printWindows(ctx context.Context, output *printer) error {
	windows, err := command.newClient().ListWindows(ctx, command.Start.unixSeconds, command.End.unixSeconds)
	if err != nil {
		return err
	}
	if command.isJSON() {
		for _, window := range windows {
			if err := output.printJSON(window); err != nil {
				return err
			}
		}
		return nil
	}
	table := output.startTable("WINDOW", "STATE", "RULE SET", "UNIQUE", "FOLDED", "RAW", "DUPLICATE", "REJECTED", "RAW BY REASON", "WAITING FOR")
	for _, window := range windows {
		audit := window.Audit
		table.addRow(formatUnixTime(window.WindowStart), formatWindowState(window.State, window.Settled), window.RuleSet,
			audit.Unique, audit.Folded, audit.Raw, audit.Duplicate, window.RejectedSpanCount,
			strings.Join(formatPairs("%s=%d", audit.RawByReason), " "), strings.Join(window.WaitingFor, "; "))
	}
	table.flushRows()
	return nil
}

func formatWindowState(state string, settled bool) string {
	if state == api.StatePartial && settled {
		return state + ",settled"
	}
	return state
}

func formatResultValue(result api.Result) string {
	switch {
	case len(result.Quantiles) > 0:
		return strings.Join(formatPairs("q%s=%s", result.Quantiles), " ")
	case len(result.NativeBuckets) > 0 && len(result.Buckets) == len(result.NativeBuckets)+1:
		return formatNativeHistogram(result)
	case len(result.Buckets) > 0:
		return fmt.Sprint(result.Buckets)
	default:
		return result.Value
	}
}

// formatNativeHistogram returns "upper bound:count" for each bucket that is not empty.
func formatNativeHistogram(result api.Result) string {
	var texts []string
	for index, bucket := range result.NativeBuckets {
		exponent := bucket.Index
		if bucket.Sign < 0 {
			exponent-- // The upper bound of a negative bucket is its smallest magnitude.
		}
		texts = append(texts, fmt.Sprintf("%.4g:%d", float64(bucket.Sign)*math.Exp2(float64(exponent)/8), result.Buckets[index]))
	}
	if overflowCount := result.Buckets[len(result.NativeBuckets)]; overflowCount > 0 {
		texts = append(texts, fmt.Sprintf("+Inf:%d", overflowCount))
	}
	return strings.Join(texts, " ")
}

// timeBound is the value of a flag that holds an optional time.
type timeBound struct {
	unixSeconds *int64 // Nil if the flag is absent.
}

// UnmarshalText accepts Unix seconds, an RFC 3339 time, or a duration before the current time.
func (bound *timeBound) UnmarshalText(encoded []byte) error {
	text := string(encoded)
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		bound.unixSeconds = &seconds
	} else if timestamp, err := time.Parse(time.RFC3339, text); err == nil {
		bound.unixSeconds = new(timestamp.Unix())
	} else if age, err := time.ParseDuration(text); err == nil {
		bound.unixSeconds = new(time.Now().Add(-age.Abs()).Unix())
	} else {
		return fmt.Errorf("invalid time %q: expected Unix seconds, an RFC 3339 time, or a duration such as 15m", text)
	}
	return nil
}
