package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/spanfold/spanfold/internal/api"
)

// StatusCommand prints the progress of the pipeline, the nodes and the problems of a cluster.
type StatusCommand struct {
	APIFlags
}

// Run prints the status. It fails only if the status cannot be fetched, not if it lists problems.
func (command *StatusCommand) Run(ctx context.Context) error {
	status, err := command.newClient().GetStatus(ctx)
	if err != nil {
		return err
	}
	return command.writeDocument(status, func(output *printer) {
		if printClusterProgress(output, status); len(status.Teams) > 0 {
			return
		}
		output.printLine("")
		printNodeTable(output, status.Nodes)
		output.printList("The oldest unsealed window waits for", status.WaitingFor)
		output.printList("Services with rejected spans", formatPairs("%q: %d", status.RejectedSpansByService))
		output.printList("Warnings", status.Warnings)
		output.printList("Problems", status.Problems)
	})
}

func printClusterProgress(output *printer, status api.Status) {
	var cuts []string
	for _, step := range []string{"cut", "released", "decided", "reduced", "stored", "merged"} {
		cuts = append(cuts, fmt.Sprintf("%s=%d", step, status.Cuts[step]))
	}
	seesCluster, heading := len(status.Teams) == 0, []any{"Coordinator:", status.Coordinator}
	if !seesCluster {
		heading = []any{"Teams:", strings.Join(status.Teams, ", ")}
	}
	table := output.startTable(heading...)
	if seesCluster {
		table.addRow("Redundant:", status.Redundant)
		table.addRow("Copies verified:", formatVerification(status))
		table.addRow("Storage:", formatStorage(status.Storage))
	}
	table.addRow("Settings:", fmt.Sprintf("window=%s lateness=%s max-clock-skew=%s hold=%s sample-ratio=%v partitions=%d",
		formatSeconds(status.WindowSeconds), formatSeconds(status.LatenessSeconds),
		formatSeconds(status.MaxClockSkewSeconds), formatSeconds(status.HoldSeconds), status.SampleRatio, status.PartitionCount))
	table.addRow("Cluster time:", formatUnixTime(status.ClusterTime))
	table.addRow("Admission floor:", formatUnixTime(status.AdmissionFloor))
	table.addRow("Settled before:", formatUnixTime(status.SettledBefore))
	table.addRow("Closed before:", formatUnixTime(status.ClosedBefore))
	table.addRow("Sealed before:", formatUnixTime(status.SealedBefore))
	if status.JoinSettledBefore != 0 && (status.JoinSettledBefore < status.SettledBefore || status.JoinSealedBefore < status.SealedBefore) {
		table.addRow("Rules across spans:", fmt.Sprintf("settled before %s, sealed before %s",
			formatUnixTime(status.JoinSettledBefore), formatUnixTime(status.JoinSealedBefore)))
	}
	if seesCluster {
		table.addRow("Cuts:", strings.Join(cuts, " "))
	}
	table.flushRows()
}

func formatVerification(status api.Status) string {
	if status.CopiesVerifiedAt == 0 {
		return "not all"
	}
	age := formatSeconds(status.ClusterTime - status.CopiesVerifiedAt)
	return fmt.Sprintf("all since %s (%s ago)", formatUnixTime(status.CopiesVerifiedAt), age)
}

func formatStorage(storage *api.Storage) string {
	if storage == nil {
		return ""
	}
	return fmt.Sprintf("%s of %s; at %s per day the retention needs %s",
		humanize.IBytes(uint64(storage.StoredBytes)), humanize.IBytes(uint64(storage.CapacityBytes)),
		humanize.IBytes(uint64(storage.GrowthBytesPerDay)), humanize.IBytes(uint64(storage.RequiredBytes)))
}

func formatDisk(node api.Node) string {
	if !node.Live {
		return ""
	}
	text := humanize.IBytes(uint64(node.DiskFreeBytes))
	if node.Disk != "" {
		text += " (" + node.Disk + ")"
	}
	return text
}

func printNodeTable(output *printer, nodes []api.Node) {
	table := output.startTable("NODE", "ROLES", "ADDRESS", "ZONE", "STATE", "RULE SET", "BACKLOG", "DISK FREE")
	for _, node := range nodes {
		table.addRow(node.ID, strings.Join(node.Roles, ","), node.Address, node.Zone, formatNodeState(node),
			node.RuleSet, humanize.IBytes(uint64(max(node.BacklogBytes, 0))), formatDisk(node))
	}
	table.flushRows()
}

func formatNodeState(node api.Node) string {
	switch {
	case !node.Live:
		return "down"
	case node.Draining:
		return "draining"
	case node.Accepting:
		return "accepting"
	case slices.Contains(node.Roles, "collector"):
		return "refusing"
	default:
		return "live"
	}
}
