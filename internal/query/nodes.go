package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/discard"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	minWorkerCount = 2
	// partnerTimeout is how long a removal with ReplicasIntact waits for starting nodes to register. They all start
	// at that moment if the same command has restored the metadata's quorum.
	partnerTimeout      = 15 * time.Second
	partnerPollInterval = 500 * time.Millisecond
)

// readHeldObjects returns the current snapshot, with the objects that the node id holds.
func (service *Service) readHeldObjects(id string) (*state.Snapshot, error) {
	snapshot, err := service.readSnapshot()
	if err != nil {
		return nil, err
	}
	return snapshot.ReadHeldObjects(service.environment.Scheduler, service.environment.Meta, id)
}

// readNode returns a nil node if it has been removed, and streams or objects still name it, or if a salvage
// waits for it.
func (service *Service) readNode(id string) (*state.Snapshot, *state.Node, error) {
	snapshot, err := service.readHeldObjects(id)
	if err != nil {
		return nil, nil, err
	}
	node := snapshot.FindNode(id)
	if node == nil && len(listDependents(snapshot, id)) == 0 && !service.isNeededBySalvage(snapshot, id) {
		return nil, nil, newUnknownNodeError(id)
	}
	return snapshot, node, nil
}

// isNeededBySalvage reports whether the node id may have objects or streams that the metadata has forgotten.
func (service *Service) isNeededBySalvage(snapshot *state.Snapshot, id string) bool {
	if !snapshot.MayAdoptObjects() {
		return false
	}
	node := snapshot.FindNode(id)
	if node != nil && (node.HasRole(state.RoleWorker) || (node.HasRole(state.RoleCollector) && snapshot.IsSalvaging())) {
		return true
	}
	// The salvage waits for the workers that do not answer before it waits for those that only they know.
	forgottenIDs, _ := object.ListForgottenNodes(service.environment, snapshot)
	return slices.Contains(forgottenIDs, id)
}

func newUnknownNodeError(id string) error {
	return api.NewNotFoundError(fmt.Errorf("node %q is not in the cluster", id))
}

func countMatches[Element any](elements []Element, matches func(Element) bool) int {
	count := 0
	for _, element := range elements {
		if matches(element) {
			count++
		}
	}
	return count
}

func isOpenOn(stream *state.Stream, id string) bool {
	return !stream.IsClosed() && (stream.Owner.ID == id || stream.Peer.ID == id)
}

func countHeldObjects(objects []*state.Object, id string) int {
	return countMatches(objects, func(stored *state.Object) bool { return slices.Contains(stored.Holders, id) })
}

// listDependents needs a snapshot with the objects of the node id.
func listDependents(snapshot *state.Snapshot, id string) []string {
	return describeDependents(snapshot, id, countHeldObjects(snapshot.Objects, id))
}

func describeDependents(snapshot *state.Snapshot, id string, objectCount int) []string {
	dependents := []string{}
	addDependent := func(count int, description string) {
		if count > 0 {
			dependents = append(dependents, fmt.Sprint(count, " ", description))
		}
	}
	addDependent(countMatches(snapshot.Streams, func(stream *state.Stream) bool { return isOpenOn(stream, id) }), "open streams")
	addDependent(countMatches(snapshot.Coordinator.Assignments, func(worker string) bool { return worker == id }), "partitions")
	addDependent(objectCount, "objects")
	if node := snapshot.FindNode(id); node != nil && node.HasRole(state.RoleWorker) && snapshot.MayAdoptObjects() {
		dependents = append(dependents, "blocks that may await adoption")
	}
	return dependents
}

// DrainNode moves streams, partitions and objects off a node, and returns what has not moved yet.
func (service *Service) DrainNode(ctx context.Context, id string) (api.DrainResponse, error) {
	for {
		if response, err := service.requestDrain(id); !errors.Is(err, meta.ErrConflict) || ctx.Err() != nil {
			return response, err
		}
	}
}

