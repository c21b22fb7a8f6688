package decide

import (
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/stream"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	relayedPartitionCount = digest.MinRelayedPartitionCount
	memberCount           = 5
)

// relayCluster has a relay, the worker "owner" of all partitions, and the worker "former", which serves none.
// Stream N has N+1 spans in each partition.
type relayCluster struct {
	relay         *verdictRelay
	member        *state.Environment
	owner, former *Service
	// failures holds, by "CALLER>CALLEE", the time after which a call over that link fails.
	failures map[string]time.Duration

	mutex      sync.Mutex
	callCounts map[string]int
}

type relayNetwork struct {
	transport.Network
	cluster  *relayCluster
	callerID string
}

func (network relayNetwork) CallCancelable(
	cancellation *transport.Cancellation, target string, _ transport.Method, timeout time.Duration, parts ...[]byte,
) ([]byte, error) {
	cluster := network.cluster
	id, _ := transport.ParseTarget(target)
	cluster.mutex.Lock()
	cluster.callCounts[network.callerID+">"+id]++
	cluster.mutex.Unlock()
	if delay, exists := cluster.failures[network.callerID+">"+id]; exists {
		time.Sleep(min(delay, timeout))
		return nil, errNoAnswer
	}
	handler := map[string]transport.Handler{"relay": cluster.relay.handleRequest, "owner": cluster.owner.handleVerdicts, "former": cluster.former.handleVerdicts}[id]
	var response []byte
	ended := make(chan error, 2)
	defer cancellation.AddCallback(func(cause error) { ended <- cause })()
	go func() {
		var err error
		if response, err = handler(slices.Concat(parts...)); err != nil {
			err = &transport.RemoteError{Address: target, Message: err.Error()}
		}
		ended <- err
	}()
	if err := <-ended; err != nil {
		return nil, err
	}
	return response, nil
}

func newRelayCluster(t *testing.T, failures map[string]time.Duration) *relayCluster {
	cluster := &relayCluster{failures: failures, callCounts: map[string]int{}}
	newEnvironment := func(id string) *state.Environment {
		return &state.Environment{
			Scheduler: platform.NewSystemScheduler(), Settings: state.Settings{PartitionCount: relayedPartitionCount},
			Network: relayNetwork{cluster: cluster, callerID: id},
		}
	}
	cluster.member, cluster.relay = newEnvironment("member"), &verdictRelay{environment: newEnvironment("relay")}
	cluster.owner, cluster.former = &Service{environment: cluster.member}, &Service{environment: cluster.member}
	cluster.member.View.SetCombiner("relay")
	for index := range relayedPartitionCount {
		loaded := newMemory(&state.DecideCursor{})
		loaded.currentCut, loaded.future.firstWindow = 1, math.MaxInt64
		for id := range state.StreamID(memberCount) {
			var encoder digest.Encoder
			for range id + 1 {
				encoder.Add(&digest.Digest{TraceID: otlp.TraceID{1}, Window: 60})
			}
			otlptest.CheckNoError(t, loaded.applyBatch(digest.Batch{Range: stream.Range{ID: id, End: 10}, Encoded: encoder.Encoded}, 60))
		}
		loaded.markCommitted()
		cluster.owner.partitions = append(cluster.owner.partitions, newPartition(cluster.member, nil, nil, index))
		cluster.former.partitions = append(cluster.former.partitions, newPartition(cluster.member, nil, nil, index))
		cluster.owner.partitions[index].publishMemory(loaded)
	}
	cluster.assignLastPartition(1, "owner")
	t.Cleanup(func() { time.Sleep(time.Minute) }) // Abandoned calls end.
	return cluster
}

func (cluster *relayCluster) assignLastPartition(revision meta.Revision, id string) {
	view := &state.View{Revision: revision, Assignments: append(slices.Repeat([]string{"owner"}, relayedPartitionCount-1), id)}
	for _, id := range []string{"former", "owner", "relay"} {
		view.Workers = append(view.Workers, &state.Worker{Node: state.Node{Process: state.Process{ID: id}}})
	}
	cluster.member.View.Update(view)
	cluster.relay.environment.View.Update(view)
}

