package clustertest

import (
	"fmt"
	"testing"
	"time"
)

// RequireNoError ends the test if err is not nil.
func RequireNoError(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// Waiter polls a condition, and ends the test after Timeout.
type Waiter struct{ Timeout time.Duration }

// WaitUntil repeats check until it returns nil. The delay between two calls grows with the elapsed time.
func (waiter Waiter) WaitUntil(tb testing.TB, check func() error) {
	tb.Helper()
	start := time.Now()
	for err := check(); err != nil; err = check() {
		if time.Since(start) > waiter.Timeout {
			tb.Fatalf("after %s: %v", waiter.Timeout, err)
		}
		time.Sleep(min(10*time.Millisecond+time.Since(start)/20, 500*time.Millisecond))
	}
}

// WaitUntilTrue repeats isSatisfied until it returns true.
func (waiter Waiter) WaitUntilTrue(tb testing.TB, description string, isSatisfied func() bool) {
	tb.Helper()
	waiter.WaitUntil(tb, func() error {
		if !isSatisfied() {
			return fmt.Errorf("the timeout expired before %s", description)
		}
		return nil
	})
}
