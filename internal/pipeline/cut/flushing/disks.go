package flushing

import (
	"fmt"

	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

// summarizeDisks returns the value of Coordinator.Disks.
func summarizeDisks(poll *polling.Result) map[string]state.DiskState {
	disks := map[string]state.DiskState{}
	for id, report := range poll.LastReports {
		disk, usage := state.DiskState{IsFull: report.DiskIsFull, IsFailing: report.DiskIsFailing}, report.DiskUsage
		if disk.IsFull { // A quota or a lack of inodes fills a disk that has free bytes.
			usage.FreeBytes = min(usage.FreeBytes, usage.ReservedBytes)
		}
		if targetBytes := usage.ComputeTargetBytes(); usage.StoredBytes > targetBytes {
			disk.IsNearlyFull, disk.TargetBytes = true, targetBytes
		}
		if disk != (state.DiskState{}) {
			disks[id] = disk
		}
	}
	return disks
}

// findDiskRefusal returns a reason if full disks leave fewer than two workers that take new objects, and otherwise "".
func findDiskRefusal(snapshot *state.Snapshot, poll *polling.Result) string {
	var writableCount int
	var fullWorkers []string
	for _, node := range snapshot.Nodes {
		report := poll.LastReports[node.ID]
		if report == nil || !node.HasRole(state.RoleWorker) || snapshot.IsDraining(node.ID) {
			continue
		}
		if report.DiskIsFull {
			fullWorkers = append(fullWorkers, node.ID)
		} else if !report.DiskIsFailing {
			writableCount++
		}
	}
	if len(fullWorkers) > 0 && writableCount < 2 {
		return fmt.Sprintf("the disks of the workers %v are full", fullWorkers)
	}
	return ""
}
