package overload

import (
	"fmt"
	"time"

	"github.com/spanfold/spanfold/internal/api"
)

// connectionLimitMemory is for how long status reports that a port has reached its limit of connections.
const connectionLimitMemory = time.Minute

// connectionLimitLog holds the latest time at which a port had reached maxConnectionCount, which is 0 before the first.
type connectionLimitLog struct {
	maxConnectionCount int
	reachedAt          time.Duration
}

// RecordConnectionLimit notes that a new connection has had to wait for the end of another.
func (limiter *Limiter) RecordConnectionLimit(maxConnectionCount int, now time.Duration) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	limiter.connections = connectionLimitLog{maxConnectionCount: maxConnectionCount, reachedAt: now}
}

func (log *connectionLimitLog) listProblems(now time.Duration) []string {
	if log.maxConnectionCount == 0 || now-log.reachedAt > connectionLimitMemory {
		return nil
	}
	problem := fmt.Sprintf("an OTLP port has reached its limit of %d connections, which is a quarter of the open-file "+
		"limit, so it ends the least recently used ones", log.maxConnectionCount)
	return []string{api.AddRemedy(problem, "raise the hard limit of open files (ulimit -Hn), or add collectors")}
}
