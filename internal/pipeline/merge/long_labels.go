package merge

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
)

// Releases up to 0.3.0 stored label texts of any length. The later spans of such a group have its shortened key, which
// usually belongs to another partition. So the first commit of each partition migrates the unsealed windows:
//
//   - It publishes an output with the shortened form of each row with a long label, from its runs, its shards and the
//     outputs that it has not consumed. An upgrade stops all nodes, so no further such row can appear.
//   - It sets state.MergeCursor.ShortenedAfter. The original rows stay, and OmitLongLabels hides them from every reader.
//
// No partition seals until it has consumed all those outputs.

// findShortenedAfter returns the last window end that keeps its long labels, because some partition had sealed it.
func findShortenedAfter(snapshot *state.Snapshot, partition int) int64 {
	cursors, boundary := snapshot.Cursors.Merge, max(snapshot.Coordinator.FirstWindow, 1)
	for index := range cursors {
		boundary = max(boundary, cursors[index].SealedBefore)
	}
	return cmp.Or(cursors[partition].ShortenedAfter, boundary)
}

// OmitLongLabels returns the finalized rows of a window end, without those that the migration replaces.
func OmitLongLabels(
	rows sortedtable.Iterator, snapshot *state.Snapshot, partition int, windowEnd int64,
) sortedtable.Iterator {
	return sortedtable.Filter(rows, func(key []byte) (bool, error) {
		return !IsReplacedGroup(DecodeResultKey(key).GroupKey, snapshot, partition, windowEnd), nil
	})
}

// IsReplacedGroup reports whether OmitLongLabels removes the row of a group.
func IsReplacedGroup(groupKey []byte, snapshot *state.Snapshot, partition int, windowEnd int64) bool {
	return aggregate.HasLongLabel(groupKey, math.MaxInt) && windowEnd > findShortenedAfter(snapshot, partition)
}

// awaitsShortenedLabels reports whether cursor may lack rows that the migration has moved, or is yet to move.
func awaitsShortenedLabels(snapshot *state.Snapshot, cursor *state.MergeCursor) bool {
	isUnmigrated := func(other state.MergeCursor) bool { return other.ShortenedAfter == 0 }
	prefix := string(state.KindOutput.FormatName(state.KindMerge))
	isAwaited := func(output *state.Output) bool {
		return strings.HasPrefix(string(output.Name), prefix) && !cursor.HasConsumed(output)
	}
	return slices.ContainsFunc(snapshot.Cursors.Merge, isUnmigrated) ||
		slices.ContainsFunc(snapshot.Outputs, isAwaited)
}

// labelMigration is the first commit of a partition. It has one table open at a time.
type labelMigration struct {
	*Partition
	snapshot  *state.Snapshot
	versions  map[rules.Version]*rules.Rule
	boundary  int64 // Of findShortenedAfter.
	shortener aggregate.LabelShortener
}

func (partition *Partition) migrateLongLabels(snapshot *state.Snapshot, outputs []*state.Output) error {
	batch, err := partition.beginBatch(snapshot, task.Offer{IsUrgent: true, OwnCollection: state.CollectionRuns})
	if batch == nil || err != nil {
		return err
	}
	defer batch.Release()
	if err := partition.rules.Load(snapshot.Schedule.Activations); err != nil {
		return err
	}
	migration := &labelMigration{
		Partition: partition, snapshot: snapshot, versions: partition.rules.IndexVersions(),
		boundary: findShortenedAfter(snapshot, partition.Partition),
	}
	runs, err := migration.buildRuns(batch.Own, outputs)
	if err != nil {
		return fmt.Errorf("shorten the long labels of an earlier release: %w", err)
	}
	if len(runs) > 0 {
		output := task.NewOutputBuilder(snapshot.Settings.CountMergePartitions())
		output.FromStore = true // Only merge consumes it.
		for _, run := range runs {
			item := task.Item{Time: run.WindowEnd, Data: run.Data}
			output.MergeItems[run.Partition] = append(output.MergeItems[run.Partition], item)
		}
		if err := batch.AddOutput(output); err != nil {
			return err
		}
	}
	batch.Cursor.ShortenedAfter = migration.boundary
	return batch.CommitCursor(batch.Cursor)
}

