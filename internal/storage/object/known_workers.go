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

// One of these prefixes and an escaped node ID name an empty file, which needs no free block.
const (
	KnownWorkerFilePrefix    = "worker-v1-"
	KnownCollectorFilePrefix = "collector-v1-"
)

// KnownWorkers stores the IDs of the cluster's workers on one worker's disk. That worker saves them before it deletes
// a copy, so they include those to which its data has moved, even if the metadata later forgets that they have joined.
// It also stores the IDs of the other collectors, which may have streams.
type KnownWorkers struct {
	disk platform.Disk
	// savedNames are the files that the last successful save has made durable.
	savedNames []string
}

// OpenKnownWorkers returns the list in a data directory, and serves it as MethodListKnownWorkers.
func OpenKnownWorkers(network transport.Network, disk platform.Disk) *KnownWorkers {
	known := &KnownWorkers{disk: disk}
	transport.HandleJSON(network, transport.MethodListKnownWorkers, known.listIDs)
	return known
}

// IsKnownNodeFile reports whether KnownWorkers has written the file name.
func IsKnownNodeFile(name string) bool {
	return strings.HasPrefix(name, KnownWorkerFilePrefix) || strings.HasPrefix(name, KnownCollectorFilePrefix)
}

func (known *KnownWorkers) listIDs(includesCollectors bool) (ids []string, err error) {
	fileNames, err := known.disk.List()
	for _, fileName := range fileNames {
		escapedID, isSelected := strings.CutPrefix(fileName, KnownWorkerFilePrefix)
		if !isSelected && includesCollectors {
			escapedID, isSelected = strings.CutPrefix(fileName, KnownCollectorFilePrefix)
		}
		if id, err := url.PathUnescape(escapedID); isSelected && err == nil {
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

// saveNodes adds the workers and collectors of snapshot, and removes the others unless a salvage still needs them.
func (known *KnownWorkers) saveNodes(snapshot *state.Snapshot) error {
	var names []string
	for _, node := range snapshot.Nodes {
		if node.HasRole(state.RoleWorker) {
			names = append(names, KnownWorkerFilePrefix+url.PathEscape(node.ID))
		} else if node.HasRole(state.RoleCollector) {
			names = append(names, KnownCollectorFilePrefix+url.PathEscape(node.ID))
		}
	}
	if known == nil || slices.Equal(names, known.savedNames) {
		return nil
	}
	known.savedNames = nil
	isSalvaging := snapshot.MayAdoptObjects()
	storedNames, failure := known.disk.List()
	for _, name := range names {
		if !slices.Contains(storedNames, name) {
			failure = cmp.Or(failure, createEmptyFile(known.disk, name))
		}
	}
	for _, name := range storedNames {
		if !isSalvaging && IsKnownNodeFile(name) && !slices.Contains(names, name) {
			failure = cmp.Or(failure, known.disk.Remove(name))
		}
	}
	if failure = cmp.Or(failure, known.disk.Sync()); failure != nil {
		return fmt.Errorf("save the IDs of the workers and collectors: %w", failure)
	}
	if !isSalvaging {
		known.savedNames = names
	}
	return nil
}

func listWorkerNodes(snapshot *state.Snapshot) []*state.Node {
	return slices.DeleteFunc(slices.Clone(snapshot.Nodes), func(node *state.Node) bool {
		return !node.HasRole(state.RoleWorker)
	})
}

// ListForgottenNodes returns the workers and collectors that have joined in the writes that the metadata has lost, and
// have neither registered again nor been removed since. If a worker does not answer, it also returns an error.
func ListForgottenNodes(environment *state.Environment, snapshot *state.Snapshot) (forgottenIDs []string, err error) {
	nodes := listWorkerNodes(snapshot)
	workerIDsByNode, workerFailures := fetchLists(environment, snapshot, nodes, transport.MethodListKnownWorkers, false)
	idsByNode, failures := fetchLists(environment, snapshot, nodes, transport.MethodListKnownWorkers, true)
	workerIDs := slices.Concat(workerIDsByNode...)
	for _, id := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(idsByNode...)))) {
		node := snapshot.FindNode(id)
		wasWorker := slices.Contains(workerIDs, id)
		if node != nil && (!wasWorker || node.HasRole(state.RoleWorker) || !snapshot.MayLackWritesAfter(node.Incarnation)) {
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
	return forgottenIDs, errors.Join(slices.Concat(workerFailures, failures)...)
}

// CheckNoNodeIsForgotten fails while a node that snapshot lacks may have objects or streams.
func CheckNoNodeIsForgotten(environment *state.Environment, snapshot *state.Snapshot) error {
	forgottenIDs, err := ListForgottenNodes(environment, snapshot)
	if len(forgottenIDs) > 0 {
		return wrapAbsentWorkerError(forgottenIDs[0], errors.New("it has joined after the end of the metadata's log"))
	}
	return err
}
