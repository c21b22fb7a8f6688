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

// noteChain precedes the second pass's read of a record.
func (buffers *batchBuffers) noteChain(position int64, payload []byte) {
	start, isChained := digest.FindChainStart(position, payload)
	if count := len(buffers.chainStarts); isChained && (count == 0 || buffers.chainStarts[count-1] != start) {
		buffers.chainStarts = append(buffers.chainStarts, start)
	}
}

// computeRetainedBytes returns state.Stream.RetainedBytes once the flush has released the records before
// reducedPosition. Only the last chain that begins before that position can continue after it.
func (flush *flush) computeRetainedBytes(reducedPosition int64) int64 {
	previous, start := &flush.previous, int64(-1)
	if previous.RetainedBytes > 0 {
		start = previous.FindRetainedPosition()
	}
	for _, buffers := range flush.buffers {
		for _, candidate := range buffers.chainStarts {
			if candidate < reducedPosition { // A worker may have read records that the flush has then omitted.
				start = max(start, candidate)
			}
		}
	}
	isFinished := previous.HasFinalPosition() && reducedPosition >= previous.FinalPosition
	if start < 0 || isFinished || reducedPosition-start > stream.MaxChainBytes {
		return 0
	}
	return reducedPosition - start
}
