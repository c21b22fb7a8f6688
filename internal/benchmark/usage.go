package benchmark

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/spanfold/spanfold/internal/localcluster"
)

// metadataDirectoryName is etcd's directory within a node's. Its preallocated files would dominate a short run.
const metadataDirectoryName = "meta"

func measureUsageByRole(cluster *localcluster.Cluster) (map[string]Usage, error) {
	nodeUsage, err := cluster.MeasureUsage()
	if err != nil {
		return nil, fmt.Errorf("measure node usage: %w", err)
	}
	roleUsage := map[string]Usage{}
	for _, node := range cluster.Description.Nodes {
		roles, usage := strings.Join(node.Roles, ","), nodeUsage[node.ID]
		roleUsage[roles] = roleUsage[roles].add(Usage{NodeCount: 1, CPUTime: usage.CPUTime, PeakMemoryBytes: usage.PeakRSSBytes})
	}
	return roleUsage, nil
}

// measureStoredBytes returns the total size of the nodes' files, without etcd and logs.
func measureStoredBytes(cluster *localcluster.Cluster) (int64, error) {
	var byteCount int64
	addEntry := func(_ string, info fs.FileInfo, err error) error {
		switch {
		case errors.Is(err, fs.ErrNotExist): // Garbage collection deleted it during the walk.
		case err != nil:
			return err
		case info.IsDir() && info.Name() == metadataDirectoryName:
			return fs.SkipDir
		case !info.IsDir() && filepath.Ext(info.Name()) != ".log":
			byteCount += info.Size()
		}
		return nil
	}
	for _, node := range cluster.Description.Nodes {
		if err := filepath.Walk(node.DataDirectory, addEntry); err != nil {
			return 0, fmt.Errorf("measure stored bytes of node %s: %w", node.ID, err)
		}
	}
	return byteCount, nil
}
