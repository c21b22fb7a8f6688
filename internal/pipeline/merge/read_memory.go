package merge

import (
	"bytes"
	"fmt"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
)

// decodedMemberFactor is the memory of FinalizeRuns per byte of a quantile or distinct residual. It decodes a number
// of 1 byte to 32, and a text of 4 bytes to 112, in buffers that grow.
const decodedMemberFactor = 48

// EstimateRunMemory returns the memory of FinalizeRuns, and that of FinalizeExpandedRuns, for scans of the given sizes.
func EstimateRunMemory(sizes []sortedtable.ScanSize, hasMembers bool) (decodedBytes, expandedBytes int64) {
	var bufferBytes, residualBytes int64
	for _, size := range sizes {
		if bufferBytes += size.BufferBytes; hasMembers {
			residualBytes += size.MaxPageBytes
		}
	}
	return bufferBytes + decodedMemberFactor*residualBytes, bufferBytes + residualBytes
}

// FinalizeExpandedRuns returns the rows of FinalizeRuns. It decodes only one member of each run at a time.
func FinalizeExpandedRuns(runs []sortedtable.Iterator, windowEnd int64, versions map[rules.Version]*rules.Rule) sortedtable.Iterator {
	remaining := make([]*versionRows, len(runs))
	for index, run := range runs {
		remaining[index] = &versionRows{Iterator: run, hasRow: run.Next()}
	}
	openNextVersion := func() (sortedtable.Iterator, error) {
		var firstKey []byte
		for _, run := range remaining {
			if err := run.Err(); err != nil {
				return nil, err
			}
			if run.hasRow && (firstKey == nil || bytes.Compare(run.Key(), firstKey) < 0) {
				firstKey = run.Key()
			}
		}
		if firstKey == nil {
			return nil, nil
		}
		version, _ := aggregate.SplitKey(firstKey)
		rule, keyPrefix := versions[version], aggregate.AppendKeyPrefix(nil, version)
		if rule == nil || !bytes.HasPrefix(firstKey, keyPrefix) {
			return nil, fmt.Errorf("finalize residuals: rule version %s is unknown", version)
		}
		inputs := make([]sortedtable.Iterator, len(remaining))
		for index, run := range remaining {
			run.keyPrefix, run.isStarted = keyPrefix, false
			inputs[index] = run
		}
		return aggregate.FinalizeResiduals(sortedtable.Merge(inputs), rule), nil
	}
	return &resultRows{Iterator: sortedtable.Concat(openNextVersion), windowEnd: windowEnd}
}

// versionRows is the rows of a run that start with keyPrefix. At their end, the run is at the first row of its next version.
type versionRows struct {
	sortedtable.Iterator
	keyPrefix         []byte
	hasRow, isStarted bool
}

func (rows *versionRows) Next() bool {
	isInVersion := func() bool { return rows.hasRow && bytes.HasPrefix(rows.Key(), rows.keyPrefix) }
	if rows.isStarted && isInVersion() {
		rows.hasRow = rows.Iterator.Next()
	}
	rows.isStarted = true
	return isInVersion()
}

// LimitMemory makes ReadRows take about maxBytes at most for the shards, for any part of Keys. It returns the
// memory of ReadRows, which also includes the shared runs and at least one shard.
func (reader *LargeReader) LimitMemory(objects LargeInputs, maxBytes int64) (int64, error) {
	sharedTables, err := reader.openSharedRuns(objects.SharedRuns)
	if err != nil {
		return 0, err
	}
	var sharedSizes []sortedtable.ScanSize
	for _, table := range sharedTables {
		sharedSizes = append(sharedSizes, table.MeasureScan(reader.Keys))
	}
	_, sharedBytes := EstimateRunMemory(sharedSizes, aggregate.HasMembers(reader.Rule))
	runs := groupShards(objects.Shards)
	reader.maxBytes, reader.isBuffered = min(maxBytes, maxReadBytes), false
	if trimmedBytes, err := reader.measureTrimming(runs); err != nil || trimmedBytes > 0 {
		return sharedBytes + trimmedBytes, err
	}
	var totalBytes, maxRunBytes int64
	for _, id := range runs.listIDs() {
		runBytes, err := reader.measureRun(runs[id][0])
		if err != nil {
			return 0, err
		}
		totalBytes, maxRunBytes = totalBytes+runBytes, max(maxRunBytes, runBytes)
	}
	reader.isBuffered = max(totalBytes, reader.estimateMemory(runs)) > reader.maxBytes
	if reader.isBuffered {
		totalBytes = max(reader.maxBytes, reader.maxBytes/2+maxRunBytes)
	}
	return sharedBytes + totalBytes, nil
}

// measureRun returns the memory of a runIterator. Unlike estimateMemory, it accounts for compression.
func (reader *LargeReader) measureRun(firstShard *state.Object) (int64, error) {
	if !reader.hasResiduals(firstShard) {
		return estimateScanBytes(firstShard), nil
	}
	table, err := reader.OpenTable(firstShard, firstShard.SelectWhole())
	if err != nil {
		return 0, err
	}
	return reader.measureResiduals(table), nil
}

// measureResiduals returns the memory of reading a shard of level 0 with members.
func (reader *LargeReader) measureResiduals(table *sortedtable.Reader) int64 {
	size := table.MeasureScan(reader.Keys)
	return size.BufferBytes + size.TotalPageBytes // All rows may have the same key.
}
