package ingest

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// minRefusalMemory lets a refusal reach a new coordinator, and so the warnings, even with a lateness of 0.
	minRefusalMemory = time.Minute
	// maxIdleDuration is the longest time between two acknowledgments that shows a collector to have been available.
	maxIdleDuration = state.SettleDelaySeconds * time.Second
)

// refusalLog remembers the open windows whose spans this collector has told clients to retry.
// The coordinator keeps those windows open, so that the retry is not rejected as late.
type refusalLog struct {
	maxAge time.Duration

	mutex sync.Mutex
	// entries is in time order. Among the entries of one cause, the windows rise too.
	entries []refusalEntry
}

type refusalEntry struct {
	cause  state.InterruptionCause
	window int64
	uptime time.Duration
}

// addRefusal records that a request whose oldest open window may be window has just been refused.
// Every refusal passes through it.
func (log *refusalLog) addRefusal(cause state.InterruptionCause, window int64, uptime time.Duration) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	// Keeping window open keeps all later ones open for as long.
	log.entries = slices.DeleteFunc(log.entries, func(entry refusalEntry) bool {
		return entry.cause == cause && entry.window >= window || uptime-entry.uptime >= log.maxAge
	})
	log.entries = append(log.entries, refusalEntry{cause: cause, window: window, uptime: uptime})
}

// listRecent returns the refusals that are younger than maxAge. None of their windows is below floor.
func (log *refusalLog) listRecent(floor int64, uptime time.Duration) (refusals []state.WindowRefusal) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	for _, entry := range log.entries {
		refusal := state.WindowRefusal{Cause: entry.cause, Window: max(entry.window, floor), Age: uptime - entry.uptime}
		if refusal.Age < log.maxAge {
			refusals = append(refusals, refusal)
		}
	}
	return refusals
}

// RecordOverload keeps all open windows open, after a retryable error for a request that was not read.
func (ingester *Ingester) RecordOverload() {
	environment := ingester.environment
	ingester.refusals.addRefusal(state.CauseOverloaded, environment.View.Get().Floor, environment.Scheduler.Uptime())
}

// RecordRefusal keeps the spans of request admissible, after an error that tells its client to retry.
func (ingester *Ingester) RecordRefusal(request []byte) {
	scheduler, settings := ingester.environment.Scheduler, ingester.environment.Settings
	view, oldestEndTime := ingester.environment.View.Get(), int64(math.MaxInt64)
	now := max(view.ClusterTime, scheduler.Now().Unix())
	floor := cmp.Or(view.Floor, now-state.ToSeconds(settings.Lateness+settings.Window)) // It is 0 until the first poll.
	pass, _ := ingester.digesters.Get().(*digester)
	defer ingester.digesters.Put(pass)
	err := pass.scanner.Scan(request, func(span *otlp.Span) error {
		if endTime := int64(span.EndUnixNanos / 1e9); endTime >= floor {
			oldestEndTime = min(oldestEndTime, endTime)
		}
		return nil
	})
	// The lateness of a future window has not begun. Omitting those also bounds the log.
	if err == nil && oldestEndTime <= now {
		ingester.refusals.addRefusal(state.CauseRefused, settings.AlignToWindow(oldestEndTime), scheduler.Uptime())
	}
}

// activityLog measures Report.ActiveDuration. Both fields are process uptimes, or 0 before the first acknowledgment.
type activityLog struct{ firstUptime, lastUptime atomic.Int64 }

// RecordReadiness notes that this collector would accept a request now, so that an idle time is no outage.
func (ingester *Ingester) RecordReadiness() {
	ingester.activity.addAcknowledgment(ingester.environment.Scheduler.Uptime())
}

func (log *activityLog) addAcknowledgment(uptime time.Duration) {
	if log.isIdle(uptime) {
		log.firstUptime.Store(int64(uptime))
	}
	log.lastUptime.Store(int64(uptime))
}

func (log *activityLog) isIdle(uptime time.Duration) bool {
	lastUptime := time.Duration(log.lastUptime.Load())
	return lastUptime == 0 || uptime-lastUptime > maxIdleDuration
}

func (log *activityLog) measureDuration(uptime time.Duration) time.Duration {
	if log.isIdle(uptime) {
		return 0
	}
	return uptime - time.Duration(log.firstUptime.Load())
}
