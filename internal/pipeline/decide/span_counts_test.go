package decide

import (
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/fingerprint"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func TestOneShardHoldsAllCountsOfATrace(t *testing.T) {
	const traceCount = 200
	var inputs []sortedtable.Iterator
	for firstSeen := range uint32(2) {
		loaded, plan := &memory{}, expiry{singleSpanTraces: map[uint32]bool{}}
		for index := range uint32(traceCount) {
			loaded.traces = append(loaded.traces, traceState{id: [16]byte{1, byte(index)}, firstSeen: firstSeen, spanCount: index})
			plan.traceIndexes, plan.singleSpanTraces[index] = append(plan.traceIndexes, index), true
		}
		table, err := sortedtable.OpenBytes(loaded.encodeSpanCounts(plan))
		otlptest.CheckNoError(t, err)
		inputs = append(inputs, table.Scan(nil, nil))
	}
	shards := map[fingerprint.Range]*sortedtable.Reader{}
	addShard := func(shard []byte, values fingerprint.Range) (err error) {
		shards[values], err = sortedtable.OpenBytes(shard)
		return err
	}
	otlptest.CheckNoError(t, WriteSpanCountShards(sortedtable.Merge(inputs), 500, addShard))
	for index := range uint64(traceCount) {
		trace := traceState{id: [16]byte{1, byte(index)}}
		hash := digest.HashTrace(&trace.id)
		var actual []ForgottenCount
		for values, table := range shards {
			if values.ContainsValue(ComputeFingerprint(hash)) {
				counts, err := FindForgottenCounts(table, hash)
				otlptest.CheckNoError(t, err)
				actual = append(actual, counts...)
			}
		}
		expected := []ForgottenCount{{ComputeFingerprint(hash), 0, index}, {ComputeFingerprint(hash), 1, index}}
		if len(shards) < 2 || !slices.Equal(actual, expected) {
			t.Fatalf("%d shards have the rows %v, expected %v", len(shards), actual, expected)
		}
	}
}
