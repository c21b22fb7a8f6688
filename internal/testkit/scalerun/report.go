package scalerun

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

// The nodes' counters that the report uses.
const (
	counterPeerBytes   = "spanfold_peer_bytes_total"
	counterStepSeconds = "spanfold_step_seconds_total"
)

var (
	reportedCounters = []string{counterPeerBytes, counterStepSeconds}
	clusterRoles     = []string{"collector", "worker", "meta"}
)

const (
	maxListedNodes = 3
	// minListedShare omits the small parts of a sum.
	minListedShare = 0.01
)

// ReportOptions is the command line that prints where a run's time went.
type ReportOptions struct {
	Start   int64    `required:"" placeholder:"UNIX_SECONDS" help:"The start of the traffic."`
	Periods []string `name:"period" required:"" sep:"none" placeholder:"NAME=FROM-TO" help:"A column of the table, with offsets from the start, such as 'no fault=10m-12m'."`
	Files   []string `arg:"" type:"existingfile" help:"The CSV files of a run."`
}

// period holds the rows of one time range.
type period struct {
	name string
	// intervalCount is the number of times at which each periodic series has a row.
	intervalCount float64
	rows          map[string]map[string][]row // By metric and series.
}

func selectPeriod(description string, start int64, rows []row) (*period, error) {
	name, offsets, _ := strings.Cut(description, "=")
	fromText, toText, _ := strings.Cut(offsets, "-")
	from, fromErr := time.ParseDuration(fromText)
	to, toErr := time.ParseDuration(toText)
	if fromErr != nil || toErr != nil || to-from < load.SeriesInterval {
		return nil, fmt.Errorf("--period is %q, expected NAME=FROM-TO with at least %v between them", description, load.SeriesInterval)
	}
	selected := &period{name: name, intervalCount: float64((to - from) / load.SeriesInterval), rows: map[string]map[string][]row{}}
	for _, current := range rows {
		if offset := time.Duration(current.unixSeconds-start) * time.Second; from < offset && offset <= to {
			if selected.rows[current.metric] == nil {
				selected.rows[current.metric] = map[string][]row{}
			}
			selected.rows[current.metric][current.series] = append(selected.rows[current.metric][current.series], current)
		}
	}
	return selected, nil
}

// computeMean returns the mean over time of a series' sum over the machines.
func (selected *period) computeMean(metric, series string) (mean float64) {
	for _, current := range selected.rows[metric][series] {
		mean += current.value / selected.intervalCount
	}
	return mean
}

// selectQuantile sorts values. It returns 0 if there is none.
func selectQuantile(values []float64, share float64) float64 {
	if slices.Sort(values); len(values) == 0 {
		return 0
	}
	return values[min(int(share*float64(len(values))), len(values)-1)]
}

func (selected *period) findQuantile(metric, series string, share float64) float64 {
	var values []float64
	for _, current := range selected.rows[metric][series] {
		values = append(values, current.value)
	}
	return selectQuantile(values, share)
}

// findWorstMedian returns the maximum over time of the machines' median. It ignores one generator that falls behind.
func (selected *period) findWorstMedian(metric, series string) (worst float64) {
	valuesByTime := map[int64][]float64{}
	for _, current := range selected.rows[metric][series] {
		valuesByTime[current.unixSeconds] = append(valuesByTime[current.unixSeconds], current.value)
	}
	for _, values := range valuesByTime {
		worst = max(worst, selectQuantile(values, 0.5))
	}
	return worst
}

// listMeans returns the means of the series that start with prefix, by the rest of their names.
func (selected *period) listMeans(metric, prefix string) map[string]float64 {
	means := map[string]float64{}
	for series := range selected.rows[metric] {
		if rest, hasPrefix := strings.CutPrefix(series, prefix); hasPrefix {
			means[rest] = selected.computeMean(metric, series)
		}
	}
	return means
}

