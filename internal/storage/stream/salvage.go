package stream

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/storage/task"
	"github.com/spanfold/spanfold/internal/transport"
)

// Metadata that continues from an old state lacks the later streams, and lists the others at positions whose records
// may be deleted. The salvage replaces each by a closed stream with the records that remain on replicas and in parts.
// Until every partition has finished, no node deletes, closes or reduces such a stream, and no cut closes a window or
// ends a hold. So decide deduplicates the salvaged records like those of any late stream.

const (
	listTimeout     = 3 * time.Second
	listConcurrency = 64
	// salvagedPartBytes lets one transaction delete the parts of the largest stream, and list the new ones.
	salvagedPartBytes = 2 * partBytes
)

// handleListRanges returns the positions that the frozen replicas hold. revision is the caller's.
func (store *Store) handleListRanges(revision meta.Revision) (ranges []Range, _ error) {
	store.mutex.Lock()
	polledRevision := store.polledRevision
	store.mutex.Unlock()
	if revision > polledRevision && meta.HasLostWrites(polledRevision, revision) {
		return nil, fmt.Errorf("no poll has frozen the streams since revision %d", polledRevision)
	}
	for _, local := range store.listReplicas() {
		ranges = append(ranges, local.listFrozenRanges()...)
	}
	return ranges, nil
}

// remainder is a range of a stream that is on the replica of node, or in part.
type remainder struct {
	Range
	node *state.Node
	part *state.Object
}

// Salvage restores the streams of one partition.
type Salvage struct {
	Environment *state.Environment
	Objects     *object.Client
	Partition   int
	// Commit passes an attempt to prepare, and commits it.
	Commit func(prepare func(*task.Attempt) error) error
	// FindChainStart returns the Chain.Start of the record at position, or position if it has no chain.
	FindChainStart func(position int64, payload []byte) (start int64, isChained bool)

	snapshot       *state.Snapshot
	remaindersByID map[state.StreamID][]remainder
}

// RestoreStreams can be repeated. It fails unless every node that may have a replica or a part answers.
func (salvage *Salvage) RestoreStreams() (err error) {
	if err := salvage.listRemainders(); err != nil {
		return err
	}
	// This snapshot lists each stream with a remainder that was registered after the loss.
	if salvage.snapshot, err = salvage.Environment.NewReader().ReadAll(); err != nil {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(salvage.remaindersByID)) {
		listed := salvage.snapshot.FindStream(id)
		// A stream without remainders was listed in the earlier snapshot, and may have been deleted since.
		if listed == nil && len(salvage.remaindersByID[id]) > 0 && !salvage.snapshot.MayHaveEnded(id) {
			err = salvage.restoreStream(state.Stream{ID: id})
		} else if listed != nil && salvage.snapshot.MayLackWritesAfter(listed.Revision) {
			err = salvage.restoreStream(*listed)
		}
		if err != nil {
			return fmt.Errorf("restore stream %d: %w", id, err)
		}
	}
	return nil
}

// listRemainders sets remaindersByID. It has an entry for each listed stream of the partition.
func (salvage *Salvage) listRemainders() error {
	environment := salvage.Environment
	snapshot, err := environment.NewReader().ReadAll(state.CollectionStreams.Range())
	if err != nil {
		return err
	}
	remainders, err := fetchReplicaRanges(environment, snapshot)
	if err != nil {
		return err
	}
	inventory := object.FetchInventory(environment, snapshot, string(state.CollectionStreams)+".")
	if inventory.Failure != nil {
		return inventory.Failure
	}
	for _, part := range inventory.ListUnlisted(snapshot) {
		if id, start, ok := state.ParsePartName(part.Name); ok {
			remainders = append(remainders, remainder{Range: Range{ID: id, Start: start}, part: part})
		}
	}
	isSelected := func(id state.StreamID) bool {
		return id.SelectPartition(snapshot.Settings.CountMergePartitions()) == salvage.Partition
	}
	salvage.remaindersByID = map[state.StreamID][]remainder{}
	for _, listed := range snapshot.Streams {
		if isSelected(listed.ID) {
			salvage.remaindersByID[listed.ID] = nil
		}
		for _, part := range listed.Parts {
			if entry := snapshot.FindObject(part.Object); entry != nil && !inventory.IsLost(entry) {
				positions := Range{ID: listed.ID, Start: part.Start, End: part.End}
				remainders = append(remainders, remainder{Range: positions, part: inventory.LocateObject(entry)})
			}
		}
	}
	for _, found := range remainders {
		if !isSelected(found.ID) {
			continue
		}
		if found.End == 0 {
			if found.part.Size, err = salvage.Objects.MeasureObject(snapshot, found.part); err != nil {
				return fmt.Errorf("measure object %s (if all its files are damaged, delete them): %w", found.part.Name, err)
			}
			found.End = found.Start + found.part.Size
		}
		salvage.remaindersByID[found.ID] = append(salvage.remaindersByID[found.ID], found)
	}
	return nil
}

