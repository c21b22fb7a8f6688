package query

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"net/url"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

// maxWorkerSettingsBytes bounds a record that every worker and query node keeps in memory.
const maxWorkerSettingsBytes = 256 << 10

// redactWorkerSettings omits the headers, and the path and query of each URL, which may hold a token.
func redactWorkerSettings(settings api.WorkerSettings) api.WorkerSettings {
	for _, address := range []**string{&settings.ForwardEndpoint, &settings.RemoteWriteURL} {
		if *address != nil && **address != "" {
			parsed, _ := url.Parse(**address) // It was validated.
			*address = new(parsed.Scheme + "://" + parsed.Host)
		}
	}
	for _, headers := range []**string{&settings.ForwardHeaders, &settings.RemoteWriteHeaders} {
		if *headers != nil && **headers != "" {
			*headers = new(api.RedactedHeaders)
		}
	}
	return settings
}

// mergeDestination returns the URL and headers after a request. Headers never follow a changed URL, because whoever
// may change it could otherwise read them at an own server.
func mergeDestination(name string, address, headers, newAddress, newHeaders *string) (_, _ *string, _ error) {
	if newAddress != nil && *newAddress == "" {
		return newAddress, nil, nil
	}
	hasMoved := newAddress != nil && address != nil && *newAddress != *address
	if hasMoved && newHeaders == nil && state.GetOverride(headers, "") != "" {
		return nil, nil, fmt.Errorf("the %s URL has headers, which are not sent to another one: give its headers again, or empty ones", name)
	}
	address = cmp.Or(newAddress, address)
	if newHeaders != nil && state.GetOverride(address, "") == "" {
		return nil, nil, fmt.Errorf("the %s headers need a cluster-wide URL: set both together", name)
	}
	if hasMoved {
		headers = nil
	}
	return address, cmp.Or(newHeaders, headers), nil
}

func resetWorkerSettings(settings *api.WorkerSettings, group string) error {
	switch group {
	case api.ResetForward:
		settings.ForwardEndpoint, settings.ForwardHeaders = nil, nil
	case api.ResetRemoteWrite:
		settings.ExportSettings = api.ExportSettings{ForwardEndpoint: settings.ForwardEndpoint, ForwardHeaders: settings.ForwardHeaders}
	case api.ResetRawBudgets:
		settings.BudgetSettings = api.BudgetSettings{}
	default:
		return fmt.Errorf("reset has %.64q, expected %s, %s or %s", group, api.ResetForward, api.ResetRemoteWrite, api.ResetRawBudgets)
	}
	return nil
}

// mergeWorkerSettings returns the record after a request whose values are valid by themselves.
func mergeWorkerSettings(previous state.WorkerSettings, request api.SettingsRequest) (state.WorkerSettings, error) {
	next := previous
	for _, group := range request.Reset {
		if err := resetWorkerSettings(&next.WorkerSettings, group); err != nil {
			return next, err
		}
	}
	var forwardErr, writeErr error
	next.ForwardEndpoint, next.ForwardHeaders, forwardErr = mergeDestination("forwarding",
		next.ForwardEndpoint, next.ForwardHeaders, request.ForwardEndpoint, request.ForwardHeaders)
	next.RemoteWriteURL, next.RemoteWriteHeaders, writeErr = mergeDestination("remote write",
		next.RemoteWriteURL, next.RemoteWriteHeaders, request.RemoteWriteURL, request.RemoteWriteHeaders)
	next.RemoteWritePartial = cmp.Or(request.RemoteWritePartial, next.RemoteWritePartial)
	next.RemoteWriteCounters = cmp.Or(request.RemoteWriteCounters, next.RemoteWriteCounters)
	next.RemoteWriteMaxCounters = cmp.Or(request.RemoteWriteMaxCounters, next.RemoteWriteMaxCounters)
	next.RemoteWriteMaxAgeSeconds = cmp.Or(request.RemoteWriteMaxAgeSeconds, next.RemoteWriteMaxAgeSeconds)
	next.ExternalLabels = cmp.Or(request.ExternalLabels, next.ExternalLabels)
	next.RawBudget, next.SuspendOverBudget = cmp.Or(request.RawBudget, next.RawBudget), cmp.Or(request.SuspendOverBudget, next.SuspendOverBudget)
	budgets := map[string]int64{}
	maps.Copy(budgets, next.TeamRawBudgets)
	maps.Copy(budgets, request.TeamRawBudgets)
	next.TeamRawBudgets = budgets
	if !bytes.Equal(state.Encode(next.ExportSettings), state.Encode(previous.ExportSettings)) {
		next.ExportsNumber++
	}
	if size := len(state.Encode(next)); size > maxWorkerSettingsBytes {
		return next, fmt.Errorf("the export and budget settings would have %d bytes, expected at most %d", size, maxWorkerSettingsBytes)
	}
	return next, cmp.Or(forwardErr, writeErr)
}
