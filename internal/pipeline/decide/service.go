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
	return server.partitions
}

// waitForCut returns the partition's memory once it has decided the cut minCut.
func (service *service) waitForCut(partition int, minCut int64) (*memory, error) {
	if partition < 0 || partition >= len(service.partitions) {
		return nil, fmt.Errorf("partition is %d, expected 0 to %d", partition, len(service.partitions)-1)
	}
	for range catchUpTimeout / catchUpPollInterval {
		if loaded := service.partitions[partition].memory.Load(); loaded != nil {
			loaded.mutex.Lock()
			decidedCut := loaded.watermark.Cut
			loaded.mutex.Unlock()
			if decidedCut >= minCut {
				return loaded, nil
			}
		}
		platform.Sleep(service.environment.Scheduler, catchUpPollInterval)
	}
	return nil, fmt.Errorf("partition %d has not decided cut %d", partition, minCut)
}
