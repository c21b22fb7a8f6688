package decide

import (
	"fmt"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	// A request waits up to catchUpTimeout for its partition to reach the cut that it needs.
	catchUpTimeout      = 2 * time.Second
	catchUpPollInterval = 50 * time.Millisecond
	callTimeout         = catchUpTimeout + 2*time.Second
)

// service answers requests from the partitions' memory. A worker that has lost a partition without
// knowing it still answers correctly, because a request names the cut that the answer must cover.
type service struct {
	environment *state.Environment
	partitions  []*Partition
}

// NewPartitions returns all partitions of one worker, none of them loaded, and serves their requests.
func NewPartitions(environment *state.Environment, objects *object.Client, digests *digest.Server) []*Partition {
	server := &service{environment: environment}
	for index := range environment.Settings.PartitionCount {
		server.partitions = append(server.partitions, &Partition{environment: environment, objects: objects, digests: digests, index: index})
	}
	environment.Network.Handle(transport.MethodGetVerdicts, server.handleVerdicts)
	transport.HandleJSON(environment.Network, transport.MethodGetTraceSummary, server.handleSummary)
	transport.HandleJSON(environment.Network, transport.MethodListHeldRecords, server.handleHeldRecords)
	return server.partitions
}

// waitForMemory returns the partition's memory once isReady, which runs with its mutex held, or after catchUpTimeout.
// It fails if the partition is not loaded by then.
func (service *service) waitForMemory(partition int, isReady func(*memory) bool) (*memory, error) {
	if partition < 0 || partition >= len(service.partitions) {
		return nil, fmt.Errorf("partition is %d, expected 0 to %d", partition, len(service.partitions)-1)
	}
	var loaded *memory
	for range catchUpTimeout / catchUpPollInterval {
		loaded = service.partitions[partition].memory.Load()
		if loaded != nil {
			loaded.mutex.Lock()
			hasCaughtUp := isReady(loaded)
			loaded.mutex.Unlock()
			if hasCaughtUp {
				break
			}
		}
		platform.Sleep(service.environment.Scheduler, catchUpPollInterval)
	}
	if loaded == nil {
		return nil, fmt.Errorf("partition %d of decide is not loaded on this worker", partition)
	}
	return loaded, nil
}
