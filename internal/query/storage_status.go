package query

import (
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	secondsPerDay = 86400
	// A rate that was measured over less than minForecastPeriodSeconds may be a burst, and its
	// objects are not compacted yet. It is a problem only if it fills the disks within a day.
	minForecastPeriodSeconds = 3600
)

// measureStorage sums the disks of the workers that are not draining. It returns nil unless all
// of them have reported their copies, because a part would understate the capacity.
func measureStorage(snapshot *state.Snapshot, reports map[string]*state.Report) *api.Storage {
	type fileSystem struct {
		hostIndex int
		deviceID  uint64
	}
	usages := map[fileSystem][]state.DiskUsage{}
	var workers []*state.Node
	for _, node := range snapshot.Nodes {
		if !node.HasRole(state.RoleWorker) || snapshot.IsDraining(node.ID) {
			continue
		}
		report := reports[node.ID]
		if report == nil || len(report.Growths) == 0 {
			return nil
		}
		workers = append(workers, node)
		key := fileSystem{hostIndex: slices.IndexFunc(workers, node.SharesHost), deviceID: report.DiskUsage.DeviceID}
		usages[key] = append(usages[key], report.DiskUsage)
	}
	var storage api.Storage
	var maxCapacityBytes int64
	for _, sharing := range usages {
		for _, usage := range sharing {
			capacityBytes := max(usage.StoredBytes+(usage.FreeBytes-usage.ReservedBytes)/int64(len(sharing)), 0)
			maxCapacityBytes = max(maxCapacityBytes, capacityBytes)
			storage.StoredBytes += usage.StoredBytes
			storage.CapacityBytes += capacityBytes
		}
	}
	// Each copy on the largest disk needs its second copy on another.
	storage.CapacityBytes = min(storage.CapacityBytes, 2*(storage.CapacityBytes-maxCapacityBytes))
	return &storage
}

// addStorageStatus compares the growth that the coordinator has measured with the workers' capacity.
func addStorageStatus(status *api.Status, snapshot *state.Snapshot, reports map[string]*state.Report) {
	storage, report := measureStorage(snapshot, reports), reports[snapshot.Coordinator.Leader.ID]
	if storage == nil || report == nil || len(report.Growths) == 0 {
		return
	}
	availableBytes := max(storage.CapacityBytes-storage.StoredBytes, 0)
	index := slices.IndexFunc(report.Growths, func(growth state.Growth) bool {
		isSignificant := growth.PeriodSeconds >= minForecastPeriodSeconds || growth.BytesPerDay > availableBytes
		return isSignificant && growth.BytesPerDay > 0 && growth.RequiredBytes > storage.CapacityBytes
	})
	growth := report.Growths[max(index, 0)]
	storage.GrowthBytesPerDay, storage.RequiredBytes = growth.BytesPerDay, growth.RequiredBytes
	status.Storage = storage
	if index < 0 {
		return
	}
	secondsUntilFull := int64(float64(availableBytes) / float64(growth.BytesPerDay) * secondsPerDay)
	storage.FullAt = status.ClusterTime + secondsUntilFull
	status.Problems = append(status.Problems, fmt.Sprintf(
		"the retention will outgrow the disks in about %s: at the rate of the last %s it needs %s, "+
			"and the workers can store %s. "+
			"To resolve: add workers, disk space or object storage, or shorten the retention",
		formatRoundedDuration(secondsUntilFull), formatRoundedDuration(growth.PeriodSeconds),
		humanize.IBytes(uint64(growth.RequiredBytes)), humanize.IBytes(uint64(storage.CapacityBytes))))
}

func formatRoundedDuration(seconds int64) string {
	switch duration := time.Duration(seconds) * time.Second; {
	case duration > 48*time.Hour:
		return fmt.Sprintf("%.0f days", duration.Hours()/24)
	case duration > 2*time.Hour:
		return fmt.Sprintf("%.0f h", duration.Hours())
	default:
		return fmt.Sprintf("%.0f min", duration.Minutes())
	}
}
