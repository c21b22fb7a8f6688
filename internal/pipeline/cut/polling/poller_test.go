package polling

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
	"github.com/spanfold/spanfold/internal/transport"
)

// fixture is a poller and the nodes a, b and c. The node c owns the only stream, and takes answerDelay for a poll.
type fixture struct {
	*Poller
	monitor     *transport.Monitor
	traffic     *countingNetwork
	network     *simulation.Network
	snapshot    *state.Snapshot
	view        *state.View
	endpoints   map[string]*simulation.Endpoint
	answerDelay time.Duration
	// receivedView is the latest view of c.
	receivedView *state.View
}

// countingNetwork counts the bytes of the requests.
type countingNetwork struct {
	transport.Network
	byteCount int64
}

func (network *countingNetwork) CallCancelable(
	cancellation *transport.Cancellation, target string, method transport.Method, timeout time.Duration, parts ...[]byte,
) ([]byte, error) {
	network.byteCount += int64(len(slices.Concat(parts...)))
	return network.Network.CallCancelable(cancellation, target, method, timeout, parts...)
}

func runPollerTest(run func(*fixture)) {
	world := simulation.NewWorld(1)
	network, process := simulation.NewNetwork(world), world.NewProcess()
	traffic := &countingNetwork{Network: network.Attach(process, "self")}
	created := &fixture{
		monitor: transport.NewMonitor(traffic, process), traffic: traffic, network: network,
		snapshot: &state.Snapshot{Streams: []*state.Stream{{ID: 1}}}, view: &state.View{}, endpoints: map[string]*simulation.Endpoint{},
	}
	created.Poller = NewPoller(&state.Environment{Scheduler: process, Network: created.monitor}, created.monitor, &state.Coordinator{}, 0)
	for _, id := range []string{"a", "b", "c"} {
		created.snapshot.Nodes = append(created.snapshot.Nodes, &state.Node{Process: state.Process{ID: id, Address: id}})
		created.endpoints[id] = network.Attach(process, id)
		created.startNode(id)
	}
	world.Run(process, func() { run(created) })
	process.Kill()
}

func (fixture *fixture) startNode(id string) {
	ServePolls(fixture.endpoints[id], func(poll state.Poll) (*state.Report, error) {
		if id != "c" {
			return &state.Report{}, nil
		}
		fixture.receivedView = poll.View
		platform.Sleep(fixture.environment.Scheduler, fixture.answerDelay)
		return &state.Report{Streams: []state.StreamReport{{ID: 1, Position: poll.View.ClusterTime}}}, nil
	})
}

// runTick polls at the next multiple of state.Tick. The cluster time counts the ticks.
func (fixture *fixture) runTick() *Result {
	scheduler, record := fixture.environment.Scheduler, &fixture.snapshot.Coordinator
	record.ClusterTime++
	fixture.view.ClusterTime = record.ClusterTime
	platform.Sleep(scheduler, time.Duration(record.ClusterTime)*state.Tick-scheduler.Uptime())
	snapshot := *fixture.snapshot
	return fixture.CollectAnswers(fixture.SendPolls(&snapshot, scheduler.Uptime(), fixture.view, make([]state.Poll, 3)))
}

func TestLateAnswerKeepsTheStartTimeOfItsPoll(t *testing.T) {
	runPollerTest(func(cluster *fixture) {
		cluster.answerDelay = 4500 * time.Millisecond
		var answerCount int
		for range 100 {
			result := cluster.runTick()
			if duration := result.EndUptime - result.StartUptime; duration > answerWait || result.IsDead("c") {
				t.Fatalf("the tick takes %s with the dead nodes %v, expected at most %s and none", duration, result.Unreachable, answerWait)
			}
			if result.IsSilent(cluster.snapshot.Streams[0]) {
				continue
			}
			answerCount++
			answer := result.Streams[1]
			if answer.CoveredTime != answer.Position || answer.StartUptime != time.Duration(answer.Position)*state.Tick {
				t.Fatalf("the answer is %+v, expected the times of tick %d", answer, answer.Position)
			}
		}
		if answerCount < 45 {
			t.Errorf("%d late answers are used, expected one per repeatDelay", answerCount)
		}
	})
}

func TestNodeThatAnswersOnlyHeartbeatsIsDeadAfterTheProgressTimeout(t *testing.T) {
	runPollerTest(func(cluster *fixture) {
		cluster.answerDelay = time.Hour
		for tickCount := 1; tickCount <= maxSilentTicks; tickCount++ {
			if actual, expected := cluster.runTick().IsDead("c"), tickCount == maxSilentTicks; actual != expected {
				t.Fatalf("tick %d: IsDead is %t, expected %t", tickCount, actual, expected)
			}
		}
	})
}

func TestLayoutIsSentOnlyIfTheNodeLacksIt(t *testing.T) {
	runPollerTest(func(cluster *fixture) {
		const partitionCount = 1000
		random := rand.New(rand.NewPCG(1, 2))
		cluster.view.Assignments = make([]string, partitionCount)
		for index := range partitionCount {
			cluster.view.Assignments[index] = strconv.FormatUint(random.Uint64(), 16)
		}
		layoutBytes := int64(len(state.Encode(splitView(*cluster.view).Layout)))
		for _, step := range []struct {
			name                string
			change              func()
			expectedLayoutCount int64
		}{
			{"the first poll", func() {}, 3},
			{"no change", func() {}, 0},
			{"a move", func() { cluster.view.Assignments[0] = "second" }, 3},
			{"a lost cache", func() { cluster.startNode("c") }, 1},
		} {
			step.change()
			startBytes := cluster.traffic.byteCount
			cluster.runTick()
			cluster.runTick()
			layoutCount := (cluster.traffic.byteCount - startBytes) / layoutBytes
			view := cluster.receivedView
			if layoutCount != step.expectedLayoutCount || view.ClusterTime != cluster.view.ClusterTime || !slices.Equal(view.Assignments, cluster.view.Assignments) {
				t.Errorf("%s: %d layouts are sent, expected %d and a current view", step.name, layoutCount, step.expectedLayoutCount)
			}
		}
	})
}

func TestWorkerThatIsFarBehindTheMetadataIsDead(t *testing.T) {
	runPollerTest(func(cluster *fixture) {
		ServePolls(cluster.endpoints["a"], func(state.Poll) (*state.Report, error) { return &state.Report{ObservedCut: 1}, nil })
		for lag := range maxCutLag + 1 {
			cluster.snapshot.Coordinator.Latest.Cut = 1 + lag
			if actual, expected := cluster.runTick().IsDead("a"), lag == maxCutLag; actual != expected {
				t.Errorf("lag=%d: IsDead is %t, expected %t", lag, actual, expected)
			}
		}
	})
}
