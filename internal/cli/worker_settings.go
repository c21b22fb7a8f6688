package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/api"
)

// WorkerSettingFlags are the flags of SettingsSetCommand that replace those of all workers.
type WorkerSettingFlags struct {
	ForwardEndpoint        *string          `command_line_only:"" env:"-" help:"OTLP endpoint for stored spans. An empty value ends the export." placeholder:"URL"`
	ForwardHeadersFile     *string          `command_line_only:"" env:"-" help:"File on this machine whose headers the cluster stores for that endpoint. An empty value stores none." placeholder:"FILE"`
	RemoteWriteURL         *string          `command_line_only:"" env:"-" help:"Prometheus remote write URL. An empty value ends the export." placeholder:"URL"`
	RemoteWriteHeadersFile *string          `command_line_only:"" env:"-" help:"File on this machine whose headers the cluster stores for that URL. An empty value stores none." placeholder:"FILE"`
	RemoteWritePartial     *bool            `command_line_only:"" env:"-" help:"Also send each window when it has settled."`
	RemoteWriteCounters    *bool            `command_line_only:"" env:"-" help:"Also send cumulative series."`
	RemoteWriteMaxCounters *int             `command_line_only:"" env:"-" help:"Number of cumulative series that one window of one rule may have." placeholder:"COUNT"`
	RemoteWriteMaxAge      *time.Duration   `command_line_only:"" env:"-" help:"Age above which an unsent window is skipped, or 0." placeholder:"DURATION"`
	ExternalLabel          []string         `command_line_only:"" env:"-" help:"Label to add to every series. Repeat it for several. They replace all earlier ones." placeholder:"NAME=VALUE" sep:"none"`
	RawBudget              *int64           `command_line_only:"" env:"-" help:"Spans per minute that the rules of one team may keep raw. 0 is unlimited." placeholder:"SPANS"`
	TeamRawBudget          map[string]int64 `command_line_only:"" env:"-" help:"Replaces --raw-budget for one team. Other teams keep theirs." placeholder:"TEAM=SPANS"`
	SuspendOverBudget      *bool            `command_line_only:"" env:"-" help:"Suspend the rules that keep the most spans raw, until their team is within its raw budget."`
	Reset                  []string         `command_line_only:"" env:"-" help:"Return to the workers' own flags for: forward, remote-write or raw-budgets." placeholder:"GROUP"`
}

func readHeadersFile(path *string) (*string, error) {
	if path == nil || *path == "" {
		return path, nil
	}
	content, err := os.ReadFile(*path)
	if err == nil && len(content) == 0 {
		err = fmt.Errorf("%s is empty, expected at least one \"Name: value\" line", *path)
	}
	return new(string(content)), err
}

func (flags *WorkerSettingFlags) fillRequest(request *api.SettingsRequest) error {
	request.ExportSettings = api.ExportSettings{
		ForwardEndpoint: flags.ForwardEndpoint, RemoteWriteURL: flags.RemoteWriteURL, RemoteWritePartial: flags.RemoteWritePartial,
		RemoteWriteCounters: flags.RemoteWriteCounters, RemoteWriteMaxCounters: flags.RemoteWriteMaxCounters,
	}
	if len(flags.ExternalLabel) > 0 {
		request.ExternalLabels = &flags.ExternalLabel
	}
	request.RawBudget, request.SuspendOverBudget = flags.RawBudget, flags.SuspendOverBudget
	if len(flags.TeamRawBudget) > 0 {
		request.TeamRawBudgets = flags.TeamRawBudget
	}
	request.Reset = append(request.Reset, flags.Reset...)
	var forwardErr, writeErr, ageErr error
	request.ForwardHeaders, forwardErr = readHeadersFile(flags.ForwardHeadersFile)
	request.RemoteWriteHeaders, writeErr = readHeadersFile(flags.RemoteWriteHeadersFile)
	request.RemoteWriteMaxAgeSeconds, ageErr = convertToSeconds("remote-write-max-age", flags.RemoteWriteMaxAge)
	return errors.Join(forwardErr, writeErr, ageErr)
}

func addOptionalRow[Value any](table *textTable, name string, value *Value) {
	if value != nil {
		table.addRow(name, *value)
	}
}

// addWorkerSettingRows omits the settings for which each worker uses its flag.
func addWorkerSettingRows(table *textTable, settings api.WorkerSettings) {
	addOptionalRow(table, "forward-endpoint", settings.ForwardEndpoint)
	addOptionalRow(table, "forward-headers", settings.ForwardHeaders)
	addOptionalRow(table, "remote-write-url", settings.RemoteWriteURL)
	addOptionalRow(table, "remote-write-headers", settings.RemoteWriteHeaders)
	addOptionalRow(table, "remote-write-partial", settings.RemoteWritePartial)
	addOptionalRow(table, "remote-write-counters", settings.RemoteWriteCounters)
	addOptionalRow(table, "remote-write-max-counters", settings.RemoteWriteMaxCounters)
	if seconds := settings.RemoteWriteMaxAgeSeconds; seconds != nil {
		table.addRow("remote-write-max-age", formatSeconds(*seconds))
	}
	if labels := settings.ExternalLabels; labels != nil {
		table.addRow("external-label", strings.Join(*labels, " "))
	}
	addOptionalRow(table, "raw-budget", settings.RawBudget)
	for _, budget := range formatPairs("%s=%d", settings.TeamRawBudgets) {
		table.addRow("team-raw-budget", budget)
	}
	addOptionalRow(table, "suspend-over-budget", settings.SuspendOverBudget)
}
