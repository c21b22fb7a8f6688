package destination

import (
	"errors"
	"fmt"
	"math"
	"net/url"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/export"
	"github.com/spanfold/spanfold/internal/state"
)

const maxAgeSeconds = math.MaxInt64 / int64(time.Second)

// ValidateOverrides reports the values of a request that cannot work with any other settings.
func ValidateOverrides(overrides api.ExportSettings) error {
	if seconds := state.GetOverride(overrides.RemoteWriteMaxAgeSeconds, 0); seconds < 0 || seconds > maxAgeSeconds {
		return fmt.Errorf("--remote-write-max-age=%ds: expected 0 to %d seconds", seconds, maxAgeSeconds)
	}
	config := Config{
		ForwardEndpoint: state.GetOverride(overrides.ForwardEndpoint, ""), RemoteWriteURL: state.GetOverride(overrides.RemoteWriteURL, ""),
		RemoteWriteMaxCounters: state.GetOverride(overrides.RemoteWriteMaxCounters, 0), ExternalLabel: state.GetOverride(overrides.ExternalLabels, nil),
		forwardHeaders: state.GetOverride(overrides.ForwardHeaders, ""), remoteWriteHeaders: state.GetOverride(overrides.RemoteWriteHeaders, ""),
	}
	_, closeSenders, err := config.openSenders() // It also has each client check its URL, and makes no connection.
	if err != nil {
		return err
	}
	return closeSenders()
}

// overrideDestination uses a worker's headers file only for the URL of its flag. The API could otherwise send it anywhere.
func overrideDestination(address, headersFile, headers, newAddress, newHeaders *string) {
	if newAddress != nil && *newAddress != *address || newHeaders != nil {
		*address, *headersFile, *headers = state.GetOverride(newAddress, *address), "", state.GetOverride(newHeaders, "")
	}
}

func findHiddenPath(address *string) string {
	parsed, err := url.Parse(state.GetOverride(address, ""))
	if err != nil {
		return "" // openSenders refuses it.
	}
	return strings.TrimPrefix(parsed.RequestURI(), "/")
}

// OpenOverridden is Open with the fields that overrides replaces. It checks no settings: their change has done that.
func (config Config) OpenOverridden(overrides api.ExportSettings) (export.Destinations, func() error, error) {
	overrideDestination(&config.ForwardEndpoint, &config.ForwardHeadersFile, &config.forwardHeaders, overrides.ForwardEndpoint, overrides.ForwardHeaders)
	overrideDestination(&config.RemoteWriteURL, &config.RemoteWriteHeadersFile, &config.remoteWriteHeaders, overrides.RemoteWriteURL, overrides.RemoteWriteHeaders)
	config.forwardPath, config.remoteWritePath = findHiddenPath(overrides.ForwardEndpoint), findHiddenPath(overrides.RemoteWriteURL)
	config.RemoteWriteMaxCounters = state.GetOverride(overrides.RemoteWriteMaxCounters, config.RemoteWriteMaxCounters)
	config.ExternalLabel = state.GetOverride(overrides.ExternalLabels, config.ExternalLabel)
	if seconds := overrides.RemoteWriteMaxAgeSeconds; seconds != nil {
		config.RemoteWriteMaxAge = time.Duration(*seconds) * time.Second
	}
	if config.RemoteWriteURL == "" {
		config.RemoteWritePartial, config.RemoteWriteCounters, config.RemoteWriteMaxAge = false, nil, 0
	}
	destinations, closeSenders, err := config.openSenders()
	if err != nil {
		err = errors.Join(errors.New("apply the cluster-wide export settings"), err)
	}
	return destinations, closeSenders, err
}
