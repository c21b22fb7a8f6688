package hedge

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
	"github.com/spanfold/spanfold/internal/transport"
)

const normalLatency = 10 * time.Millisecond

var errInjected = errors.New("injected failure")

// response describes how a node answers one call.
type response struct {
	latency time.Duration
	err     error
}

type fixture struct {
	Hedger
	process                   *simulation.Process
	backupCount, runningCount int
	// node is the Node of the next request.
	node string
}

// runWithHistory passes a hedger that has seen calls of normalLatency.
func runWithHistory(run func(*fixture)) {
	world := simulation.NewWorld(1)
	created := &fixture{process: world.NewProcess(), node: "primary"}
	defer created.process.Kill()
	world.Run(created.process, func() {
		for range maxSampleCount {
			_, _ = created.runRequest(response{latency: normalLatency}, response{})
		}
		run(created)
	})
}

func (fixture *fixture) buildCall(node string, answer response) Call[string] {
	return func(cancellation *transport.Cancellation) (string, error) {
		if fixture.runningCount++; node == "backup" {
			fixture.backupCount++
		}
		defer func() { fixture.runningCount-- }()
		canceled := fixture.process.NewEvent()
		defer cancellation.AddCallback(func(error) { canceled.Set() })()
		if canceled.Wait(answer.latency) {
			return "", cancellation.GetCause()
		}
		return node, answer.err
	}
}

func (fixture *fixture) runRequest(primary, backup response) (string, error) {
	return Request[string]{
		Node: fixture.node, Size: 1000, Primary: fixture.buildCall("primary", primary),
		SelectBackup: func() Call[string] { return fixture.buildCall("backup", backup) },
	}.Run(fixture.process, &fixture.Hedger)
}

func TestFirstSuccessEndsTheRequest(t *testing.T) {
	fast, slow := response{latency: normalLatency}, response{latency: 2 * time.Second}
	for name, test := range map[string]struct {
		primary, backup  response
		expectedNode     string
		expectedErr      error
		expectedDuration time.Duration
		isSlow           bool
	}{
		"on time":             {fast, fast, "primary", nil, normalLatency, false},
		"slow primary":        {slow, fast, "backup", nil, minDelay + normalLatency, true},
		"both slow":           {slow, slow, "primary", nil, slow.latency, false},
		"backup fails":        {slow, response{normalLatency, errInjected}, "primary", nil, slow.latency, false},
		"primary fails late":  {response{time.Second, errInjected}, slow, "backup", nil, minDelay + slow.latency, false},
		"primary fails early": {response{normalLatency, errInjected}, fast, "primary", errInjected, normalLatency, false},
	} {
		runWithHistory(func(fixture *fixture) {
			startTime := fixture.process.Uptime()
			node, err := fixture.runRequest(test.primary, test.backup)
			now := fixture.process.Uptime()
			if node != test.expectedNode || !errors.Is(err, test.expectedErr) || now-startTime != test.expectedDuration {
				t.Errorf("%s: the result is %q with error %v after %s, expected %q with %v after %s",
					name, node, err, now-startTime, test.expectedNode, test.expectedErr, test.expectedDuration)
			}
			if actual := fixture.IsSlow("primary", now); actual != test.isSlow || fixture.IsSlow("primary", now+slowNodeExpiry) {
				t.Errorf("%s: IsSlow is %t, expected %t until slowNodeExpiry", name, actual, test.isSlow)
			}
			if fixture.runningCount != 0 {
				t.Errorf("%s: %d calls outlive Run, expected none", name, fixture.runningCount)
			}
		})
	}
}

func TestOneSlowNodeDoesNotExhaustTheBudget(t *testing.T) {
	runWithHistory(func(fixture *fixture) {
		fast := response{latency: normalLatency}
		for index := range 10 * maxTokens {
			if node, _ := fixture.runRequest(response{latency: time.Minute}, fast); node != "backup" {
				t.Errorf("request %d was answered by the %s call, expected the backup call", index, node)
			}
			for range 2 {
				_, _ = fixture.runRequest(fast, fast)
			}
		}
	})
}

func TestOverloadAddsFewCalls(t *testing.T) {
	const requestCount = 1000
	for _, concurrency := range []int{1, 64} {
		runWithHistory(func(fixture *fixture) {
			drawResponse := func() response { // From 0.5 to 16 s, with a heavy tail.
				return response{latency: 16 * time.Second / time.Duration(1+fixture.process.GenerateRandom()%32)}
			}
			_ = platform.RunParallel(fixture.process, requestCount, concurrency, func(index int) error {
				fixture.node = fmt.Sprint("node", index%24)
				_, err := fixture.runRequest(drawResponse(), drawResponse())
				return err
			})
			// The budget allows 2%, and the refunds for single slow nodes add to that.
			if limit := requestCount * 3 / 100; fixture.backupCount > limit {
				t.Errorf("concurrency %d: %d requests caused %d backup calls, expected at most %d", concurrency, requestCount, fixture.backupCount, limit)
			}
		})
	}
}
