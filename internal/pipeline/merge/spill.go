package merge

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// These keep a commit within meta.MaxTransactionWrites. Its spills take up to maxSpillWrites: one for a shard, and one
	// more for a new window's record. All together take up to maxExtraShardCount further shards.
	maxSpillWrites     = 36
	maxExtraShardCount = 12
	// One commit can seal maxOptionalWindowCount large windows with one end. A partition has more only where that is
	// required to bound its shared runs.
	maxOptionalWindowCount = 32
	// A window that seals is merged only once more, so it may be sealingFactor times larger before it is spilled.
	sealingFactor = 4
	// An open large window leaves up to 1/remainderDivisor of LargeRuleBytes in a shared run, so that a few late spans
	// do not each take an object.
	remainderDivisor = 16
)

// limitToLargeWindow returns the first end of a large window in (previousBoundary, boundary], or else boundary.
// The commit that seals a large window must spill its remainder, so it takes those of only one end.
func limitToLargeWindow(snapshot *state.Snapshot, partition int, previousBoundary, boundary int64) int64 {
	for _, window := range snapshot.LargeWindows {
		if window.Partition == partition && window.End > previousBoundary {
			boundary = min(boundary, window.End)
		}
	}
	return boundary
}

// spiller moves the residuals of large windows from the runs of one batch to shards of level 0. The other rules wait
// for that, so it copies the residuals of a rule with members without decoding or merging them.
type spiller struct {
	*Partition
	batch    *cursorBatch
	snapshot *state.Snapshot
	versions map[rules.Version]*rules.Rule // Nil until findRule needs it.

	spills       []spill
	writeCount   int
	spilledBytes int64
	shardCount   int
}

type spill struct {
	version   rules.Version
	windowEnd int64
	tables    []*runTable
	byteCount int64
}

// openRows returns the rows of the shards. A key repeats only if hasMembers.
func (planned spill) openRows(scheduler platform.Scheduler, hasMembers bool) (sortedtable.Iterator, error) {
	merge := tableMerge{tables: planned.tables, keys: SelectVersion(planned.version), byteCount: planned.byteCount, mergeRows: aggregate.MergeRows}
	if hasMembers {
		merge.mergeRows = sortedtable.Merge
	}
	return merge.openRows(scheduler)
}

// measureVersions returns the bytes of each version's rows, or nil if the tables together have less than minBytes.
func measureVersions(scheduler platform.Scheduler, tables []*runTable, minBytes int64) (map[rules.Version]int64, error) {
	totalBytes := sumPageBytes(tables)
	if totalBytes < minBytes {
		return nil, nil
	}
	err := planWorkers(scheduler, totalBytes).Run(len(tables), func(index int) error { return tables[index].measureVersions() })
	if err != nil {
		return nil, err
	}
	sizes := map[rules.Version]int64{}
	for _, table := range tables {
		for version, size := range table.sizes {
			sizes[version] += size
		}
	}
	return sizes, nil
}

func (table *runTable) measureVersions() error {
	table.sizes = map[rules.Version]int64{}
	rows := table.Scan(nil, nil)
	for hasRow := rows.Next(); hasRow; {
		version, _ := aggregate.SplitKey(rows.Key())
		var versionBytes int64
		prefix := aggregate.AppendKeyPrefix(nil, version)
		for ; hasRow && bytes.HasPrefix(rows.Key(), prefix); hasRow = rows.Next() {
			versionBytes += measureRow(rows)
		}
		if versionBytes == 0 {
			return fmt.Errorf("%w: key %x has no rule version", aggregate.ErrCorrupt, rows.Key())
		}
		table.sizes[version] = versionBytes
	}
	return rows.Err()
}

func measureRow(rows sortedtable.Iterator) int64 { return int64(len(rows.Key()) + len(rows.Value())) }

