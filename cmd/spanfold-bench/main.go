// Command spanfold-bench measures a spanfold binary on a local cluster, and prints the headline number last.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/spanfold/spanfold/internal/testkit/benchmark"
	"github.com/spanfold/spanfold/internal/testkit/scalerun"
)

type commandLine struct {
	Run     benchmark.Options        `cmd:"" default:"withargs" help:"Measure unique acknowledged spans per CPU-second of a local cluster, and check its results. This is the default."`
	Check   benchmark.CheckOptions   `cmd:"" help:"Check a running cluster against the ledgers of its generators."`
	Sample  scalerun.SampleOptions   `cmd:"" help:"Write one machine's CPU time, memory and network bytes as CSV, until interrupted."`
	Observe scalerun.MetadataOptions `cmd:"" help:"Write the delays of each flush and window as CSV, until interrupted."`
	Alerts  scalerun.AlertOptions    `cmd:"" help:"Send an alert query for each generated rule in turn, and write their latency as CSV."`
	Preload scalerun.PreloadOptions  `cmd:"" help:"Add the catalog entries of a full retention to a running test cluster. They have no data, and last until they expire."`
	Report  scalerun.ReportOptions   `cmd:"" help:"Print where the time of a run went, from its CSV files."`
	Chart   scalerun.ChartOptions    `cmd:"" help:"Draw CSV files as an SVG chart."`

	PreloadArchive scalerun.ArchivePreloadOptions `cmd:"" help:"Add the archive filters of a full retention to the partitions of one running worker of a test cluster."`
}

func (commands *commandLine) runCommand(ctx context.Context, name string) (err error) {
	progress := log.New(os.Stderr, "", log.Ltime)
	var output fmt.Stringer
	switch name {
	case "sample":
		return scalerun.SampleMachine(ctx, &commands.Sample, os.Stdout)
	case "observe":
		return scalerun.ObserveFlushes(ctx, &commands.Observe, os.Stdout)
	case "alerts":
		return scalerun.SendAlerts(ctx, &commands.Alerts, os.Stdout, progress)
	case "preload":
		output, err = scalerun.PreloadCluster(&commands.Preload)
	case "preload-archive":
		output, err = scalerun.PreloadArchive(&commands.PreloadArchive)
	case "report":
		output, err = scalerun.BuildReport(&commands.Report)
	case "chart":
		output, err = scalerun.DrawChart(&commands.Chart)
	case "check":
		output, err = benchmark.CheckCluster(ctx, &commands.Check, progress)
	default:
		output, err = benchmark.Run(ctx, &commands.Run, progress)
	}
	if err == nil {
		fmt.Println(output)
	}
	return err
}

func main() {
	var commands commandLine
	parser := kong.Parse(&commands, kong.Name("spanfold-bench"))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := commands.runCommand(ctx, parser.Selected().Name)
	stop()
	parser.FatalIfErrorf(err)
}
