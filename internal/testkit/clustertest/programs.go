package clustertest

import (
	"bytes"
	"net"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"testing"
	"time"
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

// StartServer returns once the program listens at address. It runs until stop is called or the test ends.
func StartServer(t *testing.T, address, program string, arguments ...string) (stop func()) {
	t.Helper()
	var output bytes.Buffer
	command := exec.Command(program, arguments...)
	command.Stdout, command.Stderr = &output, &output
	RequireNoError(t, command.Start())
	stop = sync.OnceFunc(func() {
		_ = command.Process.Signal(syscall.SIGTERM) // Wait reports an earlier exit.
		if err := command.Wait(); err != nil || t.Failed() {
			t.Errorf("%s exited with error %v:\n%s", command, err, &output)
		}
	})
	t.Cleanup(stop)
	Waiter{Timeout: 3 * time.Minute}.WaitUntil(t, func() error {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
		if err != nil {
			return err
		}
		return connection.Close()
	})
	return stop
}
