// Package destination connects the exports to an OTLP backend and a Prometheus remote write receiver.
package destination

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/export"
	"github.com/spanfold/spanfold/internal/otlp/exporter"
	"github.com/spanfold/spanfold/internal/state"
)

// sealingAllowance exceeds the normal time from the end of a window's lateness and hold to its export.
const sealingAllowance = 270 * time.Second

// Config holds the export settings of a worker.
type Config struct {
	ForwardEndpoint        string        `help:"OTLP endpoint to which workers forward stored spans: grpc://HOST:PORT, grpcs://HOST:PORT or an HTTP URL." placeholder:"URL"`
	ForwardHeadersFile     string        `help:"File with one 'Name: value' header per line, such as credentials, for --forward-endpoint." placeholder:"FILE" type:"path"`
	RemoteWriteURL         string        `help:"Prometheus remote write URL to which workers send sealed windows." placeholder:"URL"`
	RemoteWriteHeadersFile string        `help:"File with one 'Name: value' header per line, such as credentials, for --remote-write-url." placeholder:"FILE" type:"path"`
	RemoteWritePartial     bool          `help:"Also send each window when it has settled, under the metric name plus :partial."`
	RemoteWriteMaxAge      time.Duration `default:"0s" help:"Age above which an unsent window is skipped, for a receiver that refuses old samples. With 0, only the result retention applies."`
}

// Validate reports settings that cannot work.
func (config Config) Validate() error {
	return errors.Join(
		checkDestination("--forward-endpoint", config.ForwardEndpoint, config.ForwardHeadersFile != "", "grpc", "grpcs", "http", "https"),
		checkDestination("--remote-write-url", config.RemoteWriteURL, config.RemoteWriteHeadersFile != "" || config.RemoteWritePartial || config.RemoteWriteMaxAge != 0, "http", "https"))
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
	addFlag("remote-write-max-age", config.RemoteWriteMaxAge, config.RemoteWriteMaxAge != 0)
	return arguments
}

func (config Config) checkSettings(settings state.Settings) error {
	sealingDelay := settings.Window + settings.Lateness + settings.Hold + sealingAllowance
	if config.RemoteWritePartial && sealingDelay > export.MaxLead {
		return fmt.Errorf("--remote-write-partial: --window=%s plus --lateness=%s exceeds %s, so Prometheus would refuse the sealed samples as too old",
			settings.Window, settings.Lateness, export.MaxLead-settings.Hold-sealingAllowance)
	}
	if config.RemoteWriteMaxAge != 0 && config.RemoteWriteMaxAge < sealingDelay {
		return fmt.Errorf("--remote-write-max-age=%s: expected 0 or at least %s, so that a window has time to seal", config.RemoteWriteMaxAge, sealingDelay)
	}
	return nil
}

// Open returns the senders, which connect at their first request, and a function that closes them.
func (config Config) Open(settings state.Settings) (destinations export.Destinations, closeSenders func() error, err error) {
	_, forwardErr := readHeaders(config.ForwardHeadersFile)
	_, writeErr := readHeaders(config.RemoteWriteHeadersFile)
	if err := errors.Join(config.Validate(), config.checkSettings(settings), forwardErr, writeErr); err != nil {
		return destinations, nil, err
	}
	destinations = export.Destinations{SendsPartial: config.RemoteWritePartial, MaxResultAge: config.RemoteWriteMaxAge}
	if config.RemoteWriteURL != "" {
		destinations.Results = newSender(config.RemoteWriteHeadersFile, remoteWriter{url: config.RemoteWriteURL, client: exporter.NewHTTPClient(nil)}.sendRequest)
	}
	if config.ForwardEndpoint == "" {
		return destinations, func() error { return nil }, nil
	}
	client, err := exporter.Dial(config.ForwardEndpoint)
	if err != nil {
		return destinations, nil, fmt.Errorf("--forward-endpoint: %w", err)
	}
	destinations.Traces = newSender(config.ForwardHeadersFile, forwarder{client}.sendRequest)
	return destinations, client.Close, nil
}
