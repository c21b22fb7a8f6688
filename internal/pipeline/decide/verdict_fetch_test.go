package decide

import (
	"errors"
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

// verdictNetwork passes each call to one service, except that the worker "dead" never answers.
type verdictNetwork struct {
	transport.Network
	service *Service

	mutex     sync.Mutex
	callCount int
}

var errNoAnswer = errors.New("the call has timed out")

func (network *verdictNetwork) CallCancelable(
	_ *transport.Cancellation, target string, _ transport.Method, timeout time.Duration, parts ...[]byte,
) ([]byte, error) {
	network.mutex.Lock()
	network.callCount++
	network.mutex.Unlock()
	if target == (&state.Process{ID: "dead"}).FormatTarget() {
		time.Sleep(timeout)
		return nil, errNoAnswer
	}
	response, err := network.service.handleVerdicts(slices.Concat(parts...))
	if err != nil {
		return nil, &transport.RemoteError{Address: target, Message: err.Error()}
	}
	return response, nil
}

// verdictCluster has two partitions, each with one uncommitted span in testRequest.
type verdictCluster struct {
	environment *state.Environment
	network     *verdictNetwork
	memories    []*memory
	revision    meta.Revision
}

var testRequest = VerdictRequest{Evaluated: stream.Range{ID: 1, End: 10}}

func newVerdictCluster(t *testing.T) *verdictCluster {
	environment := &state.Environment{Scheduler: platform.NewSystemScheduler(), Settings: state.Settings{PartitionCount: 2}}
	cluster := &verdictCluster{environment: environment, network: &verdictNetwork{service: &Service{environment: environment}}}
	environment.Network = cluster.network
	for index := range environment.Settings.PartitionCount {
		loaded, partition := newMemory(&state.DecideCursor{}), newPartition(environment, nil, nil, index)
		loaded.currentCut, loaded.future.firstWindow = 1, math.MaxInt64
		var encoder digest.Encoder
		encoder.Add(&digest.Digest{TraceID: otlp.TraceID{1}, Window: 60})
		otlptest.CheckNoError(t, loaded.applyBatch(digest.Batch{Range: testRequest.Evaluated, Encoded: encoder.Encoded}, 60))
		partition.publishMemory(loaded)
		cluster.memories = append(cluster.memories, loaded)
		cluster.network.service.partitions = append(cluster.network.service.partitions, partition)
	}
	cluster.assignPartitions("live", "live")
	t.Cleanup(func() { time.Sleep(time.Minute) }) // Abandoned calls end.
	return cluster
}

func (cluster *verdictCluster) assignPartitions(ids ...string) {
	cluster.revision++
	view := &state.View{Revision: cluster.revision, Assignments: ids}
	for _, id := range []string{"dead", "live"} {
		view.Workers = append(view.Workers, &state.Worker{Node: state.Node{Process: state.Process{ID: id}}})
	}
	cluster.environment.View.Update(view)
}

func (cluster *verdictCluster) commitPartition(index int) {
	cluster.memories[index].markCommitted()
	cluster.network.service.partitions[index].publishMemory(cluster.memories[index])
}

// checkFetch repeats Wait like reduce, and compares the virtual duration and the number of calls.
func (cluster *verdictCluster) checkFetch(t *testing.T, request VerdictRequest, expectedDuration time.Duration, expectedCallCount int) []Verdicts {
	t.Helper()
	fetch, startTime := NewVerdictFetch(cluster.environment, request), time.Now()
	answers, err := fetch.Wait()
	for err != nil && time.Since(startTime) < time.Minute {
		answers, err = fetch.Wait()
	}
	otlptest.CheckNoError(t, err)
	synctest.Wait()
	if duration, callCount := time.Since(startTime), cluster.network.callCount; duration != expectedDuration || callCount != expectedCallCount {
		t.Errorf("the fetch took %s and %d calls, expected %s and %d", duration, callCount, expectedDuration, expectedCallCount)
	}
	return answers
}

func TestCommitWakesVerdictCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const commitDelay = 4321 * time.Millisecond
		cluster := newVerdictCluster(t)
		cluster.commitPartition(0)
		time.AfterFunc(commitDelay, func() { cluster.commitPartition(1) })
		cluster.checkFetch(t, testRequest, commitDelay, 2)
	})
}

func TestPartitionThatIsBehindIsNoFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fetch := NewVerdictFetch(newVerdictCluster(t).environment, testRequest)
		for startTime := time.Now(); time.Since(startTime) < 3*verdictWaitTimeout; {
			if _, err := fetch.Wait(); !errors.Is(err, platform.ErrWaiting) {
				t.Fatalf("the error is %v, expected %v", err, platform.ErrWaiting)
			}
		}
	})
}

func TestFetchRepeatsOnlyFailedPartitionAndFollowsReassignment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newVerdictCluster(t)
		cluster.commitPartition(0)
		cluster.commitPartition(1)
		cluster.assignPartitions("live", "dead")
		// The second call to the dead worker is in progress.
		time.AfterFunc(10*time.Second-assignmentCheckInterval/2, func() { cluster.assignPartitions("live", "live") })
		cluster.checkFetch(t, testRequest, 10*time.Second, 4)
	})
}

func TestVerdictsNeedNoLockOfMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newVerdictCluster(t)
		for index, loaded := range cluster.memories {
			cluster.commitPartition(index)
			loaded.mutex.Lock()
		}
		cluster.checkFetch(t, testRequest, 0, 2)
	})
}

func TestEvaluationDoesNotWaitForBlockedRelease(t *testing.T) {
	// The progress passes the releasing cut once the stream that blocks it is missing.
	for progressCut, expectedDuration := range map[int64]time.Duration{4: catchUpTimeout, 5: 0} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newVerdictCluster(t)
			for index, loaded := range cluster.memories {
				loaded.progress.Cut = progressCut
				cluster.commitPartition(index)
			}
			request := VerdictRequest{Evaluated: testRequest.Evaluated, Released: testRequest.Evaluated, Release: state.Release{Cut: 5}}
			if answer := cluster.checkFetch(t, request, expectedDuration, 2)[0]; answer.IsReleased || len(answer.Evaluated.encoded) != 1 {
				t.Errorf("the answer is %+v, expected one verdict for the evaluation and no release", answer)
			}
		})
	}
}

func TestFollowerGivesNoVerdict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newVerdictCluster(t)
		cluster.commitPartition(0)
		follower := cluster.network.service.partitions[0]
		follower.memory.Store(cluster.memories[0])
		follower.status, follower.layout = memoryReplayed, state.Layout{2}
		otlptest.CheckNoError(t, follower.Follow(&state.Snapshot{Settings: state.Settings{PartitionCount: 2}, Cursors: state.NewCursors(2)}))
		if _, err := cluster.network.service.handleVerdicts(encodeRequests(0, testRequest)); err == nil || follower.GetPhase() != PhaseFollowingCurrent {
			t.Errorf("the error is %v in the phase %q, expected one in the phase %q", err, follower.GetPhase(), PhaseFollowingCurrent)
		}
	})
}

func TestVerdictListRejectsOtherSpans(t *testing.T) {
	type span struct {
		position int64
		trace    byte
	}
	recorded := []span{{0, 1}, {0, 2}, {0, 2}, {40, 3}, {40, 1}, {90, 4}, {90, 5}, {90, 6}}
	for name, test := range map[string]struct {
		decided, read []span
		isValid       bool
	}{
		"all spans":                   {recorded, recorded, true},
		"a prefix":                    {recorded, recorded[:5], true},
		"a prefix of a doubled range": {slices.Concat(recorded[:3], recorded), recorded, false},
		"a missing range":             {recorded[3:], recorded[:5], false},
		"another last span":           {recorded, append(slices.Clone(recorded[:7]), span{90, 7}), false},
		"another position":            {recorded[:1], []span{{1, 1}}, false},
		"too few verdicts":            {recorded[:7], recorded, false},
	} {
		var verdicts Verdicts
		for _, decided := range test.decided {
			verdicts.Evaluated.appendVerdict(decided.position, computeTraceTag(digest.HashTrace(&otlp.TraceID{decided.trace})), decided.trace)
		}
		received, err := decodeVerdicts(verdicts.encodeResponse())
		for index := 0; index < len(test.read) && err == nil; index++ {
			var verdict byte
			verdict, err = received.Evaluated.ReadVerdict(test.read[index].position, digest.HashTrace(&otlp.TraceID{test.read[index].trace}))
			if test.isValid && verdict != test.read[index].trace {
				t.Errorf("%s: verdict %d is %d, expected %d", name, index, verdict, test.read[index].trace)
			}
		}
		if (err == nil) != test.isValid {
			t.Errorf("%s: the error is %v, expected isValid=%t", name, err, test.isValid)
		}
	}
}
