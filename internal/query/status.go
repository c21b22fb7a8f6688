package query

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/teams"
	"github.com/spanfold/spanfold/internal/transport"
)

const reportsTimeout = time.Second

func (service *Service) fetchReports(snapshot *state.Snapshot) (map[string]*state.Report, error) {
	return transport.CallJSON[map[string]*state.Report](service.environment.Network, snapshot.Coordinator.Leader.FormatTarget(), transport.MethodGetNodeReports, reportsTimeout, struct{}{})
}

// GetStatus returns the progress of the steps, and the state of the nodes at the coordinator's previous poll.
// A caller that publishes Redundant must use GetConfirmedStatus.
func (service *Service) GetStatus(ctx context.Context) (api.Status, error) {
	status, err := service.buildStatus(false)
	return restrictStatus(ctx, status), err
}

// GetConfirmedStatus is GetStatus, except that Redundant also requires a reply of every node during this call.
func (service *Service) GetConfirmedStatus(ctx context.Context) (api.Status, error) {
	status, err := service.buildStatus(teams.GetReader(ctx) == nil) // A team does not see Redundant.
	return restrictStatus(ctx, status), err
}

func (service *Service) buildStatus(probesNodes bool) (api.Status, error) {
	snapshot, err := service.readSnapshot()
	if err != nil {
		return api.Status{}, err
	}
	coordinator, settings := &snapshot.Coordinator, snapshot.Settings.GetConfigured()
	status := api.Status{
		SampleRatio: settings.SampleRatio, PartitionCount: settings.PartitionCount,
		Coordinator: coordinator.Leader.ID, ClusterTime: coordinator.ClusterTime, AdmissionFloor: coordinator.Floor,
		WindowSeconds: settings.WindowSeconds(), LatenessSeconds: state.ToSeconds(settings.Lateness),
		HoldSeconds: state.ToSeconds(settings.Hold), MaxClockSkewSeconds: state.ToSeconds(settings.MaxClockSkew),
		ClosedBefore: coordinator.Latest.ClosedBefore, SettledBefore: snapshot.FindSettledBoundary(), SealedBefore: snapshot.FindSealedBoundary(),
		JoinSettledBefore: snapshot.FindJoinSettledBoundary(), JoinSealedBefore: snapshot.FindJoinSealedBoundary(),
		Cuts: map[string]int64{
			"cut": coordinator.Latest.Cut, "released": coordinator.ReleasedCut, "decided": snapshot.FindWatermark(state.KindDecide).Cut,
			"evaluated": snapshot.FindEvaluatedCut().Cut,
			"reduced":   snapshot.FindReducedWatermark().Cut, "stored": snapshot.FindWatermark(state.KindStore).Cut, "merged": snapshot.FindWatermark(state.KindMerge).Cut,
		},
		WaitingFor: explainWait(snapshot, snapshot.FindSealedBoundary()), Problems: []string{},
		MetadataKeyCount: snapshot.CountRecords(), Redundant: hasAllReplicas(snapshot),
		Warnings: append(listZoneWarnings(snapshot), listUpgradeWarnings(snapshot)...),
	}
	if coordinator.Refusal != "" {
		addProblem(&status, "collectors refuse spans: "+coordinator.Refusal, addWorkerRemedy)
	}
	reports, err := service.fetchReports(snapshot)
	if err != nil {
		addCoordinatorProblem(&status, coordinator.Leader.ID, err)
	}
	addMissingStreams(&status, snapshot)
	addJoinProblem(&status, snapshot)
	addNodes(&status, snapshot, reports)
	status.Problems = append(status.Problems, listTimeProblems(snapshot, reports)...)
	status.Warnings = append(status.Warnings, listCapacityWarnings(snapshot, reports)...)
	status.Warnings = append(status.Warnings, listSlowWorkerWarnings(snapshot, reports)...)
	addWorkerStatus(&status)
	addHostStatus(&status, snapshot, reports)
	addStorageStatus(&status, snapshot, reports)
	removedHolderCount := addCatalogStatus(&status, snapshot, reports)
	addMissingUploads(&status, reports)
	if probesNodes && status.Redundant {
		confirmRedundancy(service.environment, &status, snapshot)
	}
	addConsequences(&status, snapshot, reports, removedHolderCount)
	status.RejectedSpansByService = maps.Clone(snapshot.FindRejections().ByService)
	return status, nil
}

