package state

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/base/failpoint"
)

const (
	// DefaultHold is the default of Settings.Hold, its minimum in a release build, and its value up to release 0.2.0.
	DefaultHold = 30 * time.Second
	// MaxHold is the maximum of Settings.Hold.
	MaxHold = 10 * time.Minute
	// Tick is the minimum time between two cuts.
	Tick = time.Second
	// SettleDelaySeconds is how long after a window's end acknowledged spans count toward settling it.
	SettleDelaySeconds = 10

	// MaxPartitionCount is the maximum of Settings.PartitionCount.
	MaxPartitionCount = 256
	// minTestHold lets decide commit three times per hold.
	minTestHold = 3 * Tick
	// maxFlushesPerHold bounds the size of a snapshot, which has one cut record per flush interval of the hold.
	maxFlushesPerHold = 60
)

// Settings are those of a cluster. SettingsRecord and Environment.Settings keep the values at its creation. A snapshot
// with the coordinator's record has the current MutableSettings, and the PartitionCount of the current Layout.
type Settings struct {
	Window         time.Duration `default:"60s" help:"Length of a window." json:"window"`
	Lateness       time.Duration `default:"10m" help:"How long after its end a window accepts spans." json:"lateness"`
	Hold           time.Duration `default:"30s" help:"How long after a trace's first span an error still keeps the whole trace: 30s to 10m, and at most 60 flush intervals. Traces are stored and windows seal after it, and --max-backlog-bytes must cover it." json:"hold"`
	MaxClockSkew   time.Duration `default:"10m" help:"How far ahead of the cluster's clock a span may end." json:"max_clock_skew"`
	FlushInterval  time.Duration `default:"10s" help:"Time between two flushes of a collector's residuals." json:"flush_interval"`
	TraceMemory    time.Duration `default:"15m" help:"How long the span count of an idle trace that is not kept is remembered." json:"trace_memory"`
	SampleRatio    float64       `default:"0.03" help:"Share of healthy traces that is stored." json:"sample_ratio"`
	PartitionCount int           `default:"6" help:"Number of partitions that the workers share. Use one per 85,000 spans/s, and at least one per worker. spanfold settings set multiplies it." json:"partitions" name:"partitions"`

	change *SettingsChange // Nil until the first one.
}

// UnmarshalJSON gives DefaultHold to the records and backups of releases up to 0.2.0, which lack that member.
func (settings *Settings) UnmarshalJSON(encoded []byte) error {
	type plainSettings Settings // It has no methods, so json.Unmarshal does not recurse.
	settings.Hold = DefaultHold
	return json.Unmarshal(encoded, (*plainSettings)(settings))
}

// Validate reports every setting that is out of range.
func (settings Settings) Validate() error {
	var failures []error
	checkDuration := func(name string, value, minimum, maximum time.Duration) {
		if value < minimum || value > maximum || value%time.Second != 0 {
			failures = append(failures, fmt.Errorf("--%s=%s: expected whole seconds from %s to %s", name, value, minimum, maximum))
		}
	}
	checkDuration("window", settings.Window, time.Second, time.Hour)
	// Cursors hold counters for each open window, which limits their number.
	maxOpenDuration := 1440 * max(settings.Window, time.Second)
	checkDuration("lateness", settings.Lateness, 0, maxOpenDuration)
	checkDuration("max-clock-skew", settings.MaxClockSkew, 0, maxOpenDuration)
	checkDuration("flush-interval", settings.FlushInterval, time.Second, time.Minute)
	minHold := DefaultHold
	if failpoint.IsTestBuild {
		minHold = minTestHold
	}
	checkDuration("hold", settings.Hold, minHold, MaxHold)
	if settings.Hold > maxFlushesPerHold*max(settings.FlushInterval, time.Second) {
		failures = append(failures, fmt.Errorf("--hold=%s: expected at most %d times --flush-interval=%s",
			settings.Hold, maxFlushesPerHold, settings.FlushInterval))
	}
	checkDuration("trace-memory", settings.TraceMemory, time.Second, 24*time.Hour)
	if isRatio := settings.SampleRatio >= 0 && settings.SampleRatio <= 1; !isRatio {
		failures = append(failures, fmt.Errorf("--sample-ratio=%v: expected a number from 0 to 1", settings.SampleRatio))
	}
	if settings.PartitionCount < 1 || settings.PartitionCount > MaxPartitionCount {
		failures = append(failures, fmt.Errorf("--partitions=%d: expected 1 to %d", settings.PartitionCount, MaxPartitionCount))
	}
	return errors.Join(failures...)
}

// ListFlags returns the value of each of FormatFlags, by its name without dashes.
func (settings Settings) ListFlags() map[string]string {
	values := map[string]string{}
	for flag := range strings.FieldsSeq(settings.FormatFlags()) {
		name, value, _ := strings.Cut(strings.TrimPrefix(flag, "--"), "=")
		values[name] = value
	}
	return values
}

// FormatFlags returns the command-line flags that select these settings.
func (settings Settings) FormatFlags() string {
	return fmt.Sprintf("--window=%s --lateness=%s --hold=%s --max-clock-skew=%s --flush-interval=%s "+
		"--trace-memory=%s --sample-ratio=%v --partitions=%d",
		settings.Window, settings.Lateness, settings.Hold, settings.MaxClockSkew, settings.FlushInterval,
		settings.TraceMemory, settings.SampleRatio, settings.PartitionCount)
}

// ToSeconds returns duration in whole seconds.
func ToSeconds(duration time.Duration) int64 { return int64(duration / time.Second) }

// WindowSeconds returns the window length in seconds.
func (settings Settings) WindowSeconds() int64 { return ToSeconds(settings.Window) }

// AlignToWindow returns the start of the window that holds the non-negative Unix time seconds.
func (settings Settings) AlignToWindow(seconds int64) int64 {
	return seconds - seconds%settings.WindowSeconds()
}
