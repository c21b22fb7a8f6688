package simulation_test

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
	"github.com/spanfold/spanfold/internal/transport"
)

// hostPair is a client without a host, and a server with one, whose handlers return 5 bytes.
type hostPair struct {
	*simulation.World
	network        *simulation.Network
	host           *simulation.Host
	client, server *simulation.Process
	endpoint       *simulation.Endpoint
}

func runHostPair(scenario func(*hostPair)) {
	world := simulation.NewWorld(0)
	pair := &hostPair{World: world, network: simulation.NewNetwork(world), client: world.NewProcess(), server: world.NewProcess()}
	pair.host, pair.endpoint = pair.network.AddHost("server"), pair.network.Attach(pair.client, "client")
	listener := pair.network.Attach(pair.server, "server")
	for _, method := range []transport.Method{transport.MethodGetDigests, transport.MethodAppendStream} {
		listener.Handle(method, func([]byte) ([]byte, error) { return []byte("reply"), nil })
	}
	world.Run(pair.client, func() { scenario(pair) })
	pair.server.Kill()
	pair.client.Kill()
}

func (pair *hostPair) callServer(method transport.Method, byteCount int) error {
	_, err := pair.endpoint.Call(transport.FormatTarget("server", "server"), method, time.Second, make([]byte, byteCount))
	return err
}

func TestJobsShareTheCores(t *testing.T) {
	for name, test := range map[string]struct {
		coreCount int
		sizes     []float64
		change    func(*hostPair)
		expected  []float64
	}{
		"one core":        {1, []float64{2, 4}, func(*hostPair) {}, []float64{4, 6}},
		"one job":         {2, []float64{4}, func(*hostPair) {}, []float64{4}},
		"three jobs":      {2, []float64{2, 2, 4}, func(*hostPair) {}, []float64{3, 3, 5}},
		"capacity halved": {1, []float64{2}, func(pair *hostPair) { pair.host.CPU.SetCapacity(0.5, 1) }, []float64{3}},
		"killed":          {1, []float64{2}, func(pair *hostPair) { pair.server.Kill() }, nil},
		"paused": {1, []float64{2}, func(pair *hostPair) {
			pair.server.SetPaused(true)
			platform.Sleep(pair.client, 5*time.Second)
			pair.server.SetPaused(false)
		}, []float64{7}},
	} {
		var actual []float64
		runHostPair(func(pair *hostPair) {
			pair.host.CPU.SetCapacity(float64(test.coreCount), test.coreCount)
			for _, size := range test.sizes {
				pair.host.CPU.Submit(size, func() { actual = append(actual, pair.Elapsed().Round(time.Millisecond).Seconds()) })
			}
			platform.Sleep(pair.client, time.Second)
			test.change(pair)
			platform.Sleep(pair.client, time.Minute)
		})
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the jobs end after %v s, expected %v", name, actual, test.expected)
		}
	}
}

func TestSlowTransferTimesOutOnlyAnAppend(t *testing.T) {
	runHostPair(func(pair *hostPair) {
		pair.PayloadScale, pair.network.Traffic = 10, map[string]simulation.Traffic{}
		pair.host.Ingress.SetCapacity(1000, 1)
		err := pair.callServer(transport.MethodGetDigests, 300)
		if actual := pair.Elapsed().Round(100 * time.Millisecond); err != nil || actual != 3*time.Second {
			t.Errorf("the call takes %s with error %v, expected 3s and none", actual, err)
		}
		if actual, expected := pair.network.Traffic["get_digests"], (simulation.Traffic{CallCount: 1, ByteCount: 305}); actual != expected {
			t.Errorf("the traffic is %+v, expected %+v", actual, expected)
		}
		if err := pair.callServer(transport.MethodAppendStream, 300); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the append has the error %v, expected a timeout", err)
		}
	})
}

func TestBusyCPUDelaysHandlers(t *testing.T) {
	runHostPair(func(pair *hostPair) {
		pair.host.CPU.SetCapacity(1, 1)
		for range 200 { // Their time slices take 2 s.
			pair.host.CPU.Submit(0.1, func() {})
		}
		if err := pair.callServer(transport.MethodGetDigests, 1); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a call to the busy host has the error %v, expected a timeout", err)
		}
		platform.Sleep(pair.client, 20*time.Second)
		if err := pair.callServer(transport.MethodGetDigests, 1); err != nil {
			t.Errorf("a call to the idle host has the error %v, expected none", err)
		}
	})
}
