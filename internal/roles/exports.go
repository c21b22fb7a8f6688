package roles

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/export"
	"github.com/spanfold/spanfold/internal/state"
)

var errExportsInvalid = errors.New("this worker's exports cannot work")

// DestinationOpener returns senders that connect at their first request, and a function that closes them.
type DestinationOpener interface {
	// Open returns the destinations of a worker's flags. settings and overrides are the cluster's current ones.
	Open(settings state.Settings, overrides state.WorkerSettings) (export.Destinations, func() error, error)
	// OpenOverridden replaces those flags for which overrides has a value.
	OpenOverridden(overrides api.ExportSettings) (export.Destinations, func() error, error)
}

// exportSet holds a worker's destinations and the partitions that send to them. A change of the cluster-wide settings
// replaces all, as a restart would. The cursors keep the progress.
type exportSet struct {
	opener DestinationOpener // Nil for a node without exports.

	mutex sync.Mutex
	// number is the state.WorkerSettings.ExportsNumber of destinations.
	number       int64
	destinations export.Destinations
	closeSenders func() error
	histories    map[state.Kind]*export.RuleHistory
	partitions   map[exportKey]*export.Partition
	// taskKeys has the keys with a task, in the order of their start.
	taskKeys []exportKey
}

type exportKey struct {
	kind  state.Kind
	index int
}

// prepareExports opens the destinations that a worker is about to register.
func (node *Node) prepareExports(settings state.Settings) error {
	self, set := &node.environment.Self, &node.exports
	if set.opener == nil || !self.HasRole(state.RoleWorker) {
		return nil
	}
	snapshot, err := node.environment.NewReader().Read(state.WorkerSettingsRecord.Range())
	if err != nil {
		return err
	}
	destinations, closeSenders, err := set.opener.Open(settings, snapshot.WorkerSettings)
	if err != nil {
		return fmt.Errorf("%w: %w", errExportsInvalid, err)
	}
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.replaceDestinations(destinations, closeSenders)
	self.Exports, self.MaxExportAge = destinations.ListKinds(), destinations.MaxResultAge
	return nil
}

// replaceDestinations requires the mutex.
func (set *exportSet) replaceDestinations(destinations export.Destinations, closeSenders func() error) {
	if set.closeSenders != nil {
		_ = set.closeSenders() // A request that fails for it is sent again.
	}
	set.destinations, set.closeSenders = destinations, closeSenders
	set.histories, set.partitions = map[state.Kind]*export.RuleHistory{}, map[exportKey]*export.Partition{}
}

func (set *exportSet) closeDestinations() {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.replaceDestinations(export.Destinations{}, nil)
	set.opener = nil
}

func (set *exportSet) listPartitions() (partitions []*export.Partition) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for _, key := range set.taskKeys {
		if partition := set.partitions[key]; partition != nil {
			partitions = append(partitions, partition)
		}
	}
	return partitions
}

// getExportPartition returns nil if the worker lacks that export, or another task has seen newer settings.
func (worker *worker) getExportPartition(settings *state.WorkerSettings, key exportKey) (*export.Partition, error) {
	node, environment, set := worker.node, worker.node.environment, &worker.node.exports
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if set.opener == nil || settings.ExportsNumber < set.number {
		return nil, nil
	}
	if settings.ExportsNumber > set.number {
		destinations, closeSenders, err := set.opener.OpenOverridden(settings.ExportSettings)
		if err != nil {
			return nil, err
		}
		set.replaceDestinations(destinations, closeSenders)
		set.number = settings.ExportsNumber
	}
	switch {
	case set.partitions[key] != nil || !settings.HasExport(&environment.Self, key.kind):
	case key.kind == state.KindForward:
		set.partitions[key] = export.NewTracePartition(
			environment, node.objects, key.index, set.destinations.Traces, node.queries, worker.deciders.NewSummaryReader)
	default:
		if set.histories[key.kind] == nil {
			set.histories[key.kind] = export.NewRuleHistory(environment, key.kind)
		}
		set.partitions[key] = export.NewResultPartition(environment, node.objects, key.kind, key.index, set.destinations, set.histories[key.kind])
	}
	return set.partitions[key], nil
}

// startExports starts the tasks of the exports that the worker has for the first time. They outlast their export.
func (worker *worker) startExports(snapshot *state.Snapshot) {
	self, set, settings := &worker.node.environment.Self, &worker.node.exports, &snapshot.WorkerSettings
	for _, kind := range state.ExportKinds {
		// Only the caller's goroutine changes taskKeys.
		partitionCount := len(snapshot.Cursors.Exports[kind])
		if !settings.HasExport(self, kind) || slices.Contains(set.taskKeys, exportKey{kind, partitionCount - 1}) {
			continue
		}
		for index := range partitionCount {
			key := exportKey{kind, index}
			if slices.Contains(set.taskKeys, key) {
				continue
			}
			set.mutex.Lock()
			set.taskKeys = append(set.taskKeys, key)
			set.mutex.Unlock()
			worker.startTask(export.FormatName(kind, index), func(snapshot *state.Snapshot) error {
				partition, err := worker.getExportPartition(&snapshot.WorkerSettings, key)
				if partition == nil || snapshot.AwaitsFork(index) {
					return err
				}
				return partition.Advance(snapshot, snapshot.FindExportWorker(kind, index) == self.ID && snapshot.IsCurrent(self.Process))
			})
		}
	}
}

// startConfiguredTasks starts the tasks that the worker's flags and settings enable, unless they run.
func (worker *worker) startConfiguredTasks(snapshot *state.Snapshot) {
	worker.startExports(snapshot)
	if !worker.checksBudgets && worker.budgets.IsNeeded(snapshot) {
		worker.checksBudgets = true
		worker.startPartitionTask("check raw budgets", 0, worker.budgets.Advance)
	}
}
