package simulation_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
	"github.com/spanfold/spanfold/internal/transport"
)

const serverTarget = "server@server"

// linkFixture is a client with a transport.Monitor, and a server whose handler of verdicts never returns.
type linkFixture struct {
	*simulation.World
	*transport.Monitor
	network        *simulation.Network
	client, server *simulation.Process
	isReportedDead bool
}

func runLinkTest(run func(*linkFixture)) {
	world := simulation.NewWorld(1)
	fixture := &linkFixture{World: world, network: simulation.NewNetwork(world), client: world.NewProcess(), server: world.NewProcess()}
	fixture.Monitor = transport.NewMonitor(fixture.network.Attach(fixture.client, "client"), fixture.client)
	endpoint := fixture.network.Attach(fixture.server, "server")
	endpoint.Handle(transport.MethodPoll, func([]byte) ([]byte, error) { return nil, nil })
	endpoint.Handle(transport.MethodGetVerdicts, func([]byte) ([]byte, error) {
		fixture.server.NewEvent().Wait(platform.NoTimeout)
		return nil, nil
	})
	fixture.client.Go(func() {
		for {
			platform.Sleep(fixture.client, transport.LinkCheckInterval)
			fixture.CheckLinks(func(string) bool { return fixture.isReportedDead })
		}
	})
	world.Run(fixture.client, func() { run(fixture) })
	fixture.client.Kill()
	fixture.server.Kill()
}

func (fixture *linkFixture) cutLink() {
	fixture.network.Cuts[simulation.Link{From: "client", To: "server"}] = 1
}

func (fixture *linkFixture) killServer() { fixture.server.Kill() }

func (fixture *linkFixture) pauseServer() { fixture.server.SetPaused(true) }

func TestWaitingCallEndsOnlyIfHeartbeatsFail(t *testing.T) {
	const faultTime, timeout = 10 * time.Second, time.Minute
	for name, test := range map[string]struct {
		inject             func(*linkFixture)
		isReportedDead     bool
		minDelay, maxDelay time.Duration
		expected           error
	}{
		"slow":                 {func(*linkFixture) {}, false, 50 * time.Second, 50 * time.Second, os.ErrDeadlineExceeded},
		"wrongly reported":     {func(*linkFixture) {}, true, 50 * time.Second, 50 * time.Second, os.ErrDeadlineExceeded},
		"killed":               {(*linkFixture).killServer, false, 0, 2500 * time.Millisecond, transport.ErrPeerDead},
		"cut off":              {(*linkFixture).cutLink, false, transport.SilenceTimeout, 5 * time.Second, transport.ErrPeerDead},
		"cut off and reported": {(*linkFixture).cutLink, true, 0, time.Second, transport.ErrPeerDead},
		"paused":               {(*linkFixture).pauseServer, false, transport.StallTimeout, 15 * time.Second, transport.ErrPeerDead},
	} {
		runLinkTest(func(fixture *linkFixture) {
			fixture.Schedule(faultTime, func() {
				test.inject(fixture)
				fixture.isReportedDead = test.isReportedDead
			})
			_, err := fixture.Call(serverTarget, transport.MethodGetVerdicts, timeout)
			if delay := fixture.Elapsed() - faultTime; !errors.Is(err, test.expected) || delay < test.minDelay || delay > test.maxDelay {
				t.Errorf("%s: the call ends after %s with %v, expected %v after %s to %s",
					name, delay, err, test.expected, test.minDelay, test.maxDelay)
			}
		})
	}
}

func TestOnlyHeartbeatsConfirmABrokenLink(t *testing.T) {
	runLinkTest(func(fixture *linkFixture) {
		callRepeatedly := func(method transport.Method) (duration time.Duration, err error) {
			for range 10 {
				platform.Sleep(fixture.client, time.Second)
				startTime := fixture.Elapsed()
				_, err = fixture.Call(serverTarget, method, time.Second)
				duration = fixture.Elapsed() - startTime
			}
			return duration, err
		}
		if _, err := callRepeatedly(transport.MethodGetVerdicts); err == nil || len(fixture.ListBrokenLinks()) > 0 {
			t.Errorf("the broken links are %q after the error %v, expected none after timeouts", fixture.ListBrokenLinks(), err)
		}
		fixture.cutLink()
		duration, err := callRepeatedly(transport.MethodPoll)
		if !errors.Is(err, transport.ErrPeerDead) || duration > 0 || len(fixture.ListBrokenLinks()) != 1 {
			t.Errorf("a call takes %s with %v and the broken links %q, expected 0s, ErrPeerDead and one link", duration, err, fixture.ListBrokenLinks())
		}
		clear(fixture.network.Cuts)
		if _, err := callRepeatedly(transport.MethodPoll); err != nil || len(fixture.ListBrokenLinks()) > 0 {
			t.Errorf("the broken links are %q with the error %v, expected none after the repair", fixture.ListBrokenLinks(), err)
		}
	})
}
