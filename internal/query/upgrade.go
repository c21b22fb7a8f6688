package query

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

// maxCommitAttempts bounds the repetitions of an operator's transaction that conflicts with other commits.
const maxCommitAttempts = 5

// GetUpgradeStatus returns the active version, and the versions that each node has registered.
func (service *Service) GetUpgradeStatus(context.Context) (api.UpgradeStatus, error) {
	snapshot, err := service.readSnapshot()
	if err != nil {
		return api.UpgradeStatus{}, err
	}
	return describeUpgrade(snapshot), nil
}

func describeUpgrade(snapshot *state.Snapshot) api.UpgradeStatus {
	target := snapshot.ActiveVersion.Version
	for _, node := range snapshot.Nodes {
		target = max(target, node.Versions.Max)
	}
	status := api.UpgradeStatus{ActiveVersion: int(snapshot.ActiveVersion.Version), TargetVersion: int(target), OutdatedNodes: []string{}}
	for _, node := range snapshot.Nodes {
		status.Nodes = append(status.Nodes, api.NodeVersions{
			ID: node.ID, Release: node.Release, MinVersion: int(node.Versions.Min), MaxVersion: int(node.Versions.Max),
			Reachable: snapshot.IsReachable(node.ID),
		})
		if node.Versions.Max < target {
			status.OutdatedNodes = append(status.OutdatedNodes, node.ID)
		}
	}
	return status
}

// FinalizeUpgrade activates the newest version of any node, if every registered node supports it.
func (service *Service) FinalizeUpgrade(context.Context) (status api.UpgradeStatus, err error) {
	for range maxCommitAttempts {
		if status, err = service.attemptFinalization(); !errors.Is(err, meta.ErrConflict) {
			return status, err
		}
	}
	return status, fmt.Errorf("nodes keep starting, so repeat the finalization: %w", err)
}

func (service *Service) attemptFinalization() (api.UpgradeStatus, error) {
	// This read precedes the snapshot, so a registration that the snapshot lacks fails the condition.
	entries, _, err := service.environment.Meta.Read(meta.SelectKey(state.RegistrationKey))
	if err != nil {
		return api.UpgradeStatus{}, err
	}
	noRegistration := meta.Condition{Key: state.RegistrationKey}
	for _, entry := range entries {
		noRegistration.Revision = entry.Revision
	}
	snapshot, err := service.readSnapshot()
	if err != nil {
		return api.UpgradeStatus{}, err
	}
	status := describeUpgrade(snapshot)
	if status.TargetVersion == status.ActiveVersion {
		return status, nil
	}
	if ids := status.OutdatedNodes; len(ids) > 0 {
		return status, &api.Error{StatusCode: http.StatusConflict, Message: fmt.Sprintf(
			"cluster version %d is unsupported by %d of %d nodes, including %s: start them with the new release, or remove them",
			status.TargetVersion, len(ids), len(status.Nodes), strings.Join(ids[:min(len(ids), maxNamedNodes)], ", "))}
	}
	write := state.BuildVersionWrite(state.ClusterVersion(status.TargetVersion))
	_, err = service.environment.Meta.Commit([]meta.Condition{noRegistration, snapshot.ActiveVersion.BuildCondition()}, []meta.Write{write})
	status.ActiveVersion = status.TargetVersion
	return status, err
}

// listUpgradeWarnings reminds the operator of an upgrade that is not finalized.
func listUpgradeWarnings(snapshot *state.Snapshot) []string {
	status := describeUpgrade(snapshot)
	if status.TargetVersion == status.ActiveVersion {
		return nil
	}
	return []string{api.AddRemedy(fmt.Sprintf("the upgrade to cluster version %d is not finalized", status.TargetVersion),
		"upgrade the nodes that `spanfold upgrade status` lists, and run `spanfold upgrade finalize`")}
}