func (migration *labelMigration) buildRuns(runs []*state.Object, outputs []*state.Output) ([]aggregate.Run, error) {
	for _, stored := range runs {
		for _, section := range stored.Sections {
			table, err := migration.Objects.OpenTableForScan(stored, section)
			if err == nil {
				err = migration.addTable(table, section.Time)
			}
			if err != nil {
				return nil, err
			}
		}
	}
	for _, output := range outputs {
		if err := migration.addOutput(output); err != nil {
			return nil, err
		}
	}
	for _, window := range migration.snapshot.LargeWindows {
		if err := migration.addShards(window); err != nil {
			return nil, err
		}
	}
	return migration.shortener.BuildRuns(migration.snapshot.Settings.CountMergePartitions())
}

func (migration *labelMigration) addOutput(output *state.Output) error {
	located := task.LocateItems(migration.snapshot, output, state.KindMerge, migration.Consumer.Partition)
	data, err := migration.Objects.Read(located.Object, located.Offset, located.Size)
	if err != nil {
		return err
	}
	return task.ScanItems(data, func(_ int64, item task.Item) error {
		table, err := sortedtable.OpenBytes(item.Data)
		if err != nil {
			return err
		}
		return migration.addTable(table, item.Time)
	})
}

func (migration *labelMigration) addTable(table *sortedtable.Reader, windowEnd int64) error {
	skipped, rows := migration.snapshot.Schedule.ListAbandoned(windowEnd), table.Scan(nil, nil)
	for windowEnd > migration.boundary && rows.Next() {
		version, groupKey := aggregate.SplitKey(rows.Key())
		if !aggregate.HasLongLabel(groupKey, math.MaxInt) || slices.Contains(skipped, version) {
			continue
		}
		skipped = append(skipped, version)
		reader, err := migration.createReader(version)
		if err != nil {
			return err
		}
		expanded := aggregate.ExpandRows(reader.scanTable(table, reader.Keys.Start), reader.Rule)
		if err := migration.shortener.AddExpandedRows(expanded, reader.Rule, windowEnd); err != nil {
			return err
		}
	}
	return rows.Err()
}

// addShards relies on LargeMerger, which changes no window until its partition has migrated.
func (migration *labelMigration) addShards(window *state.LargeWindow) error {
	isOwn := window.Partition == migration.Consumer.Partition
	if !isOwn || window.End <= migration.boundary || migration.snapshot.IsDiscarded(window) {
		return nil
	}
	reader, err := migration.createReader(window.Version)
	if err != nil || len(reader.Rule.Query.GroupBy) == 0 {
		return err
	}
	shards, err := state.ReadRecords[state.Object](migration.Environment.Meta, window.SelectShards().Range())
	if err != nil {
		return err
	}
	reader.Window = window
	inputs, err := reader.scanShards(groupShards(shards))
	for index := 0; index < len(inputs) && err == nil; index++ {
		err, inputs[index] = migration.shortener.AddExpandedRows(inputs[index], reader.Rule, window.End), nil
	}
	return err
}

// createReader returns a reader of the version's rows with a long label.
func (migration *labelMigration) createReader(version rules.Version) (*LargeReader, error) {
	rule := migration.versions[version]
	if rule == nil {
		return nil, fmt.Errorf("rule version %s is unknown", version)
	}
	hasLongLabel := func(key []byte) (bool, error) {
		_, groupKey := aggregate.SplitKey(key)
		return aggregate.HasLongLabel(groupKey, len(rule.Query.GroupBy)), nil
	}
	return &LargeReader{
		Rule: rule, Keys: SelectVersion(version), SelectsKey: hasLongLabel, OpenTable: migration.Objects.OpenTableForScan,
	}, nil
}
