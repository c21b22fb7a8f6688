package digest

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/stream"
	"github.com/spanfold/spanfold/internal/transport"
)

const testStreamCount = 8

// relayCluster has the zones a and b, each with one worker and four collectors. Stream N is owned by collector N, and
// has its peer in the other zone. A partition's digests of it are the text "N/PARTITION".
type relayCluster struct {
	transport.Network
	snapshot *state.Snapshot
	servers  map[string]*Server
	// delays holds the time that a node takes to answer. A call that would exceed its timeout fails then.
	delays map[string]time.Duration

	mutex      sync.Mutex
	callCounts map[transport.Method]int
}

func formatCollectorID(index int) string { return fmt.Sprint("collector-", index%testStreamCount) }

func newRelayCluster(t *testing.T, partitionCount int, delays map[string]time.Duration) *relayCluster {
	cluster := &relayCluster{snapshot: &state.Snapshot{}, servers: map[string]*Server{}, delays: delays, callCounts: map[transport.Method]int{}}
	for index := range testStreamCount {
		owner := state.Process{ID: formatCollectorID(index)}
		cluster.snapshot.Nodes = append(cluster.snapshot.Nodes, &state.Node{Process: owner, Zone: "ab"[index%2:][:1], Roles: []string{state.RoleCollector}})
		cluster.snapshot.Streams = append(cluster.snapshot.Streams, &state.Stream{ID: state.StreamID(index), Owner: owner, Peer: state.Process{ID: formatCollectorID(index + 1)}})
	}
	for _, zone := range []string{"a", "b", "c"} {
		node := &state.Node{Process: state.Process{ID: "worker-" + zone}, Zone: zone, Roles: []string{state.RoleWorker}}
		cluster.snapshot.Nodes = append(cluster.snapshot.Nodes, node)
		cluster.servers[node.ID] = NewServer(&state.Environment{
			Self: *node, Scheduler: platform.NewSystemScheduler(), Network: cluster, Settings: state.Settings{PartitionCount: partitionCount},
		}, nil)
	}
	t.Cleanup(func() { time.Sleep(time.Minute) }) // Abandoned calls end.
	return cluster
}

func (*relayCluster) Handle(transport.Method, transport.Handler) {}

func (cluster *relayCluster) CallCancelable(
	cancellation *transport.Cancellation, target string, method transport.Method, timeout time.Duration, parts ...[]byte,
) ([]byte, error) {
	cluster.mutex.Lock()
	cluster.callCounts[method]++
	cluster.mutex.Unlock()
	id, _ := transport.ParseTarget(target)
	canceled, responses := make(chan error, 1), make(chan []byte, 1)
	defer cancellation.AddCallback(func(cause error) { canceled <- cause })()
	go func() {
		time.Sleep(cluster.delays[id])
		responses <- cluster.handleCall(id, method, slices.Concat(parts...))
	}()
	select {
	case response := <-responses:
		return response, nil
	case cause := <-canceled:
		return nil, cause
	case <-time.After(timeout):
		return nil, errors.New("the call has timed out")
	}
}

func (cluster *relayCluster) handleCall(id string, method transport.Method, request []byte) []byte {
	if method == transport.MethodRelayDigests {
		response, _ := cluster.servers[id].relayDigests(cluster.snapshot, request)
		return response
	}
	decoder := codec.NewDecoder(request)
	positions := stream.DecodeRange(&decoder)
	served := &chunk{start: positions.Start, end: min(positions.End, positions.Start+100)}
	for partition := range MinRelayedPartitionCount {
		served.partitions = append(served.partitions, fmt.Appendf(nil, "%d/%d", positions.ID, partition))
	}
	return served.encodeResponse()
}

func listTestRanges(end int64) (ranges []stream.Range) {
	for index := range testStreamCount {
		ranges = append(ranges, stream.Range{ID: state.StreamID(index), End: end})
	}
	return ranges
}

// fetchFromZone fetches two chunks of each stream for the first partitionCount of MinRelayedPartitionCount partitions,
// and returns the streams that any of them lacks.
func (cluster *relayCluster) fetchFromZone(t *testing.T, zone string, partitionCount int) []state.StreamID {
	server, missing := cluster.servers["worker-"+zone], map[state.StreamID]bool{}
	var group sync.WaitGroup
	for partition := range partitionCount {
		for _, fetched := range server.GroupByRelay(cluster.snapshot, listTestRanges(150), func(state.StreamID) bool { return false }) {
			group.Go(func() {
				batches := server.FetchGroup(fetched, state.HashRange{Index: partition, Count: MinRelayedPartitionCount})
				cluster.mutex.Lock()
				defer cluster.mutex.Unlock()
				for _, positions := range fetched.Ranges {
					encoded := fmt.Appendf(nil, "%d/%d", positions.ID, partition)
					expected := []Batch{{stream.Range{ID: positions.ID, End: 100}, encoded}, {stream.Range{ID: positions.ID, Start: 100, End: 150}, encoded}}
					if actual := batches[positions.ID]; len(actual) == 0 {
						missing[positions.ID] = true
					} else if fmt.Sprint(actual) != fmt.Sprint(expected) {
						t.Errorf("partition %d: the batches are %v, expected %v", partition, actual, expected)
					}
				}
			})
		}
	}
	group.Wait()
	return slices.Sorted(maps.Keys(missing))
}

func TestRelayFetchesEachChunkOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newRelayCluster(t, MinRelayedPartitionCount, nil)
		missing := cluster.fetchFromZone(t, "c", MinRelayedPartitionCount)
		expected := map[transport.Method]int{transport.MethodRelayDigests: 2 * MinRelayedPartitionCount, transport.MethodGetDigestChunk: 2 * testStreamCount}
		if len(missing) > 0 || !maps.Equal(cluster.callCounts, expected) {
			t.Errorf("the streams %v are missing after the calls %v, expected none after %v", missing, cluster.callCounts, expected)
		}
	})
}

func TestRelayRetainsChunksUntilTheyAreEvaluated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newRelayCluster(t, MinRelayedPartitionCount, nil)
		relay := cluster.servers["worker-a"]
		cluster.fetchFromZone(t, "a", 1)
		time.Sleep(time.Minute)
		relay.EvictIdleCaches()
		cluster.fetchFromZone(t, "a", MinRelayedPartitionCount)
		if actual := cluster.callCounts[transport.MethodGetDigestChunk]; actual != 2*testStreamCount {
			t.Errorf("the relay has fetched %d chunks, expected %d although one partition was a minute ahead", actual, 2*testStreamCount)
		}
		cache := relay.caches[cacheKey{isRelayed: true, rangeCount: MinRelayedPartitionCount}]
		cache.chunks[0].responseBytes = maxRelayCacheBytes
		for index, evaluatedPosition := range []int64{99, 100, 150} {
			expectedCount := 2 - index
			err := cache.retainUnevaluatedChunks(&state.Stream{EvaluatedPosition: evaluatedPosition})
			if len(cache.chunks) != expectedCount || (err != nil) != (expectedCount == 2) {
				t.Errorf("evaluated to %d: %d chunks remain with the error %v, expected %d", evaluatedPosition, len(cache.chunks), err, expectedCount)
			}
		}
	})
}

func TestRelayToleratesSlowNodes(t *testing.T) {
	for name, test := range map[string]struct {
		slowIDs         string
		maxDuration     time.Duration
		expectedMissing []state.StreamID
	}{
		"member":        {slowIDs: "collector-2", maxDuration: 500 * time.Millisecond},
		"relay":         {slowIDs: "worker-a", maxDuration: 500 * time.Millisecond},
		"both replicas": {slowIDs: "collector-2 collector-3", maxDuration: fetchTimeout, expectedMissing: []state.StreamID{2}},
		"both relays":   {slowIDs: "worker-a worker-b", maxDuration: 2*fetchTimeout + time.Second, expectedMissing: []state.StreamID{0, 1, 2, 3, 4, 5, 6, 7}},
	} {
		synctest.Test(t, func(t *testing.T) {
			delays := map[string]time.Duration{}
			cluster := newRelayCluster(t, MinRelayedPartitionCount, delays)
			for range 10 { // The hedgers learn the usual duration.
				cluster.fetchFromZone(t, "c", 1)
				time.Sleep(2 * relayCacheLifetime)
				for _, server := range cluster.servers {
					server.EvictIdleCaches()
				}
			}
			for id := range strings.FieldsSeq(test.slowIDs) {
				delays[id] = 20 * time.Second
			}
			startTime := time.Now()
			missing := cluster.fetchFromZone(t, "c", 1)
			if duration := time.Since(startTime); duration > test.maxDuration || !slices.Equal(missing, test.expectedMissing) {
				t.Errorf("%s: the streams %v are missing after %s, expected %v after at most %s", name, missing, duration, test.expectedMissing, test.maxDuration)
			}
		})
	}
}

func TestGroupsUseRelayOfOwnZoneOrNone(t *testing.T) {
	for name, test := range map[string]struct {
		partitionCount int
		rangeBytes     int64
		isDirect       bool
		expectedRelays string
	}{
		"own zone":       {MinRelayedPartitionCount, 1, false, "[worker-b@]"},
		"few partitions": {MinRelayedPartitionCount - 1, 1, false, "[       ]"},
		"long ranges":    {MinRelayedPartitionCount, maxRelayedBytes + 1, false, "[       ]"},
		"failed streams": {MinRelayedPartitionCount, 1, true, "[       ]"},
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newRelayCluster(t, test.partitionCount, nil)
			var relays []string
			for _, group := range cluster.servers["worker-b"].GroupByRelay(cluster.snapshot, listTestRanges(test.rangeBytes), func(state.StreamID) bool { return test.isDirect }) {
				relays = append(relays, group.relay)
			}
			if actual := fmt.Sprint(relays); actual != test.expectedRelays {
				t.Errorf("%s: the relays are %s, expected %s", name, actual, test.expectedRelays)
			}
		})
	}
}
