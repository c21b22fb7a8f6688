package reduce

import (
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/pipeline/combine"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/pipeline/fold"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/tracepolicy"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/stream"
	"github.com/spanfold/spanfold/internal/storage/task"
	"github.com/spanfold/spanfold/internal/traceblock"
)

const (
	// Records are decoded into one batch until it has maxBatchSpanCount spans or maxBatchBytes. A larger batch shares
	// the work on each distinct value among more spans, and a smaller one stays in the CPU cache.
	maxBatchSpanCount = 48 << 10
	maxBatchBytes     = 32 << 20
	// Each partition gets its own copy of the values that kept spans share, such as resources. maxCopiedBytes bounds the
	// copies of a batch, and of a record.
	maxCopiedBytes = 192 << 20
)

// batchBuffers is the reusable memory of one worker.
type batchBuffers struct {
	recordReader digest.RecordReader
	streamReader digest.StreamReader
	recordWriter digest.RecordWriter
	spanReader   spanbatch.SpanReader
	// The kept spans are in blocks, or with isCombined in undividedChunks.
	blocks          *traceblock.Builder
	blockCount      int // The number of partitions of blocks.
	undividedChunks []byte
	keptEncoder     combine.KeptEncoder
	// spans is the current batch, whose records the first pass lists. dispositions has one element for each row.
	batchRecords []batchRecord
	spans        *digest.Spans
	dispositions []disposition
	payloadBytes int
	inputs       []fold.Input
	keptIndexes  []uint32
	// expandedBytes is the size of the first expandedRowCount rows if they shared no value.
	expandedBytes, expandedRowCount int
	keptRows                        []traceblock.KeptRow

	// scannedSpans describes the worker's chunk in the second pass.
	scannedSpans []scannedSpan
	// chainStarts holds the chains of the records that the worker has read in the flush's second pass.
	chainStarts []int64

	keepEvaluator *tracepolicy.Evaluator
}

// flush accumulates one output, or the part of it that one worker adds in one round.
type flush struct {
	*Reducer
	*batchBuffers
	workers platform.Workers
	memory  *streamMemory
	// layout is that of the verdicts, and so of the output.
	layout state.Layout
	// previous is the stream's record before the flush.
	previous  state.Stream
	overflows overflowIndexes
	// earlyMatches is nil unless the current batch is an earlyBatch.
	earlyMatches fold.EarlyMatches
	// The second pass takes the spans of the partitions [firstPartition, endPartition) from the current record.
	// Those are of partLayout, which for a partly reduced record is the layout of its first part.
	firstPartition, endPartition int
	partLayout                   state.Layout

	// deferred holds records of the spans that store must evaluate.
	deferred      []task.Item
	deferredBytes int
	// isCombined is true if the flush is for a combiner.
	isCombined bool
	// keptItems holds, by partition, the kept spans of the workers' rounds. With isCombined they are in undividedSpans.
	keptItems      [][]byte
	undividedSpans []byte
	rejections     state.Rejections
	foldedCounts   state.WindowCounts

	spanCounts state.Counts
	rawCounts  map[*rules.Rule]int64
}

// pass is one read of the records that start in positions. They end by readEnd.
type pass struct {
	positions stream.Range
	readEnd   int64
	// selectPart, unless nil, precedes readRecord. It reports whether that will complete the record.
	selectPart func(position int64, payloadBytes int) (isLastPart bool)
	// verdicts holds each partition's remaining verdicts.
	verdicts []decide.VerdictList
	// readRecord appends to the batch the spans that the pass needs. Either it or processSpans applies the verdicts.
	readRecord func(flush *flush, position int64, payload []byte, verdicts []decide.VerdictList) error
	// processSpans adds the batch to the output.
	processSpans func(flush *flush, verdicts []decide.VerdictList) error
	// runRound is readRecord and processSpans for the chunks of several workers: see runRounds.
	runRound roundRunner
}

func (current pass) isEvaluation() bool { return current.selectPart == nil }

// batchRecord is a stream record whose spans are the rows of the batch from firstRow on.
type batchRecord struct {
	position int64
	firstRow uint32
}

