package overload

import (
	"fmt"
	"math"
	"time"

	"github.com/spanfold/spanfold/internal/api"
)

const (
	// The admitted share of the offered bytes falls linearly from 1 at throttleAge to 0 at refusalAge. throttleAge
	// exceeds the delay of any single failure, so those refuse nothing. See journal/flow-control.md.
	throttleAge = 2 * time.Minute
	refusalAge  = 210 * time.Second
	// From initialAge on, the age rises by at most maxAgeStep per poll. An outage of the metadata store therefore does
	// not count, and the pipeline has a minute to process its backlog.
	initialAge = time.Minute
	maxAgeStep = 3 * time.Second
)

// ageThrottle follows the age of the oldest records of this collector that no reducer has evaluated.
type ageThrottle struct {
	age, observedAt time.Duration
}

func (throttle *ageThrottle) isActive() bool { return throttle.age > throttleAge }

func (throttle *ageThrottle) computeShare() float64 {
	return min(max(float64(refusalAge-throttle.age)/float64(refusalAge-throttleAge), 0), 1)
}

// computeLimit returns a positive rate, which is infinite up to throttleAge.
func (throttle *ageThrottle) computeLimit(offeredRate float64) float64 {
	if !throttle.isActive() {
		return math.Inf(1)
	}
	return max(throttle.computeShare()*offeredRate, 1)
}

func (throttle *ageThrottle) listProblems() []string {
	if !throttle.isActive() {
		return nil
	}
	problem := fmt.Sprintf("throttled: its oldest unevaluated spans have waited for %s, so it admits %.0f%% of the offered bytes",
		throttle.age.Round(time.Second), 100*throttle.computeShare())
	return []string{api.AddRemedy(problem, "resolve any other problem, or give the workers more CPU time")}
}

// ObserveBacklogAge takes state.Poll.BacklogAge.
func (limiter *Limiter) ObserveBacklogAge(age, now time.Duration) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	throttle := &limiter.age
	throttle.age = min(age, max(throttle.age, initialAge)+min(now-throttle.observedAt, maxAgeStep))
	throttle.observedAt = now
}

// CheckBacklogAge fails while the backlog is so old that the collector admits nothing.
func (limiter *Limiter) CheckBacklogAge() error {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if age := limiter.age.age; age >= refusalAge {
		return fmt.Errorf("this collector's oldest unevaluated spans have waited for %s, expected less than %s",
			age.Round(time.Second), refusalAge)
	}
	return nil
}
