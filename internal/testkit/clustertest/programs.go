package clustertest

import (
	"os"
	"os/exec"
	"testing"
)

// FindProgram returns the path of a program that scripts/install-test-tools.sh installs. If it is
// not on PATH, the test fails in CI and is skipped elsewhere.
func FindProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv("CI") != "" {
		t.Fatal(err)
	} else if err != nil {
		t.Skipf("%v; `make test` installs it where it can", err)
	}
	return path
}
