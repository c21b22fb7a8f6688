package scalerun

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"time"

	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

// The metrics of the CSV files, apart from those of load.LatencyLog and the nodes' own counters.
const (
	metricCores           = "cores"             // By role.
	metricPrivateBytes    = "private_bytes"     // By role.
	metricMaxPrivateBytes = "max_private_bytes" // By role.
	metricMachineCores    = "machine_cores"     // By the machine's role and the state of its cores.
	metricStealShare      = "steal_share"       // By the machine's first process.
	metricSentBytes       = "sent_bytes"        // Per second, by the machine's role.
	metricSockets         = "sockets"           // By the machine's role.
	metricFlushSeconds    = "flush_seconds"     // By step and quantile, at the time of the cut.
	metricFlushLast       = "flush_last"        // By step and the node that finished it last.
	metricSettling        = "settling_seconds"
	metricPause           = "evaluation_pause_seconds"
	metricEvents          = "events"
	metricAlertSeconds    = "alert_seconds"
	metricAlertRate       = "alerts_per_second"
)

const settlingSeries = "oldest unsettled window"

type seriesKey struct{ metric, series string }

// row is one line that load.WriteSeriesRow has written.
type row struct {
	seriesKey
	unixSeconds int64
	value       float64
}

// readRows omits an unterminated last line, because a file may be copied while it grows.
func readRows(paths []string) (rows []row, err error) {
	for _, path := range paths {
		contents, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		reader := csv.NewReader(bytes.NewReader(contents[:bytes.LastIndexByte(contents, '\n')+1]))
		reader.FieldsPerRecord = 4
		records, err := reader.ReadAll()
		for _, fields := range records {
			unixSeconds, timeErr := strconv.ParseInt(fields[0], 10, 64)
			value, valueErr := strconv.ParseFloat(fields[3], 64)
			err = errors.Join(err, timeErr, valueErr)
			rows = append(rows, row{seriesKey{fields[1], fields[2]}, unixSeconds, value})
		}
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
	}
	return rows, nil
}

// writeIntervals writes the result of measureInterval after each load.SeriesInterval, until ctx ends.
func writeIntervals(
	ctx context.Context, output io.Writer, measureInterval func(elapsedSeconds float64) (map[seriesKey]float64, error),
) error {
	for start := time.Now(); ; {
		end := time.Now().Truncate(load.SeriesInterval).Add(load.SeriesInterval)
		if load.SleepUntil(ctx, end) != nil {
			return nil
		}
		now := time.Now()
		values, err := measureInterval(now.Sub(start).Seconds())
		for key, value := range values {
			if value != 0 {
				err = errors.Join(err, load.WriteSeriesRow(output, end, key.metric, key.series, value))
			}
		}
		if start = now; err != nil {
			return err
		}
	}
}
