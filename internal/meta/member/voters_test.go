package member

import (
	"context"
	"errors"
	"net"
	"net/url"
	"strconv"
	"syscall"
	"testing"
	"time"
)

func TestPausedVoterIsRemovedLaterThanStoppedVoter(t *testing.T) {
	const pollInterval = 4 * time.Second
	members := []string{"a", "b", "c"}
	for name, test := range map[string]struct {
		// The polls of member c fail with cause for pauseDuration, and then it refuses connections.
		cause                   error
		pauseDuration, expected time.Duration
	}{
		"stopped":             {nil, 0, pollInterval},
		"paused":              {errNoResponse, time.Hour, maxPauseDuration},
		"paused, then killed": {errNoResponse, 3 * pollInterval, 4 * pollInterval},
		"cut off":             {&url.Error{Err: context.DeadlineExceeded}, time.Hour, (maxSilenceDuration + pollInterval - 1).Truncate(pollInterval)},
	} {
		var health voterHealth
		var elapsed time.Duration
		for ; elapsed < time.Hour; elapsed += pollInterval {
			poll := memberPoll{statuses: []status{{Address: "b", Voters: members}}, failures: map[string]error{"c": syscall.ECONNREFUSED}}
			if elapsed < test.pauseDuration {
				poll.failures["c"] = test.cause
			}
			health = health.applyPoll(members[1:], poll, time.Time{}.Add(elapsed))
			view := leaderView{members: members, voters: members, missedPollCounts: health.missedPollCounts}
			if decideMembershipChange(view).removedName == "c" {
				break
			}
		}
		if elapsed != test.expected {
			t.Errorf("%s: the voter is removed after %s, expected %s", name, elapsed, test.expected)
		}
	}
}

func TestOnlyUnansweredConnectionCountsAsPause(t *testing.T) {
	t.Parallel()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	address := net.JoinHostPort("127.0.0.1", strconv.Itoa(listener.Addr().(*net.TCPAddr).Port-controlPortOffset))
	for _, expected := range []bool{true, false} {
		_, err := callControl[status](t.Context(), nil, address, statusPath, controlRequest{})
		if errors.Is(err, errNoResponse) != expected {
			t.Errorf("is_listening=%t: the error is %v, expected errNoResponse=%[1]t", expected, err)
		}
		_ = listener.Close()
	}
}
