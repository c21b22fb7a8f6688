package polling

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	// A worker relays no polls while its own has been outstanding for overdueDelay.
	overdueDelay = 3 * state.Tick / 4
	// A collector gets another relay after each relayChangeTicks without an answer or a heartbeat, because their link may be broken.
	// That exceeds the time in which a relay finds it dead.
	relayChangeTicks = 5
)

// relayGroup is the collectors that one worker polls in one round.
type relayGroup struct {
	worker *state.Node
	polls  []relayedPoll
	nodes  []*nodeState
}

// relayGroups assigns collectors to relays. A collector keeps its relay, so that their connections last.
type relayGroups struct {
	groups []*relayGroup
	byID   map[string]*relayGroup
	byZone map[string][]*relayGroup
	// maxSize is twice the mean size.
	maxSize int
}

// listRelays returns nil if the coordinator must poll all nodes itself. It needs the poller's mutex.
func (poller *Poller) listRelays(snapshot *state.Snapshot) *relayGroups {
	if !poller.environment.RelaysPolls(snapshot) {
		return nil
	}
	var alive, responsive []*state.Node
	now := poller.environment.Scheduler.Uptime()
	for _, record := range snapshot.Nodes {
		node := poller.nodes[record.ID]
		if !record.HasRole(state.RoleWorker) || record.ID == poller.environment.Self.ID || node.isUnreachable || node.refusedCount > 0 ||
			poller.getLiveness(record) == transport.LivenessDead {
			continue
		}
		isOnTime := node.silentTickCount <= 1 && (node.outstandingRound == nil || now-node.sentAt < overdueDelay)
		if alive = append(alive, record); isOnTime && !slices.Contains(snapshot.Coordinator.SlowWorkers, record.ID) {
			responsive = append(responsive, record)
		}
	}
	if 2*len(responsive) < len(alive) { // This process is probably the slow one.
		responsive = alive
	}
	if len(responsive) == 0 {
		return nil
	}
	relays := &relayGroups{byID: map[string]*relayGroup{}, byZone: map[string][]*relayGroup{}, maxSize: 2 * len(snapshot.Nodes) / len(responsive)}
	for _, worker := range responsive {
		group := &relayGroup{worker: worker}
		relays.groups, relays.byID[worker.ID] = append(relays.groups, group), group
		relays.byZone[worker.Zone] = append(relays.byZone[worker.Zone], group)
	}
	return relays
}

// addPoll prefers the node's previous relay, and then one in its zone, which fails together with it.
func (relays *relayGroups) addPoll(record *state.Node, node *nodeState, poll state.Poll, nextIndex *int) {
	group := relays.byID[node.relayID]
	mayHaveBrokenLink := node.silentTickCount >= node.relayChangeTick && node.relayedLiveness != transport.LivenessAlive
	if group == nil || len(group.polls) >= relays.maxSize || mayHaveBrokenLink {
		*nextIndex++
		for _, candidates := range [][]*relayGroup{relays.byZone[record.Zone], relays.groups} {
			start := *nextIndex % max(len(candidates), 1)
			candidates = slices.Concat(candidates[start:], candidates[:start])
			index := slices.IndexFunc(candidates, func(other *relayGroup) bool { return len(other.polls) < relays.maxSize && other != group })
			if index >= 0 {
				group = candidates[index]
				break
			}
		}
		node.relayID, node.relayedLiveness, node.relayChangeTick = group.worker.ID, transport.LivenessUnknown, node.silentTickCount+relayChangeTicks
	}
	group.polls, group.nodes = append(group.polls, relayedPoll{Target: record.FormatTarget(), Poll: poll}), append(group.nodes, node)
}

// sendRelayedPolls needs the poller's mutex.
func (poller *Poller) sendRelayedPolls(round *Round, group *relayGroup, common request) {
	round.awaitedCount += len(group.polls)
	scheduler, sent := poller.environment.Scheduler, relayRequest{Round: poller.getRoundID(round), Common: common, Polls: group.polls}
	scheduler.Go(func() {
		results, _ := transport.CallJSON[[]relayedResult]( // The worker's own poll shows a failure.
			poller.environment.Network, group.worker.FormatTarget(), transport.MethodRelayPolls, pollTimeout, sent)
		now := scheduler.Uptime()
		for index, result := range results[:min(len(results), len(group.nodes))] {
			poller.addRelayedResult(group.nodes[index], group.worker.ID, result, now)
		}
		poller.mutex.Lock()
		defer poller.mutex.Unlock()
		round.endAwaitedPolls(len(group.polls))
	})
}

func (poller *Poller) getRoundID(round *Round) roundID {
	return roundID{Leader: poller.environment.Self.Incarnation, StartTime: round.startTime}
}

func (poller *Poller) addRelayedResult(node *nodeState, relayID string, result relayedResult, now time.Duration) {
	reports := make([]*state.Report, len(result.Answers))
	for index, relayed := range result.Answers {
		if json.Unmarshal(relayed.Report, &reports[index]) != nil {
			reports[index] = nil
		}
	}
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	for index, relayed := range result.Answers {
		roundIndex := slices.IndexFunc(poller.rounds, func(round *Round) bool { return poller.getRoundID(round) == relayed.Round })
		if roundIndex >= 0 && reports[index] != nil {
			round := poller.rounds[roundIndex]
			node.addAnswer(answer{reports[index], round, round.sentAt, now - relayed.Age})
		}
	}
	if node.relayID == relayID {
		node.relayedLiveness, node.refusedCount = result.Liveness, node.refusedCount+result.RefusedCount
	}
}
