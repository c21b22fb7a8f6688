package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/testkit/workload"
	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

// GenerateCommand sends the traffic of a seeded synthetic fleet, or writes its rules.
type GenerateCommand struct {
	Target     load.Target   `embed:""`
	Start      int64         `placeholder:"UNIX_SECONDS" help:"Time at which the first spans end (default: now). All shards need the same value."`
	Record     string        `type:"path" placeholder:"FILE" help:"Write every attempt and its outcome to FILE, as JSON lines."`
	Ledger     string        `type:"path" placeholder:"FILE" help:"Write the workload and only the failed attempts to FILE, for \"spanfold-bench check\"."`
	LatencyLog string        `type:"path" placeholder:"FILE" help:"Write the rate and the ack latency of every 10 s to FILE, as CSV."`
	WriteRules string        `type:"path" placeholder:"DIR" help:"Write the fleet's rule files to DIR. Without --endpoint, send nothing."`
	Window     time.Duration `default:"60s" help:"The cluster's window, of which the intervals in --write-rules are multiples."`
	Output     string        `default:"table" enum:"table,json" short:"o" help:"Output format: table or json."`
	ClientFlags

	Workload workload.Config `embed:"" group:"Workload"`
	Client   load.Options    `embed:"" group:"Client"`

	stdout io.Writer // Nil means os.Stdout.
}

// Run prints a summary when the traffic ends or ctx does. It fails if any span was not acknowledged.
func (command *GenerateCommand) Run(ctx context.Context) error {
	if command.Start == 0 && command.Target.ShardCount > 1 {
		return fmt.Errorf("--shard-count is %d, which needs the same --start in every shard", command.Target.ShardCount)
	}
	command.Target.Credentials = command.credentials
	fleet, err := workload.NewFleet(command.Workload, time.Unix(command.Start, 0))
	if err != nil {
		return err
	}
	if command.WriteRules != "" {
		err := workload.WriteRuleFiles(command.Workload, command.Window, command.WriteRules)
		if err != nil || len(command.Target.Endpoints) == 0 {
			return err
		}
	}
	if command.Start == 0 {
		fleet = fleet.StartAt(time.Now())
	}
	ledger := load.NewLedger(fleet, command.Target.ShardIndex)
	if err := command.writeLedger(ledger); err != nil { // An invalid path must fail before the traffic starts.
		return err
	}
	summary, err := command.sendTraffic(ctx, fleet, ledger)
	err = errors.Join(err, command.writeLedger(ledger))
	if err != nil {
		return err
	}
	flags := APIFlags{Output: command.Output, stdout: command.stdout}
	err = flags.writeDocument(summary, func(output *printer) {
		for line := range strings.SplitSeq(summary.String(), "\n") {
			output.printLine("%s", line)
		}
	})
	if failedCount := summary.SpanCount - summary.AcknowledgedSpanCount; err == nil && failedCount > 0 {
		return fmt.Errorf("%d of %d spans were not acknowledged", failedCount, summary.SpanCount)
	}
	return err
}

func (command *GenerateCommand) writeLedger(ledger *load.Ledger) error {
	if command.Ledger == "" {
		return nil
	}
	if err := ledger.WriteFile(command.Ledger); err != nil {
		return fmt.Errorf("--ledger: %w", err)
	}
	return nil
}

func (command *GenerateCommand) sendTraffic(
	ctx context.Context, fleet *workload.Fleet, ledger *load.Ledger,
) (_ load.Summary, err error) {
	saveTime := time.Now()
	visitors := []func(load.Attempt){ledger.AddAttempt, func(load.Attempt) {
		if time.Since(saveTime) >= time.Minute {
			_ = command.writeLedger(ledger) // Run reports the error of the last write.
			saveTime = time.Now()
		}
	}}
	if command.Record != "" {
		file, createErr := os.Create(command.Record)
		if createErr != nil {
			return load.Summary{}, fmt.Errorf("--record: %w", createErr)
		}
		writer := load.NewRecordWriter(file, fleet)
		defer func() { err = errors.Join(err, writer.Flush(), file.Close()) }()
		visitors = append(visitors, writer.WriteAttempt)
	}
	if command.LatencyLog != "" {
		file, createErr := os.Create(command.LatencyLog)
		if createErr != nil {
			return load.Summary{}, fmt.Errorf("--latency-log: %w", createErr)
		}
		latencyLog := &load.LatencyLog{Output: file}
		defer func() { err = errors.Join(err, latencyLog.Flush(), file.Close()) }()
		visitors = append(visitors, latencyLog.AddAttempt)
	}
	return load.Send(ctx, fleet, command.Target, command.Client, func(attempt load.Attempt) {
		for _, visit := range visitors {
			visit(attempt)
		}
	})
}
