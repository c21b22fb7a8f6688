package benchmark

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/verify"
	"github.com/spanfold/spanfold/internal/workload/load"
)

// Usage is the resource use of a set of nodes since they started.
type Usage struct {
	NodeCount       int
	CPUTime         time.Duration // User plus system.
	PeakMemoryBytes int64         // Sum of the nodes' peak resident set sizes.
}

func (usage Usage) add(other Usage) Usage {
	return Usage{usage.NodeCount + other.NodeCount, usage.CPUTime + other.CPUTime, usage.PeakMemoryBytes + other.PeakMemoryBytes}
}

// Report is the outcome of a run whose results are right.
type Report struct {
	Traffic load.Summary
	Check   *verify.Report
	// The keys of these maps are the nodes' roles, joined by commas.
	UsageAtStart, UsageAfterTraffic, UsageAtSeal map[string]Usage
	Elapsed                                      time.Duration // From the first span until the last window sealed.
	StoredByteCount                              int64         // When the last window sealed. All copies, without etcd and logs.
}

// String returns several lines, the last of which is the headline number.
func (report *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%v\nCheck: %v\n\n", report.Traffic, report.Check)
	fmt.Fprintf(&text, "%-20s %6s %8s %16s %12s %13s\n", "roles", "nodes", "CPU s", "after traffic, s", "CPU µs/span", "peak RSS MiB")
	spanCount := float64(report.Check.AcknowledgedSpanCount)
	writeRow := func(roles string, usage Usage, afterTraffic time.Duration) {
		fmt.Fprintf(&text, "%-20s %6d %8.2f %16.2f %12.2f %13d\n", roles, usage.NodeCount, usage.CPUTime.Seconds(),
			afterTraffic.Seconds(), float64(usage.CPUTime.Microseconds())/spanCount, usage.PeakMemoryBytes>>20)
	}
	var total Usage
	var totalAfterTraffic time.Duration
	for _, roles := range slices.Sorted(maps.Keys(report.UsageAtSeal)) {
		usage := report.UsageAtSeal[roles]
		afterTraffic := usage.CPUTime - report.UsageAfterTraffic[roles].CPUTime
		usage.CPUTime -= report.UsageAtStart[roles].CPUTime
		writeRow(roles, usage, afterTraffic)
		total, totalAfterTraffic = total.add(usage), totalAfterTraffic+afterTraffic
	}
	writeRow("all", total, totalAfterTraffic)

	fmt.Fprintf(&text, "\nFirst span to last seal: %v\n", report.Elapsed.Round(time.Second))
	fmt.Fprintf(&text, "Spans stored raw: %.1f%%\n", 100*float64(report.Check.RawSpanCount)/spanCount)
	fmt.Fprintf(&text, "Bytes stored per byte received: %.4f (%d on disk, all copies; %d of uncompressed protobuf)\n",
		float64(report.StoredByteCount)/float64(report.Traffic.AcknowledgedByteCount), report.StoredByteCount, report.Traffic.AcknowledgedByteCount)
	fmt.Fprintf(&text, "%.0f spans per CPU-second", spanCount/total.CPUTime.Seconds())
	return text.String()
}
