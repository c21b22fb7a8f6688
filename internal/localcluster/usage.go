package localcluster

import (
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/procfs"
)

// Usage is the resource use of a process since it started.
type Usage struct {
	CPUTime       time.Duration // User plus system.
	PeakRSSBytes  int64
	OpenFileCount int
}

// MeasureProcess returns the usage of a running process. It needs Linux.
func MeasureProcess(pid int) (Usage, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}, err
	}
	statistics, statisticsErr := process.Stat()
	status, statusErr := process.NewStatus()
	openFileCount, err := process.FileDescriptorsLen()
	usage := Usage{CPUTime: time.Duration(statistics.CPUTime() * float64(time.Second)), PeakRSSBytes: int64(status.VmHWM), OpenFileCount: openFileCount}
	return usage, errors.Join(statisticsErr, statusErr, err)
}

// MeasureUsage returns the usage of each node, by ID. It fails if a node is not running.
func (cluster *Cluster) MeasureUsage() (map[string]Usage, error) {
	usages := map[string]Usage{}
	for _, planned := range cluster.Description.Nodes {
		usage, err := MeasureProcess(cluster.FindProcess(planned.ID))
		if err != nil {
			return nil, fmt.Errorf("measure %s: %w", planned.ID, err)
		}
		usages[planned.ID] = usage
	}
	return usages, nil
}
