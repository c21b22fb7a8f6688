package merge

import (
	"fmt"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
)

const (
	// These keep a commit within meta.MaxTransactionWrites. It spills up to maxSpillCount windows, which is also the
	// limit of a partition's large windows with one end, and creates up to maxCreatedCount. Each spill takes one shard,
	// and all together up to maxExtraShardCount more.
	maxSpillCount      = 32
	maxCreatedCount    = 4
	maxExtraShardCount = 12
	// A window that seals is merged only once more, so it may be sealingFactor times larger before it is spilled.
	sealingFactor = 4
	// An open large window leaves up to 1/remainderDivisor of LargeRuleBytes in a shared run, so that a few late spans
	// do not each take an object.
	remainderDivisor = 16
)

// limitToLargeWindow returns the first end of a large window in (previousBoundary, boundary], or else boundary.
// The commit that seals a large window must spill its remainder, and has room for those of one end.
func limitToLargeWindow(snapshot *state.Snapshot, partition int, previousBoundary, boundary int64) int64 {
	for _, window := range snapshot.LargeWindows {
		if window.Partition == partition && window.End > previousBoundary {
			boundary = min(boundary, window.End)
		}
	}
	return boundary
}

// spiller moves the residuals of large windows from the runs of one batch to shards of level 0. It copies them without
// decoding or merging them, so the other rules wait only for that I/O.
type spiller struct {
	*Partition
	batch    *task.Batch
	snapshot *state.Snapshot

	spills       []spill
	createdCount int
	spilledBytes int64
	shardCount   int
}

type spill struct {
	window *state.LargeWindow
	tables []*sortedtable.Reader
}

// spillLargeWindows returns the rows of tablesByEnd that it has neither spilled nor dropped as abandoned.
func (partition *Partition) spillLargeWindows(
	batch *task.Batch, snapshot *state.Snapshot, tablesByEnd map[int64][]*sortedtable.Reader,
) (runsByEnd, error) {
	current, runs := &spiller{Partition: partition, batch: batch, snapshot: snapshot}, runsByEnd{}
	for _, windowEnd := range slices.Sorted(maps.Keys(tablesByEnd)) {
		removed, err := current.planSpills(windowEnd, tablesByEnd[windowEnd])
		if err != nil {
			return nil, err
		}
		for _, table := range tablesByEnd[windowEnd] {
			runs[windowEnd] = append(runs[windowEnd], OmitVersions(table.Scan(nil, nil), removed))
		}
	}
	for _, planned := range current.spills {
		if err := current.addShards(planned); err != nil {
			return nil, fmt.Errorf("spill the residuals of rule %q: %w", planned.window.Rule, err)
		}
	}
	return runs, nil
}

// measureVersions returns the bytes of each version's rows, or nil if the tables together have less than minBytes.
func measureVersions(tables []*sortedtable.Reader, minBytes int64) (map[rules.Version]int64, error) {
	var totalBytes int64
	for _, table := range tables {
		totalBytes += table.SumPageBytes()
	}
	if totalBytes < minBytes {
		return nil, nil
	}
	sizes := map[rules.Version]int64{}
	for _, table := range tables {
		var current rules.Version
		var currentBytes int64
		rows := table.Scan(nil, nil)
		for rows.Next() {
			if version, _ := aggregate.SplitKey(rows.Key()); version != current {
				sizes[current] += currentBytes
				current, currentBytes = version, 0
			}
			currentBytes += measureRow(rows)
		}
		if err := rows.Err(); err != nil {
			return nil, err
		}
		sizes[current] += currentBytes
	}
	return sizes, nil
}

func measureRow(rows sortedtable.Iterator) int64 { return int64(len(rows.Key()) + len(rows.Value())) }

// planSpills returns the versions whose rows leave the tables of windowEnd.
func (spiller *spiller) planSpills(windowEnd int64, tables []*sortedtable.Reader) ([]rules.Version, error) {
	snapshot, index := spiller.snapshot, spiller.Consumer.Partition
	isSealing := windowEnd <= spiller.batch.Cursor.SealedBefore
	minNewBytes, minAddedBytes := spiller.options.LargeRuleBytes, spiller.options.LargeRuleBytes/remainderDivisor
	if isSealing {
		minNewBytes, minAddedBytes = sealingFactor*minNewBytes, 0
	}
	largeCount, minBytes := len(snapshot.ListLargeWindows(index, windowEnd)), minNewBytes
	if largeCount > 0 {
		minBytes = minAddedBytes
	}
	sizes, err := measureVersions(tables, minBytes)
	if err != nil {
		return nil, err
	}
	removed := snapshot.Schedule.ListAbandoned(windowEnd)
	for _, version := range slices.Sorted(maps.Keys(sizes)) {
		window, hasRoom := snapshot.FindLargeWindow(index, version, windowEnd), len(spiller.spills) < maxSpillCount
		canCreate := window == nil && hasRoom && largeCount < maxSpillCount && spiller.createdCount < maxCreatedCount
		switch {
		case slices.Contains(removed, version):
			continue
		case window != nil && (isSealing || hasRoom && sizes[version] >= minAddedBytes):
		case canCreate && sizes[version] >= minNewBytes:
			if window, err = spiller.createWindow(version, windowEnd); err != nil {
				return nil, err
			}
			largeCount++
		default:
			continue
		}
		removed, spiller.spills = append(removed, version), append(spiller.spills, spill{window: window, tables: tables})
		spiller.spilledBytes += sizes[version]
	}
	return removed, nil
}

func (spiller *spiller) createWindow(version rules.Version, windowEnd int64) (*state.LargeWindow, error) {
	if err := spiller.rules.Load(spiller.snapshot.Schedule.Activations); err != nil {
		return nil, err
	}
	rule := spiller.rules.IndexVersions()[version]
	if rule == nil {
		return nil, fmt.Errorf("spill the residuals of window end %d: rule version %s is unknown", windowEnd, version)
	}
	window := &state.LargeWindow{
		Partition: spiller.Consumer.Partition, Version: version, End: windowEnd, Rule: rule.Name, Team: rule.Team,
	}
	spiller.batch.Put(window.FormatName().Key(), window)
	spiller.createdCount++
	return window, nil
}

func (spiller *spiller) addShards(planned spill) error {
	keys := SelectVersion(planned.window.Version)
	var inputs []sortedtable.Iterator
	for _, table := range planned.tables {
		inputs = append(inputs, table.Scan(keys.Start, keys.End))
	}
	maxBytes := max(spiller.options.LargeRuleBytes, spiller.spilledBytes/maxExtraShardCount+1)
	rows, writer := sortedtable.Merge(inputs), newShardWriter()
	for hasRow := rows.Next(); hasRow; spiller.shardCount++ {
		for shardBytes := int64(0); hasRow && shardBytes < maxBytes; hasRow = rows.Next() {
			writer.Add(rows.Key(), rows.Value())
			shardBytes += measureRow(rows)
		}
		position := state.ShardPosition{Run: fmt.Sprintf("%d-%d", spiller.batch.Cursor.Revision, spiller.shardCount)}
		if err := addShard(spiller.batch.Attempt, planned.window, position, writer.Finish()); err != nil {
			return err
		}
	}
	return rows.Err()
}
