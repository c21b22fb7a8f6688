package combine

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/storage/task"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
	"github.com/spanfold/spanfold/internal/traceblock"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	memberCount    = state.MinCombinedCollectors
	partitionCount = 2
	combinerID     = "worker-0"
	flushPosition  = 100
	window         = 1_800_000_000
)

// interceptedStore lets a test act around each commit of the combiner.
type interceptedStore struct {
	meta.Store
	fixture *fixture
}

func (store interceptedStore) Commit(conditions []meta.Condition, writes []meta.Write) (meta.Revision, error) {
	commit := func() (meta.Revision, error) { return store.Store.Commit(conditions, writes) }
	if intercept := store.fixture.interceptCommit; intercept != nil {
		store.fixture.interceptCommit = nil
		return intercept(commit)
	}
	return commit()
}

// fixture has three workers, and memberCount collectors with one stream each that needs a flush. The members share
// one process.
type fixture struct {
	*testing.T
	world           *simulation.World
	store           *simulation.MetaStore
	driver          *simulation.Process
	combinerProcess *simulation.Process
	environment     *state.Environment
	objects         *object.Client
	revisions       []meta.Revision // Of the streams' records.
	// interceptCommit, unless nil, replaces the combiner's next commit.
	interceptCommit func(commit func() (meta.Revision, error)) (meta.Revision, error)
}

func runWithCombiner(t *testing.T, run func(*fixture)) {
	t.Helper()
	world := simulation.NewWorld(1)
	test := &fixture{T: t, world: world, store: &simulation.MetaStore{}, driver: world.NewProcess()}
	defer test.driver.Kill()
	network, settings := simulation.NewNetwork(world), state.Settings{PartitionCount: partitionCount, Window: time.Minute}
	newEnvironment := func(id, role string, process *simulation.Process) *state.Environment {
		endpoint, self := network.Attach(process, id), state.Node{Process: state.Process{ID: id, Address: id}, Host: id, Roles: []string{role}}
		self.Incarnation = test.putRecord(state.KindNode.FormatName(id), self)
		return &state.Environment{
			Self: self, Settings: settings, Scheduler: process, Network: endpoint, Meta: test.store.Connect(endpoint), Logger: slog.New(slog.DiscardHandler),
		}
	}
	cut := state.Cut{Watermark: state.Watermark{Cut: 1}, Positions: map[state.StreamID]int64{}}
	for index := range memberCount {
		test.environment = newEnvironment(fmt.Sprint("collector-", index), state.RoleCollector, test.driver)
		stream := state.Stream{ID: state.StreamID(index), Owner: test.environment.Self.Process}
		test.revisions, cut.Positions[stream.ID] = append(test.revisions, test.putRecord(state.KindStream.FormatName(index), stream)), flushPosition
	}
	test.putRecord(cut.Name(), cut)
	test.putRecord(state.CoordinatorRecord, state.Coordinator{Latest: cut, FlushCut: cut.Cut})
	for index := range 3 {
		process := world.NewProcess()
		defer process.Kill()
		environment := newEnvironment(fmt.Sprint("worker-", index), state.RoleWorker, process)
		if environment.Self.ID == combinerID {
			test.combinerProcess, environment.Meta = process, interceptedStore{environment.Meta, test}
		}
		process.Go(func() {
			holder, err := object.OpenHolder(environment, simulation.NewDisk(world).Mount(process), 0)
			test.checkNoError(err)
			loops := platform.NewLoopGroup(process, environment.Logger)
			environment.Follower = state.StartFollower(environment, loops)
			StartCombiner(environment, object.NewClient(environment, holder), loops)
		})
	}
	world.Run(test.driver, func() {
		platform.Sleep(test.driver, 2*time.Second)
		_, err := test.environment.ReadCurrentSnapshot()
		test.checkNoError(err)
		test.objects = object.NewClient(test.environment, nil)
		run(test)
	})
}

func (test *fixture) checkNoError(err error) {
	test.Helper()
	if err != nil {
		test.Error(err)
	}
}

func (test *fixture) putRecord(name state.RecordName, record any) meta.Revision {
	revision, err := test.store.Commit(nil, []meta.Write{{Key: name.Key(), Value: state.Encode(record)}})
	test.checkNoError(err)
	return revision
}

