//go:build replay

package e2e

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
)

const samplesDirectory = "../../../shared/samples"

// TestReplay sends each captured file in real time to a cluster of its own.
func TestReplay(t *testing.T) {
	t.Parallel()
	for _, sample := range []struct {
		fileName              string
		hasPrivateFraming     bool
		spanCount, errorCount uint64
		errorTraceCount       int
	}{
		{fileName: "otel-demo-2024-12.otlp.pb.zst", spanCount: 64151, errorCount: 3869, errorTraceCount: 1254},
		{fileName: "otel-demo-2024-11.otlp.jsonl", spanCount: 8034, errorCount: 2, errorTraceCount: 2},
		{fileName: "shop-2020-64bit-ids.otlp.pb", hasPrivateFraming: true, spanCount: 302},
		{fileName: "hotrod-concurrent.otlp.json", spanCount: 40, errorCount: 3, errorTraceCount: 1},
		{fileName: "spec-example.otlp.json", spanCount: 1},
	} {
		t.Run(sample.fileName, func(t *testing.T) {
			t.Parallel()
			path := filepath.Join(samplesDirectory, sample.fileName)
			if _, err := os.Stat(path); err != nil {
				t.Skipf("the sample is absent: %v", err)
			}
			if sample.hasPrivateFraming {
				path = removeFraming(t, path)
			}
			test := startEnvironment(t, makeSmallClusterOptions(t))
			t.Log(runCommand(t, "send", path, "--shift-time", "--endpoint", test.startGRPCProxy(t, test.collectors[0])))

			report := test.checkPromises(t)
			checkEqual(t, "error trace count", report.ErrorTraceCount, sample.errorTraceCount)
			var spanCount, errorCount uint64
			requireNoError(t, test.client.StreamResults(t.Context(), api.ResultQuery{Rule: "spans"}, func(result api.Result) error {
				checkEqual(t, "result state", result.State, api.StateSealed)
				spanCount += result.Count
				if result.Group["status"] == "error" {
					errorCount += result.Count
				}
				return nil
			}))
			checkEqual(t, "sealed span count", spanCount, sample.spanCount)
			checkEqual(t, "sealed error count", errorCount, sample.errorCount)
		})
	}
}

// removeFraming concatenates requests that each follow an 8-byte little-endian length, and returns the new file's path.
func removeFraming(t *testing.T, path string) string {
	t.Helper()
	framed, err := os.ReadFile(path)
	requireNoError(t, err)
	var request []byte
	for len(framed) > 0 {
		end := 8 + binary.LittleEndian.Uint64(framed)
		request, framed = append(request, framed[8:end]...), framed[end:]
	}
	outputPath := filepath.Join(t.TempDir(), filepath.Base(path))
	requireNoError(t, os.WriteFile(outputPath, request, 0o600))
	return outputPath
}
