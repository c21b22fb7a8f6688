package query

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/state"
)

// reservationTimeSlice is how long after its first batch of rows a merge may retain its memory while it waits for its
// visitor, which may write to a slow client. After that it is closed for a waiting merge, and reopened at its next group.
// It is divided by the number of waiters, so that their total delay does not grow in proportion to that number.
const reservationTimeSlice = 2 * time.Second

// windowMerge is the merge of one window of one partition. It holds only the indexes of its inputs.
type windowMerge struct {
	// ranges are ascending, disjoint ranges of the inputs' keys, which split no group.
	ranges      []sortedtable.KeyRange
	memoryBytes int64
	// openRows returns the rows of a results object. It may overwrite ranges.
	openRows func(ranges []sortedtable.KeyRange) (sortedtable.Iterator, error)
}

// omitLongLabels returns the plan with merge.OmitLongLabels.
func (plan windowMerge) omitLongLabels(snapshot *state.Snapshot, partition int, windowEnd int64) windowMerge {
	openAllRows := plan.openRows
	plan.openRows = func(ranges []sortedtable.KeyRange) (sortedtable.Iterator, error) {
		rows, err := openAllRows(ranges)
		return merge.OmitLongLabels(rows, snapshot, partition, windowEnd), err
	}
	return plan
}

// openMerge is a windowMerge with reserved memory.
type openMerge struct {
	rows    sortedtable.Iterator // Nil before the first batch.
	release func()
	// sliceStart is the uptime at which its reservationTimeSlice started.
	sliceStart time.Duration
}

// readWindow visits the rows of a window. It calls planMerge unless they are cached for the same inputsKey.
func (scan *resultScan) readWindow(ctx context.Context, windowEnd int64, inputsKey string, planMerge func() (windowMerge, error)) error {
	if rows, isCached := scan.findCachedRows(windowEnd, inputsKey); isCached {
		return scan.visitRows(rows)
	}
	plan, err := planMerge()
	if err != nil {
		return err
	}
	var current *openMerge
	defer func() {
		if current != nil {
			current.release()
		}
	}()
	for isFirst := true; ; isFirst = false {
		if current == nil {
			release, err := scan.service.merges.reserveMemory(ctx, plan.memoryBytes)
			if err != nil {
				return err
			}
			current = &openMerge{release: release}
		}
		batch, isLast, err := []finalRow(nil), false, ctx.Err()
		if isFirst { // Another request may have merged the window while this one waited.
			batch, isLast = scan.findCachedRows(windowEnd, inputsKey)
		}
		if err == nil && !isLast {
			batch, isLast, err = scan.readBatch(current, plan)
			if err == nil && isFirst && isLast {
				scan.addCachedRows(windowEnd, inputsKey, batch)
			}
		}
		if err != nil {
			return err
		}
		if isLast {
			current.release()
			current = nil
			return scan.visitRows(batch)
		}
		plan.ranges = removeGroupsThrough(plan.ranges, batch[len(batch)-1].key)
		if scan.service.merges.isExempt(plan.memoryBytes) {
			err = scan.visitRows(batch)
		} else {
			err = scan.visitPreemptibly(&current, scan.service.merges.selectPool(plan.memoryBytes), batch)
		}
		if err != nil {
			return err
		}
	}
}

// readBatch returns the next rows of about maxCachedWindowBytes. There is at least one unless isLast is true.
func (scan *resultScan) readBatch(current *openMerge, plan windowMerge) (batch []finalRow, isLast bool, err error) {
	if current.rows == nil {
		if current.rows, err = plan.openRows(slices.Clone(plan.ranges)); err != nil {
			return nil, false, err
		}
		defer func() { current.sliceStart = scan.service.environment.Scheduler.Uptime() }()
	}
	for byteCount := 0; byteCount <= maxCachedWindowBytes; {
		if !current.rows.Next() {
			return batch, true, current.rows.Err()
		}
		row := finalRow{key: merge.DecodeResultKey(bytes.Clone(current.rows.Key())), value: bytes.Clone(current.rows.Value())}
		batch, byteCount = append(batch, row), byteCount+row.measureBytes()
	}
	return batch, false, nil
}

// visitPreemptibly visits batch. If the time slice of *current is over while pool has a waiter, it releases that merge,
// and sets *current to nil.
func (scan *resultScan) visitPreemptibly(current **openMerge, pool *memoryPool, batch []finalRow) error {
	scheduler := scan.service.environment.Scheduler
	visited, sliceStart := scheduler.NewEvent(), (*current).sliceStart
	var idle atomic.Pointer[openMerge] // The only reference to the merge's buffers.
	idle.Store(*current)
	*current = nil
	yieldToWaiter := func() {
		if (scheduler.Uptime()-sliceStart)*time.Duration(pool.countWaiters()) >= reservationTimeSlice {
			if preempted := idle.Swap(nil); preempted != nil {
				preempted.release()
			}
		}
	}
	yieldToWaiter()
	scheduler.Go(func() {
		for !visited.Wait(mergePollInterval) {
			yieldToWaiter()
		}
	})
	defer func() {
		visited.Set()
		*current = idle.Swap(nil)
	}()
	return scan.visitRows(batch)
}

// removeGroupsThrough returns the part of ranges that follows the group of lastKey. It overwrites ranges.
func removeGroupsThrough(ranges []sortedtable.KeyRange, lastKey merge.ResultKey) []sortedtable.KeyRange {
	start := aggregate.AppendGroupEnd(nil, append(aggregate.AppendKeyPrefix(nil, lastKey.Version), lastKey.GroupKey...))
	ranges = slices.DeleteFunc(ranges, func(keys sortedtable.KeyRange) bool { return keys.End != nil && bytes.Compare(keys.End, start) <= 0 })
	if len(ranges) > 0 && bytes.Compare(ranges[0].Start, start) < 0 {
		ranges[0].Start = start
	}
	return ranges
}
