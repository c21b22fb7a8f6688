package verify

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/testkit/reference"
	"github.com/spanfold/spanfold/internal/testkit/workload"
)

// replayBlocks computes what the sources imply. It replays the blocks that start in one window in
// parallel, and then condenses the group keys of the windows that no later block can reach.
func (run *largeChecker) replayBlocks(ctx context.Context) error {
	type blockTask struct {
		replayers  *sync.Pool
		blockIndex int
	}
	tasksByWindow := map[int64][]blockTask{}
	var skewSeconds int64
	for index := range run.sources {
		fleet := run.sources[index].Fleet
		if config := fleet.Config(); config.SkewedClockShare > 0 {
			skewSeconds = max(skewSeconds, int64(config.ClockSkew/time.Second)+1)
		}
		// A block's spans end before its first due time. Only a queue hop continues their traces in a later block.
		firstDueTime := time.Unix(run.large.Since-skewSeconds, 0)
		if config := fleet.Config(); config.QueueHopShare > 0 {
			firstDueTime = firstDueTime.Add(-2 * config.QueueHopDelay)
		}
		replayers := &sync.Pool{New: func() any { return run.newReplayer(&run.sources[index]) }}
		for blockIndex := range fleet.CountBlocks() {
			start := alignDown(fleet.ComputeBlockStart(blockIndex).Unix(), run.status.WindowSeconds)
			if until := run.large.Until; !fleet.ComputeFirstDueTime(blockIndex).Before(firstDueTime) && (until == 0 || start < until+skewSeconds) {
				tasksByWindow[start] = append(tasksByWindow[start], blockTask{replayers, blockIndex})
			}
		}
	}
	for _, start := range slices.Sorted(maps.Keys(tasksByWindow)) {
		tasks := tasksByWindow[start]
		err := run.runParallel(ctx, len(tasks), func(index int) error {
			replayer, _ := tasks[index].replayers.Get().(*blockReplayer)
			defer tasks[index].replayers.Put(replayer)
			return replayer.replayBlock(tasks[index].blockIndex)
		})
		if err != nil {
			return err
		}
		if err := run.condenseGroups(ctx, start-skewSeconds); err != nil {
			return err
		}
	}
	// The checks of a trace need the outcome of each span, and all of its windows.
	maps.DeleteFunc(run.traces, func(_ pcommon.TraceID, trace *traceRecord) bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(trace.spans)), func(span *spanRecord) bool {
			return span.dispositions != dispositionAcknowledged || !run.large.isChecked(span.window.start)
		})
	})
	return run.condenseGroups(ctx, unboundedRange.end)
}

// blockReplayer holds the buffers with which one goroutine replays blocks of one source.
type blockReplayer struct {
	run       *largeChecker
	source    *Source
	block     *workload.Block
	evaluator *reference.Evaluator
	encoded   []byte

	// The following fields describe the current block.
	windows []*windowTally
	copies  []spanCopy // The decoded spans that match a rule or are in the trace sample.
	// dispositions has one element per span of the current request that is decoded.
	dispositions []disposition
}

// windowTally is one block's contribution to one window.
type windowTally struct {
	start            int64
	spans            countRange
	outOfWindowCount uint64
	// hasGroups is true if the high-cardinality rule is active in the window.
	hasGroups    bool
	groupEntries groupEntries
}

func (run *largeChecker) newReplayer(source *Source) *blockReplayer {
	return &blockReplayer{run: run, source: source, block: source.Fleet.NewBlock(), evaluator: reference.NewEvaluator(listParsedRules(run.rules))}
}

func (replayer *blockReplayer) replayBlock(blockIndex int) error {
	replayer.block.Plan(blockIndex)
	replayer.windows, replayer.copies = nil, nil
	for _, request := range replayer.block.Requests {
		if request.IsDuplicate {
			continue
		}
		if replayer.countRequest(request.ID); len(replayer.dispositions) > 0 {
			if err := replayer.evaluateRequest(request); err != nil {
				return fmt.Errorf("evaluate request %+v: %w", request.ID, err)
			}
		}
	}
	replayer.run.addBlock(replayer.windows, replayer.copies)
	return nil
}

func (run *largeChecker) isDecoded(span workload.SpanView) bool {
	return run.isServiceDecoded[span.GetServiceIndex()] || run.sampledTraceKeys[span.GetTraceKey()]
}

