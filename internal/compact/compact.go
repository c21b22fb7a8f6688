// Package compact merges the small long-lived objects of one partition, deletes expired data,
// and moves old objects to object storage.
package compact

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/export"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/storage/task"
	"github.com/spanfold/spanfold/internal/traceblock"
)

const (
	checkInterval     = 30 * time.Second
	salvageRetryDelay = 3 * time.Second
	// fullReadIntervalPerObject times a collection's size is the time between two reads of all its entries.
	fullReadIntervalPerObject = 250 * time.Millisecond
	// An object of maxInputBytes is not merged again, so a large cluster rewrites its data at most once.
	maxInputBytes  = 32 << 20
	maxOutputBytes = 128 << 20
)

// periods are the lengths of time whose objects are merged, once that time has passed.
var periods = []time.Duration{5 * time.Minute, time.Hour, 24 * time.Hour}

// policy says how one collection is compacted.
type policy struct {
	collection state.Collection
	retention  time.Duration
	// deletionDelay is how long an object outlives retention.
	deletionDelay time.Duration
	// retentionTime is the Unix time against which ages are measured.
	retentionTime int64
	selectInputs  func(objects []*state.Object, mergeBefore int64, maxPeriod time.Duration) []*state.Object
	mergeTables   func(tables []*sortedtable.Reader, addOutput func([]byte) error) error
}

// findCutoff returns the MaxTime below which an object has expired.
func (current policy) findCutoff() int64 {
	return current.retentionTime - state.ToSeconds(current.retention+current.deletionDelay)
}

// findMaxPeriod returns the longest period whose objects are merged. It ends before they reach uploadAge, unless that is 0.
func (current policy) findMaxPeriod(uploadAge time.Duration) time.Duration {
	return limitToUploadAge(min(periods[len(periods)-1], current.retention/state.RetentionDivisor), uploadAge)
}

// listActiveRanges returns the catalog keys of one partition at which work normally falls due: the expired objects,
// the blocks with single spans, and the periods that ended less than an hour ago. Only a restore or a backlog leaves work elsewhere.
func (current policy) listActiveRanges(partition int, floor int64, uploadAge time.Duration) []meta.Range {
	collection, periodSeconds := current.collection.SelectPartition(partition), state.ToSeconds(current.findMaxPeriod(uploadAge))
	return slices.Concat(
		collection.SelectTimes(0, current.findCutoff()),
		[]meta.Range{collection.SelectSingleSpanBlocks()},
		collection.SelectTimes((floor-state.ToSeconds(time.Hour))/periodSeconds*periodSeconds, state.MaxCatalogTime),
	)
}

func limitToUploadAge(duration, uploadAge time.Duration) time.Duration {
	return min(duration, cmp.Or(uploadAge, duration))
}

// isMergeable excludes uploaded objects, so compaction never waits for object storage. A merge must not undo a split.
func isMergeable(stored *state.Object) bool {
	return stored.Size < maxInputBytes && !stored.IsUploaded() && !stored.HasOnlySingleSpans
}

func listPolicies(snapshot *state.Snapshot) []policy {
	retention, times := snapshot.FindRetention(), snapshot.Coordinator.FindRetentionTimes()
	delay := retention.ComputeTraceDeletionDelay()
	return []policy{
		{state.CollectionBlocks, retention.TraceRetention, delay, times.Traces, selectInputs, mergeBlocks},
		{state.CollectionResults, retention.ResultRetention, 0, times.Results, selectInputs, mergeResults},
		{state.CollectionArchive, retention.TraceRetention, delay, times.Traces, selectArchiveInputs, mergeArchive},
	}
}

func mergeBlocks(tables []*sortedtable.Reader, addOutput func([]byte) error) error {
	block, err := traceblock.Merge(tables, nil)
	if err != nil {
		return err
	}
	return addOutput(block)
}

func mergeArchive(tables []*sortedtable.Reader, addOutput func([]byte) error) error {
	return decide.WriteArchiveShards(mergeRows(tables), maxOutputBytes, addOutput)
}

