package benchmark

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/security"
	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

// SampleOptions is the command line that samples one machine of a cluster.
type SampleOptions struct {
	PIDDirectory string `name:"pid-dir" required:"" type:"existingdir" help:"Directory with a file ROLE-INDEX.pid per process."`
	Interfaces   string `default:"e*" help:"Glob pattern of the network interfaces to count."`
	API          string `name:"api" placeholder:"URL" help:"Also sample the settling delay, from this query node."`

	Security security.ClientConfig `embed:""`
}

type seriesKey struct{ metric, series string }

// machineSampler holds the values of the current interval, and the counters at its start.
type machineSampler struct {
	options         *SampleOptions
	values          map[seriesKey]float64
	cpuSecondsByPID map[int]float64
	network         procfs.NetDevLine
}

// SampleMachine writes CSV rows to output after each load.SeriesInterval, until ctx ends.
func SampleMachine(ctx context.Context, options *SampleOptions, output io.Writer) error {
	credentials, err := options.Security.LoadCredentials()
	if err != nil {
		return err
	}
	client := api.NewClientWithCredentials(options.API, credentials)
	sampler := machineSampler{options: options, values: map[seriesKey]float64{}, cpuSecondsByPID: map[int]float64{}}
	if err := sampler.sampleCounters(1); err != nil {
		return err
	}
	clear(sampler.values)
	var latest api.Status
	start := time.Now()
	return repeatPeriodically(ctx, time.Second, func() error {
		if options.API != "" {
			latest = sampler.sampleStatus(ctx, client, latest)
		}
		now := time.Now()
		end := now.Truncate(load.SeriesInterval)
		if !end.After(start) {
			return nil
		}
		err := sampler.sampleCounters(now.Sub(start).Seconds())
		for key, value := range sampler.values {
			err = errors.Join(err, load.WriteSeriesRow(output, end, key.metric, key.series, value))
		}
		start = now
		clear(sampler.values)
		return err
	})
}

// sampleStatus records the peak time since the end of the oldest unsettled window, which is that window's settling
// delay once it settles. It returns the new status, or previous if the query node does not answer.
func (sampler *machineSampler) sampleStatus(ctx context.Context, client *api.Client, previous api.Status) api.Status {
	delay := time.Since(time.Unix(previous.SettledBefore+previous.WindowSeconds, 0)).Seconds()
	if previous.SettledBefore > 0 {
		key := seriesKey{"settling_seconds", "oldest unsettled window"}
		sampler.values[key] = max(sampler.values[key], delay)
	}
	if delay < 0 {
		return previous
	}
	ctx, cancel := context.WithTimeout(ctx, load.SeriesInterval/2)
	defer cancel()
	if status, err := client.GetStatus(ctx); err == nil {
		return status
	}
	return previous
}

func (sampler *machineSampler) sampleCounters(elapsedSeconds float64) error {
	paths, pathsErr := filepath.Glob(filepath.Join(sampler.options.PIDDirectory, "*-*.pid"))
	for _, path := range paths {
		text, readErr := os.ReadFile(path)
		pid, parseErr := strconv.Atoi(strings.TrimSpace(string(text)))
		var usage nodeUsage
		if errors.Join(readErr, parseErr, usage.sampleProcess(pid)) != nil {
			continue // The process has exited.
		}
		role, _, _ := strings.Cut(filepath.Base(path), "-")
		sampler.values[seriesKey{"cores", role}] +=
			(usage.CPUTime.Seconds() - sampler.cpuSecondsByPID[pid]) / elapsedSeconds
		sampler.values[seriesKey{"rss_bytes", role}] += float64(usage.RSSBytes)
		sampler.values[seriesKey{"private_bytes", role}] += float64(usage.PeakPrivateBytes)
		largest := seriesKey{"max_private_bytes", role}
		sampler.values[largest] = max(sampler.values[largest], float64(usage.PeakPrivateBytes))
		sampler.cpuSecondsByPID[pid] = usage.CPUTime.Seconds()
	}
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	devices, err := self.NetDev()
	maps.DeleteFunc(devices, func(name string, _ procfs.NetDevLine) bool {
		isMatch, matchErr := filepath.Match(sampler.options.Interfaces, name)
		err = cmp.Or(err, matchErr)
		return !isMatch
	})
	current, previous := devices.Total(), sampler.network
	sampler.values[seriesKey{"bytes_per_second", "sent"}] = float64(current.TxBytes-previous.TxBytes) / elapsedSeconds
	sampler.values[seriesKey{"bytes_per_second", "received"}] =
		float64(current.RxBytes-previous.RxBytes) / elapsedSeconds
	sampler.network = current
	return errors.Join(pathsErr, err)
}
