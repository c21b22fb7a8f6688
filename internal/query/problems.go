package query

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	maxListedMissingStreams = 8
	addWorkerRemedy         = "add a worker with `spanfold node --roles worker --join ADDRESS`"
)

func addProblem(status *api.Status, problem, remedy string) {
	status.Problems = append(status.Problems, api.AddRemedy(problem, remedy))
}

func formatRestartRemedy(id string) string {
	return fmt.Sprintf("start `spanfold node` with the data directory of %s; if that is lost, run "+
		"`spanfold node remove %[1]s --disk-lost`", id)
}

// addCoordinatorProblem reports that the coordinator id did not serve the nodes' reports. The remedy names no removal,
// because a healthy coordinator may have resigned. If it has failed, its successor reports that.
func addCoordinatorProblem(status *api.Status, id string, err error) {
	problem := fmt.Sprintf("the coordinator %s does not answer, so every node is shown as down: %v", id, err)
	addProblem(status, problem,
		"wait 5 s for another worker to take over; if none runs, start `spanfold node` with a worker's data directory")
}

// addMissingStreams reports the streams without which windows settle.
func addMissingStreams(status *api.Status, snapshot *state.Snapshot) {
	missing := snapshot.ListMissingStreams()
	for _, stream := range missing[:min(len(missing), maxListedMissingStreams)] {
		problem := fmt.Sprintf("%s: windows settle without its stream %d (peer %s), and sealing waits for it",
			stream.Owner.ID, stream.ID, stream.Peer.ID)
		if snapshot.Coordinator.GetRelease().IsUnconfirmed {
			problem += "; until then every span is stored raw"
		} else if !snapshot.IsReadable(stream) {
			problem += "; storing waits for it for up to " + state.UnconfirmedReleaseTimeout.String()
		}
		remedy := "wait until its reducer has caught up"
		addProblem(status, problem, cmp.Or(findReplicaRemedy(snapshot, stream), remedy))
	}
}

// findReplicaRemedy returns what an operator must do before a replica can close stream, or "" if nothing is needed.
func findReplicaRemedy(snapshot *state.Snapshot, stream *state.Stream) string {
	if stream.IsClosed() {
		return ""
	}
	for _, id := range []string{stream.Owner.ID, stream.Peer.ID} {
		if !snapshot.IsReachable(id) {
			return formatRestartRemedy(id)
		}
	}
	lost, remaining := stream.Owner, stream.Peer
	if snapshot.HasDiskOf(lost) && !snapshot.HasDiskOf(remaining) {
		lost, remaining = remaining, lost
	}
	switch {
	case stream.Unrecoverable || !snapshot.HasReplicaDisk(stream):
		return fmt.Sprintf("restore the disk of %s or %s; if both are lost, stop %[1]s and run "+
			"`spanfold node remove %[1]s --disk-lost --accept-data-loss`", lost.ID, remaining.ID)
	case snapshot.HasUnknownEnd(stream) && !snapshot.HasDiskOf(lost):
		return fmt.Sprintf("if this lasts, start %s with its old disk, or run `spanfold node remove %[1]s --disk-lost` with "+
			"--replicas-intact if the disk of %s was not rolled back, and otherwise with --accept-data-loss",
			lost.ID, formatPartners(snapshot, lost.ID, " or "))
	}
	return ""
}

// describeDataSafety takes the number of removed nodes that the catalog still lists as holders.
func describeDataSafety(status *api.Status, snapshot *state.Snapshot, removedHolderCount int) string {
	isUnrecoverable := func(stream *state.Stream) bool { return stream.Unrecoverable && !stream.IsClosed() }
	isUnavailable := func(stream *state.Stream) bool {
		return !stream.IsClosed() && snapshot.CountAvailableReplicas(stream) == 0
	}
	mayBeUnavailable := func(stream *state.Stream) bool {
		knowsEnd := func(replica state.Process) bool {
			return stream.HasFinalPosition() || (snapshot.IsCurrent(replica) && snapshot.IsReachable(replica.ID))
		}
		return !knowsEnd(stream.Owner) && !knowsEnd(stream.Peer) && snapshot.CountAvailableReplicas(stream) == 1
	}
	failedWorkerCount := removedHolderCount + countMatches(status.Nodes, func(node api.Node) bool {
		hasFailed := !snapshot.IsReachable(node.ID) || node.Disk == api.DiskFailing
		return hasFailed && slices.Contains(node.Roles, state.RoleWorker)
	})
	unverifiedWorkerCount := removedHolderCount + countMatches(status.Nodes, func(node api.Node) bool {
		return node.CopiesVerifiedAt == 0 && slices.Contains(node.Roles, state.RoleWorker)
	})
	switch {
	case slices.ContainsFunc(snapshot.Streams, isUnrecoverable):
		return "Some acknowledged data is lost, unless a disk is restored"
	case failedWorkerCount > 1 || slices.ContainsFunc(snapshot.Streams, isUnavailable):
		return "Some acknowledged data is only on the disks of failed nodes, so keep those"
	case failedWorkerCount > 0 && unverifiedWorkerCount > 1, slices.ContainsFunc(snapshot.Streams, mayBeUnavailable):
		return "Some acknowledged data may be only on the disks of failed nodes, so keep those"
	case unverifiedWorkerCount > 1:
		return "Whether all acknowledged data is safe is not verified yet"
	case !status.Redundant:
		return "Acknowledged data is safe, but may not survive another failure"
	default:
		return "Acknowledged data is safe"
	}
}

func describeIngest(status *api.Status) string {
	isCollector := func(node api.Node) bool { return slices.Contains(node.Roles, state.RoleCollector) }
	acceptingCount := countMatches(status.Nodes, func(node api.Node) bool { return node.Accepting })
	switch {
	case !slices.ContainsFunc(status.Nodes, func(node api.Node) bool { return node.Live }):
		return "whether ingest continues is unknown"
	case acceptingCount == 0:
		return "ingest has stopped"
	default:
		collectorCount := countMatches(status.Nodes, isCollector)
		return fmt.Sprintf("ingest continues at %d of %d collectors", acceptingCount, collectorCount)
	}
}

// addConsequences ends each problem with the state of the whole cluster, which no single problem determines.
func addConsequences(status *api.Status, snapshot *state.Snapshot, reports map[string]*state.Report, removedHolderCount int) {
	safety := describeDataSafety(status, snapshot, removedHolderCount)
	if countMissingUploads(reports) > 0 {
		safety = "Some acknowledged data is lost, unless the missing uploads are restored, and the disks of any failed nodes may be needed too"
	}
	if len(status.Problems) > 0 {
		status.Consequences = fmt.Sprintf("%s; %s.", safety, describeIngest(status))
	}
	for index := range status.Problems {
		status.Problems[index] += ". " + status.Consequences
	}
}
