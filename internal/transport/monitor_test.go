package transport

import (
	"os"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
)

// timeoutNetwork is a Network and a clock, on which every call takes its whole timeout and fails.
type timeoutNetwork struct {
	Network
	platform.Scheduler
	uptime time.Duration
}

func (network *timeoutNetwork) Uptime() time.Duration { return network.uptime }

func (network *timeoutNetwork) Call(_ string, _ Method, timeout time.Duration, _ ...[]byte) ([]byte, error) {
	network.uptime += timeout
	return nil, os.ErrDeadlineExceeded
}

func TestTimeoutOfScanIsNoBrokenLink(t *testing.T) {
	for method, expectedCount := range map[Method]int{
		MethodGetVerdicts: 1, MethodSearchTraces: 0, MethodListTags: 0, MethodPreviewRules: 0,
	} {
		network := &timeoutNetwork{}
		monitor := NewMonitor(network, network)
		_, err := monitor.Call("worker", method, 10*time.Second)
		if actual := monitor.ListBrokenLinks(); err == nil || len(actual) != expectedCount {
			t.Errorf("method %d: the broken links are %q after the error %v, expected %d", method, actual, err, expectedCount)
		}
	}
}
