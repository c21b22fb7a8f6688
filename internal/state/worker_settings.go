package state

import (
	"fmt"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/api"
)

const (
	// KindWorkerSettings is the kind of WorkerSettingsRecord.
	KindWorkerSettings Kind = "worker_settings"
	// WorkerSettingsRecord holds the WorkerSettings.
	WorkerSettingsRecord = RecordName(KindWorkerSettings)
)

// WorkerSettings replaces flags of all workers. It may hold credentials, so no response, log or backup may copy it.
type WorkerSettings struct {
	Versioned
	api.WorkerSettings
	// ExportsNumber rises with each change of ExportSettings.
	ExportsNumber int64 `json:"exports_number,omitempty"`
	// HasDefaultCounters is the default of RemoteWriteCounters for a worker without --remote-write-url.
	HasDefaultCounters bool `json:"default_counters,omitempty"`
}

// GetOverride returns the value of a field of WorkerSettings, or flagValue if that is nil.
func GetOverride[Value any](override *Value, flagValue Value) Value {
	if override != nil {
		return *override
	}
	return flagValue
}

// HasExport reports whether a node has the destination of an export, from its flags or from these settings.
func (settings *WorkerSettings) HasExport(node *Node, kind Kind) bool {
	hasURL := func(override *string, kind Kind) bool {
		if override != nil {
			return *override != "" && node.HasRole(RoleWorker)
		}
		return slices.Contains(node.Exports, kind)
	}
	hasFlag := slices.Contains(node.Exports, kind)
	switch {
	case settings.ExportsNumber == 0:
		return hasFlag
	case kind == KindForward:
		return hasURL(settings.ForwardEndpoint, kind)
	case !hasURL(settings.RemoteWriteURL, KindWrite):
		return false
	case kind == KindWritePartial || kind == KindWritePartialLarge:
		return GetOverride(settings.RemoteWritePartial, hasFlag)
	case kind == KindWriteCounters:
		return GetOverride(settings.RemoteWriteCounters, hasFlag || settings.HasDefaultCounters && !slices.Contains(node.Exports, KindWrite))
	}
	return true
}

// CheckNodeExports is Settings.CheckExports for the exports that node has with these settings.
func (settings *WorkerSettings) CheckNodeExports(cluster Settings, node *Node) error {
	if !settings.HasExport(node, KindWrite) {
		return nil
	}
	kinds := slices.DeleteFunc(slices.Clone(ExportKinds), func(kind Kind) bool { return !settings.HasExport(node, kind) })
	maxAge := node.MaxExportAge
	if seconds := settings.RemoteWriteMaxAgeSeconds; seconds != nil {
		maxAge = time.Duration(*seconds) * time.Second
	}
	return cluster.CheckExports(kinds, maxAge)
}

// CheckExports is CheckNodeExports for each of nodes.
func (settings *WorkerSettings) CheckExports(cluster Settings, nodes []*Node) error {
	for _, node := range nodes {
		if err := settings.CheckNodeExports(cluster, node); err != nil {
			return fmt.Errorf("the exports of %s: %w", node.ID, err)
		}
	}
	return nil
}