func mergeRows(tables []*sortedtable.Reader) sortedtable.Iterator {
	inputs := make([]sortedtable.Iterator, len(tables))
	for index, table := range tables {
		inputs[index] = table.Scan(nil, nil)
	}
	return sortedtable.Merge(inputs)
}

func mergeResults(tables []*sortedtable.Reader, addOutput func([]byte) error) error {
	writer, rows := merge.NewResultsWriter(), mergeRows(tables)
	for rows.Next() {
		writer.Add(rows.Key(), rows.Value())
	}
	if err := rows.Err(); err != nil {
		return err
	}
	return addOutput(writer.Finish())
}

// Partition compacts one partition on one worker.
type Partition struct {
	environment      *state.Environment
	objects          *object.Client
	index            int
	newSummaryReader decide.SummaryReaderFactory
	uploadAge        time.Duration
	nextCheckTime    time.Duration
	// failure is the result of Advance until nextCheckTime. The checks have failed since the uptime failingSince.
	failure      error
	failingSince time.Duration
	// nextFullReadTimes advance only after a full read has found no work.
	nextFullReadTimes map[state.Collection]time.Duration
	needsPacking      map[state.Collection]bool
	// committedRevision is that of this worker's last commit. An attempt from an older snapshot would lose.
	committedRevision meta.Revision
	adoption          adoptionProgress
}

// NewPartition returns the partition with the given index. uploadAge is 0 without object storage.
func NewPartition(environment *state.Environment, objects *object.Client, index int, newSummaryReader decide.SummaryReaderFactory, uploadAge time.Duration) *Partition {
	return &Partition{
		environment: environment, objects: objects, index: index, newSummaryReader: newSummaryReader, uploadAge: uploadAge,
		nextFullReadTimes: map[state.Collection]time.Duration{}, needsPacking: map[state.Collection]bool{},
	}
}

// Advance commits one merge, one rewritten block or one batch of deletions, if one is due. A collection
// whose rewrite fails does not stop the others: on full disks, only their expiry frees the space that it needs.
func (partition *Partition) Advance(snapshot *state.Snapshot) error {
	now := partition.environment.Scheduler.Uptime()
	if now < partition.nextCheckTime || snapshot.Revision < partition.committedRevision {
		return partition.failure
	}
	if partition.failure == nil {
		partition.failingSince = now
	}
	if snapshot.AwaitsSalvage(partition.index) {
		partition.failure = partition.salvageObjects(snapshot)
		partition.nextCheckTime = partition.environment.Scheduler.Uptime() + salvageRetryDelay
		return partition.failure
	}
	partition.failure = nil
	for _, current := range listPolicies(snapshot) {
		hasSentCommit, err := partition.advanceCollection(snapshot, current)
		if hasSentCommit {
			return err
		}
		partition.failure = cmp.Or(partition.failure, err)
	}
	for _, index := range []state.Collection{state.CollectionFolded, state.CollectionCounts} {
		hasSentCommit, err := partition.advanceFoldedIndex(snapshot, index)
		if hasSentCommit {
			return err
		}
		partition.failure = cmp.Or(partition.failure, err)
	}
	hasMoreWork, err := partition.advanceAdoption(snapshot)
	if err != nil {
		err = fmt.Errorf("adopt the blocks that were stored after the end of the metadata's log: %w", err)
	}
	if partition.failure = cmp.Or(partition.failure, err); hasMoreWork {
		return partition.failure
	}
	partition.failure = cmp.Or(partition.failure, partition.packCatalog(snapshot))
	delay := limitToUploadAge(checkInterval, partition.uploadAge)
	if partition.failure != nil { // The delay doubles, so merges that lack disk space do not keep the CPUs busy.
		delay = min(delay, now-partition.failingSince)
	}
	partition.nextCheckTime = now + delay
	return partition.failure
}