// checkDrainIsPossible fails unless the running nodes that are not draining can take over all roles of node.
func checkDrainIsPossible(snapshot *state.Snapshot, node *state.Node) error {
	countRemaining := func(role string) int {
		return countMatches(snapshot.Nodes, func(other *state.Node) bool {
			isUsable := snapshot.IsReachable(other.ID) && !snapshot.IsDraining(other.ID)
			if disk := snapshot.Coordinator.Disks[other.ID]; role == state.RoleWorker && (disk.IsFull || disk.IsFailing) {
				return false
			}
			return other != node && other.HasRole(role) && isUsable
		})
	}
	if workerCount := countRemaining(state.RoleWorker); node.HasRole(state.RoleWorker) && workerCount < minWorkerCount {
		return fmt.Errorf("draining %q would leave %d workers running, and objects need %d: start or add a worker first; "+
			"one with a full or failing disk does not count",
			node.ID, workerCount, minWorkerCount)
	}
	// A meta node is stopped before its removal, so the quorum is a majority of the members including it.
	memberCount := countMatches(snapshot.Nodes, func(other *state.Node) bool { return other.HasRole(state.RoleMeta) })
	if runningCount := countRemaining(state.RoleMeta); node.HasRole(state.RoleMeta) && runningCount <= memberCount/2 {
		return fmt.Errorf("draining %q would leave no meta node majority, with %d of %d running: start or add one first",
			node.ID, runningCount, memberCount)
	}
	return nil
}

// estimateDrain returns what remains of a drain in progress according to the audits. Only the catalog proves its end.
func (service *Service) estimateDrain(id string) []string {
	snapshot, err := service.readSnapshot()
	if err != nil || !snapshot.IsDraining(id) || snapshot.Coordinator.Leader.ID == "" {
		return nil
	}
	reports, _ := service.fetchReports(snapshot)
	if objectCounts := getHeldObjectCounts(snapshot, reports); objectCounts != nil {
		return describeDependents(snapshot, id, objectCounts[id])
	}
	return nil
}

func (service *Service) requestDrain(id string) (api.DrainResponse, error) {
	if remaining := service.estimateDrain(id); len(remaining) > 0 {
		return api.DrainResponse{Remaining: remaining}, nil
	}
	snapshot, node, err := service.readNode(id)
	if err != nil {
		return api.DrainResponse{}, err
	}
	if node == nil {
		return api.DrainResponse{}, newUnknownNodeError(id)
	}
	if snapshot.IsDraining(id) {
		return api.DrainResponse{Remaining: listDependents(snapshot, id)}, nil
	}
	if err := checkDrainIsPossible(snapshot, node); err != nil {
		return api.DrainResponse{}, api.NewBadRequestError(err)
	}
	write := meta.Write{Key: state.KindDrain.FormatName(id).Key(), Value: state.Encode(struct{}{})}
	err = service.commitNodeChange(snapshot, node.Guard(), write)
	return api.DrainResponse{Remaining: append(listDependents(snapshot, id), "commits in progress")}, err
}

// mayBeRunning asks the node itself if the coordinator has no report of it. The snapshot's reachability is stale
// while no coordinator commits, as when only one worker is left.
func (service *Service) mayBeRunning(snapshot *state.Snapshot, node *state.Node) bool {
	if !snapshot.IsReachable(node.ID) {
		return false
	}
	if reports, err := service.fetchReports(snapshot); err == nil && reports[node.ID] != nil {
		return true
	}
	_, err := transport.CallJSON[any](service.environment.Network, node.FormatTarget(), transport.MethodGetNodeReports, reportsTimeout, struct{}{})
	_, hasAnswered := errors.AsType[*transport.RemoteError](err)
	return err == nil || hasAnswered
}

// omitNode returns snapshot as it would be after the removal of the node id.
func omitNode(snapshot *state.Snapshot, id string) *state.Snapshot {
	remaining := *snapshot
	remaining.Nodes = slices.DeleteFunc(slices.Clone(snapshot.Nodes), func(node *state.Node) bool {
		return node.ID == id
	})
	return &remaining
}

