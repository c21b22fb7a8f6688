package transport

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
)

// Monitor is a Network that ends the calls to dead nodes. A failed or slow call is no evidence
// of a failure: it only starts heartbeats on its link.
type Monitor struct {
	Network
	scheduler platform.Scheduler

	mutex sync.Mutex
	links map[string]*link // By target.
}

// NewMonitor returns a monitor of the calls made through it.
func NewMonitor(network Network, scheduler platform.Scheduler) *Monitor {
	return &Monitor{Network: network, scheduler: scheduler, links: map[string]*link{}}
}

// Call implements Network.
func (monitor *Monitor) Call(target string, method Method, timeout time.Duration, requestParts ...[]byte) ([]byte, error) {
	return monitor.CallCancelable(nil, target, method, timeout, requestParts...)
}

// CallCancelable implements Network.
func (monitor *Monitor) CallCancelable(
	cancellation *Cancellation, target string, method Method, timeout time.Duration, requestParts ...[]byte,
) ([]byte, error) {
	call := &activeCall{startTime: monitor.scheduler.Uptime()}
	link := monitor.addCall(target, call)
	if link == nil {
		return nil, fmt.Errorf("call %s: %w", target, ErrPeerDead)
	}
	removeCallback := cancellation.AddCallback(call.Cancel)
	response, err := monitor.Network.CallCancelable(&call.Cancellation, target, method, timeout, requestParts...)
	removeCallback()
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	index := slices.Index(link.calls, call)
	link.calls, link.usedAt = slices.Delete(link.calls, index, index+1), monitor.scheduler.Uptime()
	if _, isAnswer := errors.AsType[*RemoteError](err); err == nil || isAnswer {
		link.markAlive(link.usedAt)
	} else if call.GetCause() == nil {
		monitor.startHeartbeats(link)
	}
	return response, err
}

// addCall returns nil if the call must fail at once.
func (monitor *Monitor) addCall(target string, call *activeCall) *link {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	link := monitor.getOrCreateLink(target)
	if link.usedAt = call.startTime; link.isSilent {
		return nil
	}
	link.calls = append(link.calls, call)
	return link
}

// getOrCreateLink requires the mutex.
func (monitor *Monitor) getOrCreateLink(target string) *link {
	if monitor.links[target] == nil {
		monitor.links[target] = &link{target: target, usedAt: -linkExpiry}
	}
	return monitor.links[target]
}
