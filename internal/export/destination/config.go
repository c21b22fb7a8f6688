// Package destination connects the exports to an OTLP backend and a Prometheus remote write receiver.
package destination

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/export"
	"github.com/spanfold/spanfold/internal/state"
)

// defaultMaxCounters is the default of Config.RemoteWriteMaxCounters, which 0 also selects.
const defaultMaxCounters = 1_000_000

// Config holds the export settings of a worker.
type Config struct {
	ForwardEndpoint        string        `help:"OTLP endpoint to which workers forward stored spans: grpc://HOST:PORT, grpcs://HOST:PORT or an HTTP URL." placeholder:"URL"`
	ForwardHeadersFile     string        `help:"File with one 'Name: value' header per line, such as credentials, for --forward-endpoint." placeholder:"FILE" type:"path"`
	RemoteWriteURL         string        `help:"Prometheus remote write URL to which workers send sealed windows." placeholder:"URL"`
	RemoteWriteHeadersFile string        `help:"File with one 'Name: value' header per line, such as credentials, for --remote-write-url." placeholder:"FILE" type:"path"`
	RemoteWritePartial     bool          `help:"Also send each window when it has settled, under the metric name plus :partial."`
	RemoteWriteCounters    *bool         `help:"Also send cumulative _total, _bucket, _sum and _count series as each window settles. This is the default, unless the cluster was upgraded from release 0.4.0 or earlier. Turn it off with --remote-write-counters=false."`
	RemoteWriteMaxCounters int           `default:"1000000" help:"Number of cumulative series that one window of one rule may have. The counters of a larger rule are not sent."`
	RemoteWriteMaxAge      time.Duration `default:"0s" help:"Age above which an unsent window is skipped, for a receiver that refuses old samples. With 0, only the result retention applies."`
	ExternalLabel          []string      `help:"Label to add to every series of remote write. Repeat it for several. Without it, a cluster that was not upgraded from release 0.4.0 or earlier adds spanfold_cluster with its ID. An empty value adds no label." placeholder:"NAME=VALUE" sep:"none"`

	// These are the contents of a headers file from the cluster-wide settings. Each excludes its file.
	forwardHeaders, remoteWriteHeaders string
	// These are credentials.hiddenPath.
	forwardPath, remoteWritePath string
}

// Validate reports settings that cannot work.
func (config Config) Validate() error {
	_, labelsErr := parseExternalLabels(config.ExternalLabel)
	var limitErr error
	if config.RemoteWriteMaxCounters < 0 {
		limitErr = fmt.Errorf("--remote-write-max-counters=%d: expected a positive number", config.RemoteWriteMaxCounters)
	}
	return errors.Join(labelsErr, limitErr,
		checkDestination("--forward-endpoint", config.ForwardEndpoint, config.ForwardHeadersFile != "", "grpc", "grpcs", "http", "https"),
		checkDestination("--remote-write-url", config.RemoteWriteURL, config.RemoteWriteHeadersFile != "" || config.RemoteWritePartial || config.RemoteWriteMaxAge != 0 || config.requestsCounters(), "http", "https"))
}

func (config Config) requestsCounters() bool {
	return config.RemoteWriteCounters != nil && *config.RemoteWriteCounters
}

// checkDestination does not quote address, which may hold a password.
func checkDestination(flag, address string, hasOptions bool, schemes ...string) error {
	switch parsed, err := url.Parse(address); {
	case address == "" && hasOptions:
		return fmt.Errorf("%s is not set, but one of its options is", flag)
	case address == "":
	case err != nil || parsed.Host == "" || !slices.Contains(schemes, parsed.Scheme):
		return fmt.Errorf("%s: expected a URL with a host and one of the schemes %q", flag, schemes)
	case parsed.User != nil:
		return fmt.Errorf("%s holds credentials, which other users could read: put an Authorization header in its headers file", flag)
	}
	return nil
}

