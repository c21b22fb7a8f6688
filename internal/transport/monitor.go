package transport

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
)

const (
	// A link is broken once calls have got no answer for minBrokenDuration.
	minBrokenDuration = 5 * time.Second
	// maxFailureGap is the longest time between two failed calls of one period.
	maxFailureGap = 20 * time.Second
	// LinkMemory is how long after its last failed call a link is reported as broken.
	LinkMemory = 8 * time.Second
)

// scanMethods time out on a working link if a query is costly or object storage is slow. Reporting that
// as a broken link would make the coordinator take the partitions and streams of a healthy node.
var scanMethods = []Method{MethodSearchTraces, MethodListTags, MethodPreviewRules}

type failurePeriod struct{ start, end time.Duration }

// Monitor is a Network that counts its traffic, and notes which targets do not respond. The coordinator's polls
// cannot detect a partition between two other nodes.
type Monitor struct {
	Network
	scheduler   platform.Scheduler
	selfAddress string

	mutex      sync.Mutex
	failures   map[string]failurePeriod // By target.
	byteCounts [methodCount]int64
}

// NewMonitor returns a monitor of the calls made through it by the node at selfAddress.
func NewMonitor(network Network, scheduler platform.Scheduler, selfAddress string) *Monitor {
	return &Monitor{
		Network: network, scheduler: scheduler, selfAddress: selfAddress, failures: map[string]failurePeriod{},
	}
}

// Call implements Network.
func (monitor *Monitor) Call(target string, method Method, timeout time.Duration, requestParts ...[]byte) ([]byte, error) {
	start := monitor.scheduler.Uptime()
	response, err := monitor.Network.Call(target, method, timeout, requestParts...)
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	if _, isAnswer := errors.AsType[*RemoteError](err); err == nil || isAnswer {
		delete(monitor.failures, target)
		if _, address := ParseTarget(target); address != monitor.selfAddress {
			monitor.byteCounts[method] += int64(2*frameHeaderBytes + sumLengths(requestParts) + len(response))
		}
		return response, err
	}
	if slices.Contains(scanMethods, method) {
		return nil, err
	}
	if earlier, exists := monitor.failures[target]; exists {
		start = earlier.start
	}
	monitor.failures[target] = failurePeriod{start: start, end: monitor.scheduler.Uptime()}
	return nil, err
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

// ListBrokenLinks returns the targets that have stopped answering this node.
func (monitor *Monitor) ListBrokenLinks() []string {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	maps.DeleteFunc(monitor.failures, func(_ string, period failurePeriod) bool {
		return monitor.scheduler.Uptime()-period.end > maxFailureGap
	})
	return slices.DeleteFunc(slices.Sorted(maps.Keys(monitor.failures)), func(target string) bool {
		period := monitor.failures[target]
		return period.end-period.start < minBrokenDuration || monitor.scheduler.Uptime()-period.end > LinkMemory
	})
}
