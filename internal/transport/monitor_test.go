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
		monitor := NewMonitor(network, network, "self")
		_, err := monitor.Call("worker", method, 10*time.Second)
		if actual := monitor.ListBrokenLinks(); err == nil || len(actual) != expectedCount {
			t.Errorf("method %d: the broken links are %q after the error %v, expected %d", method, actual, err, expectedCount)
		}
	}
}

func TestMonitorCountsBytesOfCallsToOtherNodes(t *testing.T) {
	_, selfAddress := startServer(t, "127.0.0.1:0", echoRequest)
	_, otherAddress := startServer(t, "127.0.0.1:0", echoRequest)
	monitor := NewMonitor(newClient(t), platform.NewSystemScheduler(), selfAddress)
	for _, address := range []string{selfAddress, otherAddress} {
		if _, err := monitor.Call(address, MethodPoll, time.Minute, make([]byte, 30), make([]byte, 70)); err != nil {
			t.Fatal(err)
		}
	}
	byteCounts := monitor.GetByteCounts()
	if actual, expected := byteCounts["poll"], int64(2*(frameHeaderBytes+100)); actual != expected {
		t.Errorf("the polls have %d bytes, expected %d", actual, expected)
	}
	if _, hasUnnamedMethod := byteCounts[""]; hasUnnamedMethod {
		t.Errorf("methodNames is %q, expected a name for each method", methodNames)
	}
}
