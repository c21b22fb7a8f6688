package object

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

const listTimeout = 30 * time.Second

// Inventory is the files that the nodes have, whatever the catalog says.
type Inventory struct {
	// Failure is nil if every node has answered.
	Failure error

	nodeIDsByName map[string][]string
	isUnanswered  map[string]bool // By node ID.
}

// listInventoryNodes returns the workers and the registered holders.
func listInventoryNodes(snapshot *state.Snapshot) []*state.Node {
	isHolder := map[string]bool{}
	for _, object := range snapshot.Objects {
		for _, id := range object.Holders {
			isHolder[id] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(snapshot.Nodes), func(node *state.Node) bool {
		return !isHolder[node.ID] && !node.HasRole(state.RoleWorker)
	})
}

// fetchLists calls method on all nodes in parallel, and returns the response and the error of each.
func fetchLists(
	environment *state.Environment, snapshot *state.Snapshot, nodes []*state.Node, method transport.Method, request any,
) ([][]string, []error) {
	lists, failures := make([][]string, len(nodes)), make([]error, len(nodes))
	_ = platform.RunParallel(environment.Scheduler, len(nodes), len(nodes), func(index int) error {
		timeout := listTimeout
		if !snapshot.IsReachable(nodes[index].ID) {
			timeout = baseTimeout
		}
		lists[index], failures[index] = transport.CallJSON[[]string](
			environment.Network, nodes[index].FormatTarget(), method, timeout, request)
		return nil
	})
	return lists, failures
}

func wrapAbsentWorkerError(id string, err error) error {
	return fmt.Errorf("%s may have the last copy of an object or stream: start it, "+
		"or run \"spanfold node remove %[1]s --disk-lost --accept-data-loss\": %[2]w", id, err)
}

// FetchInventory asks the snapshot's workers and registered holders for their copies whose names start with prefix.
func FetchInventory(environment *state.Environment, snapshot *state.Snapshot, prefix string) *Inventory {
	return fetchInventory(environment, snapshot, listRequest{Prefix: prefix})
}

// FetchPartitionInventory is FetchInventory for the collection of one partition of decide and store. It includes that of
// each descendant whose split the metadata has forgotten.
func FetchPartitionInventory(environment *state.Environment, snapshot *state.Snapshot, collection state.Collection, partition int) *Inventory {
	return fetchInventory(environment, snapshot, listRequest{
		Prefix: string(collection) + ".", Partition: partition, PartitionCount: snapshot.GetDecidedLayout(partition).CountPartitions(),
	})
}

// listRequest selects the names with Prefix and, unless PartitionCount is 0, a partition that is Partition modulo that.
type listRequest struct {
	Prefix         string `json:"prefix"`
	Partition      int    `json:"partition,omitempty"`
	PartitionCount int    `json:"partition_count,omitempty"`
}

func (request listRequest) matchesName(name string) bool {
	return strings.HasPrefix(name, request.Prefix) &&
		(request.PartitionCount == 0 || state.ParseObjectPartition(name)%request.PartitionCount == request.Partition)
}

func fetchInventory(environment *state.Environment, snapshot *state.Snapshot, request listRequest) *Inventory {
	nodes := listInventoryNodes(snapshot)
	names, failures := fetchLists(environment, snapshot, nodes, transport.MethodListCopies, request)
	inventory := &Inventory{nodeIDsByName: map[string][]string{}, isUnanswered: map[string]bool{}}
	for index, node := range nodes {
		if err := failures[index]; err != nil {
			inventory.isUnanswered[node.ID] = true
			inventory.Failure = cmp.Or(inventory.Failure, wrapAbsentWorkerError(node.ID, err))
		}
		for _, name := range names[index] {
			inventory.nodeIDsByName[name] = append(inventory.nodeIDsByName[name], node.ID)
		}
	}
	return inventory
}

// IsLost reports whether no node has a file of object. A holder that has not answered is assumed to have one.
// An object that was deleted after the snapshot also counts as lost.
func (inventory *Inventory) IsLost(object *state.Object) bool {
	mayHaveFile := func(id string) bool { return inventory.isUnanswered[id] }
	return !object.IsUploaded() && inventory.nodeIDsByName[object.Name] == nil &&
		!slices.ContainsFunc(object.Holders, mayHaveFile)
}

// SelectLost returns those of objects that are lost.
func (inventory *Inventory) SelectLost(objects []*state.Object) []*state.Object {
	return slices.DeleteFunc(slices.Clone(objects), func(object *state.Object) bool { return !inventory.IsLost(object) })
}

// ListLostObjects returns the snapshot's objects of which no node has a file. It fails unless every
// worker and every registered holder answers, and during a salvage.
// An object that was deleted after the snapshot may be among them.
func ListLostObjects(environment *state.Environment, snapshot *state.Snapshot) ([]*state.Object, error) {
	inventory := FetchInventory(environment, snapshot, "")
	if inventory.Failure != nil {
		return nil, inventory.Failure
	}
	if snapshot.IsSalvaging() {
		return nil, errors.New("compact has not yet salvaged the objects that the metadata has forgotten")
	}
	return inventory.SelectLost(snapshot.Objects), nil
}

// handleList omits the copies in which verification has found damage.
func (holder *Holder) handleList(request listRequest) ([]string, error) {
	names, err := holder.listCopies()
	return slices.DeleteFunc(names, func(name string) bool {
		return !request.matchesName(name) || holder.copies.getEntry(name).isDamaged
	}), err
}
