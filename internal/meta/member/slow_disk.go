package member

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

const (
	syncProbeFileName = "sync-probe"
	syncProbeInterval = time.Second
	// syncSampleCount is the number of consecutive probes that decide whether a disk is slow.
	syncSampleCount = 3
	// A disk is slow if every probe takes slowSyncDuration, and stalled while one has taken stalledSyncDuration.
	slowSyncDuration, stalledSyncDuration = 250 * time.Millisecond, 10 * time.Second
	// minSuccessorSpeedup keeps the leadership from moving between members that share a slow disk.
	minSuccessorSpeedup        = 4
	leadershipTransferInterval = 15 * time.Second
)

// syncDurations summarizes a member's last probes.
type syncDurations struct {
	// Min and Max are 0 until syncSampleCount probes have ended.
	Min time.Duration `json:"min"`
	Max time.Duration `json:"max"`
	// Pending is the age of the probe that has not ended, or 0.
	Pending time.Duration `json:"pending"`
}

func (durations syncDurations) isStalled() bool { return durations.Pending >= stalledSyncDuration }

// syncProbe measures a voter's disk, because the control port answers whether or not etcd can write.
// It is safe for concurrent use.
type syncProbe struct {
	mutex sync.Mutex
	// startTime is zero between two probes.
	startTime time.Time
	samples   []time.Duration
}

// measureSyncs runs until ctx ends.
func (probe *syncProbe) measureSyncs(ctx context.Context, directory string) {
	path := filepath.Join(directory, syncProbeFileName)
	for sleepUnlessDone(ctx, syncProbeInterval); ctx.Err() == nil; sleepUnlessDone(ctx, syncProbeInterval) {
		probe.mutex.Lock()
		probe.startTime = time.Now()
		probe.mutex.Unlock()
		// Only the duration matters: etcd reports its own failed writes.
		if file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
			_, _ = file.Write([]byte{0})
			_, _ = file.Sync(), file.Close()
		}
		probe.mutex.Lock()
		probe.samples = append(probe.samples[max(len(probe.samples)+1-syncSampleCount, 0):], time.Since(probe.startTime))
		probe.startTime = time.Time{}
		probe.mutex.Unlock()
	}
}

func (probe *syncProbe) getDurations() (durations syncDurations) {
	probe.mutex.Lock()
	defer probe.mutex.Unlock()
	if len(probe.samples) == syncSampleCount {
		durations.Min, durations.Max = slices.Min(probe.samples), slices.Max(probe.samples)
	}
	if !probe.startTime.IsZero() {
		durations.Pending = time.Since(probe.startTime)
	}
	return durations
}

// selectSuccessor returns the address of one of voters whose disk is much faster than the leader's slow one, or "".
func selectSuccessor(leader syncDurations, voters []string, statuses []status) string {
	for _, other := range statuses {
		isFaster := other.Syncs.Max > 0 && minSuccessorSpeedup*max(other.Syncs.Max, other.Syncs.Pending) <= leader.Min
		if leader.Min >= slowSyncDuration && isFaster && other.Problem == "" && slices.Contains(voters, other.Address) {
			return other.Address
		}
	}
	return ""
}

func (server *server) transferLeadership(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	for _, other := range server.Server.Cluster().Members() {
		if other.Name == address {
			return server.Server.MoveLeader(ctx, uint64(server.Server.MemberID()), uint64(other.ID))
		}
	}
	return fmt.Errorf("%s is no longer a member", address)
}
