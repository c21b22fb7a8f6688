package load

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestHostLatencyOmitsTheSlowestTenthOfTheHosts(t *testing.T) {
	for slowHostCount, expected := range map[int]time.Duration{2: time.Millisecond, 3: time.Second} {
		log := LatencyLog{Output: new(strings.Builder)}
		for index := range 40 {
			host, latency := index%20, time.Millisecond
			if host < slowHostCount {
				latency = time.Second
			}
			log.AddAttempt(Attempt{Endpoint: fmt.Sprintf("https://host-%d:%d", host, 4000+index), Outcome: OutcomeAcknowledged, RepliedUnixNanos: int64(latency)})
		}
		if actual := log.computeHostLatency(); actual < expected*9/10 || actual > expected*11/10 {
			t.Errorf("slowHostCount=%d: the latency is %v, expected about %v", slowHostCount, actual, expected)
		}
	}
}
