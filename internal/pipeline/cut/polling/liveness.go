package polling

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

// A node is unreachable if its heartbeats fail. A slow answer is no evidence. But heartbeats are also answered by a
// process that has not started its roles or is deadlocked, so polls have the limits below.
const (
	maxRefusedPolls = 3
	maxSilentTicks  = int(state.ProgressTimeout / state.Tick)
	// A node that has been silent for absentTicks no longer counts toward the majority of clocks.
	absentTicks = 300
	// A worker that is maxCutLag cuts behind cannot read the metadata. No cut is committed while no node can, and
	// a stall that is shorter than transport.StallTimeout stays below it.
	maxCutLag = int64(transport.StallTimeout/state.Tick) + 3
)

// Heartbeats is the part of transport.Monitor that detects dead nodes.
type Heartbeats interface {
	Watch(target string) transport.Liveness
}

// pollState is what the sender of a node's polls knows of them.
type pollState struct {
	// outstandingRound is that of the newest poll, which was sent at sentAt with layoutHash, until that poll ends.
	outstandingRound *Round
	sentAt           time.Duration
	layoutHash       uint64
}

// startPoll returns the request for poll with the view of common, unless the previous one is too recent to repeat.
func (polled *pollState) startPoll(round *Round, now time.Duration, common request, poll state.Poll) (sent request, isDue bool) {
	if polled.outstandingRound != nil && now-polled.sentAt < repeatDelay {
		return sent, false
	}
	sent = request{Poll: poll, LayoutHash: common.LayoutHash}
	if sent.View = common.View; polled.layoutHash != common.LayoutHash {
		sent.Layout = common.Layout
	}
	*polled = pollState{outstandingRound: round, sentAt: now, layoutHash: common.LayoutHash}
	return sent, true
}

func (polled *pollState) endPoll(round *Round, err error) {
	if polled.outstandingRound == round {
		polled.outstandingRound = nil
	}
	if err != nil {
		polled.layoutHash = 0
	}
}

func isRefusal(err error) bool {
	_, isRemote := errors.AsType[*transport.RemoteError](err)
	return isRemote || errors.Is(err, syscall.ECONNREFUSED)
}

// getLiveness sends heartbeats to a node without a relay. It needs the poller's mutex.
func (poller *Poller) getLiveness(record *state.Node) transport.Liveness {
	if node := poller.nodes[record.ID]; node.relayID != "" {
		return node.relayedLiveness
	}
	return poller.heartbeats.Watch(record.FormatTarget())
}

// nodeState is what a Poller knows of one incarnation of a node.
type nodeState struct {
	incarnation meta.Revision
	pollState
	// relayID is the worker that polls the node, or "". It is replaced once silentTickCount reaches relayChangeTick.
	relayID         string
	relayedLiveness transport.Liveness
	relayChangeTick int

	latest answer
	// hasNewAnswer is true until a tick has used latest.
	hasNewAnswer bool
	// The counts start at the latest answer.
	refusedCount, silentTickCount int
	isUnreachable                 bool
}

func (node *nodeState) addAnswer(received answer) {
	node.refusedCount = 0
	if node.latest.Report != nil && received.round.startTime < node.latest.round.startTime {
		return
	}
	if node.hasNewAnswer { // A node reports each request only once.
		received.ClockVoteSum += node.latest.ClockVoteSum
		received.RequestDelays.Add(node.latest.RequestDelays)
	}
	node.latest, node.hasNewAnswer = received, true
}

// updateLiveness runs once per tick. Only an answer to a poll makes a node reachable again.
func (node *nodeState) updateLiveness(liveness transport.Liveness) {
	if node.silentTickCount++; node.hasNewAnswer {
		node.silentTickCount, node.isUnreachable, node.hasNewAnswer, node.relayChangeTick = 0, false, false, relayChangeTicks
	}
	if liveness == transport.LivenessDead || node.refusedCount >= maxRefusedPolls || node.silentTickCount >= maxSilentTicks {
		node.isUnreachable = true
	}
}

func (node *nodeState) fillResult(result *Result, id string) {
	result.SilentTicks[id] = node.silentTickCount
	switch report := node.latest.Report; {
	case node.isUnreachable:
		result.Unreachable = append(result.Unreachable, id)
		delete(result.Reports, id)
		if node.silentTickCount >= absentTicks {
			result.AbsentCount++
		}
	case report != nil:
		result.LastReports[id] = report
		lacksMetadata := report.ObservedCut != 0 && node.latest.round.snapshot.Coordinator.Latest.Cut-report.ObservedCut >= maxCutLag
		if lacksMetadata || report.DiskIsFailing {
			result.Failed = append(result.Failed, id)
		}
	}
}

// mayBeLosingSeveralNodes is true if heartbeats have just found a node dead, and another has stopped answering polls.
// The failures of a zone, or of this node's own links, are detected within one transport.HeartbeatInterval. Waiting
// for that lets one tick see them all.
func (poller *Poller) mayBeLosingSeveralNodes(snapshot *state.Snapshot) bool {
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	isNewlyDead := func(record *state.Node) bool {
		return !poller.nodes[record.ID].isUnreachable && poller.getLiveness(record) == transport.LivenessDead
	}
	isSuspect := func(record *state.Node) bool {
		node := poller.nodes[record.ID]
		return !node.isUnreachable && !node.hasNewAnswer && node.silentTickCount > 0 && !isNewlyDead(record)
	}
	return slices.ContainsFunc(snapshot.Nodes, isNewlyDead) && slices.ContainsFunc(snapshot.Nodes, isSuspect)
}
