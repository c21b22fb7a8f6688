package roles

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

const legacyProbeConcurrency = 256

var errVersionUnsupported = errors.New("this executable cannot join the cluster")

// planVersionGate returns the active version, and the part of a registration's transaction that keeps it supported.
// A finalization that commits first fails the condition, and one that commits later has read the registration.
func planVersionGate(environment *state.Environment, isNewCluster bool) (state.ClusterVersion, meta.Condition, []meta.Write, error) {
	snapshot, err := environment.NewReader().Read(state.VersionRecord.Range())
	if err != nil {
		return 0, meta.Condition{}, nil, err
	}
	active, supported := snapshot.ActiveVersion, environment.Self.Versions
	writes := []meta.Write{{Key: state.RegistrationKey, Value: state.Encode(struct{}{})}}
	if active.Revision == 0 {
		var fenceWrites []meta.Write
		fenceWrites, err = state.ListLegacyFenceWrites(environment.Meta)
		if active.Version = supported.Max; !isNewCluster {
			active.Version, err = state.FirstClusterVersion, errors.Join(err, checkLegacyNodesStopped(environment))
		}
		writes = append(append(writes, fenceWrites...), state.BuildVersionWrite(active.Version))
	}
	return active.Version, active.BuildCondition(), writes, errors.Join(checkVersionSupported(supported, active.Version), err)
}

func checkVersionSupported(supported state.VersionRange, active state.ClusterVersion) error {
	switch {
	case active > supported.Max:
		return fmt.Errorf("%w: it is too old: it supports cluster version %s, and the active version is %d. "+
			"Start the node with the release that the other nodes run", errVersionUnsupported, supported, active)
	case active < supported.Min:
		return fmt.Errorf("%w: it is too new: it supports cluster version %s, and the active version is %d. "+
			"First upgrade all nodes to a release that supports version %[3]d, and run `spanfold upgrade finalize`",
			errVersionUnsupported, supported, active)
	}
	return nil
}

// checkLegacyNodesStopped fails if another node still runs release 0.4.0, which the first write of this one would stop.
func checkLegacyNodesStopped(environment *state.Environment) error {
	nodes, err := state.ReadRecords[state.Node](environment.Meta, state.KindNode.Range())
	if err != nil {
		return err
	}
	nodes = slices.DeleteFunc(nodes, func(node *state.Node) bool { return !node.IsLegacy() || node.ID == environment.Self.ID })
	return platform.RunParallel(environment.Scheduler, len(nodes), legacyProbeConcurrency, func(index int) error {
		_, err := environment.Network.Call(nodes[index].FormatTarget(), transport.MethodHeartbeat, 2*probeTimeout)
		if !errors.Is(err, transport.ErrLegacyPeer) {
			return nil
		}
		return fmt.Errorf("%w: node %s at %s runs release 0.4.0, whose wire version is incompatible with this one. "+
			"Stop all nodes before you start the new release. Later upgrades need no stop",
			errVersionUnsupported, nodes[index].ID, nodes[index].Address)
	})
}