// describeLastCopies says what is lost without the node id, or returns "" if it has the last copy of no object. It asks the
// other nodes, because the catalog also lists a holder whose disk was emptied or rolled back.
func (service *Service) describeLastCopies(snapshot *state.Snapshot, id string) (string, error) {
	isHolder := map[string]bool{}
	for _, stored := range snapshot.Objects {
		for _, holder := range stored.Holders {
			isHolder[holder] = holder != id
		}
	}
	otherHolders := *snapshot
	otherHolders.Nodes = slices.DeleteFunc(slices.Clone(snapshot.Nodes), func(node *state.Node) bool { return !isHolder[node.ID] })
	if countHeldObjects(object.FetchInventory(service.environment, &otherHolders, "").SelectLost(snapshot.Objects), id) == 0 {
		return "", nil
	}
	// Any worker may have a copy, and accepting the loss also discards the lost objects of other nodes.
	snapshot, err := snapshot.ReadObjects(service.environment.Meta, meta.SelectPrefix(state.ObjectPrefix))
	if err != nil {
		return "", err
	}
	lost := object.FetchInventory(service.environment, omitNode(snapshot, id), "").SelectLost(snapshot.Objects)
	if heldCount := countHeldObjects(lost, id); heldCount > 0 {
		return fmt.Sprintf("node %q has the last copy of %d objects, with %s", id, heldCount, describeLostObjects(snapshot, lost)), nil
	}
	return "", nil
}

// describeLostObjects says what users lose with the objects.
func describeLostObjects(snapshot *state.Snapshot, lost []*state.Object) string {
	var descriptions []string
	var blocks state.Contents
	for _, block := range (&state.Snapshot{Objects: lost}).ListObjects(state.CollectionBlocks) {
		blocks.IncludeTime(block.MinTime)
		blocks.IncludeTime(block.MaxTime)
		blocks.SpanCount += block.SpanCount
	}
	if blocks.MaxTime > 0 {
		descriptions = append(descriptions, fmt.Sprintf("%d stored spans from %s to %s",
			blocks.SpanCount, FormatTime(blocks.MinTime), FormatTime(blocks.MaxTime)))
	}
	var archive state.Contents
	for _, summaries := range (&state.Snapshot{Objects: lost}).ListObjects(state.CollectionArchive) {
		archive.IncludeTime(summaries.MaxTime)
	}
	if archive.MaxTime > 0 {
		descriptions = append(descriptions, fmt.Sprintf(
			"summaries of kept traces until %s, without which those are incomplete", FormatTime(archive.MaxTime)))
	}
	windowSeconds := snapshot.Settings.WindowSeconds()
	if losses := discard.ListSealedLosses(snapshot, lost); len(losses) > 0 {
		var windowCount int64
		for _, loss := range losses {
			windowCount += (loss.End - loss.Start) / windowSeconds
		}
		descriptions = append(descriptions, fmt.Sprintf("results of %d sealed windows from %s to %s",
			windowCount, FormatTime(losses[0].Start), FormatTime(losses[len(losses)-1].End)))
	}
	if len((&state.Snapshot{Objects: lost}).ListObjects(state.CollectionRules)) > 0 {
		descriptions = append(descriptions, "the history of rule sets whose results have expired")
	}
	if slices.ContainsFunc(lost, discard.AffectsOpenWindows) {
		descriptions = append(descriptions, fmt.Sprintf(
			"spans or trace states of the open windows, from %s until %s (--max-clock-skew) after the removal",
			FormatTime(snapshot.FindSealedBoundary()), snapshot.Settings.MaxClockSkew))
	}
	return strings.Join(descriptions, "; ")
}

// findLostStream returns a stream that has no copy in the cluster without the node id, or nil.
func findLostStream(snapshot *state.Snapshot, id string) *state.Stream {
	remaining := omitNode(snapshot, id)
	for _, stream := range snapshot.Streams {
		if isOpenOn(stream, id) && (stream.Unrecoverable || !remaining.HasReplicaDisk(stream)) {
			return stream
		}
	}
	return nil
}

