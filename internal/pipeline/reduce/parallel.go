package reduce

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/stream"
)

// A large flush runs each pass in rounds. A round gives each worker a chunk of consecutive records, and adds their
// results to the output in the order of the stream, so nothing depends on their timing. A worker that reaches a memory
// limit stops early. The round then discards the later chunks, and the next one repeats them.
// journal/parallel-reduce.md has the alternatives.

const (
	// The rough costs of a span in the first pass, besides its rules, and in the second.
	decodedSpanNanos, releasedSpanNanos = 500, 800
	// minPayloadBytesPerSpan stands in before the first batch.
	minPayloadBytesPerSpan = 32
	// maxChunkBytes bounds the records of one worker. Those of two rounds are in memory.
	maxChunkBytes = 6 << 20
)

// roundRunner processes chunks of the pass, and returns those that it has added to their workers' counts and to the
// output. There is at least one. It removes their verdicts from current.verdicts.
type roundRunner func(current pass, chunks []chunk) ([]chunk, error)

// planWorkers returns the workers of a flush. They follow the stream's rate, and not its backlog, so that a light
// collector needs no more memory after an outage.
func (reducer *Reducer) planWorkers(request decide.VerdictRequest, memory *streamMemory) platform.Workers {
	countSpans := func(positions stream.Range) int64 {
		return max(positions.End-positions.Start, 0) / int64(cmp.Or(reducer.payloadBytesPerSpan, 2*minPayloadBytesPerSpan))
	}
	nanos := countSpans(request.Evaluated)*int64(decodedSpanNanos+reducer.aggregator.EstimateRowNanos()) +
		countSpans(request.Released)*releasedSpanNanos
	scheduler, interval := reducer.environment.Scheduler, reducer.environment.Settings.FlushInterval
	now := scheduler.Uptime()
	if memory.committedAt > 0 {
		nanos /= max(int64((now-memory.committedAt)/interval), 1)
	}
	count := scheduler.CountWorkers(time.Duration(nanos))
	// A change discards the workers' memory, so a small flush between large ones keeps their workers.
	if count >= reducer.workerCount || now-reducer.workerCountNeededAt > 3*interval {
		reducer.workerCount, reducer.workerCountNeededAt = count, now
	}
	return platform.Workers{Scheduler: scheduler, Count: reducer.workerCount}
}

// runRounds returns the position up to which it has added the records to the output. It leaves the others to one
// worker: all records of a small flush, and those from the first that the second pass must divide by partition.
func (flush *flush) runRounds(current pass) (int64, error) {
	position := current.positions.Start
	if flush.workers.Count == 1 || !current.isEvaluation() && flush.previous.ReducedPartitionCount > 0 {
		return position, nil
	}
	defer flush.resetBatch()
	maxBytes := maxChunkBytes
	// Each round reads the records of the next, which would otherwise take a third of the time of 8 workers.
	next := flush.startRead(current, position, maxBytes)
	defer func() { next.finished.Wait(platform.NoTimeout) }()
	for position < current.positions.End && (position == current.positions.Start || flush.measureSize() < maxFlushBytes) {
		next.finished.Wait(platform.NoTimeout)
		if next.start != position {
			next = flush.startRead(current, position, maxBytes)
			continue
		}
		chunks, err := next.chunks, next.err
		if len(chunks) == 0 || err != nil {
			return position, err
		}
		next = flush.startRead(current, chunks[len(chunks)-1].end, maxBytes)
		for index := range chunks {
			chunks[index].worker = flush.beginChunk(index)
		}
		if chunks, err = current.runRound(current, chunks); err != nil {
			return 0, err
		}
		for _, added := range chunks {
			flush.addCounts(added.worker)
		}
		last := chunks[len(chunks)-1]
		if position = last.end; last.isTruncated {
			maxBytes = int(last.end-last.records[0].position) * 3 / 4
		}
	}
	return position, nil
}

// roundInput is the chunks from start on, which may be read once finished is set.
type roundInput struct {
	start    int64
	finished platform.Event
	chunks   []chunk
	err      error
}

// startRead reads the chunks of one round in the background. They are valid until the second call after this one.
func (flush *flush) startRead(current pass, start int64, maxBytes int) *roundInput {
	scheduler, chunkBytes := flush.environment.Scheduler, flush.planChunkBytes(current, start, maxBytes)
	input := &roundInput{start: start, finished: scheduler.NewEvent()}
	flush.payloads[0], flush.payloads[1] = flush.payloads[1][:0], flush.payloads[0]
	reader := chunkReader{
		reader: flush.reader, payloads: &flush.payloads[0], chunkBytes: chunkBytes, maxChunkCount: flush.workers.Count,
		maxPayloadBytes: math.MaxInt,
	}
	if !current.isEvaluation() {
		reader.maxPayloadBytes = maxCopiedBytes / len(flush.keptItems)
	}
	scheduler.Go(func() {
		defer input.finished.Set()
		input.chunks, input.err = reader.readChunks(stream.Range{ID: current.positions.ID, Start: start, End: current.positions.End}, current.readEnd)
	})
	return input
}

// planChunkBytes divides the records from position on into equal chunks, of which the first pass makes one batch each.
func (flush *flush) planChunkBytes(current pass, position int64, maxBytes int) int {
	if current.isEvaluation() {
		spanCount := min(maxBatchSpanCount, flush.aggregator.EstimateMaxRowCount()/flush.workers.Count)
		maxBytes = min(maxBytes, spanCount*max(flush.payloadBytesPerSpan, minPayloadBytesPerSpan))
	}
	remainingBytes := int(max(current.positions.End-position, 0))
	roundCount := 1 + remainingBytes/(max(maxBytes, 1)*flush.workers.Count)
	return 1 + remainingBytes/(roundCount*flush.workers.Count)
}

