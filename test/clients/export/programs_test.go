package export_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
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

var startServer = clustertest.StartServer