// advanceCollection is Advance for one collection.
func (partition *Partition) advanceCollection(snapshot *state.Snapshot, current policy) (hasSentCommit bool, err error) {
	environment := partition.environment
	now, collection := environment.Scheduler.Uptime(), current.collection.SelectPartition(partition.index)
	ranges, isFullRead := []meta.Range{collection.Range()}, now >= partition.nextFullReadTimes[current.collection]
	if !isFullRead {
		ranges = current.listActiveRanges(partition.index, snapshot.Coordinator.FindExpiryFloor(), partition.uploadAge)
	}
	catalog, err := environment.NewReader().Read(ranges...)
	if err != nil {
		return false, err
	}
	objects := slices.Clone(catalog.Objects)
	slices.SortStableFunc(objects, func(left, right *state.Object) int { return cmp.Compare(left.MaxTime, right.MaxTime) })
	attempt := task.Begin(environment, partition.objects, state.KindCompact.FormatName(partition.index), snapshot.Cursors.Compact[partition.index].Revision)
	defer attempt.Release()
	var replacement state.Contents
	replaced, err := partition.selectDeletable(snapshot, current, objects)
	if err != nil {
		return false, err
	}
	if len(replaced) == 0 {
		objects = slices.DeleteFunc(objects, func(stored *state.Object) bool {
			return awaitsDeduplication(snapshot, partition.index, stored)
		})
		if replaced, replacement, err = partition.rewriteObjects(attempt, snapshot, current, objects); err != nil {
			return false, fmt.Errorf("rewrite %d objects of %s: %w", len(replaced), collection, err)
		}
	}
	if len(replaced) == 0 {
		if isFullRead {
			partition.schedulePacking(snapshot, current.collection, catalog.Objects)
			partition.nextFullReadTimes[current.collection] = now + time.Duration(len(catalog.Objects))*fullReadIntervalPerObject
		}
		return false, nil
	}
	for _, old := range replaced {
		attempt.Delete(old.Key)
	}
	cursor := snapshot.Cursors.Compact[partition.index]
	cursor.Expiry = partition.computeExpiry(snapshot, current, replaced, replacement)
	partition.committedRevision, err = attempt.Commit(cursor)
	return true, err
}

// selectExpired returns the first objects, of a list in time order, that hold nothing from cutoff on.
func selectExpired(objects []*state.Object, cutoff int64) []*state.Object {
	count := 0
	for count < min(len(objects), task.MaxDeletedObjects) && objects[count].MaxTime < cutoff {
		count++
	}
	return objects[:count]
}

// selectInputs returns small objects, of a list in time order, that belong to one period that ended by mergeBefore.
func selectInputs(objects []*state.Object, mergeBefore int64, maxPeriod time.Duration) []*state.Object {
	small := slices.DeleteFunc(slices.Clone(objects), func(candidate *state.Object) bool { return !isMergeable(candidate) })
	for _, period := range periods {
		if inputs := selectPeriod(small, mergeBefore, min(period, maxPeriod), maxOutputBytes); inputs != nil {
			return inputs
		}
	}
	return nil
}

// selectPeriod returns two or more of objects, of up to about maxBytes, that belong to one period that ended by mergeBefore.
func selectPeriod(objects []*state.Object, mergeBefore int64, period time.Duration, maxBytes int64) []*state.Object {
	seconds := state.ToSeconds(period)
	for start, first := range objects {
		end, totalBytes := start, int64(0)
		for end < min(len(objects), start+task.MaxDeletedObjects) && totalBytes < maxBytes && objects[end].MaxTime/seconds == first.MaxTime/seconds {
			end, totalBytes = end+1, totalBytes+objects[end].Size
		}
		if end-start > 1 && first.MaxTime/seconds < mergeBefore/seconds {
			return objects[start:end]
		}
	}
	return nil
}