// listPartners returns the other replica of each unfinalized stream of the node id, if its node still has that disk.
func listPartners(snapshot *state.Snapshot, id string) (partners []state.Process) {
	for _, stream := range snapshot.Streams {
		for _, replica := range []state.Process{stream.Owner, stream.Peer} {
			if isOpenOn(stream, id) && !stream.HasFinalPosition() && replica.ID != id && snapshot.HasDiskOf(replica) {
				partners = append(partners, replica)
			}
		}
	}
	return partners
}

// formatPartners names every node that ReplicasIntact can apply to, also one that has yet to restart.
func formatPartners(snapshot *state.Snapshot, id, separator string) string {
	var nodeIDs []string
	for _, partner := range listPartners(snapshot, id) {
		nodeIDs = append(nodeIDs, partner.ID)
	}
	slices.Sort(nodeIDs)
	return strings.Join(slices.Compact(nodeIDs), separator)
}

// waitForPartners returns a snapshot in which each partner of the node id has finalized their streams or restarted,
// or the latest one after partnerTimeout.
func (service *Service) waitForPartners(ctx context.Context, id string) (*state.Snapshot, error) {
	scheduler := service.environment.Scheduler
	for deadline := scheduler.Uptime() + partnerTimeout; ctx.Err() == nil; platform.Sleep(scheduler, partnerPollInterval) {
		snapshot, err := service.readSnapshot()
		if err != nil {
			return nil, err
		}
		if scheduler.Uptime() >= deadline || !slices.ContainsFunc(listPartners(snapshot, id), snapshot.IsCurrent) {
			return snapshot.ReadHeldObjects(scheduler, service.environment.Meta, id)
		}
	}
	return nil, ctx.Err()
}

// describeStreamLoss returns why streams may lack acknowledged records without the node id, or "" if none does.
func describeStreamLoss(snapshot *state.Snapshot, id string, areReplicasIntact bool) string {
	admissionBound := FormatTime(snapshot.FindAdmissionBound())
	if stream := findLostStream(snapshot, id); stream != nil {
		return fmt.Sprintf(
			"stream %d of %s and %s has no copy left, and may hold spans of the open windows until about %s",
			stream.ID, stream.Owner.ID, stream.Peer.ID, admissionBound)
	}
	hasRestarted := func(partner state.Process) bool { return !snapshot.IsCurrent(partner) }
	if slices.ContainsFunc(listPartners(snapshot, id), hasRestarted) && !areReplicasIntact {
		return fmt.Sprintf("the other replicas of its streams (%s) have restarted or may be down, so node %q may have "+
			"the last copy of spans of the open windows until about %s (if none of their disks was rolled back, "+
			"pass --replicas-intact, and nothing is lost)", formatPartners(snapshot, id, ", "), id, admissionBound)
	}
	return ""
}

// ErrReplacementKept reports that RemoveNode has succeeded for an earlier disk of a running node, which stays a member.
var ErrReplacementKept = errors.New("only the node's replaced disk was removed")

// hasStreamOnReplacedDisk reports whether a restarted replica has to end a stream without an earlier disk of node.
func hasStreamOnReplacedDisk(snapshot *state.Snapshot, node *state.Node) bool {
	isReplaced := func(replica state.Process) bool { return replica.ID == node.ID && !node.HasDiskOf(replica) }
	return slices.ContainsFunc(snapshot.Streams, func(stream *state.Stream) bool {
		return (isReplaced(stream.Owner) || isReplaced(stream.Peer)) && !stream.Unrecoverable &&
			snapshot.HasUnknownEnd(stream) && snapshot.HasReplicaDisk(stream)
	})
}

// removeReplacedDisk lets the restarted replicas end the streams of hasStreamOnReplacedDisk.
func (service *Service) removeReplacedDisk(snapshot *state.Snapshot, node *state.Node, request api.RemoveRequest) error {
	removed := state.RemovedNode{
		TrustsRestartedReplicas: !request.ReplicasIntact, TrustsEarlierRestarts: request.ReplicasIntact,
		ReplacementDiskID: node.DiskID,
	}
	writes := []meta.Write{removed.BuildWrite(node.ID)}
	if request.AcceptDataLoss {
		writes = append(writes, state.BuildDiscardWrite())
	}
	if !request.ReplicasIntact {
		writes = append(writes, snapshot.BuildOpenLoss(state.LossOfStream).BuildWrite())
	}
	return service.commitNodeChange(snapshot, node.Guard(), writes...)
}

