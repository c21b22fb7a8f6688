// Package security tests TLS, tokens and the loopback defaults on multi-process clusters.
package security

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/testkit/clustertest"
)

const (
	waitTimeout = 3 * time.Minute
)

// workspace runs shell commands in a temporary directory, with spanfold on PATH.
type workspace struct {
	directory string
	// prelude precedes every script.
	prelude string
}

func newWorkspace(t *testing.T) *workspace {
	return &workspace{directory: t.TempDir(), prelude: fmt.Sprintf("set -eu; umask 022; PATH=%q:$PATH\n", filepath.Dir(clustertest.BuildBinary(t)))}
}

func (workspace *workspace) resolvePath(elements ...string) string {
	return filepath.Join(workspace.directory, filepath.Join(elements...))
}

func (workspace *workspace) readFile(t *testing.T, elements ...string) string {
	t.Helper()
	content, err := os.ReadFile(workspace.resolvePath(elements...))
	requireNoError(t, err)
	return strings.TrimSpace(string(content))
}

func (workspace *workspace) newCommand(script string) *exec.Cmd {
	command := exec.Command("bash", "-c", workspace.prelude+script)
	command.Dir = workspace.directory
	return command
}

// checkOutput fails unless script succeeds and prints expected.
func (workspace *workspace) checkOutput(script, expected string) (string, error) {
	output, err := workspace.newCommand(script).CombinedOutput()
	if err != nil || !strings.Contains(string(output), expected) {
		return "", fmt.Errorf("%s: error is %s and output is %q, expected success and %q", script, fmt.Sprint(err), output, expected)
	}
	return string(output), nil
}

func (workspace *workspace) expectOutput(t *testing.T, script, expected string) string {
	t.Helper()
	output, err := workspace.checkOutput(script, expected)
	requireNoError(t, err)
	return output
}

func (workspace *workspace) waitForOutput(t *testing.T, script, expected string) {
	t.Helper()
	waitUntil(t, func() error {
		_, err := workspace.checkOutput(script, expected)
		return err
	})
}

func (workspace *workspace) expectFailure(t *testing.T, script, expected string) {
	t.Helper()
	if output, err := workspace.newCommand(script).CombinedOutput(); err == nil || !strings.Contains(string(output), expected) {
		t.Errorf("%s: error is %v and output is %q, expected a failure and %q", script, err, output, expected)
	}
}

// nodeProcess is a node that stops when its test ends.
type nodeProcess struct {
	pid  int
	stop func()
}

// startNode runs a script that ends by executing a node, with its output in NAME.log.
func (workspace *workspace) startNode(t *testing.T, name, script string) nodeProcess {
	log, err := os.Create(workspace.resolvePath(name + ".log"))
	requireNoError(t, err)
	command := workspace.newCommand(script)
	command.Stdout, command.Stderr = log, log
	requireNoError(t, errors.Join(command.Start(), log.Close()))
	stop := sync.OnceFunc(func() {
		_ = command.Process.Signal(syscall.SIGKILL) // The process may have exited.
		_ = command.Wait()                          // It reports the signal.
	})
	t.Cleanup(func() {
		if stop(); t.Failed() {
			t.Logf("log of %s:\n%s", name, workspace.readFile(t, name+".log"))
		}
	})
	return nodeProcess{pid: command.Process.Pid, stop: stop}
}

var requireNoError = clustertest.RequireNoError

func expectError(t *testing.T, description string, actual error, expected string) {
	t.Helper()
	if actual == nil || !strings.Contains(actual.Error(), expected) {
		t.Errorf("%s: error is %v, expected one with %q", description, actual, expected)
	}
}

var waitUntil = clustertest.Waiter{Timeout: waitTimeout}.WaitUntil

type response struct {
	statusCode int
	header     http.Header
	body       string
}

// sendRequest sends an empty JSON object.
func sendRequest(client *http.Client, method, url string, headers map[string]string) (response, error) {
	request, err := http.NewRequest(method, url, strings.NewReader("{}"))
	if err != nil {
		return response{}, err
	}
	request.Header.Set("Content-Type", "application/json")
	for name, value := range headers {
		request.Header.Set(name, value)
	}
	request.Host = headers["Host"]
	received, err := client.Do(request)
	if err != nil {
		return response{}, err
	}
	defer received.Body.Close()
	body, err := io.ReadAll(received.Body)
	return response{statusCode: received.StatusCode, header: received.Header, body: string(body)}, err
}