// rewriteObjects adds the replacement of some of objects, which are in time order, to attempt, and returns the replaced ones.
func (partition *Partition) rewriteObjects(attempt *task.Attempt, snapshot *state.Snapshot, current policy, objects []*state.Object) (inputs []*state.Object, contents state.Contents, err error) {
	floor, maxPeriod := snapshot.Coordinator.FindExpiryFloor(), current.findMaxPeriod(partition.uploadAge)
	// The partitions take turns within a period.
	mergeBefore := floor - state.ToSeconds(min(periods[0], maxPeriod))*int64(partition.index)/int64(snapshot.Settings.PartitionCount)
	mergeBefore -= computePostponement(snapshot, partition.index, maxPeriod)
	sent, unsent := export.SplitMergeable(snapshot, current.collection, partition.index, objects)
	if inputs = current.selectInputs(sent, mergeBefore, maxPeriod); len(inputs) == 0 {
		inputs = current.selectInputs(unsent, mergeBefore, maxPeriod)
	}
	isMerge := len(inputs) > 0
	// While collectors refuse spans, the merge may lack the disk space that expiry frees.
	prefersExpiry := !isMerge || snapshot.Coordinator.Refusal != ""
	// During a restore, decide may not have loaded the summary that keeps a single span's trace.
	hasSummaries := !decide.AwaitsRestoredRows(snapshot, partition.index) && !awaitsAdoptedKeeps(snapshot, partition.index)
	if prefersExpiry && hasSummaries && isConfirmed(snapshot, snapshot.FindWatermark(state.KindDecide).Cut) {
		if expired := current.selectBlockWithExpiredSpans(objects, snapshot.FindSpanCutoff()); len(expired) > 0 {
			inputs, isMerge = expired, false
		}
	}
	if len(inputs) == 0 {
		if block := partition.selectBlockToSplit(snapshot, current, objects, sent); block != nil {
			inputs = []*state.Object{block}
			contents, err = partition.splitBlock(attempt, current, block)
		}
		return inputs, contents, err
	}
	tables := make([]*sortedtable.Reader, len(inputs))
	for index, input := range inputs {
		if tables[index], err = partition.objects.OpenTableForScan(input, input.SelectWhole()); err != nil {
			return inputs, contents, err
		}
	}
	contents = mergeContents(inputs)
	addOutput := func(data []byte) error { return partition.addRewritten(attempt, current, inputs, data, contents) }
	if isMerge {
		return inputs, contents, current.mergeTables(tables, addOutput)
	}
	contents.HasOnlyKeptTraces = true
	hasForgottenKeep := partition.findForgottenKeeps(snapshot, inputs[0], tables[0])
	readSummary := partition.newSummaryReader(inputs[0])
	data, err := removeExpiredSpans(tables, &contents, hasForgottenKeep, func(id otlp.TraceID) (decide.Summary, error) {
		return readConfirmedSummary(readSummary, snapshot, id)
	})
	if err == nil {
		err = addOutput(data)
	}
	return inputs, contents, err
}

func mergeContents(inputs []*state.Object) state.Contents {
	contents := state.Contents{FirstWindow: inputs[0].FirstWindow, PrecedingCut: inputs[0].PrecedingCut, SplitCount: inputs[0].SplitCount, HasOnlyKeptTraces: true}
	for _, input := range inputs {
		contents.IncludeTime(input.MinTime)
		contents.IncludeTime(input.MaxTime)
		contents.PrecedingCut, contents.PeakTime = min(contents.PrecedingCut, input.PrecedingCut), max(contents.PeakTime, input.PeakTime)
		contents.SpanCount, contents.ForwardSequence = contents.SpanCount+input.SpanCount, max(contents.ForwardSequence, export.FindSequence(input))
		contents.FirstWindow, contents.SplitCount = min(contents.FirstWindow, input.FirstWindow), min(contents.SplitCount, input.SplitCount)
		contents.HasOnlyKeptTraces = contents.HasOnlyKeptTraces && input.HasOnlyKeptTraces
		contents.LastWindow = max(contents.LastWindow, input.LastWindow)
		contents.RowDigest += input.RowDigest
		contents.SealTime = max(contents.SealTime, input.SealTime)
		contents.MaxSealDelaySeconds = max(contents.MaxSealDelaySeconds, input.MaxSealDelaySeconds)
	}
	if slices.ContainsFunc(inputs, func(input *state.Object) bool { return input.LastWindow == 0 }) {
		contents.LastWindow = 0
	}
	if slices.ContainsFunc(inputs, func(input *state.Object) bool { return input.RowDigest == 0 }) {
		contents.RowDigest = 0
	}
	return contents
}
