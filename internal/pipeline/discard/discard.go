// Package discard lets the pipeline continue after an operator has accepted a loss of data.
//
// Every step waits for an input that it cannot read, because its disk may return. The record
// state.DiscardRecord says that none will. While it exists, one worker removes from the metadata each older
// object of which no node has a file, and each stream that neither replica can close. It first marks the
// windows that depend on them as partial, so no result is ever sealed without its input. Then it deletes the record.
package discard

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/storage/task"
)

// maxAttemptCount bounds the commits that one pass tries for a partition.
const maxAttemptCount = 8

// Advance discards some of the lost data, if an operator has allowed that. Repeat it for each new snapshot.
func Advance(environment *state.Environment, latest *state.Snapshot) error {
	if latest.DiscardRevision == 0 {
		return nil
	}
	snapshot, err := environment.NewReader().ReadAll(meta.SelectPrefix(state.ObjectPrefix))
	if err != nil || snapshot.DiscardRevision == 0 {
		return err
	}
	// A node that does not answer may have any object, but it does not delay the discarding of streams.
	lostObjects, listErr := object.ListLostObjects(environment, snapshot)
	current := &pass{
		store: environment.Meta, reader: environment.NewReader(), snapshot: snapshot, isLost: map[string]bool{},
	}
	for _, lost := range lostObjects {
		if lost.Revision <= snapshot.DiscardRevision {
			current.isLost[lost.Name] = true
		}
	}
	if len(current.isLost) > 0 {
		environment.Logger.Warn("discarding objects that no node has", "object_count", len(current.isLost))
	}
	if len(current.isLost) > 0 || slices.ContainsFunc(snapshot.Streams, current.isStreamLost) {
		err = current.discardLostData()
	} else if listErr == nil {
		err = current.deleteDiscardRecord()
	}
	if errors.Is(err, meta.ErrConflict) {
		return listErr
	}
	return errors.Join(listErr, err)
}

// pass holds one snapshot with the whole catalog, and the names of its lost objects.
type pass struct {
	store    meta.Store
	reader   *state.Reader
	snapshot *state.Snapshot
	isLost   map[string]bool
}

func (pass *pass) isObjectLost(object *state.Object) bool { return pass.isLost[object.Name] }

func (pass *pass) isStreamLost(stream *state.Stream) bool {
	isPartLost := func(part state.StreamPart) bool { return pass.isLost[part.Object] }
	hasNoReplica := !pass.snapshot.HasReplicaDisk(stream)
	if pass.snapshot.AwaitsStreamSalvage(stream) {
		return false
	}
	return (!stream.IsClosed() && (stream.Unrecoverable || hasNoReplica)) || slices.ContainsFunc(stream.Parts, isPartLost)
}

func (pass *pass) discardLostData() error {
	if err := pass.markWindows(); err != nil {
		return err
	}
	failure := errors.Join(pass.discardStreamsAndOutputs(), pass.discardLargeWindows(), pass.discardRuleArchives())
	// A partition's descendants learn of a loss before it deletes the entries that show it.
	layout, isBlocked := pass.snapshot.Settings.GetLayout(), map[int]bool{}
	for partition := layout.CountPartitions() - 1; partition >= 0; partition-- {
		if isBlocked[partition] || pass.snapshot.AwaitsFork(partition) {
			continue
		}
		if err := pass.discardPartitionObjects(partition); err != nil {
			failure = errors.Join(failure, err)
			for _, ancestor := range layout.ListLineage(partition) {
				isBlocked[ancestor] = true
			}
		}
	}
	return failure
}

// deleteDiscardRecord waits for each stream whose replicas may both lack records, which only its close shows.
func (pass *pass) deleteDiscardRecord() error {
	snapshot := pass.snapshot
	for _, stream := range snapshot.Streams {
		hasRestarted := !snapshot.IsCurrent(stream.Owner) && !snapshot.IsCurrent(stream.Peer)
		mayLackRecords := snapshot.MayLackWritesAfter(stream.Revision) && !snapshot.AwaitsStreamSalvage(stream)
		if !stream.IsClosed() && (hasRestarted || stream.HasFinalPosition() || mayLackRecords) {
			return nil
		}
	}
	guard := state.Guard{Record: state.DiscardRecord, Revision: snapshot.DiscardRevision}
	_, err := pass.store.Commit([]meta.Condition{guard.Condition()}, []meta.Write{{Key: guard.Record.Key()}})
	return err
}

// markWindows records the losses of the sealed windows with lost results, of trace blocks, and of the unsealed windows.
func (pass *pass) markWindows() error {
	snapshot := pass.snapshot
	lost := pass.selectLost(snapshot.Objects)
	isKnown := func(loss state.Loss) bool { return isRecorded(snapshot, loss) }
	for _, loss := range packLosses(slices.DeleteFunc(ListSealedLosses(snapshot, lost), isKnown)) {
		name := pass.formatLossName(loss.End)
		if len(loss.IntactRanges) > 0 { // extendLoss cannot join it with another one.
			name = pass.formatLossName(fmt.Sprint(loss.End, "-", xxh3.Hash(state.Encode(loss))))
		}
		if err := pass.extendLoss(name, loss); err != nil {
			return err
		}
	}
	if err := pass.markLostBlocks(lost); err != nil {
		return err
	}
	return pass.markUnsealedWindows(snapshot, lost)
}

