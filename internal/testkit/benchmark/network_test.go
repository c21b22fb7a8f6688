package benchmark

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/spanfold/spanfold/internal/localcluster"
)

func TestNetworkTrackerCountsEachConnectionOnce(t *testing.T) {
	tracker := newNetworkTracker(nil, []localcluster.Node{
		{Roles: []string{"collector"}, Zone: "a", Ports: map[int]localcluster.Protocol{10: localcluster.ProtocolOTLP}},
		{Roles: []string{"worker"}, Zone: "b", Ports: map[int]localcluster.Protocol{
			20: localcluster.ProtocolTransport, 21: localcluster.ProtocolEtcd,
		}},
	})
	formatSocket := func(localPort, remotePort, pid, byteCount int) string {
		return fmt.Sprintf(`ESTAB 0 0 127.0.0.1:%d  127.0.0.1:%d users:(("spanfold",pid=%d,fd=9)) `+
			`bytes_sent:1 bytes_acked:1 bytes_received:%d segs_out:4`, localPort, remotePort, pid, byteCount-1)
	}
	for _, line := range []string{
		formatSocket(10, 900, 1, 5000), formatSocket(900, 10, 3, 5000), // From the generator.
		formatSocket(20, 901, 2, 100), formatSocket(901, 20, 1, 100),
		formatSocket(902, 21, 1, 30), formatSocket(21, 902, 2, 30),
		formatSocket(903, 21, 2, 77), formatSocket(21, 903, 2, 77), // Within one node.
	} {
		tracker.addOpenSocket(line, map[int]*localcluster.Node{1: tracker.servers[10], 2: tracker.servers[20]})
	}
	tracker.addClosedSocket(formatSocket(901, 20, 0, 200))
	tracker.addClosedSocket(formatSocket(20, 901, 0, 200))
	tracker.addClosedSocket(formatSocket(20, 904, 0, 4))
	expected := NetworkUsage{
		ClientBytes: 5000, PeerBytes: 234, CrossZoneBytes: 230, UnknownCallerBytes: 4,
		BytesByLink: map[string]int64{"collector>worker": 200, "collector>etcd": 30, "unknown>worker": 4},
	}
	if actual := tracker.sumConnections(); !reflect.DeepEqual(actual, expected) {
		t.Errorf("usage is %+v, expected %+v", actual, expected)
	}
}
