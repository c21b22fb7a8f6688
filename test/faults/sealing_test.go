package faults

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/api"
)

const (
	maxSealingGap = 30 * time.Second
	// sealReportDelay is how long after a fault a seal that preceded it may still be observed.
	sealReportDelay = 2 * time.Second
	statusInterval  = time.Second
	queryTimeout    = 3 * time.Second
)

// sealingMonitor polls every query node, and records when SealedBefore advances.
type sealingMonitor struct {
	cluster *cluster

	mutex        sync.Mutex
	status       api.Status
	advanceTimes []time.Time
}

func startSealingMonitor(cluster *cluster) *sealingMonitor {
	monitor := &sealingMonitor{cluster: cluster, status: cluster.waitUntilRedundant()}
	cluster.tasks.Go(func() {
		for {
			servers := cluster.listNodes(roleQuery)
			for _, server := range servers {
				cluster.tasks.Go(func() { monitor.pollStatus(server) })
				cluster.sleepFor(statusInterval / time.Duration(len(servers)))
			}
		}
	})
	return monitor
}

func (monitor *sealingMonitor) getProgress() (api.Status, []time.Time) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	return monitor.status, monitor.advanceTimes
}

func (monitor *sealingMonitor) pollStatus(server *node) {
	previous, _ := monitor.getProgress()
	status, err := monitor.cluster.fetchStatus(server)
	if err != nil {
		return
	}
	if status.SealedBefore < previous.SealedBefore {
		monitor.cluster.t.Errorf("%s reports sealed_before=%d, expected at least the earlier %d", server.id, status.SealedBefore, previous.SealedBefore)
	}
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	if status.SealedBefore > monitor.status.SealedBefore {
		monitor.advanceTimes = append(monitor.advanceTimes, time.Now())
		monitor.cluster.logEvent("sealed_before=%d closed_before=%d cuts=%v", status.SealedBefore, status.ClosedBefore, status.Cuts)
	}
	if status.SealedBefore >= monitor.status.SealedBefore {
		monitor.status = status
	}
}

// waitForAdvance returns once SealedBefore has advanced after since.
func (monitor *sealingMonitor) waitForAdvance(since time.Time) {
	timeout := 2 * operationTimeout
	if enforcesSpeedLimits() {
		timeout = 2 * maxSealingGap
	}
	err := monitor.cluster.waitUntil(timeout, func() error {
		if status, advanceTimes := monitor.getProgress(); !slices.ContainsFunc(advanceTimes, since.Before) {
			return fmt.Errorf("no window has sealed since %s: %+v", since.Format(time.TimeOnly), status)
		}
		return nil
	})
	if err != nil {
		monitor.cluster.t.Error(err)
	}
}

// measureGaps returns the longest time without a seal from each episode's start to the next one's. Every
// gap counts, because the hold can delay a fault's effect. The duration of faults that may suspend sealing does not.
func (monitor *sealingMonitor) measureGaps(episodes []*episode) []time.Duration {
	_, advanceTimes := monitor.getProgress()
	gaps := make([]time.Duration, len(episodes))
	for index, current := range episodes {
		previous := current.start
		if current.maySuspendSealing() {
			previous = current.end
		}
		for _, advanceTime := range append(slices.Clip(advanceTimes), time.Now()) {
			isAfterNextStart := index+1 < len(episodes) && advanceTime.After(episodes[index+1].start)
			if isAfterNextStart {
				advanceTime = episodes[index+1].start
			}
			if advanceTime.After(previous) {
				gaps[index], previous = max(gaps[index], advanceTime.Sub(previous)), advanceTime
			}
		}
	}
	return gaps
}
