package cli

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/server/receiver"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func TestSendReportsFailureOfEachFile(t *testing.T) {
	server := otlptest.StartServer(t, receiver.Options{}, func(request []byte) (otlp.Outcome, error) {
		return otlp.Outcome{RejectedSpanCount: otlp.CountSpans(request) - 1, Message: "below the floor"}, nil
	})
	writeTraceFile := func(spanCount int) string {
		path := filepath.Join(t.TempDir(), "traces.pb")
		otlptest.CheckNoError(t, os.WriteFile(path, otlptest.EncodeTraces(t, otlptest.BuildTraces(spanCount)), 0o600))
		return path
	}
	command := SendCommand{Files: []string{writeTraceFile(1)}, Endpoint: server.HTTPURL}
	otlptest.CheckNoError(t, command.Run(t.Context()))

	rejectedPath := writeTraceFile(3)
	command.Files = append(command.Files, filepath.Join(t.TempDir(), "missing"), rejectedPath)
	actual, expected := command.Run(t.Context()), rejectedPath+": 2 spans rejected: below the floor"
	if !errors.Is(actual, os.ErrNotExist) || !strings.Contains(actual.Error(), expected) {
		t.Fatalf("error is %v, expected the missing file and %q", actual, expected)
	}
}
