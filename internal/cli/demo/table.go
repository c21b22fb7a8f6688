package demo

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/testkit/verify"
)

const maxCellLength = 36

type comparisonRow struct{ actual, expected api.Result }

// comparisonTable selects the sealed rows to print: for each suffix of the generated rule names, which
// is the rule's function, the row that aggregates the most spans.
type comparisonTable struct {
	rows            map[string]comparisonRow
	graph           serviceGraph
	exemplarTraceID string // Any stored trace.
}

func (table *comparisonTable) addRow(actual, expected api.Result) {
	if actual.Rule == serviceGraphRuleName {
		table.graph.addRow(actual, expected)
		return
	}
	if table.rows == nil {
		table.rows = map[string]comparisonRow{}
	}
	table.exemplarTraceID = cmp.Or(table.exemplarTraceID, actual.ExemplarTraceID)
	_, function, _ := strings.Cut(actual.Rule, ":")
	if expected.Count > table.rows[function].expected.Count {
		table.rows[function] = comparisonRow{actual, expected}
	}
}

func (table *comparisonTable) formatRows() string {
	lines := "RULE\tWINDOW\tGROUP\tSPANFOLD (SEALED)\tREFERENCE\n"
	for _, function := range slices.Sorted(maps.Keys(table.rows)) {
		row := table.rows[function]
		lines += fmt.Sprintf("%s\t%s\t%s\t%s\t%s\n", row.actual.Rule, time.Unix(row.actual.WindowStart, 0).Format(time.TimeOnly),
			truncateCell(formatPairs(row.actual.Group)), truncateCell(formatValue(&row.actual)), truncateCell(formatValue(&row.expected)))
	}
	return alignColumns(lines)
}

func alignColumns(lines string) string {
	var text strings.Builder
	writer := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	// Writes to a strings.Builder cannot fail.
	_, _ = writer.Write([]byte(lines))
	_ = writer.Flush()
	return text.String()
}

func formatValue(result *api.Result) string {
	return cmp.Or(result.Value, formatPairs(result.Quantiles), fmt.Sprint(result.Buckets))
}

func formatPairs[Value any](pairs map[string]Value) string {
	var texts []string
	for _, key := range slices.Sorted(maps.Keys(pairs)) {
		texts = append(texts, fmt.Sprintf("%s=%v", key, pairs[key]))
	}
	return strings.Join(texts, " ")
}

func truncateCell(text string) string {
	if len(text) <= maxCellLength {
		return text
	}
	return text[:maxCellLength-3] + "..."
}

func formatRawShare(report *verify.Report) string {
	spanCount := report.RawSpanCount + report.FoldedSpanCount
	return fmt.Sprintf("Stored raw: %.1f%% of %d spans (%s); the rest is folded into the results",
		100*float64(report.RawSpanCount)/float64(max(1, spanCount)), spanCount, formatPairs(report.RawSpanCountByReason))
}
