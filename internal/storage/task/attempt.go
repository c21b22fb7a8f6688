// Package task commits the work of the pipeline's steps: objects on two workers, then one
// compare-and-swap that lists them and advances the step's cursor.
//
// An attempt passes through these states:
//
//	prepared   Its objects are on two workers, under names that hold its guard. Nothing refers to them.
//	uncertain  Its transaction was sent without an answer. Its objects must stay, and it may be sent again.
//	committed  The catalog lists its objects, and the cursor is past its input.
//	lost       A comparison has failed, so it can never commit. Its objects are garbage.
//
// The guard is the revision of the cursor from which the attempt took its input. Every commit replaces that revision,
// so at most one attempt per guard commits, and each input is consumed exactly once. No lease is needed: a paused or
// duplicate worker only loses the comparison. The transaction also compares the incarnations of both holders, so no
// commit depends on a copy that a restart may have lost.
package task

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/steptime"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
)

// MaxDeletedObjects is how many objects one attempt may delete, which leaves room for its other writes.
const MaxDeletedObjects = meta.MaxTransactionWrites / 2

// Attempt collects the effects of one commit. Of all attempts under one guard, at most one commits.
type Attempt struct {
	// Step names the failpoints around the commit, and the step whose time the attempt takes.
	Step string
	// IsBatched makes Commit use CommitBatched.
	IsBatched bool

	environment *state.Environment
	objects     *object.Client
	guard       state.Guard
	conditions  []meta.Condition
	writes      []meta.Write
	added       []addedObject
	// partStreams is state.Output.PartStreams.
	partStreams []state.StreamID
	// isUncertain is true while a transaction that was sent may have been applied.
	isUncertain bool
}

type addedObject struct {
	name    string
	holders []state.Process
}

// Begin starts an attempt that can commit only while the record is at revision.
func Begin(environment *state.Environment, objects *object.Client, record state.RecordName, revision meta.Revision) *Attempt {
	guard := state.Guard{Record: record, Revision: revision}
	kind, _, _ := strings.Cut(string(record), "-")
	return &Attempt{Step: kind, environment: environment, objects: objects, guard: guard, conditions: []meta.Condition{guard.Condition()}}
}

func (attempt *Attempt) getTimedStep() steptime.Step {
	if attempt.Step == "seal" {
		return steptime.Merge
	}
	return steptime.Step(attempt.Step)
}

// newObject is an object that an attempt adds.
type newObject struct {
	name     string
	data     []byte
	contents state.Contents
	// readerZone, unless empty, should get one of the copies.
	readerZone string
}

// AddObject writes data to two workers now, and lists it in the catalog at the commit. It returns the name.
func (attempt *Attempt) AddObject(collection state.Collection, data []byte, contents state.Contents) (string, error) {
	name := attempt.objects.GenerateName(collection, attempt.guard)
	return name, attempt.addObjects(collection, object.PriorityCompletion, newObject{name: name, data: data, contents: contents})
}

// AddPart is AddObject for the records of a stream from the position start on.
func (attempt *Attempt) AddPart(collection state.Collection, data []byte, start int64) (string, error) {
	name := state.AppendPartStart(attempt.objects.GenerateName(collection, attempt.guard), start)
	return name, attempt.addObjects(collection, object.PriorityCompletion, newObject{name: name, data: data})
}

// addObjects writes objects concurrently.
func (attempt *Attempt) addObjects(collection state.Collection, priority object.Priority, objects ...newObject) error {
	environment, placements := attempt.environment, make([]object.Placement, len(objects))
	startTime := environment.Scheduler.Uptime()
	err := platform.RunParallel(environment.Scheduler, len(objects), len(objects), func(index int) (err error) {
		placements[index], err = attempt.objects.PutForZone(objects[index].name, objects[index].data, priority, objects[index].readerZone)
		return err
	})
	var diskTime time.Duration
	for index, placement := range placements {
		if diskTime = max(diskTime, placement.DiskTime); len(placement.Holders) > 0 {
			attempt.listObject(collection, objects[index], placement.Holders)
		}
	}
	environment.StepTimes.AddWait(attempt.getTimedStep(), steptime.Disk, diskTime)
	environment.StepTimes.AddWait(attempt.getTimedStep(), steptime.Copying, environment.Scheduler.Uptime()-startTime-diskTime)
	return err
}

