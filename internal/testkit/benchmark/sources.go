package benchmark

import (
	"cmp"
	"time"

	"github.com/spanfold/spanfold/internal/testkit/workload"
	"github.com/spanfold/spanfold/internal/testkit/workload/harness"
)

const (
	lateErrorDelay          = 20 * time.Second
	lateErrorCollectorCount = 8
	lateErrorSpanCount      = 64
)

// ExtraFlags describes a second source of traffic. Its other parameters are those of the main workload.
type ExtraFlags struct {
	Rate            int           `help:"Spans per second from a second source, in addition to --rate (default: no second source)."`
	Offset          time.Duration `help:"Start of the second source, from the start of the traffic."`
	Duration        time.Duration `help:"Length of the second source (default: until the main traffic ends)."`
	ErrorTraceShare *float64      `help:"Share of error traces in the second source (default: --error-trace-share)."`
	Collectors      uint16        `help:"Send the second source to only this many collectors, from collector-0 (default: all)."`
}

func (options *Options) listExtraSources() []harness.Source {
	var sources []harness.Source
	if extra := options.Extra; extra.Rate != 0 {
		config := options.Workload
		config.Seed, config.LargeTraceSpans = config.Seed+1, 0
		config.Rate, config.Duration = extra.Rate, cmp.Or(extra.Duration, config.Duration-extra.Offset)
		config.ErrorTraceShare = *cmp.Or(extra.ErrorTraceShare, &config.ErrorTraceShare)
		sources = append(sources, harness.Source{Name: "extra", Workload: config, Offset: extra.Offset, CollectorCount: int(extra.Collectors)})
	}
	if options.LateError > 0 {
		// One block with one error trace, of which each host sends one span.
		config := workload.NewDefaultConfig()
		config.Seed, config.Services, config.ResourceAttributes = options.Workload.Seed+2, options.Workload.Services, options.Workload.ResourceAttributes
		config.Rate, config.Duration, config.HostRate, config.BatchSpans = lateErrorSpanCount, time.Second, 1, 1
		config.TraceMedianSpans, config.TraceMeanSpans = lateErrorSpanCount, lateErrorSpanCount
		config.ErrorTraceShare, config.ErrorTraceScale, config.ErrorDelay = 1, 1, lateErrorDelay
		sources = append(sources, harness.Source{Name: "late error", Workload: config, Offset: options.LateError, CollectorCount: lateErrorCollectorCount})
	}
	return sources
}
