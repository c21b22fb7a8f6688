package api

import (
	"context"
	"net/http"
)

// Settings is the response of GET and POST /spanfold/v1/settings.
type Settings struct {
	MutableSettings
	WindowSeconds        int64 `json:"window_seconds"`
	MaxClockSkewSeconds  int64 `json:"max_clock_skew_seconds"`
	FlushIntervalSeconds int64 `json:"flush_interval_seconds"`
	TraceMemorySeconds   int64 `json:"trace_memory_seconds"`
	// MergePartitionCount is the PartitionCount at the cluster's creation.
	MergePartitionCount int `json:"merge_partition_count"`
	WorkerSettings
	// EffectiveFrom is the cluster time from which MutableSettings applies, or 0 if it has never changed.
	EffectiveFrom int64 `json:"effective_from,omitempty"`
	// Pending, unless nil, replaces MutableSettings at the next flush. Its PartitionCount follows once the new partitions are loaded.
	Pending *MutableSettings `json:"pending,omitempty"`
}

// MutableSettings holds the settings that take effect at a cut.
type MutableSettings struct {
	SampleRatio     float64 `json:"sample_ratio"`
	LatenessSeconds int64   `json:"lateness_seconds"`
	HoldSeconds     int64   `json:"hold_seconds"`
	PartitionCount  int     `json:"partition_count"`
}

// SettingsRequest is the body of POST /spanfold/v1/settings. A nil field keeps its setting.
type SettingsRequest struct {
	SampleRatio     *float64 `json:"sample_ratio,omitempty"`
	LatenessSeconds *int64   `json:"lateness_seconds,omitempty"`
	HoldSeconds     *int64   `json:"hold_seconds,omitempty"`
	// PartitionCount is a multiple of the present count. That count itself cancels a pending split.
	PartitionCount *int `json:"partition_count,omitempty"`
	WorkerSettings
	// Reset names the groups of WorkerSettings that return to the workers' flags, before the other fields apply.
	Reset []string `json:"reset,omitempty"`
}

// GetSettings returns the cluster-wide settings.
func (client *Client) GetSettings(ctx context.Context) (Settings, error) {
	return fetchDocument[Settings](ctx, client, http.MethodGet, "/settings", nil)
}

// ChangeSettings records a change, and does not wait for its effect. It is idempotent.
func (client *Client) ChangeSettings(ctx context.Context, request SettingsRequest) (Settings, error) {
	return fetchDocument[Settings](ctx, client, http.MethodPost, "/settings", request)
}
