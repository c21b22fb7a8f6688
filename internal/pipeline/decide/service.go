package decide

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	// A request waits up to catchUpTimeout for its partition to reach the cut that it needs.
	catchUpTimeout = 2 * time.Second
	// A call's timeout exceeds its wait at the server by transferTimeout.
	transferTimeout = 2 * time.Second
	callTimeout     = catchUpTimeout + transferTimeout
)

// Service answers requests from the partitions' memory. A worker that has lost a partition without
// knowing it still answers correctly, because a request names the cut that the answer must cover.
type Service struct {
	environment *state.Environment
	objects     *object.Client
	digests     *digest.Server

	mutex      sync.Mutex
	partitions []*Partition
}

// NewService serves the requests for the partitions of one worker, none of which is loaded yet.
func NewService(environment *state.Environment, objects *object.Client, digests *digest.Server) *Service {
	server := &Service{environment: environment, objects: objects, digests: digests}
	environment.Network.Handle(transport.MethodGetVerdicts, server.handleVerdicts)
	environment.Network.Handle(transport.MethodRelayVerdicts, (&verdictRelay{environment: environment}).handleRequest)
	transport.HandleJSON(environment.Network, transport.MethodGetTraceSummary, server.handleSummary)
	transport.HandleJSON(environment.Network, transport.MethodListHeldRecords, server.handleHeldRecords)
	return server
}

// GetPartition returns the partition with the given index, which it creates if necessary.
func (service *Service) GetPartition(index int) *Partition {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	for len(service.partitions) <= index {
		service.partitions = append(service.partitions, newPartition(service.environment, service.objects, service.digests, len(service.partitions)))
	}
	return service.partitions[index]
}

// ListPartitions returns the partitions that GetPartition has created, by index.
func (service *Service) ListPartitions() []*Partition {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	return slices.Clip(service.partitions)
}

// publication is what a partition's handlers see. memory and table are nil unless the worker serves the partition.
type publication struct {
	memory      *memory
	table       *verdictTable
	wasReplaced platform.Event
}

// publishMemory makes handlers answer from the current state of loaded, which may be nil, and wakes those that wait.
func (partition *Partition) publishMemory(loaded *memory) {
	previous := partition.published.Load()
	if previous != nil && previous.memory == nil && loaded == nil {
		return
	}
	next := &publication{memory: loaded, wasReplaced: partition.environment.Scheduler.NewEvent()}
	if loaded != nil {
		next.table = loaded.buildVerdictTable()
	}
	if partition.published.Store(next); previous != nil {
		previous.wasReplaced.Set()
	}
}

// waitForPublication returns the first publication for which isReady holds, or the latest one after timeout.
// It fails if this worker does not serve the partition by then.
func (service *Service) waitForPublication(
	partition int, timeout time.Duration, isReady func(*verdictTable) bool,
) (*publication, error) {
	if partition < 0 || partition >= state.MaxPartitionCount {
		return nil, fmt.Errorf("partition is %d, expected 0 to %d", partition, state.MaxPartitionCount-1)
	}
	scheduler := service.environment.Scheduler
	deadline := scheduler.Uptime() + timeout
	for {
		served := service.GetPartition(partition).published.Load()
		if served.memory != nil && isReady(served.table) {
			return served, nil
		}
		if served.wasReplaced.Wait(max(deadline-scheduler.Uptime(), 0)) {
			continue
		}
		if served.memory == nil {
			return nil, buildNotLoadedError(partition)
		}
		return served, nil
	}
}

func buildNotLoadedError(partition int) error {
	return fmt.Errorf("partition %d of decide is not loaded on this worker", partition)
}
