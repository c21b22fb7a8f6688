package reduce

import (
	"cmp"
	"fmt"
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
	// maxChunkBytes bounds the records that a worker holds in memory.
	maxChunkBytes = 16 << 20
)

// chunk is the input of one worker in one round.
type chunk struct {
	worker  *flush
	records []chunkRecord
	// end is the position after records. A worker that stops early lowers it, and sets isTruncated.
	end         int64
	isTruncated bool
}

type chunkRecord struct {
	position int64
	payload  []byte
}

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
func (output *flush) runRounds(current pass) (int64, error) {
	position := current.positions.Start
	if output.workers.Count == 1 || !current.isEvaluation() && output.previous.ReducedPartitionCount > 0 {
		return position, nil
	}
	defer output.resetBatch()
	maxBytes := maxChunkBytes
	for position < current.positions.End && (position == current.positions.Start || output.measureSize() < maxFlushBytes) {
		chunks, err := output.readChunks(current, position, output.planChunkBytes(current, position, maxBytes))
		if len(chunks) == 0 || err != nil {
			return position, err
		}
		if chunks, err = current.runRound(current, chunks); err != nil {
			return 0, err
		}
		for _, added := range chunks {
			output.addCounts(added.worker)
		}
		last := chunks[len(chunks)-1]
		if position = last.end; last.isTruncated {
			maxBytes = int(last.end-last.records[0].position) * 3 / 4
		}
	}
	return position, nil
}

// planChunkBytes divides the records from position on into equal chunks, of which the first pass makes one batch each.
func (output *flush) planChunkBytes(current pass, position int64, maxBytes int) int {
	if current.isEvaluation() {
		spanCount := min(maxBatchSpanCount, output.aggregator.EstimateMaxRowCount()/output.workers.Count)
		maxBytes = min(maxBytes, spanCount*max(output.payloadBytesPerSpan, minPayloadBytesPerSpan))
	}
	remainingBytes := int(current.positions.End - position)
	roundCount := 1 + remainingBytes/(max(maxBytes, 1)*output.workers.Count)
	return 1 + remainingBytes/(roundCount*output.workers.Count)
}

// readChunks returns at most one nonempty chunk per worker. Each ends at the first record after a multiple of chunkBytes.
func (output *flush) readChunks(current pass, start int64, chunkBytes int) (chunks []chunk, _ error) {
	end := min(current.positions.End, start+int64(chunkBytes*output.workers.Count))
	maxPayloadBytes := maxCopiedBytes / len(output.keptItems)
	for unread := (stream.Range{ID: current.positions.ID, Start: start, End: current.readEnd}); unread.Start < end; {
		records, err := output.reader.Read(unread)
		if err != nil {
			return nil, err
		}
		for position, payload := range records.All() {
			if len(chunks) > 0 {
				chunks[len(chunks)-1].end = position
			}
			if position >= end || !current.isEvaluation() && len(payload) > maxPayloadBytes {
				return chunks, nil
			}
			if position-start >= int64(len(chunks)*chunkBytes) {
				chunks = append(chunks, chunk{worker: output.beginChunk(len(chunks))})
			}
			last := &chunks[len(chunks)-1]
			last.records = append(last.records, chunkRecord{position, last.worker.copyPayload(payload)})
			last.end = records.End()
		}
		unread.Start = records.End()
	}
	return chunks, nil
}

// beginChunk returns the flush of one worker. It shares overflows, which only one goroutine writes at a time.
func (output *flush) beginChunk(index int) *flush {
	worker := *output
	worker.firstPartition, worker.endPartition = 0, len(output.keptItems)
	worker.rejections, worker.spanCounts = state.Rejections{}, state.Counts{}
	worker.beginWorker(index)
	worker.payloads = worker.payloads[:0]
	return &worker
}

// copyPayload returns a copy that is valid until the worker's next chunk.
func (buffers *batchBuffers) copyPayload(payload []byte) []byte {
	if len(buffers.payloads)+len(payload) > cap(buffers.payloads) {
		buffers.payloads = make([]byte, 0, max(len(payload), min(2*cap(buffers.payloads), maxChunkBytes)))
	}
	buffers.payloads = append(buffers.payloads, payload...)
	return buffers.payloads[len(buffers.payloads)-len(payload):]
}

func (output *flush) addCounts(worker *flush) {
	output.rejections.Add(worker.rejections, output.environment.View.Get().ClusterTime)
	output.rejections.LastAddedAt = nil // Only the cluster's sum needs it.
	output.foldedCounts.Add(worker.foldedCounts, 0)
	output.spanCounts.Add(&worker.spanCounts)
	for rule, spanCount := range worker.rawCounts {
		output.rawCounts[rule] += spanCount
	}
}

// processRecords calls process for the first record, and for the others until isFull.
func (input *chunk) processRecords(process func(record chunkRecord) error, isFull func() bool) error {
	for index, record := range input.records {
		if index > 0 && isFull() {
			input.end, input.isTruncated = record.position, true
			break
		}
		if err := process(record); err != nil {
			return fmt.Errorf("record at position %d: %w", record.position, err)
		}
	}
	return nil
}

// selectContiguousChunks returns the chunks up to the first truncated one.
func selectContiguousChunks(chunks []chunk) []chunk {
	if index := slices.IndexFunc(chunks, func(input chunk) bool { return input.isTruncated }); index >= 0 {
		return chunks[:index+1]
	}
	return chunks
}

// evaluateChunks is the roundRunner of the first pass.
func (output *flush) evaluateChunks(current pass, chunks []chunk) ([]chunk, error) {
	// The size of a chunk is planned from an estimate, so the limit is higher than that of planChunkBytes.
	maxSpanCount := min(maxBatchSpanCount, output.aggregator.EstimateMaxRowCount()/len(chunks)) * 4 / 3
	err := output.workers.Run(len(chunks), func(index int) error {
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
	workers := make([]*flush, len(chunks))
	for index := range chunks {
		workers[index] = chunks[index].worker
	}
	return chunks, output.evaluateBatches(workers, current.verdicts)
}

// releaseChunks is the roundRunner of the second pass.
func (output *flush) releaseChunks(current pass, chunks []chunk) ([]chunk, error) {
	verdictsByChunk, err := output.divideVerdicts(chunks, current.verdicts)
	if err != nil {
		return nil, err
	}
	maxKeptBytes := max(maxFlushBytes-output.measureSize(), 0)/len(chunks) + 1
	err = output.workers.Run(len(chunks), func(index int) error {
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
		output.takeKeptSpans(added.worker.batchBuffers)
	}
	output.firstPartition, output.endPartition = 0, len(output.keptItems)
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
func (output *flush) divideVerdicts(chunks []chunk, verdicts []decide.VerdictList) ([][]decide.VerdictList, error) {
	err := output.workers.Run(len(chunks), func(index int) error { return chunks[index].scanSpans(len(verdicts)) })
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
				output.aggregator.HasRules(window)
			}
		}
	}
	return verdictsByChunk, nil
}

func (input *chunk) scanSpans(partitionCount int) error {
	spans, worker := input.worker.scannedSpans[:0], input.worker
	var traceID otlp.TraceID
	var span scannedSpan
	for index, record := range input.records {
		platform.YieldOnlyProcessor()
		span.recordIndex = int32(index)
		err := worker.recordReader.VisitDigests(record.payload, func(scanned *digest.Digest) {
			if scanned.TraceID != traceID {
				traceID, span.traceHash = scanned.TraceID, digest.HashTrace(&scanned.TraceID)
				span.partition = uint16(span.traceHash.SelectPartition(partitionCount))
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
