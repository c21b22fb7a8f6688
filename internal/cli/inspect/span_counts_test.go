package inspect

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/fingerprint"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func encodeSpanCounts(version byte) []byte {
	writer := sortedtable.NewWriter(sortedtable.Options{})
	for index := range byte(200) {
		writer.Add([]byte{index, 11: 0}, codec.AppendVarints([]byte{version}, 5000, 1))
	}
	return writer.Finish()
}

func TestOnlyDamagedSpanCountsAreReported(t *testing.T) {
	name := state.FormatObjectName(state.CollectionCounts.SelectPartition(0), state.Guard{Record: "compact-0"}, 1)
	encodeFile := func(data []byte) []byte { return slices.Concat(data, object.EncodeChecksums(name, data)) }
	checkFile := func(description string, file []byte, expectedCount int) {
		path := filepath.Join(t.TempDir(), object.FormatFileName(name))
		otlptest.CheckNoError(t, os.WriteFile(path, file, 0o600))
		if actual := listErrors(t, path); len(actual) != expectedCount {
			t.Errorf("%s: the errors are %q, expected %d", description, actual, expectedCount)
		}
	}
	table, err := sortedtable.OpenBytes(encodeSpanCounts(1))
	otlptest.CheckNoError(t, err)
	otlptest.CheckNoError(t, decide.WriteSpanCountShards(table.Scan(nil, nil), 500, func(shard []byte, _ fingerprint.Range) error {
		file := encodeFile(shard)
		checkFile("intact shard", file, 0)
		checkFile("truncated shard", file[:len(file)/2], 1)
		file[len(file)/2] ^= 1
		checkFile("flipped bit", file, 1)
		return nil
	}))
	checkFile("unknown version", encodeFile(encodeSpanCounts(2)), 1)
}
