package cli

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spanfold/spanfold/internal/backup"
)

// BackupCommand saves a cluster's sealed results, traces and rules.
type BackupCommand struct {
	APIFlags

	Directory string `arg:"" help:"New or empty directory, or an earlier backup of the same cluster to update." name:"dir"`
}

// Run returns once the backup is durable.
func (command *BackupCommand) Run(ctx context.Context) error {
	summary, err := backup.Save(ctx, command.newClient(), command.Directory)
	if err != nil {
		return err
	}
	return command.writeDocument(summary, func(output *printer) { printBackupSummary(output, summary) })
}

// RestoreCommand loads a backup into a new cluster.
type RestoreCommand struct {
	APIFlags

	Directory string `arg:"" help:"Directory of the backup." name:"dir"`

	DiscardFrom time.Time `help:"Omit the results from this RFC 3339 time on, which wrong clocks have sealed. All traces are restored." placeholder:"TIME"`
}

// Run returns once queries return all restored data.
func (command *RestoreCommand) Run(ctx context.Context) error {
	reportWait := func(condition string) { fmt.Fprintln(os.Stderr, "Waiting for", escapeText(condition)) }
	summary, err := backup.Restore(ctx, command.newClient(), command.Directory, command.DiscardFrom, reportWait)
	if err != nil {
		return err
	}
	return command.writeDocument(summary, func(output *printer) { printBackupSummary(output, summary) })
}

func printBackupSummary(output *printer, summary backup.Summary) {
	table := output.startTable("Backup:", fmt.Sprintf("%.12s", summary.BackupID))
	table.addRow("Results sealed before:", formatUnixTime(summary.SealedBefore))
	table.addRow("Spans acknowledged before:", formatUnixTime(summary.StoredBefore))
	table.addRow("Rule sets:", summary.RuleSetCount)
	table.addRow("Objects:", fmt.Sprintf("%d, of which %d were transferred (%d bytes)", summary.ObjectCount, summary.TransferredCount, summary.TransferredBytes))
	table.flushRows()
	if summary.ExpiredObjectCount > 0 {
		output.printLine("%d objects are older than --trace-retention or --result-retention, so the cluster deletes them.", summary.ExpiredObjectCount)
	}
}
