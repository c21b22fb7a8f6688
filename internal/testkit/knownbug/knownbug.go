// Package knownbug marks the tests of the README's known issues as expected to fail.
package knownbug

import "testing"

// ExpectFailure logs violation, which describes the wrong behavior that the test observed. A nil violation fails the
// test, so that a fix also turns it into a regression test and deletes its line in the README.
func ExpectFailure(t testing.TB, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatal("the known bug no longer shows: assert the correct behavior, and delete the known issue in README.md")
	}
	t.Logf("expected failure: %v", violation)
}
