package transport

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
)

// Monitor is a Network that counts its traffic, and ends the calls to dead nodes. A failed or slow call is no evidence
// of a failure: it only starts heartbeats on its link.
type Monitor struct {
	Network
	scheduler   platform.Scheduler
	selfAddress string

	mutex      sync.Mutex
	links      map[string]*link // By target.
	byteCounts [methodCount]int64
}

// NewMonitor returns a monitor of the calls made through it by the node at selfAddress.
func NewMonitor(network Network, scheduler platform.Scheduler, selfAddress string) *Monitor {
	return &Monitor{Network: network, scheduler: scheduler, selfAddress: selfAddress, links: map[string]*link{}}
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
		monitor.countBytes(target, method, sumLengths(requestParts)+len(response))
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

// countBytes requires the mutex.
func (monitor *Monitor) countBytes(target string, method Method, bodyBytes int) {
	if _, address := ParseTarget(target); address != monitor.selfAddress {
		monitor.byteCounts[method] += int64(2*frameHeaderBytes + bodyBytes)
	}
}

// GetByteCounts returns, by method name, the bytes of the requests and responses of this node's completed calls
// to other nodes. They include the frame headers, and exclude those of TLS and TCP.
func (monitor *Monitor) GetByteCounts() map[string]int64 {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	byteCounts := map[string]int64{}
	for method := MethodPoll; method < methodCount; method++ {
		byteCounts[methodNames[method]] += monitor.byteCounts[method]
	}
	return byteCounts
}
