package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

func runGenerateCommand(t *testing.T, arguments ...string) (string, error) {
	t.Helper()
	var stdout strings.Builder
	command := GenerateCommand{stdout: &stdout}
	if _, err := kong.Must(&command).Parse(arguments); err != nil {
		t.Fatal(err)
	}
	err := command.Run(t.Context())
	return stdout.String(), err
}

func TestGenerateWritesRulesWithoutEndpoint(t *testing.T) {
	outputDirectory := t.TempDir()
	if _, err := runGenerateCommand(t, "--write-rules", outputDirectory, "--rule-count=30", "--window=7s"); err != nil {
		t.Fatal(err)
	}
	files, err := rules.ReadFiles(outputDirectory)
	if err != nil {
		t.Fatal(err)
	}
	if actual, err := rules.Parse(files, 7); err != nil || len(actual) != 30 {
		t.Errorf("parsed %d rules with error %v, expected 30", len(actual), err)
	}
}

func TestGenerateReportsAndRecordsOutcomes(t *testing.T) {
	for statusCode, expected := range map[int]load.Outcome{http.StatusOK: load.OutcomeAcknowledged, http.StatusBadRequest: load.OutcomeRejected} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", "application/x-protobuf")
			writer.WriteHeader(statusCode)
		}))
		t.Cleanup(server.Close)
		recordPath := filepath.Join(t.TempDir(), "record.jsonl")
		stdout, err := runGenerateCommand(t, "--endpoint", server.URL, "--start=1000", "--rate=100", "--duration=2s", "--record", recordPath, "--output=json")
		if (err == nil) != (expected == load.OutcomeAcknowledged) {
			t.Errorf("status %d: error is %v, expected an error only if spans are not acknowledged", statusCode, err)
		}
		var summary load.Summary
		if err := json.Unmarshal([]byte(stdout), &summary); err != nil || summary.SpanCount != 200 {
			t.Errorf("status %d: output is %q, expected a JSON summary of 200 spans", statusCode, stdout)
		}
		record, err := os.ReadFile(recordPath)
		if err != nil {
			t.Fatal(err)
		}
		if _, actual, err := load.ReadRecord(strings.NewReader(string(record))); err != nil || len(actual) != 4 || actual[0].Outcome != expected {
			t.Errorf("status %d: attempts are %+v with error %v, expected 4 with outcome %s", statusCode, actual, err, expected)
		}
	}
}

func TestGenerateRejectsInvalidFlags(t *testing.T) {
	for argument, expected := range map[string]string{
		"--rate=1":        "--endpoint is missing",
		"--batch-spans=0": "--batch-spans is 0",
		"--shard-count=2": "needs the same --start",
	} {
		if _, err := runGenerateCommand(t, argument); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error is %v, expected it to contain %q", argument, err, expected)
		}
	}
}

func TestGenerateReplacesOnlyGeneratedRuleFiles(t *testing.T) {
	outputDirectory := t.TempDir()
	for _, flag := range []string{"--window=7s", "--rule-count=3000", "--window=9s"} {
		if _, err := runGenerateCommand(t, "--write-rules", outputDirectory, flag); err != nil {
			t.Fatal(err)
		}
	}
	const expected = "groups: [{name: checkout, rules: []}]"
	path := filepath.Join(outputDirectory, "team_001.yaml")
	if err := os.WriteFile(path, []byte(expected), 0o600); err != nil {
		t.Fatal(err)
	}
	_, err := runGenerateCommand(t, "--write-rules", outputDirectory)
	actual, readErr := os.ReadFile(path)
	if err == nil || string(actual) != expected {
		t.Errorf("the error is %v and the file %.40q (%v), expected an error and %q", err, actual, readErr, expected)
	}
}