// encodeKeptSpans returns a chunk with one span in each of spanCount partitions. They share a resource of resourceBytes.
func encodeKeptSpans(t *testing.T, spanCount, resourceBytes int, windowStart int64) []byte {
	t.Helper()
	traces, text := ptrace.NewTraces(), make([]byte, resourceBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(text)
	resource := traces.ResourceSpans().AppendEmpty()
	resource.Resource().Attributes().PutEmptyBytes("data").FromRaw(text)
	spans := resource.ScopeSpans().AppendEmpty().Spans()
	var rows []traceblock.KeptRow
	for index := range spanCount {
		span := spans.AppendEmpty()
		span.SetTraceID(pcommon.TraceID{1, byte(index)})
		span.SetSpanID(pcommon.SpanID{1})
		rows = append(rows, traceblock.KeptRow{RowIndex: uint32(index), Partition: uint16(index), Reason: traceblock.ReasonError, WindowStart: windowStart})
	}
	request, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	batch := spanbatch.NewBatch()
	err = errors.Join(err, new(otlp.Scanner).Validate(request, func(span *otlp.Span) error {
		batch.AppendSpan(span)
		return nil
	}))
	if err != nil {
		t.Error(err)
	}
	return new(KeptEncoder).AppendChunk(nil, batch, rows)
}

// buildFlush gives everything in the flush the window start window+member, which identifies it in an output.
func (test *fixture) buildFlush(member int) *Flush {
	windowStart, output := int64(window+member), task.NewOutputBuilder(partitionCount)
	output.Counts.GetOrCreate(windowStart).Evaluated = 1
	output.Rejections.AddSpan(windowStart, []byte("checkout"), window)
	output.StoreItems[1] = []task.Item{{Time: windowStart, Data: []byte("deferred")}}
	stream := &state.Stream{ID: state.StreamID(member), EvaluatedPosition: flushPosition}
	stream.Revision = test.revisions[member]
	return &Flush{Stream: stream, Output: output, Kept: encodeKeptSpans(test.T, partitionCount, 10, windowStart)}
}

func (test *fixture) newClient() *Client {
	client := NewClient(test.environment, test.objects)
	client.CombinerID = combinerID
	return client
}

// commitMembers submits the flush of each of members, and expects those of conflicting to fail.
func (test *fixture) commitMembers(members, conflicting []int, maxDuration time.Duration) {
	test.Helper()
	startTime, errs := test.world.Elapsed(), make([]error, len(members))
	_ = platform.RunParallel(test.driver, len(members), len(members), func(index int) error {
		_, errs[index] = test.newClient().Submit(test.buildFlush(members[index]), 0)()
		return nil
	})
	var actual []int
	for index, err := range errs {
		if errors.Is(err, meta.ErrConflict) {
			actual = append(actual, members[index])
		} else {
			test.checkNoError(err)
		}
	}
	if duration := test.world.Elapsed() - startTime; !slices.Equal(actual, conflicting) || duration > maxDuration {
		test.Errorf("the members %v had a conflict after %s, expected %v within %s", actual, duration, conflicting, maxDuration)
	}
}

// expectOutputs compares the members of each committed output, in any order of outputs.
func (test *fixture) expectOutputs(expected ...[]int) {
	test.Helper()
	platform.Sleep(test.driver, 20*time.Second)
	snapshot, err := test.environment.NewReader().ReadAll(state.CollectionOutputs.Range())
	test.checkNoError(err)
	var actual [][]int
	for _, output := range snapshot.Outputs {
		actual = append(actual, test.checkOutput(snapshot, output))
	}
	if slices.SortFunc(actual, slices.Compare); !slices.EqualFunc(actual, expected, slices.Equal) {
		test.Errorf("the outputs have the members %v, expected %v", actual, expected)
	}
}

// checkOutput returns the members that output counts, and checks that it holds all of each one's flush, once.
func (test *fixture) checkOutput(snapshot *state.Snapshot, output *state.Output) (members []int) {
	var windows []int64
	for member := range memberCount {
		if counts := output.Counts[int64(window+member)]; counts != nil {
			members, windows = append(members, member), append(windows, int64(window+member))
			stream, rejectedCount := snapshot.FindStream(state.StreamID(member)), output.Rejections.ByWindow[int64(window+member)]
			if counts.Evaluated != 1 || rejectedCount != 1 || stream.Revision != output.Revision || stream.EvaluatedPosition != flushPosition {
				test.Errorf("member %d has the counts %+v, %d rejections and the record %+v at revision %d", member, counts, rejectedCount, stream, output.Revision)
			}
		}
	}
	guard, _ := state.ParseObjectGuard(output.Object)
	if !slices.ContainsFunc(members, func(member int) bool { return guard == test.buildFlush(member).getGuard() }) {
		test.Errorf("the object is %s, expected the guard of one of the members %v", output.Object, members)
	}
	for partition := range partitionCount {
		located := task.LocateItems(snapshot, output, state.KindStore, partition)
		data, err := test.objects.Read(located.Object, located.Offset, located.Size)
		var kept, deferred []int64
		test.checkNoError(errors.Join(err, task.ScanItems(data, func(_ int64, item task.Item) (err error) {
			if item.Time != 0 {
				deferred = append(deferred, item.Time)
			} else {
				_, err = traceblock.BuildBlock([][]byte{item.Data}, func(_ traceblock.Reason, windowStart int64) { kept = append(kept, windowStart) })
			}
			return err
		})))
		slices.Sort(kept)
		if slices.Sort(deferred); !slices.Equal(kept, windows) || !slices.Equal(deferred, windows[:partition*len(windows)]) {
			test.Errorf("partition %d has the kept spans %v and the deferred ones %v, expected those of %v", partition, kept, deferred, windows)
		}
	}
	return members
}

var allMembers = []int{0, 1, 2, 3}

func TestCompleteGroupCommitsWithoutWaiting(t *testing.T) {
	runWithCombiner(t, func(test *fixture) {
		test.commitMembers(allMembers, nil, quietTimeout/2)
		test.expectOutputs(allMembers)
	})
}

func TestLateMemberJoinsNextGroup(t *testing.T) {
	runWithCombiner(t, func(test *fixture) {
		test.commitMembers([]int{0, 1, 3}, nil, quietTimeout*3/2)
		test.commitMembers([]int{2}, nil, quietTimeout/2)
		test.expectOutputs([]int{0, 1, 3}, []int{2})
	})
}

// One of the members gives the first attempt its name.
func TestStaleMemberIsDropped(t *testing.T) {
	for _, stale := range allMembers {
		runWithCombiner(t, func(test *fixture) {
			test.interceptCommit = func(commit func() (meta.Revision, error)) (meta.Revision, error) {
				test.putRecord(state.KindStream.FormatName(stale), state.Stream{ID: state.StreamID(stale)})
				return commit()
			}
			test.commitMembers(allMembers, []int{stale}, quietTimeout)
			test.expectOutputs(slices.Delete(slices.Clone(allMembers), stale, stale+1))
		})
	}
}

func TestTwoReducersOfOneStreamCommitOnce(t *testing.T) {
	runWithCombiner(t, func(test *fixture) {
		first := test.newClient().Submit(test.buildFlush(1), 0)
		test.commitMembers([]int{0, 1, 2, 3}, []int{1}, 3*quietTimeout)
		_, err := first()
		test.checkNoError(err)
		test.expectOutputs(allMembers)
	})
}

func TestRepeatedRequestHasNoEffect(t *testing.T) {
	runWithCombiner(t, func(test *fixture) {
		request := test.buildFlush(0).appendEncoded(make([]byte, 8))
		for _, delay := range []time.Duration{0, time.Second, 2 * resultRetention, 0} {
			_, err := test.environment.Network.Call(combinerID, transport.MethodSubmitOutput, callTimeout, request)
			test.checkNoError(err)
			platform.Sleep(test.driver, delay)
		}
		test.expectOutputs([]int{0})
	})
}

func TestTruncatedRequestIsRefused(t *testing.T) {
	runWithCombiner(t, func(test *fixture) {
		request := test.buildFlush(0).appendEncoded(make([]byte, 8))
		for length := range request {
			if _, err := test.environment.Network.Call(combinerID, transport.MethodSubmitOutput, callTimeout, request[:length]); err == nil {
				test.Errorf("%d of %d bytes were accepted, expected an error", length, len(request))
			}
		}
		test.expectOutputs()
	})
}

func TestMembersCommitAloneIfCombinerFails(t *testing.T) {
	for name, scenario := range map[string]struct {
		fail        func(*fixture)
		maxDuration time.Duration
	}{
		"crash": {func(test *fixture) {
			test.world.Schedule(0, test.combinerProcess.Kill)
			platform.Sleep(test.combinerProcess, time.Second)
		}, callTimeout + time.Second},
		"stalled etcd": {func(test *fixture) { platform.Sleep(test.combinerProcess, 2*commitTimeout) }, commitTimeout + time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCombiner(t, func(test *fixture) {
				test.interceptCommit = func(commit func() (meta.Revision, error)) (meta.Revision, error) {
					scenario.fail(test)
					return commit()
				}
				test.commitMembers(allMembers, nil, scenario.maxDuration)
				test.expectOutputs([]int{0}, []int{1}, []int{2}, []int{3})
			})
		})
	}
}

