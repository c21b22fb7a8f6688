// Package combine commits the flushes of several collectors of one zone as one output.
//
// A collector, the member, submits each small flush to the worker that state.Snapshot.AssignCombiners names. That
// merges the residuals and kept spans of a group of flushes, writes one output, and commits one transaction, which
// compares and replaces the record of every member's stream.
//
// A combiner has no durable state, and no result depends on it. A flush is valid only at one revision of its stream's
// record, so of all transactions that contain it, at most one commits. A member may therefore commit its flush alone
// at any time, and does so if its combiner fails or is late.
package combine

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/base/steptime"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/storage/task"
)

// concurrency is the number of goroutines for kept spans, and for residuals.
const concurrency = 3

// Flush is one uncommitted result of reduce for one stream.
type Flush struct {
	// Stream has the new positions, and the Revision of the record from which the flush took its input.
	Stream *state.Stream
	// Output lacks the kept spans.
	Output *task.OutputBuilder
	// Kept holds the chunks of a KeptEncoder.
	Kept []byte
}

func (flush *Flush) getGuard() state.Guard {
	return state.Guard{Record: state.KindStream.FormatName(flush.Stream.ID), Revision: flush.Stream.Revision}
}

func (flush *Flush) appendEncoded(buffer []byte) []byte {
	buffer = codec.AppendBytes(codec.AppendVarints(buffer, int64(flush.Stream.Revision)), state.Encode(flush.Stream))
	return flush.Output.AppendEncoded(codec.AppendBytes(buffer, flush.Kept))
}

// measureTuples returns the bytes of the merge items that are tables of tuples, which have a negative Time.
func (flush *Flush) measureTuples() (byteCount int) {
	for _, item := range slices.Concat(flush.Output.MergeItems...) {
		if item.Time < 0 {
			byteCount += len(item.Data)
		}
	}
	return byteCount
}

// decodeFlush copies encoded.
func decodeFlush(encoded []byte) (flush *Flush, err error) {
	decoder := codec.NewDecoder(bytes.Clone(encoded))
	revision, record := meta.Revision(decoder.ReadVarint()), decoder.ReadBytes()
	flush = &Flush{Stream: &state.Stream{}, Kept: decoder.ReadBytes()}
	if err := errors.Join(decoder.Err(), json.Unmarshal(record, flush.Stream)); err != nil {
		return nil, fmt.Errorf("decode a flush: %w", err)
	}
	flush.Stream.Revision = revision
	flush.Output, err = task.DecodeOutput(decoder.ReadRemaining())
	return flush, err
}

// mergeFlushes does not modify flushes, which must have one layout.
func mergeFlushes(environment *state.Environment, flushes []*Flush) (*task.OutputBuilder, error) {
	scheduler, output := environment.Scheduler, task.NewOutputBuilder(environment.Settings.CountMergePartitions())
	output.StoreItems = make([][]task.Item, len(flushes[0].Output.StoreItems))
	output.IsCombined = len(flushes) >= task.MaxOutputObjects
	for _, flush := range flushes {
		if err := output.Append(flush.Output, environment.View.Get().ClusterTime); err != nil {
			return nil, err
		}
	}
	return output, platform.Workers{Scheduler: scheduler, Count: 2}.Run(2, func(index int) error {
		if index == 0 {
			return divideKeptSpans(scheduler, flushes, output.StoreItems)
		}
		return platform.Workers{Scheduler: scheduler, Count: concurrency}.Run(len(output.MergeItems), func(partition int) (err error) {
			output.MergeItems[partition], err = mergeRuns(output.MergeItems[partition])
			return err
		})
	})
}

// mergeRuns returns one run for each window end of items. An item with a negative Time is no run, and stays as it is.
func mergeRuns(items []task.Item) (merged []task.Item, _ error) {
	runsByEnd := map[int64][][]byte{}
	for _, item := range items {
		if item.Time < 0 {
			merged = append(merged, item)
		} else {
			runsByEnd[item.Time] = append(runsByEnd[item.Time], item.Data)
		}
	}
	for _, windowEnd := range slices.Sorted(maps.Keys(runsByEnd)) {
		data, err := mergeTables(runsByEnd[windowEnd])
		if err != nil {
			return nil, fmt.Errorf("merge the residuals of window end %d: %w", windowEnd, err)
		}
		merged = append(merged, task.Item{Time: windowEnd, Data: data})
	}
	return merged, nil
}

func mergeTables(runs [][]byte) ([]byte, error) {
	if len(runs) == 1 {
		return runs[0], nil
	}
	inputs := make([]sortedtable.Iterator, len(runs))
	for index, run := range runs {
		table, err := sortedtable.OpenBytes(run)
		if err != nil {
			return nil, err
		}
		inputs[index] = table.Scan(nil, nil)
	}
	return aggregate.WriteRun(aggregate.MergeRows(inputs))
}

// commitFlushes commits all of flushes, which must be of different streams, or none. The output and its objects are
// named by the guard of the first, so garbage collection deletes those only once the transaction cannot commit.
func commitFlushes(environment *state.Environment, objects *object.Client, step steptime.Step, flushes []*Flush) (meta.Revision, error) {
	output, err := mergeFlushes(environment, flushes)
	if err != nil {
		return 0, err
	}
	guard := flushes[0].getGuard()
	attempt := task.Begin(environment, objects, guard.Record, guard.Revision)
	attempt.Step = string(step)
	defer attempt.Release()
	first := *flushes[0].Stream
	attempt.DeleteReducedParts(&first)
	for _, flush := range flushes[1:] {
		guard, stream := flush.getGuard(), *flush.Stream
		attempt.Require(guard)
		if attempt.DeleteReducedParts(&stream); stream.IsConsumed() {
			attempt.Delete(guard.Record.Key())
		} else {
			attempt.Put(guard.Record.Key(), &stream)
		}
	}
	if err := attempt.AddOutput(output); err != nil {
		return 0, err
	}
	return attempt.CommitStream(&first)
}
