package stream

import (
	"bytes"
	"math"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

// largePayloadBytes take 8 s on a slowNetwork, which exceeds each fixed timeout.
const largePayloadBytes = 36 << 20

// slowNetwork transfers 4.5 MiB/s.
type slowNetwork struct {
	transport.Network
	scheduler platform.Scheduler
}

func (network slowNetwork) delayTransfer(byteCount int, timeout time.Duration) error {
	duration := 8 * time.Second * time.Duration(byteCount) / largePayloadBytes
	if platform.Sleep(network.scheduler, min(duration, timeout)); duration > timeout {
		return os.ErrDeadlineExceeded
	}
	return nil
}

func (network slowNetwork) Call(
	address string, method transport.Method, timeout time.Duration, parts ...[]byte,
) ([]byte, error) {
	if err := network.delayTransfer(len(slices.Concat(parts...)), timeout); err != nil {
		return nil, err
	}
	response, err := network.Network.Call(address, method, timeout, parts...)
	if err := network.delayTransfer(len(response), timeout); err != nil {
		return nil, err
	}
	return response, err
}

// newSlowAppender gives node 0 stream 1 with node 1, and the standby stream 2 with node 2.
func newSlowAppender(nodes []*testNode) *Appender {
	nodes[0].environment.Network = slowNetwork{nodes[0].environment.Network, nodes[0].process}
	appender := NewAppender(nodes[0].Store, func() {})
	addStream(appender, 1, nodes[1].address)
	addStream(appender, 2, nodes[2].address)
	return appender
}

func TestLargeRecordCrossesSlowLinkWithoutBlockingOthers(t *testing.T) {
	runNodes(t, 3, func(nodes []*testNode) {
		appender, payload := newSlowAppender(nodes), bytes.Repeat([]byte("a"), largePayloadBytes)
		err := platform.RunParallel(nodes[0].process, 10, 10, func(index int) error {
			if index == 0 {
				return appender.Append(payload, 1, math.MaxInt64)
			}
			platform.Sleep(nodes[0].process, time.Duration(index)*1100*time.Millisecond)
			if actual := len(appender.BuildReports(0)); actual != 2 {
				t.Errorf("%d streams are open before append %d, expected 2", actual, index)
			}
			return appender.Append([]byte("span"), 1, math.MaxInt64)
		})
		if err != nil {
			t.Error(err)
		}
		data, err := nodes[0].callRead(state.Process{Address: nodes[1].address}, Range{ID: 1, End: math.MaxInt64}, 0)
		if !bytes.Contains(data, payload) {
			t.Errorf("the peer returned %d bytes with the error %v, expected the record", len(data), err)
		}
	})
}

func TestLargeRecordNeedsAPeerThatSyncs(t *testing.T) {
	for _, stalledCount := range []int{1, 2} {
		runNodes(t, 3, func(nodes []*testNode) {
			appender := newSlowAppender(nodes)
			for _, node := range nodes[1 : 1+stalledCount] {
				node.disk.StallCount++
			}
			err := appender.Append(make([]byte, largePayloadBytes), 1, math.MaxInt64)
			isDurable := nodes[2].getOrCreateReplica(2, 1).getStatus().durableEnd > largePayloadBytes
			if expected := stalledCount == 1; (err == nil) != expected || isDurable != expected {
				t.Errorf("stalled_count=%d: error=%v is_durable=%t, expected success=%t", stalledCount, err, isDurable, expected)
			}
		})
	}
}