// markLostBlocks records the loss of the trace blocks in lost, so that their spans are not reported as folded.
func (pass *pass) markLostBlocks(lost []*state.Object) error {
	loss := state.Loss{Cause: state.LossOfBlocks, PrecedingCut: math.MaxInt64}
	for _, entry := range lost {
		if isInCollection(entry, state.CollectionBlocks) {
			loss.End = max(loss.End, entry.FindMaxFirstSeen()+1)
			loss.PrecedingCut = min(loss.PrecedingCut, entry.PrecedingCut)
		}
	}
	if loss.End == 0 {
		return nil
	}
	return pass.extendLoss(state.KindLoss.FormatName(string(loss.Cause)), loss)
}

func (pass *pass) selectLost(objects []*state.Object) []*state.Object {
	return slices.DeleteFunc(slices.Clone(objects), func(entry *state.Object) bool { return !pass.isObjectLost(entry) })
}

func (pass *pass) formatLossName(suffix any) state.RecordName {
	return state.KindLoss.FormatName(fmt.Sprint("discard-", pass.snapshot.DiscardRevision, "-", suffix))
}

// markUnsealedWindows records the loss of the windows of snapshot that depend on lost, or on a lost stream.
func (pass *pass) markUnsealedWindows(snapshot *state.Snapshot, lost []*state.Object) error {
	unsealed := state.Loss{Cause: state.LossOfStream, Start: snapshot.FindSealedBoundary()}
	if slices.ContainsFunc(snapshot.Streams, pass.isStreamLost) {
		unsealed.End = snapshot.FindAdmissionBound() // No later poll lets such a stream admit more.
	} else if slices.ContainsFunc(lost, AffectsOpenWindows) {
		// All other objects derive from decided spans. A lost trace state also affects the spans that arrive now.
		arrivingTime := snapshot.Coordinator.ClusterTime + state.ToSeconds(snapshot.Settings.MaxClockSkew)
		unsealed.Cause, unsealed.End = state.LossOfObjects, max(arrivingTime, snapshot.FindLastDecidedWindow())+1
	}
	for _, entry := range lost {
		if state.IsJoinObject(entry.Name) {
			unsealed.JoinStart = snapshot.FindJoinSealedBoundary()
		}
	}
	if unsealed.Start >= unsealed.End {
		return nil
	}
	return pass.extendLoss(pass.formatLossName(0), unsealed)
}

// extendLoss makes the record name cover loss, and all that it covered after earlier passes.
func (pass *pass) extendLoss(name state.RecordName, loss state.Loss) error {
	entries, _, err := pass.store.Read(name.Range())
	if err != nil {
		return err
	}
	condition := meta.Condition{Key: name.Key()}
	for _, entry := range entries {
		previous, err := state.Decode[state.Loss](entry)
		if err != nil {
			return err
		}
		loss.JoinStart = cmp.Or(previous.JoinStart, loss.JoinStart) // The boundary only advances.
		coversTimes := previous.Start <= loss.Start && loss.End <= previous.End && loss.JoinStart == previous.JoinStart
		if previous.Cause == loss.Cause && coversTimes && previous.PrecedingCut <= loss.PrecedingCut {
			return nil
		}
		loss.PrecedingCut = min(loss.PrecedingCut, previous.PrecedingCut)
		condition.Revision, loss.Start, loss.End = entry.Revision, min(loss.Start, previous.Start), max(loss.End, previous.End)
	}
	_, err = pass.store.Commit([]meta.Condition{condition}, []meta.Write{{Key: name.Key(), Value: state.Encode(loss)}})
	return err
}

// listDeletions requires unchanged entries, because an object may have moved while the nodes listed their files.
func listDeletions(objects ...*state.Object) (conditions []meta.Condition, writes []meta.Write) {
	for _, entry := range objects {
		conditions = append(conditions, meta.Condition{Key: entry.Key, Revision: entry.Revision})
		writes = append(writes, meta.Write{Key: entry.Key})
	}
	return conditions, writes
}

func (pass *pass) discardStreamsAndOutputs() (failure error) {
	for _, stream := range pass.snapshot.Streams {
		if pass.isStreamLost(stream) {
			key := state.KindStream.FormatName(stream.ID).Key()
			deletions := []meta.Write{{Key: key}}
			for _, part := range stream.Parts {
				deletions = append(deletions, meta.Write{Key: state.ObjectPrefix + part.Object})
			}
			_, err := pass.store.Commit([]meta.Condition{{Key: key, Revision: stream.Revision}}, deletions)
			failure = errors.Join(failure, err)
		}
	}
	for _, output := range pass.snapshot.Outputs {
		var objects []*state.Object
		for _, name := range output.ListObjects() {
			if entry := pass.snapshot.FindObject(name); entry != nil { // The deletion of a consumed output may have begun.
				objects = append(objects, entry)
			}
		}
		if slices.ContainsFunc(objects, pass.isObjectLost) {
			conditions, writes := listDeletions(objects...)
			_, err := pass.store.Commit(conditions, append(writes, meta.Write{Key: output.Name.Key()}))
			failure = errors.Join(failure, err)
		}
	}
	return failure
}

