package cli

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spanfold/spanfold/internal/cli/inspect"
)

// InspectCommand verifies and dumps files without a running cluster.
type InspectCommand struct {
	Path   string `arg:"" help:"A backup, the data directory of a stopped node or cluster, or any file or directory in one."`
	Dump   bool   `help:"Print each span, row, trace state and key as a JSON line, instead of one line per file."`
	Output string `default:"table" enum:"table,json" short:"o" help:"Format of the lines per file: table or json."`
}

// Run reads all files, and fails if any is corrupt, unreadable or missing.
func (command *InspectCommand) Run(ctx context.Context) error {
	return new(APIFlags).writeOutput(func(output *printer) error {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		printJSON := func(line any) {
			if err := output.printJSON(line); err != nil {
				cancel(err)
			}
		}
		var visitor inspect.Visitor
		printReport := func(report inspect.Report) { printJSON(report) }
		if command.Dump {
			visitor.VisitRecord = func(record inspect.Record) { printJSON(record) }
		} else if command.Output == "table" {
			table := output.startTable("FILE", "FORMAT", "BYTES", "RECORDS", "STATUS")
			defer table.flushRows()
			printReport = func(report inspect.Report) {
				table.addRow(report.Path, report.Format, report.Bytes, report.RecordCount, formatFileStatus(report))
			}
		}
		var fileCount int
		var failures []inspect.Report
		visitor.VisitReport = func(report inspect.Report) {
			if fileCount++; report.Error != "" {
				failures = append(failures, report)
			}
			if !command.Dump || report.Error != "" {
				printReport(report)
			}
		}
		if err := cmp.Or(inspect.Run(ctx, command.Path, visitor), context.Cause(ctx)); err != nil || len(failures) == 0 {
			return err
		}
		return fmt.Errorf("%d of %d files are invalid; the first is %s: %s", len(failures), fileCount, escapeText(failures[0].Path), escapeText(failures[0].Error))
	})
}

func formatFileStatus(report inspect.Report) string {
	switch {
	case report.Error != "":
		return "INVALID: " + report.Error
	case report.Note != "":
		return "ok; " + report.Note
	}
	return "ok"
}
