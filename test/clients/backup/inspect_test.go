package backup

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/cli/inspect"
)

type dumpedRecord struct {
	inspect.Record
	Value struct {
		api.Result
		TraceID string          `json:"trace_id"`
		Request json.RawMessage `json:"request"`
		// Value is a string in a result, and an object or array in a key.
		Value json.RawMessage `json:"value"`
	} `json:"value"`
}

func TestInspect(t *testing.T) {
	dataDirectory, spans := extractFixture(t)
	t.Run("formats", func(t *testing.T) { checkEveryFormatIsRead(t, dataDirectory) })
	t.Run("dump", func(t *testing.T) { checkDump(t, dataDirectory, spans) })
	t.Run("corruption", func(t *testing.T) { checkCorruptionIsLocated(t, dataDirectory) })
	t.Run("segment end", func(t *testing.T) { checkSegmentEnd(t, dataDirectory) })
	t.Run("missing file", func(t *testing.T) {
		expectFailure(t, "holds no file of a known format", "inspect", t.TempDir())
		path := findLargestFile(t, dataDirectory, "worker-1/objects/streams.*")
		requireNoError(t, os.Remove(path))
		expectFailure(t, filepath.Base(path)+": the file is missing", "inspect", dataDirectory)
	})
}

func checkEveryFormatIsRead(t *testing.T, dataDirectory string) {
	recordCounts := map[string]int{}
	for _, report := range decodeLines[inspect.Report](t, "inspect", dataDirectory) {
		recordCounts[report.Format] += report.RecordCount
	}
	for _, format := range []string{
		"stream segment", "streams object", "outputs object", "log object", "archive object", "deferred object",
		"blocks object", "runs object", "results object", "etcd database", "etcd log", "etcd members",
	} {
		if recordCounts[format] == 0 {
			t.Errorf("the format %q has no records in %v", format, recordCounts)
		}
	}
}

func checkDump(t *testing.T, dataDirectory string, spans []sentSpan) {
	first, last := spans[0], spans[len(spans)-1]
	var expectedSum uint64
	for _, span := range spans {
		if span.EndTime/windowSeconds == first.EndTime/windowSeconds {
			expectedSum += span.TraceNumber
		}
	}
	var unconsumedCopyCount int
	var actualSum string
	for _, record := range decodeLines[dumpedRecord](t, "inspect", "--dump", dataDirectory) {
		value := record.Value
		if value.TraceID == last.getTraceID().String() && bytes.Contains(value.Request, []byte(`"failure"`)) {
			unconsumedCopyCount++
		}
		if value.Rule == "amount" && value.State == api.StateSealed && value.WindowStart/windowSeconds == first.EndTime/windowSeconds {
			actualSum = strings.Trim(string(value.Value), `"`)
		}
	}
	if unconsumedCopyCount != 2 || actualSum != fmt.Sprint(expectedSum) {
		t.Errorf("the dump has %d copies of the last span and the first sum %q, expected 2 and %d", unconsumedCopyCount, actualSum, expectedSum)
	}
}

func checkCorruptionIsLocated(t *testing.T, dataDirectory string) {
	const maxRecordBytes = 8 << 10
	for _, testCase := range []struct{ pattern, corruptedText string }{
		{pattern: "worker-0/objects/blocks.*", corruptedText: "SFT"},
		{pattern: "worker-0/objects/results.*", corruptedText: "SFT"},
		{pattern: "collector-0/streams/*", corruptedText: "checkout"},
		{pattern: "worker-0/meta/members-v1", corruptedText: "node_id"},
		{pattern: "worker-0/meta/*/member/wal/*.wal", corruptedText: "objects/archive."},
	} {
		path := findLargestFile(t, dataDirectory, testCase.pattern)
		contents, err := os.ReadFile(path)
		requireNoError(t, err)
		offset := bytes.Index(contents, []byte(testCase.corruptedText))
		invertByte(t, path, offset)
		result := runCommand(t, "inspect", "--output=json", path)
		invertByte(t, path, offset)
		var actual inspect.Report
		requireNoError(t, json.Unmarshal(result.stdout.Bytes(), &actual))
		if result.process.Success() || actual.Offset == nil || int(*actual.Offset) > offset || offset-int(*actual.Offset) > maxRecordBytes ||
			!strings.Contains(result.stderr.String(), fmt.Sprintf("%s: offset %d", filepath.Base(path), *actual.Offset)) {
			t.Errorf("%s is corrupt at offset %d, but inspect ended with %s and %q", path, offset, result.process, &result.stderr)
		}
	}
	// The database has stale copies of its pages, so all occurrences are replaced.
	path := findLargestFile(t, dataDirectory, "worker-0/meta/*/member/snap/db")
	contents, err := os.ReadFile(path)
	requireNoError(t, errors.Join(err, os.WriteFile(path, bytes.ReplaceAll(contents, []byte(`"partitions":2`), []byte(`"partitions":3`)), 0o600)))
	expectFailure(t, `"spanfold/v1/state/settings" fails its checksum`, "inspect", dataDirectory)
	requireNoError(t, os.WriteFile(path, contents, 0o600))
}

func checkSegmentEnd(t *testing.T, dataDirectory string) {
	path := findLargestFile(t, dataDirectory, "collector-0/streams/*")
	contents, err := os.ReadFile(path)
	requireNoError(t, errors.Join(err, os.WriteFile(path, bytes.Repeat(contents, 2), 0o600)))
	if actual := decodeLines[inspect.Report](t, "inspect", path)[0]; !strings.Contains(actual.Note, fmt.Sprint("from offset ", len(contents))) {
		t.Errorf("the report on a reused file is %+v, expected a note on its stale records", actual)
	}
	requireNoError(t, os.Truncate(path, int64(len(contents)-1)))
	expectFailure(t, fmt.Sprint("the segment was synced up to offset ", len(contents)), "inspect", dataDirectory)
	requireNoError(t, os.WriteFile(path, contents, 0o600))
}