func (attempt *Attempt) listObject(collection state.Collection, written newObject, holders []state.Process) {
	attempt.added = append(attempt.added, addedObject{name: written.name, holders: holders})
	entry := state.Object{Size: int64(len(written.data)), CreatedAt: attempt.environment.View.Get().ClusterTime, Contents: written.contents}
	for _, holder := range holders {
		entry.Holders = append(entry.Holders, holder.ID)
		if conditions := holder.ListHolderConditions(); !slices.Contains(attempt.conditions, conditions[0]) {
			attempt.conditions = append(attempt.conditions, conditions...)
		}
	}
	attempt.Put(collection.FormatObjectKey(written.name, &written.contents), entry)
}

// DeleteObject removes an object from the catalog at the commit. Trace blocks and results need Delete with their Key.
func (attempt *Attempt) DeleteObject(name string) { attempt.Delete(state.ObjectPrefix + name) }

// DeleteReducedParts removes the reduced parts from stream, and from the catalog at the commit. It must precede AddOutput.
func (attempt *Attempt) DeleteReducedParts(stream *state.Stream) {
	removed := stream.RemoveReducedParts()
	for _, part := range removed {
		attempt.DeleteObject(part.Object)
	}
	if len(removed) > 0 {
		attempt.partStreams = append(attempt.partStreams, stream.ID)
	}
}

// DropAddedObjects makes the commit list none of the objects that were added so far, which so become garbage.
func (attempt *Attempt) DropAddedObjects() {
	attempt.writes = slices.DeleteFunc(attempt.writes, func(write meta.Write) bool {
		return slices.ContainsFunc(attempt.added, func(added addedObject) bool { return strings.HasSuffix(write.Key, added.name) })
	})
}

// Require makes the commit compare a second record.
func (attempt *Attempt) Require(guard state.Guard) {
	attempt.conditions = append(attempt.conditions, guard.Condition())
}

// Delete deletes key at the commit.
func (attempt *Attempt) Delete(key string) {
	attempt.writes = append(attempt.writes, meta.Write{Key: key})
}

// Put writes record at the commit.
func (attempt *Attempt) Put(key string, record any) {
	attempt.writes = append(attempt.writes, meta.Write{Key: key, Value: state.Encode(record)})
}

// Commit applies all effects and replaces the guarded record with cursor, or deletes it if cursor is nil.
// It may be repeated after an error other than meta.ErrConflict.
func (attempt *Attempt) Commit(cursor any) (meta.Revision, error) {
	write := meta.Write{Key: attempt.guard.Record.Key()}
	if cursor != nil {
		write.Value = state.Encode(cursor)
	}
	if len(attempt.added) > 0 {
		failpoint.Reach(failpoint.BeforeCommit(attempt.Step))
	}
	if failpoint.HasDefect(failpoint.CommitWithoutComparison) {
		attempt.conditions = nil
	}
	endWait := attempt.environment.StartWait(attempt.getTimedStep(), steptime.Metadata)
	commit := attempt.environment.Meta.Commit
	if attempt.IsBatched {
		attempt.isUncertain = true
		commit = func(conditions []meta.Condition, writes []meta.Write) (meta.Revision, error) {
			return CommitBatched(attempt.environment, conditions, writes)
		}
	}
	revision, err := commit(attempt.conditions, append(slices.Clip(attempt.writes), write))
	endWait()
	attempt.isUncertain = attempt.isUncertain || !errors.Is(err, meta.ErrConflict)
	if err != nil {
		return 0, fmt.Errorf("commit %s: %w", attempt.guard.Record, err)
	}
	if len(attempt.added) > 0 {
		failpoint.Reach(failpoint.AfterCommit(attempt.Step))
	}
	return revision, nil
}

// CommitStream is Commit for a stream's record. A stream that is reduced up to its final position needs no record.
func (attempt *Attempt) CommitStream(stream *state.Stream) (meta.Revision, error) {
	if stream.IsConsumed() {
		return attempt.Commit(nil)
	}
	return attempt.Commit(stream)
}

// Release deletes the attempt's objects if it certainly has not committed. Garbage collection
// cannot do so until the guard moves, and a task that fails repeatedly would fill the disks.
func (attempt *Attempt) Release() {
	if attempt.isUncertain {
		return
	}
	for _, added := range attempt.added {
		attempt.objects.Discard(added.name, added.holders)
	}
}
