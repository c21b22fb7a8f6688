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
	Run   benchmark.Options      `cmd:"" default:"withargs" help:"Measure unique acknowledged spans per CPU-second of a local cluster, and check its results. This is the default."`
	Check benchmark.CheckOptions `cmd:"" help:"Check a running cluster against the ledgers of its generators."`
}

func (commands *commandLine) runCommand(ctx context.Context, name string) (fmt.Stringer, error) {
	progress := log.New(os.Stderr, "", log.Ltime)
	if name == "check" {
		return benchmark.CheckCluster(ctx, &commands.Check, progress)
	}
	return benchmark.Run(ctx, &commands.Run, progress)
}

func main() {
	var commands commandLine
	parser := kong.Parse(&commands, kong.Name("spanfold-bench"))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	report, err := commands.runCommand(ctx, parser.Selected().Name)
	stop()
	parser.FatalIfErrorf(err)
	fmt.Println(report)
}
