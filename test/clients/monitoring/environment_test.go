// Package monitoring_test scrapes a multi-process cluster with Prometheus.
package monitoring_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

const (
	deployDirectory = "../../../deploy/monitoring"
	waitTimeout     = 3 * time.Minute
	windowSeconds   = 2
)

type environment struct {
	executable string
	cluster    *localcluster.Cluster
	client     *api.Client
	// monitorAddresses holds the --monitor-listen of each node, by ID.
	monitorAddresses  map[string]string
	prometheusAddress string
	nextPort          int
}

func startCluster(t testing.TB, nodeArguments ...string) *environment {
	basePort, err := localcluster.FindFreeBasePort()
	otlptest.CheckNoError(t, err)
	test := &environment{executable: clustertest.BuildBinary(t), monitorAddresses: map[string]string{}, nextPort: basePort}
	test.prometheusAddress = test.allocateAddress()
	options := localcluster.Options{CollectorCount: 2, WorkerCount: 2}
	options.NodeArguments = append([]string{
		fmt.Sprintf("--window=%ds", windowSeconds), "--lateness=20s", "--flush-interval=2s", "--partitions=2", "--sample-ratio=0", "--log-format=json",
		"--remote-write-url=http://" + test.prometheusAddress + "/api/v1/write",
	}, nodeArguments...)
	test.cluster = clustertest.StartCluster(t, options)
	for _, node := range test.cluster.Description.Nodes {
		test.monitorAddresses[node.ID] = node.Monitor
	}
	test.client = api.NewClient(test.cluster.Description.API)
	return test
}

func (test *environment) allocateAddress() string {
	test.nextPort++
	return fmt.Sprint("127.0.0.1:", test.nextPort)
}

var waitUntil = clustertest.Waiter{Timeout: waitTimeout}.WaitUntil

func writeFile(t testing.TB, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file.yaml")
	otlptest.CheckNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func readFile(t testing.TB, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	otlptest.CheckNoError(t, err)
	return content
}

// expectOutput runs a program, and returns its combined output.
func expectOutput(t testing.TB, expectedStatus int, expected, program string, arguments ...string) []byte {
	t.Helper()
	command := exec.CommandContext(t.Context(), program, arguments...)
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != expectedStatus || !bytes.Contains(output, []byte(expected)) {
		t.Fatalf("%s: error is %v with output\n%s\nexpected status %d and %q", command, err, output, expectedStatus, expected)
	}
	return output
}

func (test *environment) runCommand(t testing.TB, expectedStatus int, expected string, arguments ...string) []byte {
	t.Helper()
	return expectOutput(t, expectedStatus, expected, test.executable, append(arguments, "--api="+test.cluster.Description.API)...)
}

// startProgram runs a program until the test ends.
func startProgram(t *testing.T, program string, arguments ...string) {
	t.Helper()
	var output bytes.Buffer
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Stdout, command.Stderr = &output, &output
	otlptest.CheckNoError(t, command.Start())
	t.Cleanup(func() {
		if err := command.Wait(); t.Failed() {
			t.Logf("%s exited with error %v:\n%s", command, err, &output)
		}
	})
}

// checkResponse sends a GET request, or a POST request if there is a JSON body. It returns the response's body.
func checkResponse(t testing.TB, url, body string, expectedStatus int, expected string) ([]byte, error) {
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	otlptest.CheckNoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	actual, err := io.ReadAll(response.Body)
	if err == nil && (response.StatusCode != expectedStatus || !bytes.Contains(actual, []byte(expected))) {
		err = fmt.Errorf("%s: response is %d %.300q, expected %d and %q", url, response.StatusCode, actual, expectedStatus, expected)
	}
	return actual, err
}

func waitForResponse(t testing.TB, url, body string, expectedStatus int, expected string) (actual []byte) {
	t.Helper()
	waitUntil(t, func() (err error) {
		actual, err = checkResponse(t, url, body, expectedStatus, expected)
		return err
	})
	return actual
}

// formatResourceSpans returns one trace for each user in [firstUser, firstUser+userCount). The span of user 0 has an invalid ID.
func formatResourceSpans(service string, endSeconds int64, firstUser, userCount int) string {
	var spans []string
	for user := firstUser; user < firstUser+userCount; user++ {
		spans = append(spans, fmt.Sprintf(`{"traceId":"%016x%016x","spanId":"%016[2]x","startTimeUnixNano":"%[1]d000000000","endTimeUnixNano":"%[1]d000000000",`+
			`"attributes":[{"key":"user","value":{"intValue":"%[2]d"}}]}`, endSeconds, user))
	}
	return fmt.Sprintf(`{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":%q}}]},"scopeSpans":[{"spans":[%s]}]}`, service, strings.Join(spans, ","))
}

func (test *environment) sendSpans(t testing.TB, collector string, expectedStatus int, resourceSpans ...string) {
	t.Helper()
	waitForResponse(t, test.cluster.FindNode(collector).OTLPHTTP+"/v1/traces", `{"resourceSpans":[`+strings.Join(resourceSpans, ",")+`]}`, expectedStatus, "")
}