func sumValues(values map[string]float64) (total float64) {
	for _, value := range values {
		total += value
	}
	return total
}

// sortLargest returns the keys of at least minListedShare of the sum, the largest first.
func sortLargest(values map[string]float64) []string {
	keys, total := slices.Sorted(maps.Keys(values)), sumValues(values)
	slices.SortStableFunc(keys, func(left, right string) int { return cmp.Compare(values[right], values[left]) })
	return slices.DeleteFunc(keys, func(key string) bool { return values[key] < minListedShare*total })
}

func formatParts(values map[string]float64, format string, unit float64) string {
	var parts []string
	for _, key := range sortLargest(values) {
		parts = append(parts, key+" "+fmt.Sprintf(format, values[key]/unit))
	}
	return strings.Join(parts, ", ")
}

func formatShares(values map[string]float64) string {
	return formatParts(values, "%.0f%%", sumValues(values)/100)
}

type reportCell struct{ label, text string }

// listCells returns the period's column.
func (selected *period) listCells() (cells []reportCell) {
	addCell := func(label, format string, values ...any) {
		cells = append(cells, reportCell{label, fmt.Sprintf(format, values...)})
	}
	spansPerSecond := selected.computeMean(load.MetricSpanRate, "acknowledged")
	addCell("Acknowledged spans/s", "%.0f", spansPerSecond)
	addCell("Failed attempts/s", "%.0f", selected.computeMean(load.MetricAttemptRate, "failed"))
	addCell("Acknowledgment of first attempts, s: p50; p99; worst 10 s of the median and the worst generator", "%.2f; %.2f; %.2f, %.2f",
		selected.findQuantile(load.MetricAckSeconds, "p50", 0.5),
		selected.findQuantile(load.MetricAckSeconds, "first p99", 0.5),
		selected.findWorstMedian(load.MetricAckSeconds, "first p99"), selected.findQuantile(load.MetricAckSeconds, "first p99", 1))
	addCell("The p99 of 90% of the collectors' machines, s: median; worst 10 s", "%.2f; %.2f",
		selected.findQuantile(load.MetricHostAckSeconds, "", 0.5), selected.findWorstMedian(load.MetricHostAckSeconds, ""))
	addCell("Settled, s: median; worst", "%.1f; %.1f",
		selected.findQuantile(metricSettling, settlingSeries, 0.5), selected.findQuantile(metricSettling, settlingSeries, 1))
	addCell("Longest gap in evaluation beyond the flush interval, s", "%.1f", selected.findQuantile(metricPause, "", 1))
	for _, step := range flushSteps {
		findMedian := func(quantile string) float64 {
			return selected.findQuantile(metricFlushSeconds, step+" "+quantile, 0.5)
		}
		addCell("Cut until "+step+", s: half / 90% / all; worst", "%.1f / %.1f / %.1f; %.1f",
			findMedian("half"), findMedian("90%"), findMedian("all"), selected.findQuantile(metricFlushSeconds, step+" all", 1))
	}
	addCell("Last in merge: flushes, and the host's share of that machine", "%s", selected.describeLastNodes("merge"))
	for _, step := range slices.Concat(flushSteps, []string{"combine"}) {
		seconds := selected.listStepSeconds(step)
		totalSeconds := sumValues(seconds)
		delete(seconds, "input")
		addCell("Time of "+step+": active; of that", "%.0f%%; %s", 100*sumValues(seconds)/totalSeconds, formatShares(seconds))
	}
	cores := map[string]float64{}
	for _, role := range clusterRoles {
		cores[role] = selected.computeMean(metricCores, role)
		machineCores := selected.listMeans(metricMachineCores, role+" ")
		machineCores["spanfold"], machineCores["other"] = cores[role], machineCores["busy"]-cores[role]
		delete(machineCores, "busy")
		addCell("Cores of "+role+" machines", "%s", formatShares(machineCores))
		addCell("Of "+role+" machines: GiB, largest process; sent MB/s; sockets", "%.1f, %.2f; %.0f; %.0f",
			selected.computeMean(metricPrivateBytes, role)/(1<<30), selected.findQuantile(metricMaxPrivateBytes, role, 1)/(1<<30),
			selected.computeMean(metricSentBytes, role)/1e6, selected.computeMean(metricSockets, role))
	}
	crossingBytes, localBytes := selected.listMeans(counterPeerBytes, "true "), selected.listMeans(counterPeerBytes, "false ")
	addCell("CPU µs per span", "%.1f: %s", sumValues(cores)/spansPerSecond*1e6, formatParts(cores, "%.1f", spansPerSecond/1e6))
	addCell("Bytes per span within zones; between zones", "%.0f; %.0f: %s", sumValues(localBytes)/spansPerSecond,
		sumValues(crossingBytes)/spansPerSecond, formatParts(crossingBytes, "%.0f", spansPerSecond))
	addCell("Alert queries/s answered, failed; ms: p50, p99, worst p99", "%s", selected.describeAlerts())
	return cells
}

