package monitoring

import (
	"context"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/roles"
	"github.com/spanfold/spanfold/internal/state"
)

var (
	cutCount     = defineMetric("spanfold_cluster_cuts_total", "Cuts since the cluster was created. The coordinator commits about one per second.")
	stepLag      = defineMetric("spanfold_cluster_step_lag_seconds", "Age of the oldest acknowledged spans that a step may not have processed. From reduce on, it includes the hold. For ingest, the age of an outage that stops settling.", "step")
	holdDuration = defineMetric("spanfold_cluster_hold_seconds", "The cluster's --hold.")
	sealDelay    = defineMetric("spanfold_cluster_seal_delay_seconds", "Time since the end plus the lateness of the oldest unsealed window, or 0.")
	refusing     = defineMetric("spanfold_cluster_refusing", "1 if the workers are full or far behind, so that all collectors refuse spans.")
	lostStreams  = defineMetric("spanfold_cluster_lost_streams",
		"Recorded losses of streams, objects or metadata (--accept-data-loss).")
	newestRuleSet    = defineMetric("spanfold_cluster_rule_set", "Number of the newest rule set, or 0.")
	ruleSuspended    = defineMetric("spanfold_cluster_rule_suspended", "1 for each suspended rule, up to 100.", "rule", "team")
	exportRejections = defineMetric("spanfold_cluster_export_rejected_total", "Spans or samples that a destination has rejected as invalid.", "export")
	exportRejectedAt = defineMetric("spanfold_cluster_export_rejection_age_seconds", "Time since a destination last rejected data.", "export")
	exportExpired    = defineMetric("spanfold_cluster_export_expired_total", "Spans, or for remote write windows, that reached their retention or maximum age unsent.", "export")
	exportExpiredAt  = defineMetric("spanfold_cluster_export_expiry_age_seconds", "Time since data last expired unsent.", "export")
	redundant        = defineMetric("spanfold_cluster_redundant", "1 if the cluster tolerates a disk's loss.")
	problemCount     = defineMetric("spanfold_cluster_problems", "Number of problems that spanfold status lists.")
	metadataKeys     = defineMetric("spanfold_cluster_metadata_keys", "Live records and catalog entries in the metadata store.")
	nodeLive         = defineMetric("spanfold_cluster_node_live", "1 if the node answers the coordinator's heartbeats and polls.", "node")
	nodeBacklog      = defineMetric("spanfold_cluster_node_backlog_bytes", "Bytes of the node's streams that are not reduced yet.", "node")
)

func (output scrape) addClusterMetrics(observation *roles.Observation, queries *query.Service) {
	snapshot := observation.Snapshot
	coordinator := &snapshot.Coordinator
	output.addSample(cutCount, float64(coordinator.Latest.Cut))
	for step, watermark := range map[string]state.Watermark{
		"cut": coordinator.Latest.Watermark, "decide": snapshot.FindWatermark(state.KindDecide), "reduce": snapshot.FindReducedWatermark(),
		"store": snapshot.FindWatermark(state.KindStore), "merge": snapshot.FindWatermark(state.KindMerge),
	} {
		lagSeconds := coordinator.ClusterTime - watermark.CoveredTime
		if watermark.CoveredTime == 0 { // The step has processed nothing since the cluster was created.
			lagSeconds = state.ToSeconds(coordinator.Latest.Uptime)
		}
		output.addSample(stepLag, float64(lagSeconds), step)
	}
	var outageSeconds int64
	if outage := snapshot.FindOpenOutage(); outage != nil {
		outageSeconds = max(coordinator.ClusterTime-outage.Start, 0)
	}
	output.addSample(stepLag, float64(outageSeconds), "ingest")
	output.addSample(holdDuration, snapshot.Settings.Hold.Seconds())
	sealDue := snapshot.FindSealedBoundary() + state.ToSeconds(snapshot.Settings.Window+snapshot.Settings.Lateness)
	output.addSample(sealDelay, float64(max(coordinator.ClusterTime-sealDue, 0)))
	output.addBoolean(refusing, coordinator.Refusal != "")
	output.addSample(lostStreams, float64(len(snapshot.Losses)))
	output.addSample(newestRuleSet, float64(snapshot.Schedule.FindNewestNumber()))
	for _, rule := range observation.SuspendedRules[:min(len(observation.SuspendedRules), maxNamedCount)] {
		output.addSample(ruleSuspended, 1, rule.Name, rule.Team)
	}
	output.addTeamMetrics(observation)
	output.addExportRejections(snapshot)
	output.addExportExpiry(snapshot)
	if status, err := queries.GetConfirmedStatus(context.Background()); err == nil { // spanfold_ready reports a metadata store that fails.
		output.addStatusMetrics(&status)
	}
}

func (output scrape) addExportRejections(snapshot *state.Snapshot) {
	for _, kind := range state.ExportKinds {
		var totalCount, lastTime int64
		for _, cursor := range snapshot.Cursors.Exports[kind] {
			totalCount, lastTime = totalCount+cursor.Export.Rejection.TotalCount, max(lastTime, cursor.Export.Rejection.LastTime)
		}
		if output.addSample(exportRejections, float64(totalCount), string(kind)); totalCount > 0 {
			output.addSample(exportRejectedAt, float64(snapshot.Coordinator.ClusterTime-lastTime), string(kind))
		}
	}
}

func (output scrape) addExportExpiry(snapshot *state.Snapshot) {
	for _, kind := range state.ExportKinds {
		var totalCount, lastTime int64
		for partition := range snapshot.Cursors.Exports[kind] {
			expiry := snapshot.GetExportExpiry(kind, partition)
			if lastTime = max(lastTime, expiry.LastTime); kind == state.KindForward {
				totalCount += expiry.TotalCount
			} else { // All partitions skip the same windows.
				totalCount = max(totalCount, expiry.TotalCount)
			}
		}
		if output.addSample(exportExpired, float64(totalCount), string(kind)); totalCount > 0 {
			output.addSample(exportExpiredAt, float64(snapshot.Coordinator.ClusterTime-lastTime), string(kind))
		}
	}
}

func (output scrape) addStatusMetrics(status *api.Status) {
	output.addBoolean(redundant, status.Redundant)
	output.addSample(problemCount, float64(len(status.Problems)))
	output.addSample(metadataKeys, float64(status.MetadataKeyCount))
	output.addStorageMetrics(status)
	for _, node := range status.Nodes {
		output.addBoolean(nodeLive, node.Live, node.ID)
		output.addSample(nodeBacklog, float64(node.BacklogBytes), node.ID)
	}
}
