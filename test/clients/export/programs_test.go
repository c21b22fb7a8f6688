package export_test

import (
	"bytes"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

const waitTimeout = 3 * time.Minute

var waitUntil = clustertest.Waiter{Timeout: waitTimeout}.WaitUntil

func writeFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file.yaml")
	otlptest.CheckNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// runProgram returns the standard output of a program that must succeed.
func runProgram(t testing.TB, directory, program string, arguments ...string) []byte {
	t.Helper()
	var errorOutput bytes.Buffer
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Dir, command.Stderr = directory, &errorOutput
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s%s", command, err, output, &errorOutput)
	}
	return output
}

// startServer returns once the program listens at address. It runs until stop is called or the test ends.
func startServer(t *testing.T, address, program string, arguments ...string) (stop func()) {
	t.Helper()
	var output bytes.Buffer
	command := exec.Command(program, arguments...)
	command.Stdout, command.Stderr = &output, &output
	otlptest.CheckNoError(t, command.Start())
	stop = sync.OnceFunc(func() {
		_ = command.Process.Signal(syscall.SIGTERM) // Wait reports an earlier exit.
		if err := command.Wait(); err != nil || t.Failed() {
			t.Errorf("%s exited with error %v:\n%s", command, err, &output)
		}
	})
	t.Cleanup(stop)
	waitUntil(t, func() error {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
		if err != nil {
			return err
		}
		return connection.Close()
	})
	return stop
}