// fetchAll runs one fetch per member, 10 ms apart, and returns when the last one that reads only decided records ended.
func (cluster *relayCluster) fetchAll(t *testing.T, undecidedID state.StreamID) (duration time.Duration) {
	startTime := time.Now()
	var group sync.WaitGroup
	for id := range state.StreamID(memberCount) {
		group.Go(func() {
			time.Sleep(time.Duration(id) * 10 * time.Millisecond)
			request := VerdictRequest{Evaluated: stream.Range{ID: id, End: 10}}
			if id == undecidedID {
				request.Evaluated.End = 20
			}
			fetch := NewVerdictFetch(cluster.member, request)
			answers, err := fetch.Wait()
			for errors.Is(err, platform.ErrWaiting) && time.Since(startTime) < time.Minute {
				answers, err = fetch.Wait()
			}
			if len(answers) != relayedPartitionCount || slices.ContainsFunc(answers, func(answer Verdicts) bool { return len(answer.Evaluated.encoded) != int(id)+1 }) {
				t.Errorf("stream %d: the answers are %v with the error %v, expected %d verdicts from each partition", id, answers, err, id+1)
			}
			cluster.mutex.Lock()
			defer cluster.mutex.Unlock()
			if id != undecidedID {
				duration = max(duration, time.Since(startTime))
			}
		})
	}
	group.Wait()
	return duration
}

func TestRelayOfVerdicts(t *testing.T) {
	const batchDelay, directCount, none = (memberCount-1)*10*time.Millisecond + batchGap, memberCount * relayedPartitionCount, memberCount
	for name, test := range map[string]struct {
		failures           map[string]time.Duration
		undecidedID        state.StreamID
		expectedDuration   time.Duration
		expectedCallCounts map[string]int
	}{
		"no fault":        {nil, none, batchDelay, map[string]int{"member>relay": memberCount, "relay>owner": relayedPartitionCount}},
		"undecided range": {nil, 2, batchDelay, map[string]int{"member>relay": memberCount, "relay>owner": 2 * relayedPartitionCount}},
		"dead relay": {
			map[string]time.Duration{"member>relay": 0}, none, batchDelay - batchGap, map[string]int{"member>relay": memberCount, "member>owner": directCount},
		},
		"paused relay": {
			map[string]time.Duration{"member>relay": time.Hour}, none, batchDelay - batchGap + relayWaitTimeout + transferTimeout,
			map[string]int{"member>relay": memberCount, "member>owner": directCount},
		},
		"broken link of the relay": {
			map[string]time.Duration{"relay>owner": 0}, none, batchDelay,
			map[string]int{"member>relay": memberCount, "relay>owner": relayedPartitionCount, "member>owner": directCount},
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newRelayCluster(t, test.failures)
			if duration := cluster.fetchAll(t, test.undecidedID); duration != test.expectedDuration || !maps.Equal(cluster.callCounts, test.expectedCallCounts) {
				t.Errorf("%s: the fetches took %s and the calls %v, expected %s and %v", name, duration, cluster.callCounts, test.expectedDuration, test.expectedCallCounts)
			}
		})
	}
}

func TestRelayedFetchFollowsReassignmentWithoutDirectCalls(t *testing.T) {
	for _, moveDelay := range []time.Duration{955 * time.Millisecond, 20 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newRelayCluster(t, nil)
			cluster.assignLastPartition(2, "former")
			time.AfterFunc(moveDelay, func() { cluster.assignLastPartition(3, "owner") })
			duration, maxDuration := cluster.fetchAll(t, memberCount), moveDelay+assignmentCheckInterval+maxBatchDelay
			cluster.mutex.Lock()
			defer cluster.mutex.Unlock()
			if counts := cluster.callCounts; duration > maxDuration || counts["member>owner"]+counts["member>former"] > 0 || counts["relay>owner"] > 2*relayedPartitionCount {
				t.Errorf("the fetches took %s and the calls %v, expected at most %s, no direct call, and two per partition", duration, counts, maxDuration)
			}
		})
	}
}
