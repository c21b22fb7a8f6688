// Package backup tests `spanfold inspect`, `backup` and `restore`, and that a committed data directory still opens.
package backup

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
)

const (
	windowSeconds = 5
	waitTimeout   = 5 * time.Minute
)

// nodeArguments are those of the fixture. The retention is 100 years, so its data does not expire.
var nodeArguments = strings.Fields(`--window=5s --lateness=10s --max-clock-skew=60s --flush-interval=2s --trace-memory=20s --sample-ratio=0
	--partitions=2 --trace-retention=876000h --span-retention=876000h --result-retention=876000h`)

func startCluster(tb testing.TB, dataDirectory string, extraArguments ...string) (*localcluster.Cluster, *api.Client) {
	tb.Helper()
	cluster := clustertest.StartCluster(tb, localcluster.Options{DataDirectory: dataDirectory, CollectorCount: 1, WorkerCount: 2, NodeArguments: append(extraArguments, nodeArguments...)})
	return cluster, api.NewClient(cluster.Description.API)
}

var requireNoError = clustertest.RequireNoError

var waitUntil = clustertest.Waiter{Timeout: waitTimeout}.WaitUntil

type commandResult struct {
	stdout, stderr bytes.Buffer
	process        *os.ProcessState
}

func runCommand(tb testing.TB, arguments ...string) *commandResult {
	tb.Helper()
	var result commandResult
	command := exec.CommandContext(tb.Context(), clustertest.BuildBinary(tb), arguments...)
	command.Stdout, command.Stderr = &result.stdout, &result.stderr
	if err := command.Run(); command.ProcessState == nil {
		tb.Fatal(err)
	}
	result.process = command.ProcessState
	return &result
}

// decodeLines runs a command that must succeed, and returns its JSON lines.
func decodeLines[Line any](tb testing.TB, arguments ...string) (lines []Line) {
	tb.Helper()
	result := runCommand(tb, append(arguments, "--output=json")...)
	if !result.process.Success() {
		tb.Fatalf("%q has failed:\n%s", arguments, &result.stderr)
	}
	for encoded := range bytes.Lines(result.stdout.Bytes()) {
		var line Line
		requireNoError(tb, json.Unmarshal(encoded, &line))
		lines = append(lines, line)
	}
	return lines
}

func expectFailure(tb testing.TB, expected string, arguments ...string) {
	tb.Helper()
	if actual := runCommand(tb, arguments...); actual.process.Success() || !strings.Contains(actual.stderr.String(), expected) {
		tb.Fatalf("%q ended with %s and the error %q, expected a failure with %q", arguments, actual.process, &actual.stderr, expected)
	}
}

// findLargestFile returns the largest file that matches pattern in directory.
func findLargestFile(tb testing.TB, directory, pattern string) (largestPath string) {
	tb.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	requireNoError(tb, err)
	var largestSize int64
	for _, path := range paths {
		info, err := os.Stat(path)
		if requireNoError(tb, err); info.Size() > largestSize {
			largestPath, largestSize = path, info.Size()
		}
	}
	if largestPath == "" {
		tb.Fatalf("no file in %s matches %s", directory, pattern)
	}
	return largestPath
}

// invertByte corrupts a file. A second call repairs it.
func invertByte(tb testing.TB, path string, offset int) {
	tb.Helper()
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	requireNoError(tb, err)
	defer file.Close()
	var value [1]byte
	_, err = file.ReadAt(value[:], int64(offset))
	requireNoError(tb, err)
	_, err = file.WriteAt([]byte{^value[0]}, int64(offset))
	requireNoError(tb, err)
}