func (pass *pass) discardRuleArchives() error {
	lost := pass.selectLost(pass.snapshot.ListObjects(state.CollectionRules))
	if len(lost) == 0 {
		return nil
	}
	_, err := pass.store.Commit(listDeletions(lost[:min(len(lost), task.MaxDeletedObjects)]...))
	return err
}

// discardLargeWindows lets merge delete all shards of a window with a lost one, because a group can span several.
func (pass *pass) discardLargeWindows() (failure error) {
	for _, window := range pass.snapshot.LargeWindows {
		if window.IsLost || !slices.ContainsFunc(pass.snapshot.ListObjects(window.SelectShards()), pass.isObjectLost) {
			continue
		}
		lost, key := *window, window.FormatName().Key()
		lost.IsLost = true
		condition := meta.Condition{Key: key, Revision: window.Revision}
		_, err := pass.store.Commit([]meta.Condition{condition}, []meta.Write{{Key: key, Value: state.Encode(lost)}})
		failure = errors.Join(failure, err)
	}
	return failure
}

// discardPartitionObjects retries with newer cursors, because the partition's tasks commit at every tick, and so
// usually while the nodes list their files.
func (pass *pass) discardPartitionObjects(partition int) error {
	var lost []*state.Object
	for _, collection := range []state.Collection{
		state.CollectionFuture, state.CollectionDeferred, state.CollectionRuns, state.CollectionArchive,
		state.CollectionFolded, state.CollectionCounts, state.CollectionResults, state.CollectionBlocks,
		state.CollectionCounters, state.CollectionTuples, state.CollectionJoined, state.CollectionJoinRuns, state.CollectionProvisional,
	} {
		lost = append(lost, pass.selectLost(pass.snapshot.ListObjects(collection.SelectPartition(partition)))...)
	}
	lineage := pass.snapshot.Settings.GetLayout().ListLineage(partition)
	err := pass.commitDeletions(pass.snapshot, partition, lost)
	for attemptCount := 1; attemptCount < maxAttemptCount && errors.Is(err, meta.ErrConflict); attemptCount++ {
		var latest *state.Snapshot
		if latest, err = pass.reader.ReadAll(state.CollectionLog.SelectRanges(lineage, state.Collection.Range)...); err == nil {
			err = pass.commitDeletions(latest, partition, lost)
		}
	}
	return err
}

// commitDeletions deletes the partition's log in latest from its first lost object on, and then the entries of lost.
// It also rewrites the partition's cursors, so its tasks drop all state from before the deletion.
func (pass *pass) commitDeletions(latest *state.Snapshot, partition int, lost []*state.Object) error {
	decided := latest.Cursors.Decide[partition]
	if decided.SplitCount != pass.snapshot.Cursors.Decide[partition].SplitCount {
		return meta.ErrConflict // The next pass includes the new children.
	}
	deleted, inherited := pass.truncateLog(latest, partition, &decided)
	deleted, inherited = append(deleted, lost...), append(inherited, pass.listLostAncestorObjects(partition)...)
	if len(deleted)+len(inherited) == 0 {
		return nil
	}
	if err := pass.markUnsealedWindows(latest, slices.Concat(deleted, inherited)); err != nil {
		return err
	}
	conditions, writes := listDeletions(deleted[:min(len(deleted), task.MaxDeletedObjects)]...)
	rewriteCursor := func(kind state.Kind, revision meta.Revision, cursor any) {
		key := kind.FormatName(partition).Key()
		conditions = append(conditions, meta.Condition{Key: key, Revision: revision})
		writes = append(writes, meta.Write{Key: key, Value: state.Encode(cursor)})
	}
	cursors := &latest.Cursors
	decided.IndexedSince = 0 // The partition may have forgotten traces that the folded index lacks.
	decided.Attempt = 0      // A task with an uncertain commit must not take this write for its own.
	rewriteCursor(state.KindDecide, decided.Revision, decided)
	rewriteCursor(state.KindStore, cursors.Store[partition].Revision, cursors.Store[partition])
	if partition < len(cursors.Merge) {
		rewriteCursor(state.KindMerge, cursors.Merge[partition].Revision, cursors.Merge[partition])
	}
	rewriteCursor(state.KindCompact, cursors.Compact[partition].Revision, cursors.Compact[partition])
	if slices.ContainsFunc(deleted, func(entry *state.Object) bool { return isInCollection(entry, state.CollectionCounters) }) {
		// An empty cursor makes all counters start again.
		rewriteCursor(state.KindWriteCounters, cursors.Exports[state.KindWriteCounters][partition].Revision, state.ExportCursor{})
	}
	_, err := pass.store.Commit(conditions, append(writes, state.BuildDiscardedWrite()))
	return err
}