// beginChunk returns the flush of one worker. It shares overflows, which only one goroutine writes at a time.
func (flush *flush) beginChunk(index int) *workerFlush {
	worker := *flush
	worker.firstPartition, worker.endPartition = 0, len(flush.keptItems)
	worker.rejections, worker.spanCounts = state.Rejections{}, state.Counts{}
	worker.beginWorker(index)
	worker.resetBatch()
	return &worker
}

func (flush *flush) addCounts(worker *workerFlush) {
	flush.rejections.Add(worker.rejections, flush.environment.View.Get().ClusterTime)
	flush.rejections.LastAddedAt = nil // Only the cluster's sum needs it.
	flush.foldedCounts.Add(worker.foldedCounts, 0)
	flush.spanCounts.Add(&worker.spanCounts)
	for rule, spanCount := range worker.rawCounts {
		flush.rawCounts[rule] += spanCount
	}
}

// evaluateChunks is the roundRunner of the first pass.
func (flush *flush) evaluateChunks(current pass, chunks []chunk) ([]chunk, error) {
	// The size of a chunk is planned from an estimate, so the limit is higher than that of planChunkBytes.
	maxSpanCount := min(maxBatchSpanCount, flush.aggregator.EstimateMaxRowCount()/len(chunks)) * 4 / 3
	err := flush.workers.Run(len(chunks), func(index int) error {
		worker := chunks[index].worker
		return chunks[index].processRecords(
			func(record chunkRecord) error { return worker.decodeRecord(current, record.position, record.payload) },
			func() bool {
				return len(worker.spans.Admissions) >= maxSpanCount || worker.spans.Batch.Size() >= maxBatchBytes
			})
	})
	if err != nil {
		return nil, err
	}
	chunks = selectContiguousChunks(chunks)
	workers := make([]*workerFlush, len(chunks))
	for index := range chunks {
		workers[index] = chunks[index].worker
	}
	return chunks, flush.evaluateBatches(workers, current.verdicts)
}

// releaseChunks is the roundRunner of the second pass.
func (flush *flush) releaseChunks(current pass, chunks []chunk) ([]chunk, error) {
	verdictsByChunk, err := flush.divideVerdicts(chunks, current.verdicts)
	if err != nil {
		return nil, err
	}
	maxKeptBytes := max(maxFlushBytes-flush.measureSize(), 0)/len(chunks) + 1
	err = flush.workers.Run(len(chunks), func(index int) error {
		worker, own := chunks[index].worker, current
		own.verdicts = verdictsByChunk[index]
		err := chunks[index].processRecords(
			func(record chunkRecord) error { return worker.addRecord(own, record.position, record.payload) },
			func() bool { return worker.measureKeptBytes() >= maxKeptBytes })
		if err != nil {
			return err
		}
		return worker.processBatch(own)
	})
	if err != nil {
		return nil, err
	}
	contiguous := selectContiguousChunks(chunks)
	for _, added := range contiguous {
		flush.takeKeptSpans(added.worker.batchBuffers)
	}
	flush.firstPartition, flush.endPartition = 0, len(flush.keptItems)
	copy(current.verdicts, verdictsByChunk[len(contiguous)-1])
	return contiguous, nil
}

// scannedSpan is what reading the verdict of a span needs.
type scannedSpan struct {
	traceHash   digest.TraceHash
	window      int64
	recordIndex int32
	partition   uint16
	isInWindow  bool
}

// divideVerdicts returns the verdicts from the start of each chunk on. They are positional, and the second pass needs
// them before it decodes a record's values, so the workers first read the identities alone. It also calls HasRules for
// each window, which makes the workers' calls safe.
func (flush *flush) divideVerdicts(chunks []chunk, verdicts []decide.VerdictList) ([][]decide.VerdictList, error) {
	err := flush.workers.Run(len(chunks), func(index int) error { return chunks[index].scanSpans(flush.layout) })
	if err != nil {
		return nil, err
	}
	verdictsByChunk, remaining, window := make([][]decide.VerdictList, len(chunks)), slices.Clone(verdicts), int64(state.NoWindow)
	for index, input := range chunks {
		verdictsByChunk[index] = slices.Clone(remaining)
		for _, span := range input.worker.scannedSpans {
			position := input.records[span.recordIndex].position
			verdict, err := remaining[span.partition].ReadVerdict(position, span.traceHash)
			if err != nil {
				return nil, fmt.Errorf("record at position %d: partition %d: %w", position, span.partition, err)
			}
			if span.window != window && span.isInWindow && verdict != decide.VerdictDuplicate {
				window = span.window
				flush.aggregator.HasRules(window)
			}
		}
	}
	return verdictsByChunk, nil
}

func (input *chunk) scanSpans(layout state.Layout) error {
	spans, worker := input.worker.scannedSpans[:0], input.worker
	var traceID otlp.TraceID
	var span scannedSpan
	for index, record := range input.records {
		platform.YieldOnlyProcessor()
		span.recordIndex = int32(index)
		err := worker.recordReader.VisitDigests(record.payload, func(scanned *digest.Digest) {
			if scanned.TraceID != traceID {
				traceID, span.traceHash = scanned.TraceID, digest.HashTrace(&scanned.TraceID)
				span.partition = uint16(span.traceHash.SelectPartition(layout))
			}
			span.window, span.isInWindow = scanned.Window, scanned.Flags&digest.FlagOutOfWindow == 0
			spans = append(spans, span)
		})
		if err != nil {
			return fmt.Errorf("record at position %d: %w", record.position, err)
		}
	}
	worker.scannedSpans = spans
	return nil
}
