package backup

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/spanfold/spanfold/internal/testkit/clustertest"
)

const (
	fixturePath = "testdata/cluster-v1.tar.zst"
	// spansFileName is the file in the fixture that lists every admitted span.
	spansFileName = "spans.json"
)

// writeFixture archives a stopped cluster's data directory.
func writeFixture(t *testing.T, dataDirectory string, spans []sentSpan) {
	encodedSpans, err := json.Marshal(spans)
	requireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(dataDirectory, spansFileName), encodedSpans, 0o600)))
	clustertest.WriteArchive(t, fixturePath, dataDirectory)
}

func extractFixture(t *testing.T) (dataDirectory string, spans []sentSpan) {
	dataDirectory = clustertest.ExtractArchive(t, fixturePath)
	encodedSpans, err := os.ReadFile(filepath.Join(dataDirectory, spansFileName))
	requireNoError(t, errors.Join(err, json.Unmarshal(encodedSpans, &spans)))
	return dataDirectory, spans
}
