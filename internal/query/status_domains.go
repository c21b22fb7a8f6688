package query

import (
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

// addHostStatus reports data with both copies on one host, unless the cluster has no other.
func addHostStatus(status *api.Status, snapshot *state.Snapshot, reports map[string]*state.Report) {
	if !snapshot.HasSeveralHosts((*state.Node).CanHoldReplicas) {
		return
	}
	var hosts []string
	for _, stream := range snapshot.Streams {
		owner, peer := snapshot.FindNode(stream.Owner.ID), snapshot.FindNode(stream.Peer.ID)
		if !stream.IsClosed() && owner != nil && peer != nil && owner.SharesHost(peer) {
			hosts = append(hosts, owner.Host)
		}
	}
	isWorker := func(node *state.Node) bool { return node.HasRole(state.RoleWorker) }
	hasOneWorkerHost := !snapshot.HasSeveralHosts(isWorker) && countMatches(snapshot.Nodes, isWorker) > 1
	for _, node := range snapshot.Nodes {
		report := reports[node.ID]
		if (report != nil && report.HasSameHostCopies) || (hasOneWorkerHost && isWorker(node)) {
			hosts = append(hosts, node.Host)
		}
	}
	slices.Sort(hosts)
	for _, host := range slices.Compact(hosts) {
		status.Redundant = false
		addProblem(status, fmt.Sprintf("host %s has both copies of some data", host),
			"run a worker with free disk space on another host, and wait for the copies to move")
	}
	addMetaHostStatus(status, snapshot)
}

// addMetaHostStatus reports a host whose meta nodes can commit a write without any other.
func addMetaHostStatus(status *api.Status, snapshot *state.Snapshot) {
	members := slices.DeleteFunc(slices.Clone(snapshot.Nodes), func(node *state.Node) bool {
		return !node.HasRole(state.RoleMeta)
	})
	for _, member := range members {
		if count := countMatches(members, member.SharesHost); count > max(len(members)/2, 1) {
			status.Redundant = false
			addProblem(status, fmt.Sprintf("host %s has %d of the %d meta nodes", member.Host, count, len(members)),
				"run each meta node on its own host")
			return
		}
	}
}

// listZoneWarnings reports the collectors and workers without a zone, if those roles run on several hosts.
func listZoneWarnings(snapshot *state.Snapshot) []string {
	lacksZone := func(node *state.Node) bool { return node.CanHoldReplicas() && node.Zone == "" }
	index := slices.IndexFunc(snapshot.Nodes, lacksZone)
	if index < 0 || !snapshot.HasSeveralHosts((*state.Node).CanHoldReplicas) {
		return nil
	}
	warning := fmt.Sprintf("%d nodes have no --zone, such as %s, so both copies of some data may be in one zone",
		countMatches(snapshot.Nodes, lacksZone), snapshot.Nodes[index].ID)
	return []string{api.AddRemedy(warning, "restart each collector and worker with `--zone`, also if there is only one")}
}