// countRequest adds the spans of a whole request to windows, and sets dispositions.
func (replayer *blockReplayer) countRequest(id workload.RequestID) {
	replayer.dispositions = replayer.dispositions[:0]
	failures := replayer.source.findFailures(id)
	for index, span := range replayer.block.IterateSpans(id.RequestIndex) {
		second, spanDisposition := span.GetEndSecond(), dispositionAcknowledged
		if failure := failures[index%2]; failure != nil {
			spanDisposition = classifyCopy(failure, second)
		}
		if replayer.run.isDecoded(span) {
			replayer.dispositions = append(replayer.dispositions, spanDisposition)
		}
		window := replayer.getTally(second)
		if spanDisposition == dispositionOutOfWindow {
			window.outOfWindowCount++
			continue
		}
		window.spans.addElement(spanDisposition == dispositionInDoubt)
		if window.hasGroups {
			window.groupEntries.addSpan(span.ComputeGroupKey(), spanDisposition == dispositionInDoubt)
		}
	}
}

// findFailures returns the failures of the even and of the odd spans of a whole request; nil means acknowledged.
func (source *Source) findFailures(id workload.RequestID) (failures [2]*recordedAttempt) {
	for _, id.Part = range []workload.Part{workload.PartAll, workload.PartEven, workload.PartOdd} {
		attempt, isFailed := source.Failures[id]
		if !isFailed {
			continue
		}
		failure := &recordedAttempt{Attempt: attempt, admissible: parseAdmissibleRange(attempt.Message)}
		if failure.admissible == unboundedRange { // The reply does not say which spans it rejected.
			failure.Outcome = OutcomeInDoubt
		}
		for parity := range failures {
			if id.Part.ContainsSpan(parity) {
				failures[parity] = failure
			}
		}
	}
	return failures
}

func (replayer *blockReplayer) getTally(second int64) *windowTally {
	windowSeconds := replayer.run.status.WindowSeconds
	for _, window := range replayer.windows {
		if (timeRange{window.start, window.start + windowSeconds}).contains(second) {
			return window
		}
	}
	window, rule := &windowTally{start: alignDown(second, windowSeconds)}, replayer.run.highCardinalityRule
	window.hasGroups = rule != nil && rule.isActive(window.start)
	replayer.windows = append(replayer.windows, window)
	return window
}

// evaluateRequest runs the reference on the spans that countRequest selected.
func (replayer *blockReplayer) evaluateRequest(request workload.Request) error {
	run, source := replayer.run, replayer.source
	replayer.encoded = replayer.block.AppendSelectedSpans(replayer.encoded[:0], request.ID.RequestIndex,
		func(_ int, span workload.SpanView) bool { return run.isDecoded(span) })
	traces, err := decodeRequest(replayer.encoded)
	if err != nil {
		return err
	}
	latency := max(source.DefaultLatency, source.BlockLatencies[request.ID.BlockIndex])
	attempt := &recordedAttempt{Attempt: Attempt{SentAt: request.DueTime, RepliedAt: request.DueTime.Add(latency)}}
	var hasher contentHasher
	dispositions := replayer.dispositions
	for span := range reference.IterateSpans(traces) {
		id := span.TraceID()
		sent := spanCopy{
			Span: span, attempt: attempt, disposition: dispositions[0],
			matches: replayer.evaluator.Evaluate(span), isInSample: run.sampledTraceKeys[binary.BigEndian.Uint64(id[:])],
		}
		dispositions = dispositions[1:]
		if sent.isInSample {
			sent.identity = computeIdentity(span)
			if sent.contentHash, err = hasher.hashSpan(span); err != nil {
				return err
			}
		}
		if sent.isInSample || len(sent.matches) > 0 {
			replayer.copies = append(replayer.copies, sent)
		}
	}
	return nil
}

func (run *largeChecker) addBlock(tallies []*windowTally, copies []spanCopy) {
	run.mutex.Lock()
	defer run.mutex.Unlock()
	for _, tally := range tallies {
		window := run.getWindow(tally.start)
		window.acknowledgedCount += tally.spans.acknowledged
		window.untrackedCount += tally.spans.inDoubt
		window.outOfWindowCount += tally.outOfWindowCount
		window.mayHaveRejections = window.untrackedCount+window.outOfWindowCount > 0
		run.report.AcknowledgedSpanCount += tally.spans.acknowledged
		run.report.InDoubtSpanCount += tally.spans.inDoubt
		run.report.OutOfWindowSpanCount += tally.outOfWindowCount
		if tally.hasGroups {
			groups := run.getGroups(tally.start)
			groups.pending = append(groups.pending, &tally.groupEntries)
		}
	}
	for index := range copies {
		sent := &copies[index]
		switch sent.disposition {
		case dispositionAcknowledged:
			run.visitRows(sent, func(row *rowRecord, sample reference.Sample) { row.samples = append(row.samples, sample) })
		case dispositionInDoubt:
			run.visitRows(sent, func(row *rowRecord, sample reference.Sample) { row.inDoubtSamples = append(row.inDoubtSamples, sample) })
		case dispositionOutOfWindow:
		}
		if sent.isInSample {
			run.addCopyToTrace(sent, run.getWindow(getEndSecond(sent.Span)))
		}
	}
}
