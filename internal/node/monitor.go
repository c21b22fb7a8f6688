package node

import (
	"context"

	"github.com/spanfold/spanfold/internal/server/monitoring"
	"github.com/spanfold/spanfold/internal/state"
)

// startMonitorServer serves --monitor-listen. It starts before the pipeline exists, so that a node that waits
// for a quorum is live. The caller attaches the pipeline to process.monitor once every listener is open.
func (process *process) startMonitorServer(ctx context.Context) error {
	process.monitor = monitoring.NewHandler(process.config.Roles, process.config.hasRole(state.RoleMeta), process.identity)
	if process.config.MonitorListen == "" {
		return nil
	}
	return process.startHTTPServer(ctx, process.config.MonitorListen, nil, process.monitor)
}
