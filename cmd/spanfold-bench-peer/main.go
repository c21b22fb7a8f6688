// Command spanfold-bench-peer measures the OpenTelemetry Collector on the workload of spanfold-bench.
// It exits with 0 only if the rate was sustained and all counts are right.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/spanfold/spanfold/internal/testkit/benchmark/peer"
)

func main() {
	var options peer.Options
	parser := kong.Parse(&options, kong.Name("spanfold-bench-peer"),
		kong.Description("Measure spans per CPU-second of a tuned OpenTelemetry Collector, and check its counts."))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	report, err := peer.Run(ctx, &options, log.New(os.Stderr, "", log.Ltime))
	stop()
	parser.FatalIfErrorf(err)
	fmt.Println(report)
	if report.CheckSustained() != nil {
		os.Exit(1)
	}
}
