// Package reduce is step 4: it applies decide's verdicts to the records of a stream, in two passes.
//
//	Pass        Range                                Needs                       Output
//	evaluation  EvaluatedPosition to the flush cut   Committed duplicate bits    Residuals, or deferred spans for store
//	release     ReducedPosition to the released cut  The decided releasing cut   Kept spans, and the count of the others
//
// So results wait for no hold, and only the raw data does. One flush runs both passes, and commits one output together
// with both positions. Each record therefore goes through each pass exactly once, whichever node runs it.
//
// The passes share only the duplicate bits, which decide has committed. The first counts each unique span as evaluated,
// here or in store. The second counts it as folded, or store counts it as raw. The audit checks each sum by itself.
package reduce

import (
	"errors"
	"fmt"
	"time"

	"github.com/spanfold/spanfold/internal/base/steptime"
	"github.com/spanfold/spanfold/internal/pipeline/combine"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/pipeline/fold"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/storage/stream"
)

const (
	// A flush ends early at maxInputBytes of records, or at maxFlushBytes of residuals and kept spans.
	maxInputBytes = 256 << 20
	maxFlushBytes = 192 << 20
	// The verdicts of up to maxPreparedStreams are fetched at once, so that they share the calls of a relay.
	maxPreparedStreams = 8
	// A flush can end only between records, so the spans of a batch beyond maxResidualBytes are deferred to store.
	maxResidualBytes = 256 << 20
)

// Reducer reduces one stream at a time. A collector reduces its open streams, and workers the finalized ones.
type Reducer struct {
	// Rollout, which only collectors have, provides the keep rules to which kept spans are attributed.
	Rollout *ruleset.Rollout
	// Combiner commits the small flushes, once its CombinerID is set.
	Combiner *combine.Client
	Progress Progress

	environment *state.Environment
	objects     *object.Client
	store       *stream.Store
	reader      *stream.Reader
	chains      *digest.ChainCache
	aggregator  *fold.Aggregator
	statistics  statistics
	timer       state.RunTimer
	streams     map[state.StreamID]*streamMemory

	// buffers has one element for each worker of the previous flush.
	buffers             []*batchBuffers
	workerCount         int
	workerCountNeededAt time.Duration
	// payloads holds the records of two rounds.
	payloads [2][]byte
	// payloadBytesPerSpan is from the first pass's previous batch.
	payloadBytesPerSpan int
	// hasDuplicates is true if the latest first pass has found one.
	hasDuplicates bool
}

// NewReducer returns a reducer that keeps raw the spans whose rule sets are not in cache.
func NewReducer(
	environment *state.Environment, objects *object.Client, streams *stream.Store, chains *digest.ChainCache, cache *ruleset.Cache,
) *Reducer {
	aggregator := fold.NewAggregator(cache).EnableTuples(cache, environment.Settings.WindowSeconds())
	aggregator.MaxBytes = maxResidualBytes
	return &Reducer{
		environment: environment, objects: objects, reader: streams.NewReader(), Combiner: combine.NewClient(environment, objects),
		store: streams, chains: chains, aggregator: aggregator, timer: state.RunTimer{Environment: environment, Step: steptime.Reduce},
	}
}

// streamMemory is what a reducer remembers between the flushes of a stream. No result depends on it.
type streamMemory struct {
	// releasedPosition and release are the target of the second pass. It stays while isPending, because a partition
	// that lags by a flush interval never reaches the newest releasing cut.
	releasedPosition int64
	release          state.Release
	isPending        bool
	overflows        overflowMemory
	// committedAt is the uptime of the latest commit, or 0.
	committedAt time.Duration
	// fetch is nil unless a flush has ended before all partitions had answered.
	fetch *decide.VerdictFetch
	// isFetchAwaited is true once a flush has waited for fetch.
	isFetchAwaited bool
}

// FlushStreams commits outputs until each stream has reached the positions of its directive. release is the
// condition for their ReleasedPosition. The reducer forgets all other streams.
func (reducer *Reducer) FlushStreams(directives []state.StreamDirective, release state.Release) (failure error) {
	defer reducer.timer.StartRun()()
	reducer.evictOldChains()
	previous := reducer.streams
	reducer.streams = make(map[state.StreamID]*streamMemory, len(directives))
	// The last flushes of all streams join one group of the combiner, so their commits are awaited together.
	finishers := make([]func() error, len(directives))
	errs := make([]error, len(directives))
	for _, directive := range directives {
		memory := previous[directive.ID]
		if memory == nil {
			memory = &streamMemory{}
		}
		reducer.streams[directive.ID] = memory
		if !memory.isPending || release.IsUnconfirmed {
			memory.releasedPosition, memory.release = directive.ReleasedPosition, release
		}
	}
	records, preparedCount := make([]*state.Stream, len(directives)), 0
	for index, directive := range directives {
		for ; preparedCount < min(index+maxPreparedStreams, len(directives)); preparedCount++ {
			records[preparedCount], errs[preparedCount] = reducer.prepareStream(directives[preparedCount])
		}
		if records[index] != nil {
			finishers[index], errs[index] = reducer.flushStream(records[index], directive.FlushPosition)
		}
	}
	for index, err := range errs {
		if finishers[index] != nil {
			err = finishers[index]()
		}
		if err != nil {
			failure = errors.Join(failure, fmt.Errorf("reduce stream %d: %w", directives[index].ID, err))
		}
	}
	return failure
}

func (memory *streamMemory) hasInput(record *state.Stream, flushPosition int64) bool {
	return record.EvaluatedPosition < flushPosition || record.ReducedPosition < memory.releasedPosition
}

