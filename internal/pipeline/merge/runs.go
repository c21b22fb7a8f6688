package merge

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
)

// A commit reads and writes a bounded part of the shared runs, however many rules are large. Where a seal would exceed
// those bounds, earlier commits move residuals of its window to shards until it fits.
const (
	// rewriteCount run objects are merged again once that many remain only for rules with long intervals.
	rewriteCount = 16
	// One commit seals stored runs of up to maxSealedFactor times LargeRuleOptions.RewriteBytes.
	maxSealedFactor = 16
	// With the limits of spills, these leave a transaction room for 25 results objects.
	maxDeletedRunCount = 48
	maxAddedRunCount   = 5
	// readConcurrency is the number of run objects that a commit opens at once.
	readConcurrency = 4
)

// runTable is one run of a batch.
type runTable struct {
	*sortedtable.Reader
	source *state.Object           // Nil for an item.
	sizes  map[rules.Version]int64 // Set by measureVersions.
}

// runRewrite selects the run objects whose unsealed rows a commit merges again.
type runRewrite struct {
	objects []*state.Object
	// mustShrink requires that half of their bytes are spilled, whatever the size of each rule.
	mustShrink bool
	// The rows of blockingVersions must be spilled before the window end blockedEnd can seal.
	blockedEnd       int64
	blockingVersions []rules.Version
}

// runPlan is what one batch does with the shared runs. It has no effect before openRuns.
type runPlan struct {
	spiller
	tablesByEnd   map[int64][]*runTable
	replaced      []*state.Object
	unsealedBytes int64 // Of the tables.
}

// planRuns lowers the batch's SealedBefore to what one commit can seal.
func (partition *Partition) planRuns(
	batch *cursorBatch, snapshot *state.Snapshot, previousBoundary int64,
) (*runPlan, error) {
	sealedBefore, windowSeconds := &batch.Cursor.SealedBefore, snapshot.Settings.WindowSeconds()
	oversizedEnd, isFirst := partition.findOversizedEnd(batch, previousBoundary)
	if oversizedEnd != 0 {
		*sealedBefore = oversizedEnd - windowSeconds
	}
	rewrite := partition.selectRewrite(batch, func(stored *state.Object) bool {
		hasOversizedEnd := func(section state.Section) bool { return section.Time == oversizedEnd }
		if isFirst {
			return slices.ContainsFunc(stored.Sections, hasOversizedEnd)
		}
		return stored.CreatedAt < *sealedBefore
	})
	if !rewrite.mustShrink && len(rewrite.objects) < rewriteCount {
		rewrite.objects = nil
	}
	partition.hasRewriteBacklog = rewrite.mustShrink
	for {
		plan := &runPlan{spiller: spiller{Partition: partition, batch: batch, snapshot: snapshot}}
		if err := plan.openTables(previousBoundary, rewrite); err != nil {
			return nil, err
		}
		blockedEnd, versions, err := plan.planAllSpills(rewrite)
		if err != nil || blockedEnd == 0 {
			return plan, err
		}
		*sealedBefore = blockedEnd - windowSeconds
		rewrite = partition.selectRewrite(batch, func(stored *state.Object) bool {
			return slices.ContainsFunc(plan.tablesByEnd[blockedEnd], func(table *runTable) bool {
				return table.source == stored && slices.ContainsFunc(versions, func(version rules.Version) bool { return table.sizes[version] > 0 })
			})
		})
		rewrite.mustShrink, rewrite.blockedEnd, rewrite.blockingVersions = false, blockedEnd, versions
	}
}

// findOversizedEnd returns the window end with which the stored runs that the batch would seal exceed their limit, or 0.
// isFirst is true if no earlier end has any.
func (partition *Partition) findOversizedEnd(batch *cursorBatch, previousBoundary int64) (end int64, isFirst bool) {
	bytesByEnd := map[int64]int64{}
	for _, stored := range batch.Own {
		for _, section := range stored.Sections {
			if previousBoundary < section.Time && section.Time <= batch.Cursor.SealedBefore {
				bytesByEnd[section.Time] += section.Size
			}
		}
	}
	var totalBytes int64
	for index, windowEnd := range slices.Sorted(maps.Keys(bytesByEnd)) {
		if totalBytes += bytesByEnd[windowEnd]; totalBytes > maxSealedFactor*partition.options.RewriteBytes {
			return windowEnd, index == 0
		}
	}
	return 0, false
}

// selectRewrite returns the oldest candidates with unsealed rows. They must shrink if those reach RewriteBytes.
func (partition *Partition) selectRewrite(batch *cursorBatch, isCandidate func(*state.Object) bool) (rewrite runRewrite) {
	var totalBytes int64
	for _, stored := range batch.Own {
		if rewrite.mustShrink || stored.MaxTime <= batch.Cursor.SealedBefore || !isCandidate(stored) {
			continue
		}
		for _, section := range stored.Sections {
			if section.Time > batch.Cursor.SealedBefore {
				totalBytes += section.Size
			}
		}
		rewrite.objects, rewrite.mustShrink = append(rewrite.objects, stored), totalBytes >= partition.options.RewriteBytes
	}
	return rewrite
}

