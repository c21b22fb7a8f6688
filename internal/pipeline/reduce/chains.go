package reduce

import (
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/storage/stream"
)

// maxCachedFlushCount flush intervals after its end, a chain is no longer worth its memory.
const maxCachedFlushCount = 3

func (reducer *Reducer) evictOldChains() {
	interval := reducer.environment.Settings.FlushInterval
	reducer.chains.EvictOlderThan(reducer.environment.Scheduler.Uptime() - maxCachedFlushCount*interval)
}

// evictEvaluatedChains follows the first pass. It frees the chains that precede the last one that the pass has read, and
// forgets their starts. Keeping them for the second pass would take three times the memory (journal/cache-misses.md).
func (flush *flush) evictEvaluatedChains(evaluatedPosition int64) {
	flush.chains.EvictBefore(flush.previous.ID, flush.findLastChainStart(evaluatedPosition))
	for _, buffers := range flush.buffers {
		buffers.chainStarts = buffers.chainStarts[:0]
	}
}

// findLastChainStart returns the start of the last chain before position that the current pass has read, or -1.
func (flush *flush) findLastChainStart(position int64) int64 {
	start := int64(-1)
	for _, buffers := range flush.buffers {
		for _, candidate := range buffers.chainStarts {
			if candidate < position { // A worker may have read records that the flush has then omitted.
				start = max(start, candidate)
			}
		}
	}
	return start
}

// noteChain precedes the read of a record.
func (buffers *batchBuffers) noteChain(position int64, payload []byte) {
	start, isChained := digest.FindChainStart(position, payload)
	if count := len(buffers.chainStarts); isChained && (count == 0 || buffers.chainStarts[count-1] != start) {
		buffers.chainStarts = append(buffers.chainStarts, start)
	}
}

// computeRetainedBytes returns state.Stream.RetainedBytes once the flush has released the records before
// reducedPosition. Only the last chain that begins before that position can continue after it.
func (flush *flush) computeRetainedBytes(reducedPosition int64) int64 {
	previous, start := &flush.previous, flush.findLastChainStart(reducedPosition)
	if previous.RetainedBytes > 0 {
		start = max(start, previous.FindRetainedPosition())
	}
	isFinished := previous.HasFinalPosition() && reducedPosition >= previous.FinalPosition
	if start < 0 || isFinished || reducedPosition-start > stream.MaxChainBytes {
		return 0
	}
	return reducedPosition - start
}
