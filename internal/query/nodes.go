package query

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

const minWorkerCount = 2

func (service *Service) readNode(id string) (*state.Snapshot, *state.Node, error) {
	snapshot, err := service.readSnapshot(service.resultsReader, meta.SelectPrefix(state.ObjectPrefix))
	if err != nil {
		return nil, nil, err
	}
	node := snapshot.FindNode(id)
	if node == nil {
		return nil, nil, api.NewNotFoundError(fmt.Errorf("node %q is not in the cluster", id))
	}
	return snapshot, node, nil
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
	return !stream.Closed && (stream.Owner.ID == id || stream.Peer.ID == id)
}

func listDependents(snapshot *state.Snapshot, id string) []string {
	dependents := []string{}
	addDependent := func(count int, description string) {
		if count > 0 {
			dependents = append(dependents, fmt.Sprint(count, " ", description))
		}
	}
	addDependent(countMatches(snapshot.Streams, func(stream *state.Stream) bool { return isOpenOn(stream, id) }), "open streams")
	addDependent(countMatches(snapshot.Coordinator.Assignments, func(worker string) bool { return worker == id }), "partitions")
	addDependent(countMatches(snapshot.Objects, func(object *state.Object) bool { return slices.Contains(object.Holders, id) }), "objects")
	return dependents
}

// DrainNode moves streams, partitions and objects off a node, and returns what has not moved yet.
func (service *Service) DrainNode(_ context.Context, id string) (api.DrainResponse, error) {
	snapshot, node, err := service.readNode(id)
	if err != nil {
		return api.DrainResponse{}, err
	}
	if snapshot.IsDraining(id) {
		return api.DrainResponse{Remaining: listDependents(snapshot, id)}, nil
	}
	workerCount := countMatches(snapshot.Nodes, func(other *state.Node) bool { return other.HasRole(state.RoleWorker) && !snapshot.IsDraining(other.ID) })
	if node.HasRole(state.RoleWorker) && workerCount <= minWorkerCount {
		return api.DrainResponse{}, api.NewBadRequestError(fmt.Errorf("draining %q would leave %d workers, and objects need %d: add a worker first", id, workerCount-1, minWorkerCount))
	}
	write := meta.Write{Key: state.KindDrain.FormatName(id).Key(), Value: state.Encode(struct{}{})}
	_, err = service.environment.Meta.Commit([]meta.Condition{node.Guard().Condition()}, []meta.Write{write})
	return api.DrainResponse{Remaining: append(listDependents(snapshot, id), "commits in progress")}, err
}

// mayBeRunning asks the node itself if no coordinator keeps the snapshot's reachability current,
// as when only one worker is left.
func (service *Service) mayBeRunning(snapshot *state.Snapshot, node *state.Node) bool {
	if !snapshot.IsReachable(node.ID) {
		return false
	}
	if _, err := service.fetchReports(snapshot); err == nil {
		return true
	}
	_, err := transport.CallJSON[any](service.environment.Network, node.Address, transport.MethodGetNodeReports, reportsTimeout, struct{}{})
	_, hasAnswered := errors.AsType[*transport.RemoteError](err)
	return err == nil || hasAnswered
}

// describeLastCopies counts, by collection, the objects of a node whose other holder has been removed.
func describeLastCopies(snapshot *state.Snapshot, id string) string {
	isOtherNode := func(holder string) bool { return holder != id && snapshot.FindNode(holder) != nil }
	objectCounts := map[string]int{}
	for _, object := range snapshot.Objects {
		if slices.Contains(object.Holders, id) && !slices.ContainsFunc(object.Holders, isOtherNode) {
			collection, _, _ := strings.Cut(object.Name, ".")
			objectCounts[collection]++
		}
	}
	var descriptions []string
	for _, collection := range slices.Sorted(maps.Keys(objectCounts)) {
		descriptions = append(descriptions, fmt.Sprint(objectCounts[collection], " ", collection))
	}
	return strings.Join(descriptions, ", ")
}

// findLostStream returns a stream that has no copy in the cluster without the node id, or nil.
func findLostStream(snapshot *state.Snapshot, id string) *state.Stream {
	for _, stream := range snapshot.Streams {
		isOtherRemoved := snapshot.FindNode(stream.Owner.ID) == nil || snapshot.FindNode(stream.Peer.ID) == nil
		if isOpenOn(stream, id) && (stream.Unrecoverable || isOtherRemoved) {
			return stream
		}
	}
	return nil
}

// RemoveNode deletes a node's record. The other replica of each of its streams then closes it alone,
// and other workers copy its objects from their remaining holders.
func (service *Service) RemoveNode(_ context.Context, id string, request api.RemoveRequest) error {
	snapshot, node, err := service.readNode(id)
	if err != nil {
		return err
	}
	if dependents := listDependents(snapshot, id); len(dependents) > 0 && !request.DiskLost {
		return api.NewBadRequestError(fmt.Errorf("node %q still has %s: drain it first, or pass --disk-lost", id, strings.Join(dependents, ", ")))
	}
	if service.mayBeRunning(snapshot, node) {
		return fmt.Errorf("node %q has answered a recent poll: stop it, and retry in a few seconds", id)
	}
	// Of two concurrent removals, each would rely on the other node's copies.
	lastRemoval := meta.Condition{Key: state.RemovalRecord.Key(), Revision: snapshot.RemovalRevision}
	conditions := []meta.Condition{node.Guard().Condition(), lastRemoval}
	writes := []meta.Write{{Key: node.Guard().Record.Key()}, {Key: state.KindDrain.FormatName(id).Key()}, {Key: state.RemovalRecord.Key(), Value: state.Encode(state.Versioned{})}}
	if lostObjects := describeLastCopies(snapshot, id); lostObjects != "" && !request.AcceptDataLoss {
		return api.NewBadRequestError(fmt.Errorf("node %q has the last copy of these objects: %s: pass --accept-data-loss "+
			"to discard them, which leaves their windows and the open ones partial for good", id, lostObjects))
	}
	if request.AcceptDataLoss {
		writes = append(writes, state.BuildDiscardWrite())
	}
	if stream := findLostStream(snapshot, id); stream != nil {
		if !request.AcceptDataLoss {
			return api.NewBadRequestError(fmt.Errorf("stream %d of %s and %s has no copy left: pass --accept-data-loss "+
				"to discard it, which leaves the windows until about %s partial for good",
				stream.ID, stream.Owner.ID, stream.Peer.ID, FormatTime(snapshot.FindAdmissionBound())))
		}
		// This cannot wait for package discard: a new node with this ID could first close the stream from an empty disk.
		writes = append(writes, snapshot.BuildOpenLoss(state.LossOfStream).BuildWrite())
	}
	_, err = service.environment.Meta.Commit(conditions, writes)
	return err
}