// openTables opens the batch's runs, the stored runs of the windows that now seal, and the stored runs that are
// rewritten. It lists the run objects that are then no longer needed.
func (plan *runPlan) openTables(previousBoundary int64, rewrite runRewrite) error {
	batch, sealedBefore := plan.batch, plan.batch.Cursor.SealedBefore
	plan.tablesByEnd = map[int64][]*runTable{}
	addTable := func(table *sortedtable.Reader, source *state.Object, windowEnd, size int64) {
		plan.tablesByEnd[windowEnd] = append(plan.tablesByEnd[windowEnd], &runTable{Reader: table, source: source})
		if windowEnd > sealedBefore {
			plan.unsealedBytes += size
		}
	}
	for _, item := range batch.Items {
		table, err := sortedtable.OpenBytes(item.Data)
		if err != nil {
			return err
		}
		if item.Time > previousBoundary { // Only a window with a loss seals before all its residuals have arrived.
			addTable(table, nil, item.Time, int64(len(item.Data)))
		}
	}
	isUnsealed := func(stored *state.Object) bool { return stored.MaxTime > sealedBefore }
	plan.replaced = append(slices.DeleteFunc(slices.Clone(batch.Own), isUnsealed), rewrite.objects...)
	plan.replaced = plan.replaced[:min(len(plan.replaced), maxDeletedRunCount)]
	var sources []*state.Object
	var sections [][]state.Section
	for _, stored := range batch.Own {
		isReplaced := slices.Contains(plan.replaced, stored)
		selected := slices.DeleteFunc(slices.Clone(stored.Sections), func(section state.Section) bool {
			return section.Time <= previousBoundary || section.Time > sealedBefore && !isReplaced
		})
		if len(selected) > 0 {
			sources, sections = append(sources, stored), append(sections, selected)
		}
	}
	// After a backlog, each of many objects has a section for each of many windows.
	tables := make([][]*sortedtable.Reader, len(sources))
	err := platform.RunParallel(plan.Environment.Scheduler, len(sources), readConcurrency, func(index int) (err error) {
		tables[index], err = plan.Objects.OpenTablesForScan(sources[index], sections[index])
		return err
	})
	if err != nil {
		return err
	}
	for sourceIndex, stored := range sources {
		for index, section := range sections[sourceIndex] {
			addTable(tables[sourceIndex][index], stored, section.Time, section.Size)
		}
	}
	return nil
}

// planAllSpills returns the first sealing window end whose required spills do not fit, and their versions, or else 0.
func (plan *runPlan) planAllSpills(rewrite runRewrite) (blockedEnd int64, blocking []rules.Version, err error) {
	for _, windowEnd := range slices.Sorted(maps.Keys(plan.tablesByEnd)) {
		blocking, err = plan.planSpills(windowEnd, plan.tablesByEnd[windowEnd], rewrite)
		if err != nil || len(blocking) > 0 && windowEnd <= plan.batch.Cursor.SealedBefore {
			return windowEnd, blocking, err
		}
	}
	return 0, nil, nil
}

// openRuns adds the plan's deletions and shards to the batch. It returns the rows that it has neither spilled nor
// dropped as abandoned.
func (plan *runPlan) openRuns() (runsByEnd, error) {
	for _, stored := range plan.replaced {
		plan.batch.DeleteObject(stored.Name)
	}
	spilledByEnd := map[int64][]rules.Version{}
	for _, planned := range plan.spills {
		if err := plan.addShards(planned); err != nil {
			return nil, fmt.Errorf("spill the residuals of window end %d: %w", planned.windowEnd, err)
		}
		spilledByEnd[planned.windowEnd] = append(spilledByEnd[planned.windowEnd], planned.version)
	}
	runs := runsByEnd{}
	for windowEnd, tables := range plan.tablesByEnd {
		removed := slices.Concat(spilledByEnd[windowEnd], plan.snapshot.Schedule.ListAbandoned(windowEnd))
		runs[windowEnd] = selectRemainingRows(tables, removed)
	}
	return runs, nil
}

// addRuns writes one run for each unsealed window end. A run that fills its object continues in the next one.
func (plan *runPlan) addRuns(runs runsByEnd) error {
	collection := state.CollectionRuns.SelectPartition(plan.Consumer.Partition)
	objectBytes := int(max(plan.options.RewriteBytes, plan.unsealedBytes/maxAddedRunCount))
	var items []task.Item
	remainingBytes, objectCount := objectBytes, 1
	for _, windowEnd := range slices.Sorted(maps.Keys(runs)) {
		if windowEnd <= plan.batch.Cursor.SealedBefore {
			continue
		}
		rows, err := runs[windowEnd].openRows(plan.Environment.Scheduler)
		if err != nil {
			return fmt.Errorf("merge the residuals of window end %d: %w", windowEnd, err)
		}
		for {
			data, isFull, err := aggregate.WriteRunPrefix(rows, remainingBytes)
			if err != nil {
				return fmt.Errorf("write the run of window end %d: %w", windowEnd, err)
			}
			if len(data) > 0 { // Readers identify a section by its offset, which an empty one shares with the next.
				items, remainingBytes = append(items, task.Item{Time: windowEnd, Data: data}), remainingBytes-len(data)
			}
			if !isFull {
				break
			}
			if err := plan.batch.AddSections(collection, items); err != nil {
				return err
			}
			items, remainingBytes = nil, objectBytes
			if objectCount++; objectCount == maxAddedRunCount {
				remainingBytes = math.MaxInt
			}
		}
	}
	return plan.batch.AddSections(collection, items)
}
