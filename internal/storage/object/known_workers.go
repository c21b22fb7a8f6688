package object

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

// KnownWorkerFilePrefix and an escaped node ID name an empty file, which needs no free block.
const KnownWorkerFilePrefix = "worker-v1-"

// KnownWorkers stores the IDs of the cluster's workers on one worker's disk. That worker saves them before it deletes
// a copy, so they include those to which its data has moved, even if the metadata later forgets that they have joined.
type KnownWorkers struct {
	disk platform.Disk
	// savedIDs are the IDs that the last successful save has made durable.
	savedIDs []string
}

// OpenKnownWorkers returns the list in a data directory, and serves it as MethodListKnownWorkers.
func OpenKnownWorkers(network transport.Network, disk platform.Disk) *KnownWorkers {
	known := &KnownWorkers{disk: disk}
	transport.HandleJSON(network, transport.MethodListKnownWorkers, func(struct{}) ([]string, error) {
		return known.listIDs()
	})
	return known
}

func (known *KnownWorkers) listIDs() (ids []string, err error) {
	fileNames, err := known.disk.List()
	for _, fileName := range fileNames {
		escapedID, isWorker := strings.CutPrefix(fileName, KnownWorkerFilePrefix)
		if id, err := url.PathUnescape(escapedID); isWorker && err == nil {
			ids = append(ids, id)
		}
	}
	return ids, err
}

func createEmptyFile(disk platform.Disk, name string) error {
	file, err := disk.Create(name)
	if err != nil {
		return err
	}
	return file.Close()
}

// saveWorkers adds the workers of view, and removes the others unless a salvage still needs them.
func (known *KnownWorkers) saveWorkers(view *state.View, isSalvaging bool) error {
	var ids []string
	for _, worker := range view.Workers {
		ids = append(ids, worker.ID)
	}
	if known == nil || slices.Equal(ids, known.savedIDs) {
		return nil
	}
	known.savedIDs = nil
	storedIDs, failure := known.listIDs()
	for _, id := range ids {
		if !slices.Contains(storedIDs, id) {
			failure = cmp.Or(failure, createEmptyFile(known.disk, KnownWorkerFilePrefix+url.PathEscape(id)))
		}
	}
	for _, id := range storedIDs {
		if !isSalvaging && !slices.Contains(ids, id) {
			failure = cmp.Or(failure, known.disk.Remove(KnownWorkerFilePrefix+url.PathEscape(id)))
		}
	}
	if failure = cmp.Or(failure, known.disk.Sync()); failure != nil {
		return fmt.Errorf("save the IDs of the workers: %w", failure)
	}
	if !isSalvaging {
		known.savedIDs = ids
	}
	return nil
}

func listWorkerNodes(snapshot *state.Snapshot) []*state.Node {
	return slices.DeleteFunc(slices.Clone(snapshot.Nodes), func(node *state.Node) bool {
		return !node.HasRole(state.RoleWorker)
	})
}

// ListForgottenWorkers returns the workers that have joined in the writes that the metadata has lost, and have neither
// registered again nor been removed since. If a worker does not answer, it also returns an error.
func ListForgottenWorkers(environment *state.Environment, snapshot *state.Snapshot) (forgottenIDs []string, err error) {
	nodes := listWorkerNodes(snapshot)
	idsByNode, failures := fetchLists(environment, snapshot, nodes, transport.MethodListKnownWorkers, struct{}{})
	for _, id := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(idsByNode...)))) {
		node := snapshot.FindNode(id)
		if node != nil && (node.HasRole(state.RoleWorker) || !snapshot.MayLackWritesAfter(node.Incarnation)) {
			continue
		}
		removed, err := state.ReadRemovedNode(environment.Meta, id)
		if err != nil {
			return nil, err
		}
		if removed.Revision == 0 || snapshot.MayLackWritesAfter(removed.Revision) {
			forgottenIDs = append(forgottenIDs, id)
		}
	}
	return forgottenIDs, errors.Join(failures...)
}

// CheckNoWorkerIsForgotten fails while a worker that snapshot lacks may have objects.
func CheckNoWorkerIsForgotten(environment *state.Environment, snapshot *state.Snapshot) error {
	forgottenIDs, err := ListForgottenWorkers(environment, snapshot)
	if len(forgottenIDs) > 0 {
		return wrapAbsentWorkerError(forgottenIDs[0], errors.New("it has joined after the end of the metadata's log"))
	}
	return err
}