func fetchReplicaRanges(environment *state.Environment, snapshot *state.Snapshot) ([]remainder, error) {
	nodes := slices.DeleteFunc(slices.Clone(snapshot.Nodes), func(node *state.Node) bool {
		return !node.HasRole(state.RoleCollector) && !node.HasRole(state.RoleWorker) &&
			!slices.ContainsFunc(snapshot.Streams, func(listed *state.Stream) bool {
				return listed.Owner.ID == node.ID || listed.Peer.ID == node.ID
			})
	})
	remaindersByNode := make([][]remainder, len(nodes))
	err := platform.RunParallel(environment.Scheduler, len(nodes), listConcurrency, func(index int) error {
		node := nodes[index]
		ranges, err := transport.CallJSON[[]Range](
			environment.Network, node.FormatTarget(), transport.MethodListStreamRanges, listTimeout, snapshot.Revision)
		if err != nil {
			return fmt.Errorf("%s may have the last copy of a stream: start it, "+
				"or run \"spanfold node remove %[1]s --disk-lost --accept-data-loss\": %[2]w", node.ID, err)
		}
		for _, positions := range ranges {
			remaindersByNode[index] = append(remaindersByNode[index], remainder{Range: positions, node: node})
		}
		return nil
	})
	return slices.Concat(remaindersByNode...), err
}

// findLastRun returns the last contiguous range that remainders cover. Store has consumed the records before a gap.
func findLastRun(remainders []remainder) (run Range) {
	compareStarts := func(left, right remainder) int { return cmp.Compare(left.Start, right.Start) }
	for _, next := range slices.SortedFunc(slices.Values(remainders), compareStarts) {
		if next.Start > run.End {
			run.Start = next.Start
		}
		run.ID, run.End = next.ID, max(run.End, next.End)
	}
	return run
}

// skipIncompleteChain returns the position after the last record whose chain begins before run. The start of a chain
// is freed only after store has consumed all records up to its last.
func (salvage *Salvage) skipIncompleteChain(remainders []remainder, run Range) (start int64, _ error) {
	start = run.Start
	for unread := run; unread.Start < min(run.End, run.Start+MaxChainBytes); {
		data, err := salvage.readRecords(remainders, unread)
		if len(data) == 0 {
			return start, err
		}
		records := Records{start: unread.Start, data: data}
		for position, payload := range records.All() {
			if chainStart, _ := salvage.FindChainStart(position, payload); chainStart < run.Start {
				start = position + int64(recordHeaderBytes+len(payload))
			}
		}
		unread.Start = records.End()
	}
	return start, nil
}

// restoreStream closes stream with its remaining records. It keeps the stream's ID and positions, so reduce evaluates
// none of them twice. The loss of the metadata covers the windows of those that it skips.
func (salvage *Salvage) restoreStream(stream state.Stream) error {
	remainders, name := salvage.remaindersByID[stream.ID], state.KindStream.FormatName(stream.ID)
	run := findLastRun(remainders)
	requiredEnd := salvage.snapshot.Coordinator.Latest.Positions[stream.ID]
	if stream.HasFinalPosition() {
		run.End, requiredEnd = min(run.End, stream.FinalPosition), stream.FinalPosition
	}
	if run.Start > stream.FindRetainedPosition() {
		start, err := salvage.skipIncompleteChain(remainders, run)
		if err != nil {
			return err
		}
		if stream.RetainedBytes = 0; start > stream.ReducedPosition {
			stream.ReducedPosition, stream.ReducedPartitionCount = start, 0
			stream.EvaluatedPosition = max(stream.EvaluatedPosition, start)
		}
	}
	if stream.Revision == 0 { // The owner only names the first reducer.
		stream.Owner = salvage.Environment.Self.Process
		if node := remainders[0].node; node != nil {
			stream.Owner = node.Process
		}
		stream.Peer = stream.Owner
	}
	return salvage.Commit(func(attempt *task.Attempt) (err error) {
		attempt.Require(state.Guard{Record: name, Revision: stream.Revision})
		for _, part := range stream.Parts {
			attempt.DeleteObject(part.Object)
		}
		readRecords := func(position int64) ([]byte, error) {
			return salvage.readRecords(remainders, Range{ID: stream.ID, Start: position, End: run.End})
		}
		stream.Parts, stream.FinalPosition, err = saveRecords(
			attempt, stream.ID.SelectParts(), stream.FindRetainedPosition(), salvagedPartBytes, readRecords)
		if err != nil {
			return err
		}
		if stream.FinalPosition <= stream.ReducedPosition || stream.FinalPosition < requiredEnd { // Decide would wait for the cut's records.
			attempt.DropAddedObjects()
			attempt.Delete(name.Key())
			return nil
		}
		stream.State, stream.Unrecoverable, stream.IsSalvaged = state.StreamClosed, false, true
		attempt.Put(name.Key(), &stream)
		return nil
	})
}

// readRecords returns valid records from the start of positions, or nothing if no remainder has one there.
func (salvage *Salvage) readRecords(remainders []remainder, positions Range) (data []byte, failure error) {
	for _, source := range remainders {
		covered := Range{ID: positions.ID, Start: positions.Start, End: min(positions.End, source.End)}
		if covered.Start < source.Start || covered.Start >= covered.End {
			continue
		}
		var err error
		if source.node != nil {
			data, err = (&Store{environment: salvage.Environment}).callRead(source.node.Process, covered, 0)
		} else {
			data, err = readValidRecords(covered, func(size int64) ([]byte, error) {
				return salvage.Objects.Read(source.part, covered.Start-source.Start, size)
			})
		}
		if len(data) > 0 {
			return data, nil
		}
		failure = cmp.Or(failure, err)
	}
	return nil, failure
}
