package task

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
	"github.com/spanfold/spanfold/internal/transport"
)

// readRecorder lists the targets of the calls that read objects.
type readRecorder struct {
	transport.Network
	targets []string
}

func (recorder *readRecorder) CallCancelable(
	cancellation *transport.Cancellation, target string, method transport.Method, timeout time.Duration, parts ...[]byte,
) ([]byte, error) {
	if method == transport.MethodReadObject {
		recorder.targets = append(recorder.targets, target)
	}
	return recorder.Network.CallCancelable(cancellation, target, method, timeout, parts...)
}

// consumerFixture is a merge partition in zone a, with two holders in each of the zones a and b.
type consumerFixture struct {
	Consumer
	t         *testing.T
	network   *simulation.Network
	reads     *readRecorder
	disks     map[string]platform.Disk
	processes map[string]*simulation.Process
	expected  []string
}

func runWithConsumer(t *testing.T, run func(*consumerFixture)) {
	t.Helper()
	world, view := simulation.NewWorld(1), &state.View{}
	store, processes := &simulation.MetaStore{}, map[string]*simulation.Process{}
	for _, id := range []string{"a", "a1", "a2", "b1", "b2"} {
		processes[id] = world.NewProcess()
		defer processes[id].Kill()
	}
	fixture := &consumerFixture{t: t, network: simulation.NewNetwork(world), disks: map[string]platform.Disk{}, processes: processes}
	newEnvironment := func(id string) *state.Environment {
		return &state.Environment{
			Self:      state.Node{Process: state.Process{ID: id, Address: id}, Host: id, Zone: id[:1]},
			Settings:  state.Settings{PartitionCount: 1, FlushInterval: 10 * time.Second, Window: time.Minute},
			Scheduler: processes[id], Network: fixture.network.Attach(processes[id], id), Meta: store, Logger: slog.New(slog.DiscardHandler),
		}
	}
	world.Run(processes["a"], func() {
		for _, id := range []string{"a1", "a2", "b1", "b2"} {
			environment := newEnvironment(id)
			fixture.disks[id] = simulation.NewDisk(world).Mount(processes[id])
			fixture.runOnNode(id, func() {
				_, err := object.OpenHolder(environment, fixture.disks[id], 0)
				fixture.checkNoError(err)
			})
			view.Workers = append(view.Workers, &state.Worker{Node: environment.Self})
		}
		environment := newEnvironment("a")
		fixture.reads = &readRecorder{Network: environment.Network}
		environment.Network = fixture.reads
		environment.View.Update(view)
		fixture.Consumer = Consumer{
			Environment: environment, Objects: object.NewClient(environment, nil), Step: state.KindMerge, MaxInputBytes: 1 << 20,
		}
		run(fixture)
	})
}

// runOnNode runs function in the process of the node id, and waits for it.
func (fixture *consumerFixture) runOnNode(id string, function func()) {
	finished := fixture.processes["a"].NewEvent()
	fixture.processes[id].Go(func() {
		function()
		finished.Set()
	})
	finished.Wait(platform.NoTimeout)
}

func (fixture *consumerFixture) checkNoError(err error) {
	fixture.t.Helper()
	if err != nil {
		fixture.t.Error(err)
	}
}

func (fixture *consumerFixture) commitOutputs(outputCount int) {
	for range outputCount {
		text := fmt.Sprint("item ", len(fixture.expected))
		builder := NewOutputBuilder(1)
		builder.StoreItems[0], builder.MergeItems[0] = []Item{{Data: []byte("block")}}, []Item{{Data: []byte(text)}}
		attempt := Begin(fixture.Environment, fixture.Objects, state.KindStream.FormatName(len(fixture.expected)), 0)
		fixture.checkNoError(attempt.AddOutput(builder))
		_, err := attempt.Commit(nil)
		fixture.checkNoError(err)
		fixture.expected = append(fixture.expected, text)
	}
}