// RemoveNode deletes a node's record. The other replica of each of its streams then closes it alone,
// and other workers copy its objects from their remaining holders. If those turn out to have no copy,
// or a replica restarts first, the removal can be repeated to accept the loss.
func (service *Service) RemoveNode(ctx context.Context, id string, request api.RemoveRequest) error {
	snapshot, node, err := service.readNode(id)
	if err != nil {
		return err
	}
	if dependents := listDependents(snapshot, id); len(dependents) > 0 && !request.DiskLost {
		return api.NewBadRequestError(fmt.Errorf("node %q still has %s: drain it first, or pass --disk-lost", id, strings.Join(dependents, ", ")))
	}
	if node != nil && service.mayBeRunning(snapshot, node) {
		if request.DiskLost && (request.ReplicasIntact || request.AcceptDataLoss) && hasStreamOnReplacedDisk(snapshot, node) {
			return cmp.Or(service.removeReplacedDisk(snapshot, node, request), ErrReplacementKept)
		}
		return fmt.Errorf("node %q has answered a recent poll: stop it, and retry in a few seconds", id)
	}
	if request.ReplicasIntact {
		if snapshot, err = service.waitForPartners(ctx, id); err != nil {
			return err
		}
	}
	guard := cmp.Or(node, &state.Node{Process: state.Process{ID: id}}).Guard()
	writes := []meta.Write{{Key: guard.Record.Key()}, {Key: state.KindDrain.FormatName(id).Key()}}
	streamLoss := describeStreamLoss(snapshot, id, request.ReplicasIntact)
	objectLoss, err := service.describeLastCopies(snapshot, id)
	if err != nil {
		return err
	}
	losses := slices.DeleteFunc([]string{objectLoss, streamLoss}, func(loss string) bool { return loss == "" })
	if service.isNeededBySalvage(snapshot, id) {
		losses = append(losses, fmt.Sprintf("node %q may have the last copy of objects that the metadata has lost", id))
	}
	if len(losses) > 0 && !request.AcceptDataLoss {
		return api.NewBadRequestError(fmt.Errorf("%s: pass --accept-data-loss to discard that data, which leaves "+
			"its windows partial and its traces incomplete or absent for good", strings.Join(losses, "; ")))
	}
	if request.AcceptDataLoss {
		writes = append(writes, state.BuildDiscardWrite())
	}
	if request.DiskLost || len(losses) > 0 {
		removed := state.RemovedNode{TrustsRestartedReplicas: streamLoss != "", TrustsEarlierRestarts: request.ReplicasIntact}
		writes = append(writes, removed.BuildWrite(id))
	} else {
		writes = append(writes, meta.Write{Key: state.FormatDiskEpochsKey(id)}) // No stream depends on its disks.
	}
	if streamLoss != "" {
		// This cannot wait for package discard: a new node with this ID could first close the stream from an empty disk.
		writes = append(writes, snapshot.BuildOpenLoss(state.LossOfStream).BuildWrite())
	}
	return service.commitNodeChange(snapshot, guard, writes...)
}

// commitNodeChange commits a drain or removal unless another has followed snapshot, because each of two concurrent
// ones would rely on the other's node.
func (service *Service) commitNodeChange(snapshot *state.Snapshot, node state.Guard, writes ...meta.Write) error {
	lastChange := meta.Condition{Key: state.RemovalRecord.Key(), Revision: snapshot.RemovalRevision}
	writes = append(writes, meta.Write{Key: lastChange.Key, Value: state.Encode(state.Versioned{})})
	_, err := service.environment.Meta.Commit([]meta.Condition{node.Condition(), lastChange}, writes)
	return err
}