func TestUncertainCommitCountsOnce(t *testing.T) {
	runWithCombiner(t, func(test *fixture) {
		test.interceptCommit = func(commit func() (meta.Revision, error)) (meta.Revision, error) {
			_, err := commit()
			return 0, errors.Join(err, errors.New("the response was lost"))
		}
		test.commitMembers(allMembers, allMembers, quietTimeout)
		test.expectOutputs(allMembers)
	})
}

func TestGroupDeletesConsumedStreamsAndRetainsTheirParts(t *testing.T) {
	runWithCombiner(t, func(test *fixture) {
		var parts []string
		var commits []func() (meta.Revision, error)
		for _, member := range allMembers {
			flush := test.buildFlush(member)
			part := state.AppendPartStart(state.FormatObjectName(state.CollectionStreams, flush.getGuard(), 0), 0)
			_, err := test.store.Commit(nil, []meta.Write{{Key: state.ObjectPrefix + part, Value: state.Encode(state.Object{})}})
			test.checkNoError(err)
			flush.Stream.State, flush.Stream.FinalPosition, flush.Stream.ReducedPosition = state.StreamFinalized, flushPosition, flushPosition
			flush.Stream.Parts = []state.StreamPart{{Object: part, End: flushPosition}}
			parts, commits = append(parts, part), append(commits, test.newClient().Submit(flush, 0))
		}
		for _, commit := range commits {
			_, err := commit()
			test.checkNoError(err)
		}
		snapshot, err := test.environment.NewReader().ReadAll(state.CollectionStreams.Range())
		test.checkNoError(err)
		if len(snapshot.Outputs) != 1 || len(snapshot.Streams) != 0 || len(snapshot.Objects) != 0 {
			test.Errorf("%d outputs, %d streams and %d parts are listed, expected 1, 0 and 0", len(snapshot.Outputs), len(snapshot.Streams), len(snapshot.Objects))
		}
		for _, part := range parts {
			if !snapshot.MaySalvagePart(part) {
				test.Errorf("MaySalvagePart(%s) is false before store has consumed the output, expected true", part)
			}
		}
	})
}

