// Package join evaluates the rules across spans. It has two tasks per partition, which no other step waits for.
//
//	merge ── tuples.N, by trace ──► join ── joined.N, by group ──► join_merge ──► provisional.N, results.N
//
// A residual cannot be retracted, and a late span can move others to another group. So a Joiner evaluates a whole
// cluster window at a time, and replaces its earlier output. That output is final once merge has sealed every window
// within reach: tuples travel with the residuals of their spans, so the audit of those windows covers them too.
// A Merger merges the outputs of all partitions to final rows, which it likewise replaces until they are sealed.
//
// Neither task reads or commits anything while the schedule has no such rule.
package join

import (
	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/storage/task"
)

const (
	// One commit makes up to maxWindowCount outputs final, and replaces as many provisional ones. With maxDeletedCount,
	// that leaves a transaction room for 16 more objects of large outputs.
	maxWindowCount, maxDeletedCount = 20, 30
	// A provisional output is replaced after every change of an input of up to promptInputBytes.
	promptInputBytes = 1 << 20
	maxObjectBytes   = 128 << 20
	openConcurrency  = 8
)

// step is what both tasks have in common. No result depends on its state between commits.
type step struct {
	environment       *state.Environment
	objects           *object.Client
	rules             *ruleset.Cache
	kind              state.Kind
	partition         int
	committedRevision meta.Revision
}

// section is a sorted table in an object.
type section struct {
	state.Section
	object *state.Object
}

func sumBytes(sections []section) (byteCount int64) {
	for _, current := range sections {
		byteCount += current.Size
	}
	return byteCount
}

// hashSections does not depend on the order of sections, and is 0 for none.
func hashSections(sections []section) (hash uint64) {
	var buffer []byte
	for _, current := range sections {
		buffer = codec.AppendVarints(append(buffer[:0], current.object.Name...), current.Offset)
		hash += xxh3.Hash(buffer)
	}
	return hash
}

// advanceCursor moves next to the boundaries that are beyond firstWindow, the first one that is not final.
func advanceCursor(snapshot *state.Snapshot, next *state.JoinCursor, firstWindow, finalBefore, settledBefore int64) {
	if finalBefore > firstWindow {
		next.FinalBefore = finalBefore
	}
	if settledBefore > firstWindow {
		next.SettledBefore = max(next.SettledBefore, settledBefore)
	}
	next.FirstWithheld = 0
	if times := snapshot.ListWithheldTimes(); len(times) > 0 && times[0].Start < next.SettledBefore {
		next.FirstWithheld = times[0].Start
	}
}

func haveSameBoundaries(left, right *state.JoinCursor) bool {
	return left.FinalBefore == right.FinalBefore && left.SettledBefore == right.SettledBefore && left.FirstWithheld == right.FirstWithheld
}

func (s *step) listObjects(snapshot *state.Snapshot, collection state.Collection) []*state.Object {
	return snapshot.ListObjects(collection.SelectPartition(s.partition))
}

func (s *step) openTables(sections []section) ([]*sortedtable.Reader, error) {
	tables := make([]*sortedtable.Reader, len(sections))
	return tables, platform.RunParallel(s.environment.Scheduler, len(sections), openConcurrency, func(index int) (err error) {
		tables[index], err = s.objects.OpenTableForScan(sections[index].object, sections[index].Section)
		return err
	})
}

// commitCursor calls addEffects, which may update next, and then replaces the cursor at next.Revision with next.
func (s *step) commitCursor(snapshot *state.Snapshot, next *state.JoinCursor, addEffects func(*task.Attempt) error) error {
	if err := s.rules.Load(snapshot.Schedule.Activations); err != nil {
		return err
	}
	defer s.objects.PinSnapshot(snapshot.Revision)()
	attempt := task.Begin(s.environment, s.objects, s.kind.FormatName(s.partition), next.Revision)
	defer attempt.Release()
	if err := addEffects(attempt); err != nil {
		return err
	}
	revision, err := attempt.Commit(next)
	s.committedRevision = max(s.committedRevision, revision)
	return err
}
