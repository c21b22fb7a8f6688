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

	"github.com/spanfold/spanfold/internal/benchmark"
)

func main() {
	var options benchmark.Options
	parser := kong.Parse(&options, kong.Name("spanfold-bench"),
		kong.Description("Measure unique acknowledged spans per CPU-second of a local cluster, and check its results."))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	report, err := benchmark.Run(ctx, &options, log.New(os.Stderr, "", log.Ltime))
	stop()
	parser.FatalIfErrorf(err)
	fmt.Println(report)
}