// advance reports whether it committed a batch, which must hold all expected items.
func (fixture *consumerFixture) advance(isUrgent bool) bool {
	snapshot, err := fixture.Environment.NewReader().ReadAll(state.CollectionOutputs.Range())
	fixture.checkNoError(err)
	cursor := snapshot.Cursors.Merge[0]
	outputs := slices.DeleteFunc(slices.Clone(snapshot.Outputs), cursor.HasConsumed)
	batch, err := fixture.BeginBatch(snapshot, &cursor.ConsumerCursor, Offer{Outputs: outputs, IsUrgent: isUrgent, OwnCollection: state.CollectionRuns})
	if fixture.checkNoError(err); batch == nil {
		return false
	}
	var actual []string
	for _, item := range batch.Items {
		actual = append(actual, string(item.Data))
	}
	if expected := fixture.expected[len(fixture.expected)-len(outputs):]; !slices.Equal(actual, expected) {
		fixture.t.Errorf("the items are %q, expected %q", actual, expected)
	}
	fixture.checkNoError(batch.CommitCursor(cursor))
	return true
}

func (fixture *consumerFixture) checkReadHolders(expected ...string) {
	fixture.t.Helper()
	var actual []string
	for _, target := range fixture.reads.targets {
		id, _ := transport.ParseTarget(target)
		actual = append(actual, id)
	}
	if slices.Sort(actual); !slices.Equal(actual, expected) {
		fixture.t.Errorf("the reads went to %v, expected %v", actual, expected)
	}
	fixture.reads.targets = nil
}

func TestOutputsAreFetchedOnceBeforeTheCommitIsDue(t *testing.T) {
	runWithConsumer(t, func(fixture *consumerFixture) {
		fixture.commitOutputs(40)
		fixture.advance(false)
		fixture.checkReadHolders("a1", "a2")
		fixture.advance(true)
		fixture.checkReadHolders()
	})
}

func TestCutOffHolderGetsOneCall(t *testing.T) {
	runWithConsumer(t, func(fixture *consumerFixture) {
		fixture.commitOutputs(40)
		fixture.network.Cuts[simulation.Link{From: "a", To: "a1"}] = 1
		fixture.advance(true)
		fixture.checkReadHolders("a1", "a2", "b1", "b2")
		fixture.commitOutputs(10) // Neither writes nor reads try a1 again.
		fixture.advance(true)
		fixture.checkReadHolders("a2")
	})
}

func TestOutputsAreReadIfEachHolderLacksOne(t *testing.T) {
	runWithConsumer(t, func(fixture *consumerFixture) {
		fixture.commitOutputs(40)
		var removed []string
		for _, id := range []string{"a1", "a2", "b1", "b2"} {
			names, err := fixture.disks[id].List()
			fixture.checkNoError(err)
			for _, name := range names {
				// Each zone loses the copies of different streams.
				if !slices.Contains(removed, name) && strings.Contains(name, "stream-"+map[byte]string{'a': "1", 'b': "2"}[id[0]]) {
					fixture.checkNoError(fixture.disks[id].Remove(name))
					removed = append(removed, name)
				}
			}
		}
		if !fixture.advance(true) || len(removed) == 0 {
			t.Errorf("no batch was committed after the removal of %d copies, expected one", len(removed))
		}
	})
}

func TestSteadyOutputsCauseOneCommitPerFlushInterval(t *testing.T) {
	runWithConsumer(t, func(fixture *consumerFixture) {
		scheduler, commitCount := fixture.Environment.Scheduler, 0
		for scheduler.Uptime() < 35*time.Second {
			fixture.commitOutputs(1)
			if platform.Sleep(scheduler, 100*time.Millisecond); fixture.advance(false) {
				commitCount++
			}
		}
		if commitCount != 3 {
			t.Errorf("35 s caused %d commits, expected 3", commitCount)
		}
	})
}