func TestLargeFlushAndStreamWithManyPartsCommitAlone(t *testing.T) {
	runWithCombiner(t, func(test *fixture) {
		client, flush := test.newClient(), test.buildFlush(0)
		if client.ShouldCombine(&state.Stream{Parts: make([]state.StreamPart, maxCombinedParts+1)}, 1) || client.ShouldCombine(flush.Stream, recordBytesPerEncodedByte*maxPartBytes*partitionCount+1) {
			test.Error("ShouldCombine is true for a stream with many parts or a large input, expected false")
		}
		flush.Output.MergeItems[0] = []task.Item{{Time: window, Data: make([]byte, maxPartBytes*partitionCount)}}
		commit := client.Submit(flush, 0)
		test.commitMembers(allMembers[1:], nil, quietTimeout*3/2)
		_, err := commit()
		test.checkNoError(err)
		isCombinedAtOnce := client.ShouldCombine(flush.Stream, 1)
		if platform.Sleep(test.driver, minSuspension); isCombinedAtOnce || !client.ShouldCombine(flush.Stream, 1) {
			test.Errorf("ShouldCombine was %t after a large flush, expected false for exactly %s", isCombinedAtOnce, minSuspension)
		}
		test.expectOutputs([]int{0}, allMembers[1:])
	})
}

func TestTuplesHaveTheirOwnSizeLimit(t *testing.T) {
	for tupleBytes, expected := range map[int][][]int{maxTupleBytes: {allMembers}, maxTupleBytes + 1: {{0}, allMembers[1:]}} {
		runWithCombiner(t, func(test *fixture) {
			flush := test.buildFlush(0)
			flush.Output.MergeItems[0] = []task.Item{{Time: -window, Data: make([]byte, tupleBytes)}}
			commit := test.newClient().Submit(flush, 0)
			test.commitMembers(allMembers[1:], nil, quietTimeout*3/2)
			_, err := commit()
			test.checkNoError(err)
			test.expectOutputs(expected...)
		})
	}
}

func TestCopiesOfSharedValueAreBounded(t *testing.T) {
	const partitionCount = 250
	flush := &Flush{Kept: encodeKeptSpans(t, partitionCount, 1_000_000, window)}
	err := divideKeptSpans(platform.NewSystemScheduler(), []*Flush{flush}, make([][]task.Item, partitionCount))
	if err == nil || !strings.Contains(err.Error(), "exceed") {
		t.Errorf("the error is %v, expected one that names the limit", err)
	}
}
