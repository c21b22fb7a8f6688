package object

import (
	"fmt"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

const listTimeout = 30 * time.Second

// ListLostObjects returns the snapshot's objects of which no node has a file. It fails unless every
// worker and every registered holder answers. An object that was deleted after the snapshot may be among them.
func ListLostObjects(network transport.Network, snapshot *state.Snapshot) ([]*state.Object, error) {
	isHolder, hasFile := map[string]bool{}, map[string]bool{}
	for _, object := range snapshot.Objects {
		for _, id := range object.Holders {
			isHolder[id] = true
		}
	}
	for _, node := range snapshot.Nodes {
		if !isHolder[node.ID] && !node.HasRole(state.RoleWorker) {
			continue
		}
		names, err := transport.CallJSON[[]string](network, node.Address, transport.MethodListCopies, listTimeout, struct{}{})
		if err != nil {
			return nil, fmt.Errorf("%s may have the last copy of an object: start it, or run "+
				"\"spanfold node remove %[1]s --disk-lost --accept-data-loss\": %[2]w", node.ID, err)
		}
		for _, name := range names {
			hasFile[name] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(snapshot.Objects), func(object *state.Object) bool {
		return object.IsUploaded() || hasFile[object.Name]
	}), nil
}
