package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"reflect"
	"time"

	"github.com/alecthomas/kong"

	"github.com/spanfold/spanfold/internal/api"
)

const (
	settingsPollInterval = 250 * time.Millisecond
	// settingsTimeout exceeds the longest flush interval plus a failover.
	settingsTimeout = 2 * time.Minute
	// splitTimeout also covers the load of the new partitions.
	splitTimeout = 10 * time.Minute
)

// SettingsCommand groups the commands for the cluster-wide settings.
type SettingsCommand struct {
	Show SettingsShowCommand `cmd:"" help:"Show the cluster-wide settings."`
	Set  SettingsSetCommand  `cmd:"" help:"Change settings of the running cluster, and return once they are in effect."`
}

// SettingsShowCommand prints the settings.
type SettingsShowCommand struct {
	APIFlags
}

// Run prints the settings in effect, and any pending change.
func (command *SettingsShowCommand) Run(ctx context.Context) error {
	settings, err := command.newClient().GetSettings(ctx)
	if err != nil {
		return err
	}
	return command.writeDocument(settings, func(output *printer) { printSettings(output, settings) })
}

func formatMutableSettings(values api.MutableSettings) string {
	return fmt.Sprintf("sample-ratio=%v lateness=%s hold=%s", values.SampleRatio, formatSeconds(values.LatenessSeconds), formatSeconds(values.HoldSeconds))
}

func printSettings(output *printer, settings api.Settings) {
	table := output.startTable("SETTING", "VALUE")
	table.addRow("sample-ratio", settings.SampleRatio)
	table.addRow("lateness", formatSeconds(settings.LatenessSeconds))
	table.addRow("hold", formatSeconds(settings.HoldSeconds))
	table.addRow("window", formatSeconds(settings.WindowSeconds))
	table.addRow("max-clock-skew", formatSeconds(settings.MaxClockSkewSeconds))
	table.addRow("flush-interval", formatSeconds(settings.FlushIntervalSeconds))
	table.addRow("trace-memory", formatSeconds(settings.TraceMemorySeconds))
	table.addRow("partitions", settings.PartitionCount)
	if settings.MergePartitionCount != settings.PartitionCount && settings.MergePartitionCount != 0 {
		table.addRow("merge-partitions", settings.MergePartitionCount)
	}
	addWorkerSettingRows(table, settings.WorkerSettings)
	table.flushRows()
	if settings.EffectiveFrom != 0 {
		output.printLine("")
		output.printLine("In effect from %s: %s", formatUnixTime(settings.EffectiveFrom), formatMutableSettings(settings.MutableSettings))
	}
	if settings.Pending != nil {
		output.printLine("")
		output.printLine("Pending: %s partitions=%d", formatMutableSettings(*settings.Pending), settings.Pending.PartitionCount)
	}
}

// SettingsSetCommand changes settings. Its flags have the names of a node's, whose environment variables and
// configuration file may hold the initial values. So it takes them from the command line alone.
type SettingsSetCommand struct {
	APIFlags
	SampleRatio *float64       `env:"-" help:"Share of healthy traces that is stored." placeholder:"RATIO" command_line_only:""`
	Lateness    *time.Duration `env:"-" help:"How long after its end a window accepts spans." placeholder:"DURATION" command_line_only:""`
	Hold        *time.Duration `env:"-" help:"How long after a trace's first span an error still keeps the whole trace." placeholder:"DURATION" command_line_only:""`
	Partitions  *int           `env:"-" help:"Splits the partitions. It must be a multiple of their present number, and cannot be undone." placeholder:"COUNT" command_line_only:""`
	WorkerSettingFlags
}

func convertToSeconds(flag string, duration *time.Duration) (*int64, error) {
	if duration == nil {
		return nil, nil
	}
	if *duration%time.Second != 0 {
		return nil, fmt.Errorf("--%s=%s: expected whole seconds", flag, duration)
	}
	return new(int64(*duration / time.Second)), nil
}

func (command *SettingsSetCommand) buildRequest() (request api.SettingsRequest, _ error) {
	var latenessErr, holdErr error
	request.SampleRatio, request.PartitionCount = command.SampleRatio, command.Partitions
	request.LatenessSeconds, latenessErr = convertToSeconds("lateness", command.Lateness)
	request.HoldSeconds, holdErr = convertToSeconds("hold", command.Hold)
	if ratio := command.SampleRatio; ratio != nil && !(*ratio >= 0 && *ratio <= 1) { // JSON has no NaN.
		return request, fmt.Errorf("--sample-ratio=%v: expected a number from 0 to 1", *ratio)
	}
	err := errors.Join(latenessErr, holdErr, command.fillRequest(&request))
	return request, err
}

// Run returns once the coordinator has applied the change.
func (command *SettingsSetCommand) Run(ctx context.Context, parsed *kong.Context) error {
	request, err := command.buildRequest()
	if err != nil {
		return err
	}
	if reflect.ValueOf(request).IsZero() {
		return errors.Join(parsed.PrintUsage(true), errors.New("no setting is given, expected at least one"))
	}
	client := command.newClient()
	settings, err := client.ChangeSettings(ctx, request)
	if err == nil && settings.Pending != nil {
		awaited, timeout := "the next flush", settingsTimeout
		if settings.Pending.PartitionCount != settings.PartitionCount {
			awaited, timeout = "the workers to load the new partitions", splitTimeout
		}
		fmt.Fprintf(os.Stderr, "The change is recorded. Waiting for %s.\n", awaited)
		settings, err = waitForSettings(ctx, client, timeout)
	}
	if count := command.Partitions; err == nil && count != nil && *count != settings.PartitionCount {
		err = fmt.Errorf("--partitions=%d: another request has resulted in %d partitions", *count, settings.PartitionCount)
	}
	if err != nil {
		return err
	}
	return command.writeDocument(settings, func(output *printer) { printSettings(output, settings) })
}

func waitForSettings(ctx context.Context, client *api.Client, timeout time.Duration) (api.Settings, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(settingsPollInterval) {
		settings, err := client.GetSettings(ctx)
		rejection, isAPIError := errors.AsType[*api.Error](err)
		if err == nil && settings.Pending == nil || isAPIError && rejection.StatusCode < http.StatusInternalServerError {
			return settings, err
		}
	}
	return api.Settings{}, fmt.Errorf("the change is recorded, and may still be pending: see `spanfold settings show`: %w", ctx.Err())
}
