package cli

import (
	"cmp"
	"context"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

// UpgradeCommand groups the commands of a rolling upgrade.
type UpgradeCommand struct {
	Status   UpgradeStatusCommand   `cmd:"" help:"Show the active cluster version, and the versions that each node supports."`
	Finalize UpgradeFinalizeCommand `cmd:"" help:"Activate the newest version once all nodes support it. No node can be downgraded afterwards."`
}

// UpgradeStatusCommand prints the versions of the cluster and its nodes.
type UpgradeStatusCommand struct {
	APIFlags
}

// Run prints the versions, and the next step.
func (command *UpgradeStatusCommand) Run(ctx context.Context) error {
	status, err := command.newClient().GetUpgradeStatus(ctx)
	if err != nil {
		return err
	}
	return command.writeDocument(status, func(output *printer) {
		output.printLine("Active version: %d", status.ActiveVersion)
		output.printLine("")
		printNodeVersions(output, status.Nodes)
		output.printLine("")
		switch {
		case len(status.OutdatedNodes) > 0:
			output.printLine("%d of %d nodes do not support version %d.", len(status.OutdatedNodes), len(status.Nodes), status.TargetVersion)
		case status.TargetVersion > status.ActiveVersion:
			output.printLine("All nodes support version %d. They can be downgraded until \"spanfold upgrade finalize\".", status.TargetVersion)
		default:
			output.printLine("There is nothing to finalize.")
		}
	})
}

func printNodeVersions(output *printer, nodes []api.NodeVersions) {
	table := output.startTable("NODE", "RELEASE", "VERSIONS", "REACHABLE")
	for _, node := range nodes {
		versions := state.VersionRange{Min: state.ClusterVersion(node.MinVersion), Max: state.ClusterVersion(node.MaxVersion)}
		if node.MaxVersion == 0 {
			table.addRow(node.ID, cmp.Or(node.Release, "0.4.0 or earlier"), "", node.Reachable)
		} else {
			table.addRow(node.ID, node.Release, versions, node.Reachable)
		}
	}
	table.flushRows()
}

// UpgradeFinalizeCommand raises the active version.
type UpgradeFinalizeCommand struct {
	APIFlags
}

// Run fails while a registered node lacks the newest version.
func (command *UpgradeFinalizeCommand) Run(ctx context.Context) error {
	status, err := command.newClient().FinalizeUpgrade(ctx)
	if err != nil {
		return err
	}
	return command.writeDocument(status, func(output *printer) {
		output.printLine("Version %d is active, and no node supports a newer one.", status.ActiveVersion)
	})
}
