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
)

type commandLine struct {
	Run    benchmark.Options       `cmd:"" default:"withargs" help:"Measure unique acknowledged spans per CPU-second of a local cluster, and check its results. This is the default."`
	Check  benchmark.CheckOptions  `cmd:"" help:"Check a running cluster against the ledgers of its generators."`
	Sample benchmark.SampleOptions `cmd:"" help:"Write one machine's CPU time, memory and network bytes as CSV, until interrupted."`
	Chart  benchmark.ChartOptions  `cmd:"" help:"Draw CSV files as an SVG chart."`
}

func (commands *commandLine) runCommand(ctx context.Context, name string) (err error) {
	progress := log.New(os.Stderr, "", log.Ltime)
	var output fmt.Stringer
	switch name {
	case "sample":
		return benchmark.SampleMachine(ctx, &commands.Sample, os.Stdout)
	case "chart":
		output, err = benchmark.DrawChart(&commands.Chart)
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
