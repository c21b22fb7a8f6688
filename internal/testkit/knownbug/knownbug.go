// Package knownbug marks the tests of docs/known-issues.md as expected to fail.
package knownbug

import "testing"

// ExpectFailure logs violation, which describes the wrong behavior that the test observed. A nil violation fails the
// test, so that a fix also turns it into a regression test and deletes its row in that file.
func ExpectFailure(t testing.TB, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatal("the known bug no longer shows: assert the correct behavior, and delete the row in docs/known-issues.md")
	}
	t.Logf("expected failure: %v", violation)
}
