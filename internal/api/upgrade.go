package api

import (
	"context"
	"net/http"
)

// UpgradeStatus is the response of GET /spanfold/v1/upgrade, and of POST /spanfold/v1/upgrade/finalize.
type UpgradeStatus struct {
	// ActiveVersion is the cluster version whose formats all nodes write.
	ActiveVersion int `json:"active_version"`
	// TargetVersion is the newest version that any node supports, and at least ActiveVersion.
	TargetVersion int `json:"target_version"`
	// OutdatedNodes holds the IDs of the nodes that do not support TargetVersion.
	OutdatedNodes []string       `json:"outdated_nodes"`
	Nodes         []NodeVersions `json:"nodes"`
}

// NodeVersions is what a node has registered at its latest start. Both versions are 0 for releases up to 0.4.0.
type NodeVersions struct {
	ID         string `json:"id"`
	Release    string `json:"release,omitempty"`
	MinVersion int    `json:"min_version"`
	MaxVersion int    `json:"max_version"`
	Reachable  bool   `json:"reachable"`
}

// GetUpgradeStatus returns the active version, and the versions of each node.
func (client *Client) GetUpgradeStatus(ctx context.Context) (UpgradeStatus, error) {
	return fetchDocument[UpgradeStatus](ctx, client, http.MethodGet, "/upgrade", nil)
}

// FinalizeUpgrade activates the target version. It is idempotent, and fails with status 409 while a node is outdated.
func (client *Client) FinalizeUpgrade(ctx context.Context) (UpgradeStatus, error) {
	return fetchDocument[UpgradeStatus](ctx, client, http.MethodPost, "/upgrade/finalize", nil)
}