// planSpills spills the versions of the tables of windowEnd for which the commit has room, the required and the largest
// first. It returns the required ones if it has no room for all of them.
func (spiller *spiller) planSpills(windowEnd int64, tables []*runTable, rewrite runRewrite) ([]rules.Version, error) {
	options, isSealing := spiller.options, windowEnd <= spiller.batch.Cursor.SealedBefore
	minNewBytes, minAddedBytes := options.LargeRuleBytes, options.LargeRuleBytes/remainderDivisor
	if isSealing {
		minNewBytes, minAddedBytes = min(sealingFactor*minNewBytes, options.RewriteBytes), 0
	}
	isLarge := map[rules.Version]bool{}
	for _, window := range spiller.snapshot.ListLargeWindows(spiller.Consumer.Partition, windowEnd) {
		isLarge[window.Version] = true
	}
	isRewritten := func(table *runTable) bool { return slices.Contains(rewrite.objects, table.source) }
	mustShrink := rewrite.mustShrink && !isSealing && slices.ContainsFunc(tables, isRewritten)
	minBytes := minNewBytes
	if mustShrink || windowEnd == rewrite.blockedEnd {
		minBytes = 0
	} else if len(isLarge) > 0 {
		minBytes = minAddedBytes
	}
	sizes, err := measureVersions(spiller.Environment.Scheduler, tables, minBytes)
	for _, version := range spiller.snapshot.Schedule.ListAbandoned(windowEnd) {
		delete(sizes, version)
	}
	var required, optional []rules.Version
	descending, halfCount := sortBySize(sizes)
	for index, version := range descending {
		switch size := sizes[version]; {
		case isSealing && (isLarge[version] || size >= options.RewriteBytes), mustShrink && index < halfCount,
			windowEnd == rewrite.blockedEnd && slices.Contains(rewrite.blockingVersions, version):
			required = append(required, version)
		case size >= minNewBytes, isLarge[version] && size >= minAddedBytes:
			optional = append(optional, version)
		}
	}
	var blocking []rules.Version
	for index, version := range slices.Concat(required, optional) {
		isRequired, writeCount := index < len(required), 2
		if isLarge[version] {
			writeCount = 1
		}
		hasRoom := spiller.writeCount+writeCount <= maxSpillWrites
		if hasRoom && (isRequired || isLarge[version] || len(isLarge) < maxOptionalWindowCount) {
			spiller.spills = append(spiller.spills, spill{version: version, windowEnd: windowEnd, tables: tables, byteCount: sizes[version]})
			spiller.writeCount += writeCount
			spiller.spilledBytes += sizes[version]
			isLarge[version] = true
		} else if isRequired {
			blocking = required
		}
	}
	return blocking, err
}

// sortBySize returns the versions, the largest first, and how many of them hold half of the bytes.
func sortBySize(sizes map[rules.Version]int64) (descending []rules.Version, halfCount int) {
	descending = slices.SortedFunc(maps.Keys(sizes), func(left, right rules.Version) int {
		return cmp.Or(cmp.Compare(sizes[right], sizes[left]), cmp.Compare(left, right))
	})
	var remainingBytes int64
	for _, size := range sizes {
		remainingBytes += size
	}
	for ; remainingBytes > 0; halfCount++ {
		remainingBytes -= 2 * sizes[descending[halfCount]]
	}
	return descending, halfCount
}

func (spiller *spiller) findRule(version rules.Version) (*rules.Rule, error) {
	if spiller.versions == nil {
		if err := spiller.rules.Load(spiller.snapshot.Schedule.Activations); err != nil {
			return nil, err
		}
		spiller.versions = spiller.rules.IndexVersions()
	}
	if rule := spiller.versions[version]; rule != nil {
		return rule, nil
	}
	return nil, fmt.Errorf("rule version %s is unknown", version)
}

func (spiller *spiller) findOrCreateWindow(rule *rules.Rule, windowEnd int64) *state.LargeWindow {
	if window := spiller.snapshot.FindLargeWindow(spiller.Consumer.Partition, rule.Version, windowEnd); window != nil {
		return window
	}
	window := &state.LargeWindow{
		Partition: spiller.Consumer.Partition, Version: rule.Version, End: windowEnd, Rule: rule.Name, Team: rule.Team,
	}
	spiller.batch.Put(window.FormatName().Key(), window)
	return window
}

func (spiller *spiller) addShards(planned spill) error {
	rule, err := spiller.findRule(planned.version)
	if err != nil {
		return err
	}
	window := spiller.findOrCreateWindow(rule, planned.windowEnd)
	rows, err := planned.openRows(spiller.Environment.Scheduler, aggregate.HasMembers(rule))
	if err != nil {
		return err
	}
	maxBytes := max(spiller.options.LargeRuleBytes, spiller.spilledBytes/maxExtraShardCount+1)
	writer := newShardWriter()
	for hasRow := rows.Next(); hasRow; spiller.shardCount++ {
		for shardBytes := int64(0); hasRow && shardBytes < maxBytes; hasRow = rows.Next() {
			writer.Add(rows.Key(), rows.Value())
			shardBytes += measureRow(rows)
		}
		position := state.ShardPosition{Run: fmt.Sprintf("%d-%d", spiller.batch.Cursor.Revision, spiller.shardCount)}
		if err := addShard(spiller.batch.Attempt, window, position, writer.Finish()); err != nil {
			return err
		}
	}
	return rows.Err()
}
