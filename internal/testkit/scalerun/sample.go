package scalerun

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"

	"github.com/spanfold/spanfold/internal/security"
)

const scrapeTimeout = 2 * time.Second

// SampleOptions is the command line that samples one machine of a cluster.
type SampleOptions struct {
	PIDDirectory string   `name:"pid-dir" required:"" type:"existingdir" help:"Directory with a file ROLE-INDEX.pid per process."`
	Interfaces   string   `default:"e*" help:"Glob pattern of the network interfaces to count."`
	Monitors     []string `name:"monitor" placeholder:"URL" help:"The --monitor-listen address of a node on this machine, whose counters are sampled too."`

	Security security.ClientConfig `embed:""`
}

// counterKey identifies one cumulative counter of a process or of the machine.
type counterKey struct {
	source string
	seriesKey
}

type machineSampler struct {
	options *SampleOptions
	client  *http.Client
	// counters holds the latest reading of each counter.
	counters map[counterKey]float64
	// values and elapsedSeconds are those of the current interval.
	values         map[seriesKey]float64
	elapsedSeconds float64
}

// SampleMachine writes CSV rows to output after each load.SeriesInterval, until ctx ends.
func SampleMachine(ctx context.Context, options *SampleOptions, output io.Writer) error {
	credentials, err := options.Security.LoadCredentials()
	if err != nil {
		return err
	}
	sampler := machineSampler{options: options, client: credentials.NewHTTPClient(), counters: map[counterKey]float64{}}
	sampler.client.Timeout = scrapeTimeout
	return writeIntervals(ctx, output, func(elapsedSeconds float64) (map[seriesKey]float64, error) {
		sampler.values, sampler.elapsedSeconds = map[seriesKey]float64{}, elapsedSeconds
		firstProcess, err := sampler.sampleProcesses()
		if firstProcess != "" {
			err = errors.Join(err, sampler.sampleHardware(firstProcess))
		}
		for _, url := range options.Monitors {
			_ = sampler.sampleCounters(url) // The node may be down.
		}
		return sampler.values, err
	})
}

// addRate adds a counter's rate to its series, except after its first reading or a restart.
func (sampler *machineSampler) addRate(source string, key seriesKey, total float64) {
	if previous, isKnown := sampler.counters[counterKey{source, key}]; isKnown && total >= previous {
		sampler.values[key] += (total - previous) / sampler.elapsedSeconds
	}
	sampler.counters[counterKey{source, key}] = total
}

func parseRole(processName string) string {
	role, _, _ := strings.Cut(processName, "-")
	return role
}

// sampleProcesses returns the name of the first process, whose role the whole machine is taken to have.
func (sampler *machineSampler) sampleProcesses() (firstProcess string, err error) {
	paths, err := filepath.Glob(filepath.Join(sampler.options.PIDDirectory, "*-*.pid"))
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".pid")
		firstProcess = cmp.Or(firstProcess, name)
		text, readErr := os.ReadFile(path)
		pid, parseErr := strconv.Atoi(strings.TrimSpace(string(text)))
		process, processErr := procfs.NewProc(pid)
		statistics, statisticsErr := process.Stat()
		status, statusErr := process.NewStatus()
		if errors.Join(readErr, parseErr, processErr, statisticsErr, statusErr) != nil {
			continue // The process has exited.
		}
		role, privateBytes := parseRole(name), float64(status.RssAnon)
		sampler.addRate(name, seriesKey{metricCores, role}, statistics.CPUTime())
		sampler.values[seriesKey{metricPrivateBytes, role}] += privateBytes
		largest := seriesKey{metricMaxPrivateBytes, role}
		sampler.values[largest] = max(sampler.values[largest], privateBytes)
	}
	return firstProcess, err
}

func (sampler *machineSampler) sampleHardware(firstProcess string) error {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	statistics, statisticsErr := files.Stat()
	devices, devicesErr := files.NetDev()
	sockets, socketsErr := files.NetSockstat()
	if err := errors.Join(statisticsErr, devicesErr, socketsErr); err != nil {
		return err
	}
	role, cpu := parseRole(firstProcess), statistics.CPUTotal
	for coreState, seconds := range map[string]float64{
		"busy": cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ, "iowait": cpu.Iowait, "steal": cpu.Steal, "idle": cpu.Idle,
	} {
		sampler.addRate("", seriesKey{metricMachineCores, role + " " + coreState}, seconds)
	}
	sampler.addRate("", seriesKey{metricStealShare, firstProcess}, cpu.Steal/float64(len(statistics.CPU)))
	for name, device := range devices {
		isMatch, err := filepath.Match(sampler.options.Interfaces, name)
		if err != nil {
			return fmt.Errorf("--interfaces is %q: %w", sampler.options.Interfaces, err)
		}
		if isMatch {
			sampler.addRate(name, seriesKey{metricSentBytes, role}, float64(device.TxBytes))
		}
	}
	for _, protocol := range sockets.Protocols {
		if protocol.Protocol == "TCP" {
			sampler.values[seriesKey{metricSockets, role}] = float64(protocol.InUse)
		}
	}
	return nil
}

// sampleCounters adds the rates of a node's reportedCounters. A series is the label values, separated by spaces.
func (sampler *machineSampler) sampleCounters(url string) error {
	response, err := sampler.client.Get(url + "/metrics")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	for _, name := range reportedCounters {
		for _, metric := range families[name].GetMetric() {
			var labelValues []string
			for _, label := range metric.GetLabel() {
				labelValues = append(labelValues, label.GetValue())
			}
			sampler.addRate(url, seriesKey{name, strings.Join(labelValues, " ")}, metric.GetCounter().GetValue())
		}
	}
	return err
}
