package transport

import (
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
)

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