// disposition is what becomes of one row of the batch.
type disposition struct {
	partition uint16
	// reason is why the span is stored raw, or ReasonNone.
	reason traceblock.Reason
	// isCounted is false for a duplicate, and for a span that is out of window.
	isCounted bool
	// isBeforeCountedFrom is true in the second pass if the first has not counted the record's rejections.
	isBeforeCountedFrom bool
	detail              decide.VerdictDetail
}

func (reducer *Reducer) beginFlush(view *state.View, layout state.Layout, record *state.Stream, memory *streamMemory, workers platform.Workers) *flush {
	reducer.aggregator.BeginParallel(view, workers)
	if workers.Count == 1 {
		reducer.payloads = [2][]byte{}
	}
	reducer.buffers = slices.Clone(reducer.buffers[:min(len(reducer.buffers), workers.Count)])
	for _, buffers := range reducer.buffers {
		buffers.chainStarts = buffers.chainStarts[:0]
	}
	begun := &flush{
		Reducer: reducer, workers: workers, memory: memory, previous: *record, overflows: overflowIndexes{},
		endPartition: record.ReducedPartitionCount, keptItems: make([][]byte, layout.CountPartitions()),
		layout: layout, partLayout: layout.SelectPrefix(record.ReducedSplitCount),
	}
	begun.beginWorker(0)
	return begun
}

// beginWorker gives the flush the buffers of a worker, and empty counts. It empties all buffers but the batch.
func (flush *flush) beginWorker(index int) {
	if index == len(flush.buffers) {
		flush.buffers = append(flush.buffers, &batchBuffers{
			spans: digest.NewSpans(), streamReader: digest.StreamReader{ReadRecords: flush.store.NewReader().Read, Cache: flush.chains},
		})
	}
	flush.batchBuffers, flush.foldedCounts, flush.rawCounts = flush.buffers[index], state.WindowCounts{}, map[*rules.Rule]int64{}
	flush.undividedChunks = nil
	if flush.blocks == nil || flush.blocks.Size() > 0 || flush.blockCount != len(flush.keptItems) {
		flush.blockCount = len(flush.keptItems)
		flush.blocks = traceblock.NewBuilder(len(flush.keptItems))
	}
}

func (buffers *batchBuffers) resetBatch() {
	buffers.spans.Reset()
	buffers.expandedBytes, buffers.expandedRowCount = 0, 0
	buffers.batchRecords, buffers.dispositions, buffers.payloadBytes = buffers.batchRecords[:0], buffers.dispositions[:0], 0
}

func (buffers *batchBuffers) measureKeptBytes() int {
	return buffers.blocks.Size() + len(buffers.undividedChunks)
}

func (flush *flush) measureSize() int {
	byteCount := flush.aggregator.Size() + flush.measureKeptBytes() + len(flush.undividedSpans) + flush.deferredBytes
	for _, item := range flush.keptItems {
		byteCount += len(item)
	}
	return byteCount
}

// takeKeptSpans moves the kept spans of a worker to the flush. An item is a sequence of chunks.
func (flush *flush) takeKeptSpans(worker *batchBuffers) {
	flush.undividedSpans, worker.undividedChunks = append(flush.undividedSpans, worker.undividedChunks...), nil
	for partition, chunks := range worker.blocks.Finish() {
		if flush.keptItems[partition] != nil {
			chunks = append(flush.keptItems[partition], chunks...)
		}
		flush.keptItems[partition] = chunks
	}
}

// runPass returns the position up to which it has added the records to the output.
func (flush *flush) runPass(current pass) (int64, error) {
	start, err := flush.runRounds(current)
	if err != nil {
		return 0, err
	}
	unread := stream.Range{ID: current.positions.ID, Start: start, End: current.readEnd}
	for unread.Start < current.positions.End {
		records, err := flush.reader.Read(unread)
		if err != nil {
			return 0, err
		}
		for position, payload := range records.All() {
			isFull := position > current.positions.Start && flush.measureSize() >= maxFlushBytes
			if position >= current.positions.End || isFull {
				return position, flush.processBatch(current)
			}
			isLastPart := current.selectPart == nil || current.selectPart(position, digest.EstimateStandaloneBytes(payload))
			if err := flush.addRecord(current, position, payload); err != nil {
				return 0, fmt.Errorf("record at position %d: %w", position, err)
			}
			if !isLastPart {
				return position, flush.processBatch(current)
			}
		}
		unread.Start = records.End()
	}
	return unread.Start, flush.processBatch(current)
}

