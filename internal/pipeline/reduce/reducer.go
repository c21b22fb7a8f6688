// Package reduce is step 4: it applies decide's verdicts to the released records of a stream, and
// commits their residuals and kept spans as one output.
package reduce

import (
	"fmt"
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/pipeline/fold"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/storage/stream"
	"github.com/spanfold/spanfold/internal/storage/task"
	"github.com/spanfold/spanfold/internal/traceblock"
)

const (
	// A flush ends early at maxInputBytes of records, or at maxFlushBytes of residuals and kept spans.
	maxInputBytes      = 256 << 20
	maxFlushBytes      = 192 << 20
	verdictConcurrency = 8
)

// Reducer reduces one stream at a time. A collector reduces its open streams, and workers the finalized ones.
type Reducer struct {
	// Rollout, which only collectors have, provides the keep rules to which kept spans are attributed.
	Rollout *ruleset.Rollout
	// RecordCount counts the records that were read, also by attempts that then failed.
	RecordCount atomic.Int64

	environment *state.Environment
	objects     *object.Client
	reader      *stream.Reader
	aggregator  *fold.Aggregator
	blocks      *traceblock.Builder
	statistics  statistics

	recordReader digest.RecordReader
	recordWriter digest.RecordWriter
	spanReader   spanbatch.SpanReader
	// spans is the current batch. dispositions has one element for each of its rows.
	spans        *digest.Spans
	dispositions []disposition
	inputs       []fold.Input
	keptRows     []traceblock.KeptRow

	keepProgram   *match.Program
	keepEvaluator *match.Evaluator
}

// NewReducer returns a reducer that keeps raw the spans whose rule sets are not in cache.
func NewReducer(environment *state.Environment, objects *object.Client, streams *stream.Store, cache *ruleset.Cache) *Reducer {
	return &Reducer{
		environment: environment, objects: objects, reader: streams.NewReader(),
		aggregator: fold.NewAggregator(cache), spans: digest.NewSpans(),
	}
}

// ReduceStream commits outputs until the stream is reduced up to releasedPosition, which releasingCut has released.
func (reducer *Reducer) ReduceStream(id state.StreamID, releasedPosition, releasingCut int64) error {
	records, err := state.ReadRecords[state.Stream](reducer.environment.Meta, state.KindStream.FormatName(id).Range())
	for err == nil && len(records) > 0 && records[0].ReducedPosition < releasedPosition {
		err = reducer.commitFlush(records[0], releasedPosition, releasingCut)
	}
	if err != nil {
		return fmt.Errorf("reduce stream %d: %w", id, err)
	}
	return nil
}

// commitFlush commits one output, and updates record to match.
func (reducer *Reducer) commitFlush(record *state.Stream, releasedPosition, releasingCut int64) error {
	current, endPosition, err := reducer.buildFlush(stream.Range{ID: record.ID, Start: record.ReducedPosition, End: releasedPosition}, releasingCut)
	if err != nil {
		return err
	}
	attempt := task.Begin(reducer.environment, reducer.objects, state.KindStream.FormatName(record.ID), record.Revision)
	attempt.Step = "reduce"
	defer attempt.Release()
	if err := attempt.AddOutput(current.finish()); err != nil {
		return err
	}
	for record.ReducedPosition = endPosition; len(record.Parts) > 0 && record.Parts[0].End <= endPosition; record.Parts = record.Parts[1:] {
		attempt.DeleteObject(record.Parts[0].Object)
	}
	if record.Revision, err = attempt.CommitStream(record); err == nil {
		reducer.countFlush(current)
	}
	return err
}

// buildFlush reduces a prefix of positions, and returns the prefix's end.
func (reducer *Reducer) buildFlush(positions stream.Range, releasingCut int64) (*flush, int64, error) {
	environment := reducer.environment
	view, partitionCount := environment.View.Get(), environment.Settings.PartitionCount
	decided := stream.Range{ID: positions.ID, Start: positions.Start, End: min(positions.End, positions.Start+maxInputBytes)}
	verdicts := make([][]byte, partitionCount)
	err := platform.RunParallel(environment.Scheduler, partitionCount, verdictConcurrency, func(partition int) (err error) {
		verdicts[partition], err = decide.FetchVerdicts(environment.Network, view, partition, decided, releasingCut)
		return err
	})
	if err != nil {
		return nil, 0, err
	}
	current := reducer.beginFlush(view, verdicts)
	for positions.Start < decided.End {
		records, err := reducer.reader.Read(positions)
		if err != nil {
			return nil, 0, err
		}
		for position, payload := range records.All() {
			if position >= decided.End || (position > decided.Start && current.measureSize() >= maxFlushBytes) {
				return current, position, current.processBatch()
			}
			if err := current.addRecord(payload); err != nil {
				return nil, 0, fmt.Errorf("record at position %d: %w", position, err)
			}
		}
		positions.Start = records.End()
	}
	return current, positions.Start, current.processBatch()
}
