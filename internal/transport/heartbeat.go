package transport

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
)

// A heartbeat is a call of MethodHeartbeat. It has a connection of its own, and the network answers it without a
// handler, so it waits for no data call. It fails in one of three ways:
//
//	refused  No process of the node listens at the address. That is known at once.
//	silent   The host's kernel has acknowledged no packet for SilenceTimeout. A lack of CPU time cannot cause that.
//	stalled  The kernel acknowledges packets, but the process has not answered for StallTimeout.
const (
	// HeartbeatInterval is the time between the starts of two heartbeats on one link.
	HeartbeatInterval = 500 * time.Millisecond
	// SilenceTimeout allows for three retransmissions, or two keepalive probes.
	SilenceTimeout = 2500 * time.Millisecond
	// StallTimeout exceeds the pause that a failover causes, so a shorter stall is cheaper to wait for.
	StallTimeout = 12 * time.Second
	// LinkCheckInterval is the interval at which a node calls Monitor.CheckLinks.
	LinkCheckInterval = 250 * time.Millisecond
	// overdueDelay is how long a link with a call in flight may be without an answer before it gets a heartbeat.
	overdueDelay = 2 * time.Second
	// A link gets heartbeats until watchDuration after Watch, and while they fail until linkExpiry after its last call.
	watchDuration = 5 * time.Second
	linkExpiry    = 20 * time.Second
	// minBrokenDuration keeps a restart, or a failure that the coordinator is about to detect, from being a broken link.
	minBrokenDuration = 3 * time.Second
)

// ErrPeerDead ends the calls to a node that does not answer heartbeats.
var ErrPeerDead = errors.New("the node does not answer heartbeats")

// Liveness is what heartbeats have shown about a node.
type Liveness int

// The values of Liveness.
const (
	LivenessUnknown Liveness = iota
	LivenessAlive
	LivenessDead
)

// link is the state of the calls to one target. Its times are uptimes.
type link struct {
	target   string
	calls    []*activeCall // Oldest first.
	liveness Liveness
	// isSilent is true for a dead node to which a call would block. A refused call fails at once without it, and
	// succeeds as soon as the node has restarted.
	isSilent                                    bool
	answeredAt, usedAt, watchedUntil, deadSince time.Duration
	// heartbeatStart is the start of the latest heartbeat, while isProbing.
	heartbeatStart time.Duration
	isProbing      bool
}

type activeCall struct {
	Cancellation
	startTime time.Duration
}

func (link *link) markAlive(now time.Duration) {
	link.liveness, link.isSilent, link.answeredAt = LivenessAlive, false, now
}

// cancelCalls cancels the calls that had started by startTime.
func (link *link) cancelCalls(startTime time.Duration) {
	for _, call := range link.calls {
		if call.startTime <= startTime {
			call.Cancel(ErrPeerDead)
		}
	}
}

// Watch sends heartbeats to target for the next seconds, and returns what they have shown so far. It does not block.
func (monitor *Monitor) Watch(target string) Liveness {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	link, now := monitor.getOrCreateLink(target), monitor.scheduler.Uptime()
	if !link.isProbing {
		link.liveness = LivenessUnknown
	}
	link.watchedUntil = now + watchDuration
	monitor.startHeartbeats(link)
	return link.liveness
}

// startHeartbeats requires the mutex.
func (monitor *Monitor) startHeartbeats(link *link) {
	if link.isProbing {
		return
	}
	link.isProbing, link.heartbeatStart = true, monitor.scheduler.Uptime()
	monitor.scheduler.Go(func() {
		for isNeeded := true; isNeeded; isNeeded = monitor.continueHeartbeats(link) {
			startTime := monitor.scheduler.Uptime()
			_, err := monitor.Network.Call(link.target, MethodHeartbeat, StallTimeout)
			monitor.recordHeartbeat(link, startTime, err)
			platform.Sleep(monitor.scheduler, startTime+HeartbeatInterval-monitor.scheduler.Uptime())
		}
	})
}

func (monitor *Monitor) recordHeartbeat(link *link, startTime time.Duration, err error) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	now := monitor.scheduler.Uptime()
	switch {
	case err == nil:
		link.markAlive(now)
	case now-startTime > StallTimeout+SilenceTimeout: // This process was paused, so the answer may be unread.
		link.liveness = LivenessUnknown
	default:
		if link.liveness != LivenessDead {
			link.liveness, link.deadSince = LivenessDead, now
		}
		if link.isSilent = now-startTime >= SilenceTimeout/2; link.isSilent {
			startTime = now
		}
		link.cancelCalls(startTime)
	}
}

func (monitor *Monitor) continueHeartbeats(link *link) bool {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	now := monitor.scheduler.Uptime()
	link.heartbeatStart = now
	link.isProbing = now < link.watchedUntil || link.liveness == LivenessDead && now-link.usedAt < linkExpiry
	if !link.isProbing {
		link.liveness, link.isSilent = LivenessUnknown, false
	}
	return link.isProbing
}

// CheckLinks starts heartbeats on the links whose calls get no answer. If isReportedDead, which is the coordinator's
// finding, one overdue heartbeat suffices to end the calls. That finding alone does not: this link may still work.
func (monitor *Monitor) CheckLinks(isReportedDead func(nodeID string) bool) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	now := monitor.scheduler.Uptime()
	var waiting []string
	for target, link := range monitor.links {
		if len(link.calls) > 0 {
			waiting = append(waiting, target)
		} else if !link.isProbing && now-link.usedAt > linkExpiry {
			delete(monitor.links, target)
		}
	}
	slices.Sort(waiting)
	for _, target := range waiting {
		link := monitor.links[target]
		nodeID, _ := ParseTarget(target)
		isOverdue := link.isProbing && link.answeredAt < link.heartbeatStart && now-link.heartbeatStart >= LinkCheckInterval
		switch isReported := isReportedDead(nodeID); {
		case isReported && isOverdue:
			link.isSilent = true
			link.cancelCalls(now)
		case isReported || now-max(link.answeredAt, link.calls[0].startTime) >= overdueDelay:
			monitor.startHeartbeats(link)
		}
	}
}

// ListBrokenLinks returns the targets that have not answered this node's heartbeats for some seconds.
func (monitor *Monitor) ListBrokenLinks() []string {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	now := monitor.scheduler.Uptime()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(monitor.links)), func(target string) bool {
		link := monitor.links[target]
		return link.liveness != LivenessDead || now-link.deadSince < minBrokenDuration
	})
}