func (flush *flush) decodeRecord(current pass, position int64, payload []byte) error {
	platform.YieldOnlyProcessor()
	flush.Progress.count.Add(1)
	flush.payloadBytes += len(payload)
	return current.readRecord(flush, position, payload, current.verdicts)
}

func (flush *flush) addRecord(current pass, position int64, payload []byte) error {
	if err := flush.decodeRecord(current, position, payload); err != nil {
		return err
	}
	if !flush.isBatchFull(current) {
		return nil
	}
	return flush.processBatch(current)
}

func (flush *flush) isBatchFull(current pass) bool {
	maxSpanCount := maxBatchSpanCount
	if current.isEvaluation() {
		maxSpanCount = min(maxSpanCount, flush.aggregator.EstimateMaxRowCount())
	}
	return len(flush.spans.Admissions) >= maxSpanCount || flush.spans.Batch.Size() >= maxBatchBytes || !current.isEvaluation() && !flush.areCopiesBounded()
}

// processBatch adds the decoded spans to the output, and empties the batch.
func (flush *flush) processBatch(current pass) error {
	defer flush.resetBatch()
	if len(flush.spans.Admissions) == 0 {
		return nil
	}
	return current.processSpans(flush, current.verdicts)
}

// applyVerdicts appends the disposition of each row, and removes its verdict from those of its partition.
// The rows are those of the record at position.
func (flush *flush) applyVerdicts(
	position int64, rows []spanbatch.Row, admissions []digest.Admission, byPartition []decide.VerdictList,
) error {
	var traceID otlp.TraceID
	var traceHash digest.TraceHash
	partition := 0
	for index, admission := range admissions {
		if row := &rows[index]; row.TraceID != traceID {
			traceID, traceHash = row.TraceID, digest.HashTrace(&row.TraceID)
			partition = traceHash.SelectPartition(flush.layout)
		}
		verdict, err := byPartition[partition].ReadVerdict(position, traceHash)
		if err != nil {
			return fmt.Errorf("partition %d: %w", partition, err)
		}
		result := disposition{partition: uint16(partition), reason: traceblock.Reason(verdict), isCounted: true}
		if result.reason != traceblock.ReasonNone { // addSpanScopedReasons must not find the detail of an earlier span.
			result.detail = byPartition[partition].Detail()
		}
		switch {
		case verdict == decide.VerdictDuplicate:
			result.reason, result.isCounted = traceblock.ReasonNone, false
		case admission.Flags&digest.FlagOutOfWindow != 0:
			result.reason, result.isCounted = traceblock.ReasonOutOfWindow, false
		}
		flush.dispositions = append(flush.dispositions, result)
	}
	return nil
}

// countRejection adds a row of the batch to the output's rejections if it is out of window.
func (flush *flush) countRejection(rowIndex int) {
	if flush.dispositions[rowIndex].reason == traceblock.ReasonOutOfWindow {
		batch, clusterTime := flush.spans.Batch, flush.environment.View.Get().ClusterTime
		envelope := batch.GetEnvelope(&batch.Rows[rowIndex])
		flush.rejections.AddSpan(flush.spans.Admissions[rowIndex].Window, envelope.FindServiceName(), clusterTime)
	}
}

func (flush *flush) finish() *task.OutputBuilder {
	defer flush.Progress.beginComputation()()
	scheduler, partitionCount := flush.environment.Scheduler, flush.layout.CountPartitions()
	output := flush.aggregator.Finish(flush.environment.Settings.CountMergePartitions())
	output.StoreItems, output.Rejections = make([][]task.Item, partitionCount), flush.rejections
	flush.takeKeptSpans(flush.batchBuffers)
	for partition, block := range flush.keptItems {
		if block != nil {
			output.StoreItems[partition] = []task.Item{{Data: block}}
		}
	}
	for _, item := range flush.deferred {
		partition := scheduler.GenerateRandom() % uint64(partitionCount) // Any partition can evaluate any span.
		output.StoreItems[partition] = append(output.StoreItems[partition], item)
	}
	output.Counts.Add(flush.foldedCounts, 0)
	for _, counts := range flush.foldedCounts {
		flush.spanCounts.Folded += counts.Folded
	}
	return output
}