// listStepSeconds returns a step's seconds per second by activity.
func (selected *period) listStepSeconds(step string) map[string]float64 {
	seconds := map[string]float64{}
	for series := range selected.rows[counterStepSeconds] {
		if activity, hasStep := strings.CutSuffix(series, " "+step); hasStep {
			seconds[activity] = selected.computeMean(counterStepSeconds, series)
		}
	}
	return seconds
}

func (selected *period) describeLastNodes(step string) string {
	var parts []string
	rates := selected.listMeans(metricFlushLast, step+" ")
	for _, node := range sortLargest(rates) {
		parts = append(parts, fmt.Sprintf("%s %.0f, %.0f%%", node, rates[node]*selected.intervalCount, 100*selected.computeMean(metricStealShare, node)))
	}
	return strings.Join(parts[:min(len(parts), maxListedNodes)], "; ")
}

func (selected *period) describeAlerts() string {
	names := map[string]bool{}
	for series := range selected.rows[metricAlertRate] {
		names[series[:max(strings.LastIndex(series, " "), 0)]] = true
	}
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(names)) {
		findMilliseconds := func(quantile string, share float64) float64 {
			return 1e3 * selected.findQuantile(metricAlertSeconds, name+" "+quantile, share)
		}
		parts = append(parts, fmt.Sprintf("%s: %.0f, %.1f; %.0f, %.0f, %.0f", name,
			selected.computeMean(metricAlertRate, name+" answered"), selected.computeMean(metricAlertRate, name+" failed"),
			findMilliseconds("p50", 0.5), findMilliseconds("p99", 0.5), findMilliseconds("p99", 1)))
	}
	return strings.Join(parts, ". ")
}

// BuildReport returns a Markdown table with one column per period, and the list of the cluster's events.
func BuildReport(options *ReportOptions) (fmt.Stringer, error) {
	rows, err := readRows(options.Files)
	if err != nil {
		return nil, err
	}
	lines := []string{"| |", "|---|"}
	for _, description := range options.Periods {
		selected, err := selectPeriod(description, options.Start, rows)
		if err != nil {
			return nil, err
		}
		lines[0], lines[1] = lines[0]+" "+selected.name+" |", lines[1]+"---|"
		for index, cell := range selected.listCells() {
			if len(lines) == index+2 {
				lines = append(lines, "| "+cell.label+" |")
			}
			lines[index+2] += " " + cell.text + " |"
		}
	}
	var report strings.Builder
	report.WriteString(strings.Join(lines, "\n") + "\n")
	for _, event := range rows {
		if event.metric == metricEvents {
			fmt.Fprintf(&report, "\n- %v: %s", time.Duration(event.unixSeconds-options.Start)*time.Second, event.series)
		}
	}
	return &report, nil
}
