package polling

import (
	"slices"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	// A tick waits for answers for answerWait, or for maxAnswerWait while most are outstanding. A later tick uses the rest.
	answerWait    = 250 * time.Millisecond
	maxAnswerWait = 1500 * time.Millisecond
	// A node that has not answered a poll gets the next after repeatDelay, so polls do not accumulate on a slow node.
	repeatDelay = 2 * state.Tick
	pollTimeout = 20 * time.Second
)

// Poller polls the nodes during one term of a coordinator.
type Poller struct {
	environment *state.Environment
	heartbeats  Heartbeats
	// uptimeOffset converts process uptime to coordinator uptime.
	uptimeOffset time.Duration
	previous     *Result
	// unlistedAnswer holds for each stream that the previous tick did not list: it had no append yet, and read that floor.
	unlistedAnswer StreamAnswer

	mutex sync.Mutex
	nodes map[string]*nodeState // By ID.
	// rounds holds those whose answers a relay may still return.
	rounds         []*Round
	nextRelayIndex int
}

// Round is the polls that were sent from one snapshot.
type Round struct {
	snapshot *state.Snapshot
	// startTime is the process uptime before the snapshot was read.
	startTime, sentAt time.Duration
	// The counts are of the polls to nodes that were expected to answer. The sender's mutex guards them.
	awaitedCount, outstandingCount int
	halfEnded, allEnded            platform.Event
}

type answer struct {
	*state.Report
	round              *Round
	sentAt, receivedAt time.Duration
}

// NewPoller continues from record, whose latest cut had ended by the process uptime observedAt.
// So coordinator uptime never runs faster than real time.
func NewPoller(environment *state.Environment, heartbeats Heartbeats, record *state.Coordinator, observedAt time.Duration) *Poller {
	poller := &Poller{
		environment: environment, heartbeats: heartbeats, uptimeOffset: record.Latest.Uptime - observedAt,
		previous: &Result{}, nodes: map[string]*nodeState{},
	}
	for _, id := range record.Unreachable {
		poller.nodes[id] = &nodeState{isUnreachable: true}
	}
	return poller
}

// SendPolls sends polls[i] with view to snapshot.Nodes[i], and does not block. snapshot must have been current at some
// time after the process uptime startTime, so that it lists every stream with an append before that.
func (poller *Poller) SendPolls(snapshot *state.Snapshot, startTime time.Duration, view *state.View, polls []state.Poll) *Round {
	scheduler, common := poller.environment.Scheduler, splitView(*view)
	round := newRound(scheduler, snapshot, startTime)
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	nodes := make(map[string]*nodeState, len(snapshot.Nodes))
	for _, record := range snapshot.Nodes {
		node := poller.nodes[record.ID]
		if node == nil || node.incarnation != record.Incarnation {
			node = &nodeState{incarnation: record.Incarnation, isUnreachable: node != nil && node.isUnreachable}
		}
		nodes[record.ID] = node
	}
	poller.nodes = nodes
	poller.rounds = append(slices.DeleteFunc(poller.rounds, func(old *Round) bool { return round.sentAt-old.sentAt > pollTimeout }), round)
	relays := poller.listRelays(snapshot)
	for index, record := range snapshot.Nodes {
		poll := polls[index]
		if poll.Incarnation = record.Incarnation; relays != nil && record.IsOnlyCollector() {
			relays.addPoll(record, nodes[record.ID], poll, &poller.nextRelayIndex)
		} else {
			poller.sendPoll(round, record, common, poll)
		}
	}
	if relays != nil {
		for _, group := range relays.groups {
			if len(group.polls) > 0 {
				poller.sendRelayedPolls(round, group, common)
			}
		}
	}
	round.outstandingCount = round.awaitedCount
	round.endAwaitedPolls(0)
	return round
}

// sendPoll needs the mutex.
func (poller *Poller) sendPoll(round *Round, record *state.Node, common request, poll state.Poll) {
	node, scheduler := poller.nodes[record.ID], poller.environment.Scheduler
	node.relayID = ""
	isAwaited := poller.getLiveness(record) != transport.LivenessDead && node.outstandingRound == nil && !node.isUnreachable
	sent, isDue := node.startPoll(round, round.sentAt, common, poll)
	if !isDue {
		return
	}
	if isAwaited {
		round.awaitedCount++
	}
	scheduler.Go(func() {
		report, err := transport.CallJSON[*state.Report](poller.environment.Network, record.FormatTarget(), transport.MethodPoll, pollTimeout, sent)
		receivedAt := scheduler.Uptime()
		poller.mutex.Lock()
		defer poller.mutex.Unlock()
		if node.endPoll(round, err); err == nil && report != nil {
			node.addAnswer(answer{report, round, round.sentAt, receivedAt})
		} else if isRefusal(err) {
			node.refusedCount++
		}
		if isAwaited {
			round.endAwaitedPolls(1)
		}
	})
}

