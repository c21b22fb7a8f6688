package benchmark

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/security"
	"github.com/spanfold/spanfold/internal/testkit/verify"
	"github.com/spanfold/spanfold/internal/testkit/workload"
	"github.com/spanfold/spanfold/internal/testkit/workload/harness"
	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

const (
	// maxFullCheckSpans is the span count above which a run gets the large check by default.
	maxFullCheckSpans = 3e6
	// Beyond these sizes, the full check takes a seeded subset of the rules and of the traces.
	maxCheckedEvaluations = 2e9 // Spans times rules.
	maxCheckedTraces      = 2000
)

// LargeCheckFlags configures the large check.
type LargeCheckFlags struct {
	CheckSpans       int64         `help:"Large check: number of spans that the reference evaluates (default: a tenth, from 1 to 30 million)."`
	CheckErrorTraces uint16        `default:"300" help:"Large check: number of error traces to fetch."`
	CheckLast        time.Duration `help:"Large check: skip windows that started longer ago than this, as a short retention requires (default: skip none)."`
}

func (flags *LargeCheckFlags) makeLargeOptions(seed uint64) verify.LargeOptions {
	options := verify.LargeOptions{Seed: seed, MaxDecodedSpanCount: flags.CheckSpans, ErrorTraceCount: int(flags.CheckErrorTraces)}
	if flags.CheckLast > 0 {
		options.Since = time.Now().Add(-flags.CheckLast).Unix()
	}
	return options
}

func (options *Options) estimateSpanCount() float64 {
	spanCount := float64(options.Workload.Rate) * options.Workload.Duration.Seconds()
	for _, source := range options.listExtraSources() {
		spanCount += float64(source.Workload.Rate) * source.Workload.Duration.Seconds()
	}
	return spanCount
}

// usesLargeCheck is true with --late-error, because only the large check samples a trace of every source.
func (options *Options) usesLargeCheck() bool {
	if options.Check != "auto" {
		return options.Check == "large"
	}
	return options.estimateSpanCount() > maxFullCheckSpans || options.LateError > 0 || options.CheckLast > 0
}

func (options *Options) selectCheckOptions() verify.Options {
	spanCount := options.estimateSpanCount()
	return verify.Options{
		Seed:          options.Workload.Seed,
		MaxRuleCount:  cmp.Or(options.CheckRules, max(1, int(maxCheckedEvaluations/spanCount))),
		TraceFraction: cmp.Or(options.CheckTraces, min(1, maxCheckedTraces*options.Workload.TraceMeanSpans/spanCount)),
	}
}

func checkRun(ctx context.Context, run *harness.Run, directory string, options *Options) (*verify.Report, error) {
	if options.usesLargeCheck() {
		return rejectViolations(run.CheckLargeResults(ctx, options.makeLargeOptions(options.Workload.Seed)))
	}
	spool, err := os.CreateTemp(directory, "requests-")
	if err != nil {
		return nil, fmt.Errorf("create request spool: %w", err)
	}
	checkOptions := options.selectCheckOptions()
	checkOptions.Spool = spool
	report, err := run.CheckResults(ctx, checkOptions)
	return rejectViolations(report, errors.Join(err, spool.Close()))
}

func rejectViolations(report *verify.Report, err error) (*verify.Report, error) {
	if err != nil {
		return nil, fmt.Errorf("check results: %w", err)
	}
	return report, report.Err()
}

// CheckOptions is the command line that checks a running cluster.
type CheckOptions struct {
	API        string   `required:"" name:"api" placeholder:"URL" help:"URL of a query node."`
	Ledgers    []string `arg:"" type:"existingfile" help:"The files of \"spanfold generate --ledger\", for all traffic that the cluster has received."`
	SealedOnly bool     `help:"Check the windows that have sealed so far, at once. The generators may still run."`
	Since      int64    `placeholder:"UNIX_SECONDS" help:"Check only the windows from this time on. With --until, several machines share one check."`
	Until      int64    `placeholder:"UNIX_SECONDS" help:"Check only the windows before this time, at once. They must have sealed. Both times are multiples of the rules' longest interval."`

	Security        security.ClientConfig `embed:""`
	LargeCheckFlags `embed:""`
}

// CheckCluster waits until the ledgers' traffic is sealed, and runs the large check. A violation is an error.
func CheckCluster(ctx context.Context, options *CheckOptions, progress *log.Logger) (*verify.Report, error) {
	var ledgers []*load.Ledger
	for _, path := range options.Ledgers {
		ledger, err := load.ReadLedger(path)
		if err != nil {
			return nil, err
		}
		ledgers = append(ledgers, ledger)
	}
	sources, err := harness.CombineLedgers(ledgers, options.SealedOnly)
	if err != nil {
		return nil, err
	}
	var fleets []*workload.Fleet
	for _, source := range sources {
		fleets = append(fleets, source.Fleet)
	}
	credentials, err := options.Security.LoadCredentials()
	if err != nil {
		return nil, err
	}
	client := api.NewClientWithCredentials(options.API, credentials)
	status, err := client.GetStatus(ctx)
	if err != nil {
		return nil, fmt.Errorf("get cluster status: %w", err)
	}
	timing := harness.Options{
		Window: time.Duration(status.WindowSeconds) * time.Second, Lateness: time.Duration(status.LatenessSeconds) * time.Second, Progress: progress,
	}
	intervalSeconds := int64(ledgers[0].Config.ComputeLongInterval(timing.Window) / time.Second)
	if options.Since%intervalSeconds != 0 || options.Until%intervalSeconds != 0 {
		return nil, fmt.Errorf("--since=%d and --until=%d must be multiples of the rules' longest interval of %d s", options.Since, options.Until, intervalSeconds)
	}
	largeOptions := options.makeLargeOptions(ledgers[0].Config.Seed)
	largeOptions.Since = max(largeOptions.Since, options.Since)
	if options.Until != 0 {
		if largeOptions.Until = options.Until; status.SealedBefore < options.Until {
			return nil, fmt.Errorf("sealed_before is %d, expected at least --until=%d", status.SealedBefore, options.Until)
		}
	} else if options.SealedOnly {
		if largeOptions.Until = status.SealedBefore - status.SealedBefore%intervalSeconds; largeOptions.Until <= fleets[0].Start().Unix() {
			return nil, fmt.Errorf("sealed_before is %d, expected a sealed window of every rule after the start of the traffic", status.SealedBefore)
		}
	} else if err := timing.WaitUntilSealed(ctx, client, fleets); err != nil {
		return nil, err
	}
	progress.Print("Checking the results")
	return rejectViolations(verify.CheckLarge(ctx, sources, client, largeOptions))
}