// hasAllReplicas reports whether every stream is on two nodes that are still registered for it.
// A finalized stream may have ended because the copy of a running node is damaged.
func hasAllReplicas(snapshot *state.Snapshot) bool {
	lacksReplica := func(stream *state.Stream) bool {
		return !stream.IsClosed() && (stream.HasFinalPosition() || !snapshot.IsCurrent(stream.Owner) || !snapshot.IsCurrent(stream.Peer))
	}
	return len(listOverdueStreams(&snapshot.Coordinator)) == 0 && !slices.ContainsFunc(snapshot.Streams, lacksReplica)
}

func describeDisk(report *state.Report) string {
	switch {
	case report.DiskIsFailing:
		return api.DiskFailing
	case report.DiskIsFull:
		return api.DiskFull
	default:
		return ""
	}
}

// addWorkerStatus summarizes the workers in status.Nodes.
func addWorkerStatus(status *api.Status) {
	var verificationTimes []int64
	for _, node := range status.Nodes {
		if slices.Contains(node.Roles, state.RoleWorker) {
			verificationTimes = append(verificationTimes, node.CopiesVerifiedAt)
		}
	}
	if workerCount := len(verificationTimes); workerCount < minWorkerCount {
		status.Redundant = false
		addProblem(status, fmt.Sprintf("objects need %d nodes with the worker role, and the cluster has %d",
			minWorkerCount, workerCount), addWorkerRemedy)
		return
	}
	status.CopiesVerifiedAt = slices.Min(verificationTimes)
}

func addNodes(status *api.Status, snapshot *state.Snapshot, reports map[string]*state.Report) {
	var problems nodeProblems
	backlogBytes := map[string]int64{}
	for _, stream := range snapshot.Streams {
		backlogBytes[stream.Owner.ID] += max(snapshot.Coordinator.Latest.Positions[stream.ID]-stream.ReducedPosition, 0)
	}
	for _, record := range snapshot.Nodes {
		node := api.Node{ID: record.ID, Roles: record.Roles, Address: record.Address, Zone: record.Zone, MetaAddress: record.MetaAddress, Draining: snapshot.IsDraining(record.ID), BacklogBytes: backlogBytes[record.ID]}
		for partition, id := range snapshot.Coordinator.Assignments {
			if id == record.ID {
				node.Partitions = append(node.Partitions, partition)
			}
		}
		report := reports[record.ID]
		if node.Live = report != nil && report.Incarnation == record.Incarnation; node.Live {
			node.PID, node.Accepting, node.RuleSet, node.GoroutineCount = report.PID, report.Accepting, report.RuleSet, report.GoroutineCount
			node.Disk, node.DiskFreeBytes = describeDisk(report), report.DiskUsage.FreeBytes
			if record.HasRole(state.RoleWorker) && !report.HasUnverifiedCopies {
				node.CopiesVerifiedAt = status.ClusterTime - report.VerificationAgeSeconds
			}
			if report.MetadataProblem != "" {
				status.Redundant = false
				problems.add(record.ID, report.MetadataProblem)
			}
			problems.add(record.ID, report.Problems...)
			if isPaused(report) {
				problems.add(record.ID, pausedProblem)
			}
		} else if !snapshot.IsReachable(record.ID) && record.IsLegacy() {
			problems.add(record.ID, legacyProblem)
		} else if !snapshot.IsReachable(record.ID) {
			problems.add(record.ID, unreachableProblem)
		}
		storesData := record.HasRole(state.RoleWorker) || record.HasRole(state.RoleCollector) || record.MetaAddress != ""
		hasFailingData := storesData && node.Disk == api.DiskFailing
		status.Redundant = status.Redundant && node.Live && !report.HasUnverifiedCopies && !hasFailingData
		status.Nodes = append(status.Nodes, node)
	}
	status.Problems = append(status.Problems, problems.formatEntries()...)
}