func newRound(scheduler platform.Scheduler, snapshot *state.Snapshot, startTime time.Duration) *Round {
	return &Round{
		snapshot: snapshot, startTime: startTime, sentAt: scheduler.Uptime(), halfEnded: scheduler.NewEvent(), allEnded: scheduler.NewEvent(),
	}
}

func (round *Round) endAwaitedPolls(count int) {
	if round.outstandingCount -= count; 2*round.outstandingCount <= round.awaitedCount {
		round.halfEnded.Set()
	}
	if round.outstandingCount == 0 {
		round.allEnded.Set()
	}
}

// waitForAnswers waits for timeout, or for maxTimeout while most answers are outstanding.
func (round *Round) waitForAnswers(timeout, maxTimeout time.Duration) {
	if !round.allEnded.Wait(timeout) {
		round.halfEnded.Wait(maxTimeout - timeout)
	}
}

// CollectAnswers waits briefly for the answers of round, and returns them with the late ones of earlier rounds.
func (poller *Poller) CollectAnswers(round *Round) *Result {
	scheduler, snapshot := poller.environment.Scheduler, round.snapshot
	round.waitForAnswers(answerWait, maxAnswerWait)
	if poller.mayBeLosingSeveralNodes(snapshot) {
		platform.Sleep(scheduler, transport.HeartbeatInterval)
	}
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	poller.addReportedUptime(snapshot)
	now := scheduler.Uptime()
	result := &Result{
		Leader: poller.environment.Self.Process, WallTime: scheduler.Now().Unix(),
		StartUptime: round.startTime + poller.uptimeOffset, EndUptime: now + poller.uptimeOffset,
		Reports: map[string]*state.Report{}, LastReports: map[string]*state.Report{}, Streams: map[state.StreamID]StreamAnswer{},
		SilentTicks: map[string]int{},
	}
	for _, record := range snapshot.Nodes {
		node := poller.nodes[record.ID]
		if node.hasNewAnswer {
			poller.addAnswer(result, record.ID, node.latest, now)
		}
		node.updateLiveness(poller.getLiveness(record))
		node.fillResult(result, record.ID)
	}
	poller.addSilentStreams(result, snapshot)
	poller.previous, poller.unlistedAnswer = result, poller.buildStreamAnswer(round, state.StreamReport{ConfirmedFloor: snapshot.Coordinator.Floor})
	return result
}

// addReportedUptime counts the time for which another worker has waited for the cut after the snapshot's. Coordinator
// uptime still runs no faster than real time. It needs the mutex.
func (poller *Poller) addReportedUptime(snapshot *state.Snapshot) {
	latest := &snapshot.Coordinator.Latest
	for _, node := range poller.nodes {
		if received := node.latest; received.Report != nil && received.CutAge.Age > 0 && received.CutAge.Cut == latest.Cut {
			poller.uptimeOffset = max(poller.uptimeOffset, latest.Uptime+received.CutAge.Age-received.receivedAt)
		}
	}
}

func (poller *Poller) buildStreamAnswer(round *Round, report state.StreamReport) StreamAnswer {
	return StreamAnswer{StreamReport: report, StartUptime: round.startTime + poller.uptimeOffset, CoveredTime: round.snapshot.Coordinator.ClusterTime}
}

// addAnswer dates the streams by the start of their own poll. It omits a report whose times are no longer accurate.
func (poller *Poller) addAnswer(result *Result, id string, received answer, now time.Duration) {
	for _, stream := range received.Streams {
		result.Streams[stream.ID] = poller.buildStreamAnswer(received.round, stream)
	}
	if received.receivedAt-received.sentAt <= maxAnswerWait && now-received.receivedAt <= maxAnswerWait {
		report := *received.Report
		report.WallTime += state.ToSeconds(now - received.receivedAt)
		result.Reports[id] = &report
	}
}

// addSilentStreams gives each stream without a new answer its previous one.
func (poller *Poller) addSilentStreams(result *Result, snapshot *state.Snapshot) {
	result.hasLateAnswer, result.previousStreams = map[state.StreamID]bool{}, poller.previous.Streams
	for _, stream := range snapshot.Streams {
		previous, wasListed := poller.previous.Streams[stream.ID]
		if !wasListed {
			previous = poller.unlistedAnswer
		}
		if current, isAnswered := result.Streams[stream.ID]; !isAnswered || current.StartUptime < previous.StartUptime {
			result.Streams[stream.ID] = previous
		} else if current.StartUptime != result.StartUptime {
			result.hasLateAnswer[stream.ID] = true
		}
	}
}
