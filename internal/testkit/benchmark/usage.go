package benchmark

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/state"
)

// metadataDirectoryName is etcd's directory within a node's. Its preallocated files would dominate a short run.
const metadataDirectoryName = "meta"

// Usage is the resource use of a set of nodes since they first started.
type Usage struct {
	NodeCount    int
	CPUTime      time.Duration // User plus system, including processes that were killed.
	WrittenBytes int64         // Sent to the storage layer, in whole pages, by the same processes.
	// Sums over the nodes. Private memory is RssAnon, whose peak is that of the samples.
	RSSBytes, PeakRSSBytes, PeakPrivateBytes int64
	// Maximums over the nodes.
	MaxPeakRSSBytes, MaxPeakPrivateBytes int64
}

func (usage Usage) addUsage(other Usage) Usage {
	return Usage{
		WrittenBytes: usage.WrittenBytes + other.WrittenBytes,
		NodeCount:    usage.NodeCount + other.NodeCount, CPUTime: usage.CPUTime + other.CPUTime,
		RSSBytes:     usage.RSSBytes + other.RSSBytes,
		PeakRSSBytes: usage.PeakRSSBytes + other.PeakRSSBytes, PeakPrivateBytes: usage.PeakPrivateBytes + other.PeakPrivateBytes,
		MaxPeakRSSBytes: max(usage.MaxPeakRSSBytes, other.MaxPeakRSSBytes), MaxPeakPrivateBytes: max(usage.MaxPeakPrivateBytes, other.MaxPeakPrivateBytes),
	}
}

// nodeUsage follows one node across its processes.
type nodeUsage struct {
	Usage
	earlier  Usage // Of the processes before the current one.
	isKilled bool
}

func (usage *nodeUsage) sampleProcess(pid int) error {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return err
	}
	statistics, statisticsErr := process.Stat()
	status, statusErr := process.NewStatus()
	counters, countersErr := process.IO()
	peakRSS, peakPrivate := max(usage.PeakRSSBytes, int64(status.VmHWM)), max(usage.PeakPrivateBytes, int64(status.RssAnon))
	usage.Usage = Usage{
		NodeCount: 1, CPUTime: usage.earlier.CPUTime + time.Duration(statistics.CPUTime()*float64(time.Second)),
		RSSBytes:     int64(status.VmRSS),
		PeakRSSBytes: peakRSS, MaxPeakRSSBytes: peakRSS, PeakPrivateBytes: peakPrivate, MaxPeakPrivateBytes: peakPrivate,
		WrittenBytes: usage.earlier.WrittenBytes + int64(counters.WriteBytes),
	}
	return errors.Join(statisticsErr, statusErr, countersErr)
}

// usageTracker measures the nodes, and kills and restarts them without losing CPU time. It is safe for concurrent use.
type usageTracker struct {
	cluster *localcluster.Cluster
	mutex   sync.Mutex
	nodes   map[string]*nodeUsage
}

func newUsageTracker(cluster *localcluster.Cluster) *usageTracker {
	tracker := &usageTracker{cluster: cluster, nodes: map[string]*nodeUsage{}}
	for _, node := range cluster.Description.Nodes {
		tracker.nodes[node.ID] = &nodeUsage{}
	}
	return tracker
}

func formatRoles(node *localcluster.Node) string { return strings.Join(node.Roles, ",") }

// measureUsageByRole fails if a node has exited, unless killNode killed it.
func (tracker *usageTracker) measureUsageByRole() (map[string]Usage, error) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	roleUsage := map[string]Usage{}
	for _, node := range tracker.cluster.Description.Nodes {
		usage, roles := tracker.nodes[node.ID], formatRoles(&node)
		if !usage.isKilled {
			if err := usage.sampleProcess(node.PID); err != nil {
				return nil, fmt.Errorf("measure %s: %w; its log ends with:\n%s", node.ID, err, node.ReadLogTail())
			}
		}
		roleUsage[roles] = roleUsage[roles].addUsage(usage.Usage)
	}
	return roleUsage, nil
}

func (tracker *usageTracker) killNode(id string) error {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	usage := tracker.nodes[id]
	if err := usage.sampleProcess(tracker.cluster.FindProcess(id)); err != nil {
		return err
	}
	usage.earlier, usage.RSSBytes, usage.isKilled = usage.Usage, 0, true
	return tracker.cluster.SignalNode(id, syscall.SIGKILL)
}

func (tracker *usageTracker) restartNode(id string) error {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.nodes[id].isKilled = false
	return tracker.cluster.RestartNode(id)
}

// DiskUsage holds file sizes in bytes.
type DiskUsage struct {
	StoredBytes   int64 // All copies, without etcd and logs.
	MetadataBytes int64 // The largest database file of an etcd member, without its write-ahead log.
	// One copy of each trace block, and the part of that which compaction wrote.
	BlockBytes, CompactedBlockBytes int64
}

func measureDiskUsage(nodes []localcluster.Node) (DiskUsage, error) {
	var usage DiskUsage
	fileSizes := map[string]int64{}
	for _, node := range nodes {
		metadataPrefix := filepath.Join(node.DataDirectory, metadataDirectoryName) + string(filepath.Separator)
		err := filepath.Walk(node.DataDirectory, func(path string, info fs.FileInfo, err error) error {
			switch isMetadata := strings.HasPrefix(path, metadataPrefix); {
			case errors.Is(err, fs.ErrNotExist): // Garbage collection deleted it during the walk.
			case err != nil:
				return err
			case isMetadata && info.Name() == "db":
				usage.MetadataBytes = max(usage.MetadataBytes, info.Size())
			case !isMetadata && !info.IsDir() && filepath.Ext(path) != ".log":
				usage.StoredBytes += info.Size()
				fileSizes[info.Name()] = info.Size()
			}
			return nil
		})
		if err != nil {
			return usage, fmt.Errorf("measure stored bytes of node %s: %w", node.ID, err)
		}
	}
	for name, size := range fileSizes {
		if strings.HasPrefix(name, string(state.CollectionBlocks)+".") {
			usage.BlockBytes += size
			if strings.Contains(name, string(state.KindCompact)) {
				usage.CompactedBlockBytes += size
			}
		}
	}
	return usage, nil
}
