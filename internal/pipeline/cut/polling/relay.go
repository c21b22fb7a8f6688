package polling

import (
	"encoding/json"
	"maps"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

// In a large cluster the coordinator calls only the nodes that are not just collectors. Each worker relays the polls of
// some collectors, and sends their heartbeats. A relay decides nothing: an answer keeps the start time of its own
// round, whenever it arrives. See journal/zone-loss-at-scale.md.
const (
	// A relay waits for relayWait, or for maxRelayWait while most answers are outstanding. Its next response has the rest.
	relayWait    = 150 * time.Millisecond
	maxRelayWait = 600 * time.Millisecond
)

// roundID identifies a Round among those of all terms.
type roundID struct {
	Leader    meta.Revision `json:"leader"`
	StartTime time.Duration `json:"start"`
}

type relayRequest struct {
	Round roundID `json:"round"`
	// Common has the view and the layout of all polls.
	Common request       `json:"common"`
	Polls  []relayedPoll `json:"polls"`
}

type relayedPoll struct {
	Target string     `json:"target"`
	Poll   state.Poll `json:"poll"`
}

// relayedResult is what a relay has learned of one collector since its previous response.
type relayedResult struct {
	Liveness     transport.Liveness `json:"liveness,omitempty"`
	RefusedCount int                `json:"refused,omitempty"`
	Answers      []relayedAnswer    `json:"answers,omitempty"`
}

type relayedAnswer struct {
	Round  roundID         `json:"round"`
	Report json.RawMessage `json:"report"`
	// Age is the time from the answer's arrival to the relay's response.
	Age time.Duration `json:"age"`

	receivedAt time.Duration
}

// relayMember is what a relay knows of one process.
type relayMember struct {
	pollState
	result relayedResult
	usedAt time.Duration
}

type memberKey struct {
	target      string
	incarnation meta.Revision
}

type relay struct {
	environment *state.Environment
	heartbeats  Heartbeats

	mutex   sync.Mutex
	members map[memberKey]*relayMember
}

// ServeRelayedPolls makes a worker relay the coordinator's polls.
func ServeRelayedPolls(environment *state.Environment, heartbeats Heartbeats) {
	server := &relay{environment: environment, heartbeats: heartbeats, members: map[memberKey]*relayMember{}}
	transport.HandleJSON(environment.Network, transport.MethodRelayPolls, server.relayPolls)
}

// relayPolls returns one result for each of the request's polls.
func (server *relay) relayPolls(received relayRequest) ([]relayedResult, error) {
	members, round, lateCount := server.sendPolls(received)
	if 2*lateCount > len(members) { // A longer wait would also delay their previous answers by a tick.
		round.allEnded.Wait(relayWait)
	} else {
		round.waitForAnswers(relayWait, maxRelayWait)
	}
	server.mutex.Lock()
	defer server.mutex.Unlock()
	now, results := server.environment.Scheduler.Uptime(), make([]relayedResult, len(members))
	for index, member := range members {
		results[index], member.result = member.result, relayedResult{}
		results[index].Liveness = server.heartbeats.Watch(received.Polls[index].Target)
		for answerIndex := range results[index].Answers {
			answer := &results[index].Answers[answerIndex]
			answer.Age = now - answer.receivedAt
		}
	}
	return results, nil
}

// sendPolls also counts the members that have answered since the previous response.
func (server *relay) sendPolls(received relayRequest) (members []*relayMember, _ *Round, lateCount int) {
	scheduler := server.environment.Scheduler
	server.mutex.Lock()
	defer server.mutex.Unlock()
	now, round := scheduler.Uptime(), newRound(scheduler, nil, 0)
	maps.DeleteFunc(server.members, func(_ memberKey, member *relayMember) bool { return now-member.usedAt > pollTimeout })
	for _, relayed := range received.Polls {
		key := memberKey{relayed.Target, relayed.Poll.Incarnation}
		if server.members[key] == nil {
			server.members[key] = &relayMember{}
		}
		member := server.members[key]
		members, member.usedAt = append(members, member), now
		lateCount += min(len(member.result.Answers), 1)
		isAwaited := server.heartbeats.Watch(relayed.Target) != transport.LivenessDead && member.outstandingRound == nil
		sent, isDue := member.startPoll(round, now, received.Common, relayed.Poll)
		if !isDue {
			continue
		}
		if isAwaited {
			round.awaitedCount++
		}
		scheduler.Go(func() {
			report, err := server.environment.Network.Call(relayed.Target, transport.MethodPoll, pollTimeout, state.Encode(sent))
			server.mutex.Lock()
			defer server.mutex.Unlock()
			if member.endPoll(round, err); err == nil {
				member.result.RefusedCount = 0
				member.result.Answers = append(member.result.Answers, relayedAnswer{Round: received.Round, Report: report, receivedAt: scheduler.Uptime()})
			} else if isRefusal(err) {
				member.result.RefusedCount++
			}
			if isAwaited {
				round.endAwaitedPolls(1)
			}
		})
	}
	round.outstandingCount = round.awaitedCount
	round.endAwaitedPolls(0)
	return members, round, lateCount
}