// prepareStream returns the record of a stream with input, or nil, and starts to fetch its first verdicts.
func (reducer *Reducer) prepareStream(directive state.StreamDirective) (*state.Stream, error) {
	memory := reducer.streams[directive.ID]
	memory.isPending = false
	if !directive.NeedsFlush() {
		return nil, nil
	}
	records, err := state.ReadRecords[state.Stream](reducer.environment.Meta, state.KindStream.FormatName(directive.ID).Range())
	if len(records) == 0 || !memory.hasInput(records[0], directive.FlushPosition) {
		return nil, err
	}
	reducer.startFetch(records[0], directive.FlushPosition, memory)
	return records[0], nil
}

// startFetch makes memory.fetch one for the next flush of record.
func (reducer *Reducer) startFetch(record *state.Stream, flushPosition int64, memory *streamMemory) {
	selectPrefix := func(start, end int64) stream.Range {
		return stream.Range{ID: record.ID, Start: start, End: min(end, start+maxInputBytes)}
	}
	request := decide.VerdictRequest{
		Evaluated: selectPrefix(record.EvaluatedPosition, max(flushPosition, memory.releasedPosition)),
		Released:  selectPrefix(record.ReducedPosition, memory.releasedPosition), Release: memory.release,
	}
	if memory.fetch == nil || !memory.fetch.CanServe(request) {
		memory.fetch, memory.isFetchAwaited = decide.NewVerdictFetch(reducer.environment, request), false
		memory.fetch.Start()
	}
}

// flushStream returns a function, which the caller must call, if a combiner has yet to commit the last flush.
func (reducer *Reducer) flushStream(record *state.Stream, flushPosition int64) (finishCommit func() error, _ error) {
	memory := reducer.streams[record.ID]
	for memory.hasInput(record, flushPosition) {
		memory.isPending = record.ReducedPosition < memory.releasedPosition
		current, err := reducer.buildFlush(record, flushPosition, memory)
		if err != nil {
			return nil, err
		}
		finishCommit := current.startCommit(record)
		if current.isCombined && !memory.hasInput(record, flushPosition) {
			return finishCommit, nil
		}
		if err := finishCommit(); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// limitRequest shortens the ranges to what every partition has answered. No record is released before its evaluation.
// A flush that could not advance the evaluation waits instead, so that a slow partition causes no further commit.
func limitRequest(request decide.VerdictRequest, responses []decide.Verdicts) (decide.VerdictRequest, error) {
	evaluated, released := &request.Evaluated, &request.Released
	required := released
	if evaluated.Start < evaluated.End {
		required = evaluated
	}
	for _, response := range responses {
		evaluated.End = min(evaluated.End, response.CommittedPosition)
		released.End = min(released.End, evaluated.End)
		if !response.IsReleased {
			released.End = released.Start
		}
	}
	if required.Start >= required.End {
		return request, decide.ErrUndecided
	}
	return request, nil
}

// buildFlush runs each pass over a prefix of its range, and advances the positions of record past those.
func (reducer *Reducer) buildFlush(record *state.Stream, flushPosition int64, memory *streamMemory) (*flush, error) {
	environment := reducer.environment
	// Unlike the end of a request's range, readEnd is the end of a record.
	readEnd := max(flushPosition, memory.releasedPosition)
	reducer.startFetch(record, flushPosition, memory)
	var early *earlyBatch
	if !memory.isFetchAwaited { // The retries during a stall repeat no work.
		early, memory.isFetchAwaited = reducer.prepareEarlyBatch(memory.fetch.Request.Evaluated, readEnd), true
	}
	endWait := environment.StartWait(steptime.Reduce, steptime.Fetching)
	layout := memory.fetch.Layout
	responses, err := memory.fetch.Wait()
	endWait()
	request := memory.fetch.Request
	if err == nil {
		request, err = limitRequest(request, responses)
		memory.fetch = nil
	}
	if err != nil {
		return nil, err
	}
	if record.CountedFrom == nil {
		record.CountedFrom = new(record.EvaluatedPosition)
	}
	current := reducer.beginFlush(environment.View.Get(), layout, record, memory, reducer.planWorkers(request, memory))
	recordBytes := max(request.Evaluated.End-request.Evaluated.Start, request.Released.End-request.Released.Start)
	current.isCombined = reducer.Combiner.ShouldCombine(record, recordBytes)
	evaluation := pass{
		positions: request.Evaluated, readEnd: readEnd,
		readRecord: (*flush).decodeSpans, processSpans: (*flush).evaluateSpans, runRound: current.evaluateChunks,
	}
	release := pass{
		positions: request.Released, readEnd: memory.releasedPosition, selectPart: current.selectPartitions,
		readRecord: (*flush).readKeptSpans, processSpans: (*flush).copyKeptSpans, runRound: current.releaseChunks,
	}
	for _, response := range responses {
		evaluation.verdicts = append(evaluation.verdicts, response.Evaluated)
		release.verdicts = append(release.verdicts, response.Released)
	}
	if reducer.hasDuplicates = false; !early.isUsable(request.Evaluated, current.workers.Count) {
		current.resetBatch()
	} else if err := current.evaluateEarlyBatch(early, &evaluation); err != nil {
		return nil, err
	}
	if record.EvaluatedPosition, err = current.runPass(evaluation); err != nil {
		return nil, err
	}
	reducer.chains.EvictEvaluated(record.ID, record.EvaluatedPosition)
	release.positions.End = min(release.positions.End, record.EvaluatedPosition)
	record.ReducedPosition, err = current.runPass(release)
	record.RetainedBytes = current.computeRetainedBytes(record.ReducedPosition)
	record.ReducedPartitionCount, record.ReducedSplitCount = current.endPartition%current.partLayout.CountPartitions(), current.partLayout.CountSplits()
	record.Overflows = current.computeOverflowRange(record.ReducedPosition)
	return current, err
}
