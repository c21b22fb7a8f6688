package ingest

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/state"
)

// refusalLog remembers the open windows whose spans this collector has told clients to retry.
// The coordinator keeps those windows open, so that the retry is not rejected as late.
type refusalLog struct {
	mutex sync.Mutex
	// uptimes holds the process uptime of the latest refusal, by the oldest open window of the request.
	uptimes map[int64]time.Duration
}

func (log *refusalLog) addRefusal(window int64, uptime time.Duration) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.uptimes == nil {
		log.uptimes = map[int64]time.Duration{}
	}
	log.uptimes[window] = uptime
}

// listRecent returns the refusals that can still delay the floor, and forgets the others.
func (log *refusalLog) listRecent(floor int64, uptime, lateness time.Duration) (refusals []state.WindowRefusal) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	maxAge := lateness
	for _, window := range slices.Sorted(maps.Keys(log.uptimes)) {
		age := uptime - log.uptimes[window]
		if window < floor || age >= maxAge {
			delete(log.uptimes, window)
			continue
		}
		refusals = append(refusals, state.WindowRefusal{Window: window, Age: age})
		maxAge = age // Keeping this window open keeps all later ones open for as long.
	}
	return refusals
}

// RecordRefusal keeps the spans of request admissible, after an error that tells its client to retry.
func (ingester *Ingester) RecordRefusal(request []byte) {
	environment := ingester.environment
	view, oldestEndTime := environment.View.Get(), int64(math.MaxInt64)
	pass, _ := ingester.digesters.Get().(*digester)
	defer ingester.digesters.Put(pass)
	err := pass.scanner.Scan(request, func(span *otlp.Span) error {
		if endTime := int64(span.EndUnixNanos / 1e9); endTime >= view.Floor {
			oldestEndTime = min(oldestEndTime, endTime)
		}
		return nil
	})
	// The lateness of a future window has not begun. Omitting those also bounds the log.
	hasEnded := oldestEndTime <= max(view.ClusterTime, environment.Scheduler.Now().Unix())
	if err == nil && view.Floor != 0 && hasEnded {
		ingester.refusals.addRefusal(environment.Settings.AlignToWindow(oldestEndTime), environment.Scheduler.Uptime())
	}
}
