package platform

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestLoopLogsWaitOnlyOnceItLasts(t *testing.T) {
	for _, test := range []struct {
		failure  error
		duration time.Duration
		expected int
	}{{ErrWaiting, failureLogInterval / 2, 0}, {ErrWaiting, failureLogInterval * 3 / 2, 1}, {errors.ErrUnsupported, failureLogInterval / 2, 1}} {
		synctest.Test(t, func(t *testing.T) {
			var logs strings.Builder
			group := NewLoopGroup(NewSystemScheduler(), slog.New(slog.NewTextHandler(&logs, nil)))
			group.Start("step", time.Second, func() error { return test.failure })
			time.Sleep(test.duration)
			group.Stop(time.Minute)
			if actual := strings.Count(logs.String(), "\n"); actual != test.expected {
				t.Errorf("%q for %s has logged %d lines, expected %d", test.failure, test.duration, actual, test.expected)
			}
		})
	}
}