// FormatFlags returns the command-line arguments that select the settings.
func (config Config) FormatFlags() (arguments []string) {
	addFlag := func(name string, value any, isSet bool) {
		if isSet {
			arguments = append(arguments, fmt.Sprintf("--%s=%v", name, value))
		}
	}
	addFlag("forward-endpoint", config.ForwardEndpoint, config.ForwardEndpoint != "")
	addFlag("forward-headers-file", config.ForwardHeadersFile, config.ForwardHeadersFile != "")
	addFlag("remote-write-url", config.RemoteWriteURL, config.RemoteWriteURL != "")
	addFlag("remote-write-headers-file", config.RemoteWriteHeadersFile, config.RemoteWriteHeadersFile != "")
	addFlag("remote-write-partial", config.RemoteWritePartial, config.RemoteWritePartial)
	addFlag("remote-write-counters", config.requestsCounters(), config.RemoteWriteCounters != nil)
	addFlag("remote-write-max-counters", config.RemoteWriteMaxCounters, cmp.Or(config.RemoteWriteMaxCounters, defaultMaxCounters) != defaultMaxCounters)
	addFlag("remote-write-max-age", config.RemoteWriteMaxAge, config.RemoteWriteMaxAge != 0)
	for _, label := range config.ExternalLabel {
		addFlag("external-label", label, true)
	}
	return arguments
}

// CheckHeaders reports a headers file that is unreadable or invalid.
func (config Config) CheckHeaders() error {
	_, forwardErr := readHeaders(config.ForwardHeadersFile, config.forwardHeaders)
	_, writeErr := readHeaders(config.RemoteWriteHeadersFile, config.remoteWriteHeaders)
	return errors.Join(forwardErr, writeErr)
}

// Open returns the senders, which connect at their first request, and a function that closes them. It checks the
// flags against settings, except those that overrides replaces.
func (config Config) Open(settings state.Settings, overrides state.WorkerSettings) (export.Destinations, func() error, error) {
	destinations, closeSenders, err := config.openSenders()
	if err != nil {
		return destinations, nil, err
	}
	if config.RemoteWriteCounters == nil && !settings.AllowsCounters() {
		destinations.SendsCounters = new(false)
	}
	worker := &state.Node{Roles: []string{state.RoleWorker}, Exports: destinations.ListKinds(), MaxExportAge: config.RemoteWriteMaxAge}
	if err := overrides.CheckNodeExports(settings, worker); err != nil {
		return export.Destinations{}, nil, errors.Join(err, closeSenders())
	}
	return destinations, closeSenders, nil
}

func (config Config) openSenders() (destinations export.Destinations, closeSenders func() error, err error) {
	if err := errors.Join(config.Validate(), config.CheckHeaders()); err != nil {
		return destinations, nil, err
	}
	destinations = export.Destinations{
		SendsPartial: config.RemoteWritePartial, MaxResultAge: config.RemoteWriteMaxAge,
		SendsCounters: config.RemoteWriteCounters, MaxCounterSeries: cmp.Or(config.RemoteWriteMaxCounters, defaultMaxCounters),
	}
	destinations.ExternalLabels, _ = parseExternalLabels(config.ExternalLabel) // Validate has checked them.
	results, resultsErr := newClientPool(config.RemoteWriteURL, newRemoteWriter)
	traces, tracesErr := newClientPool(config.ForwardEndpoint, newForwarder)
	if err := errors.Join(resultsErr, tracesErr); err != nil {
		return destinations, nil, err
	}
	if config.RemoteWriteURL != "" {
		destinations.Results = newSender(credentials{config.RemoteWriteHeadersFile, config.remoteWriteHeaders, config.remoteWritePath}, results)
	}
	if config.ForwardEndpoint != "" {
		destinations.Traces = newSender(credentials{config.ForwardHeadersFile, config.forwardHeaders, config.forwardPath}, traces)
	}
	return destinations, func() error { return errors.Join(results.Close(), traces.Close()) }, nil
}
