package transport

import (
	"testing"
	"time"
)

func TestNetworkCountsBytesOfCallsToOtherNodes(t *testing.T) {
	const callBytes = 2 * (frameHeaderBytes + 100)
	server, address := startServer(t, "127.0.0.1:0", echoRequest)
	server.SetNodeID("server")
	for _, testCase := range []struct {
		nodeID, zone                   string
		expectedWithin, expectedAcross int64
	}{{"server", "", 0, 0}, {"client", "", callBytes, 0}, {"client", "b", 0, callBytes}} {
		client := newClient(t)
		client.Zone = testCase.zone
		client.SetNodeID(testCase.nodeID)
		_, err := client.Call(FormatTarget("server", address), MethodPoll, time.Minute, make([]byte, 30), make([]byte, 70))
		if err != nil {
			t.Fatal(err)
		}
		byteCounts := client.GetByteCounts()
		within, across := byteCounts[Path{Method: "poll"}], byteCounts[Path{Method: "poll", CrossesZone: true}]
		if within != testCase.expectedWithin || across != testCase.expectedAcross {
			t.Errorf("the poll has %d bytes within the zone and %d across zones, expected %+v", within, across, testCase)
		}
		if _, hasUnnamedMethod := byteCounts[Path{}]; hasUnnamedMethod {
			t.Errorf("methodNames is %q, expected a name for each method", methodNames)
		}
	}
}
