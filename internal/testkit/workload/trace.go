package workload

import (
	"math"
	"time"
)

const (
	medianRootDuration = 80 * time.Millisecond
	rootDurationSigma  = 1.3
	// errorPropagationShare is the probability that the parent of an error span is an error too.
	errorPropagationShare = 0.6
	// largeTraceIndex identifies the trace of Config.LargeTraceSpans among the traces of block 0.
	largeTraceIndex = -1
)

// localCategories is the distribution of spans that run in the process of their parent.
var localCategories = []category{
	categoryRPCClient, categoryRPCClient, categoryRPCClient, categoryRPCClient, categoryRPCClient, categoryRPCClient,
	categoryDatabase, categoryDatabase, categoryDatabase, categoryDatabase, categoryDatabase, categoryDatabase, categoryDatabase,
	categoryInternal, categoryInternal, categoryInternal, categoryInternal, categoryInternal, categoryInternal,
	categoryProducer,
}

// traceMember is a planned span of the current trace. parentIndex indexes Block.traceMembers, or is -1.
type traceMember struct {
	span        *plannedSpan
	parentIndex int
}

// planTraces fills every batch with spans. The last trace is truncated to the remaining capacity.
func (block *Block) planTraces() {
	fleet, config := block.fleet, &block.fleet.config
	remainingCount := fleet.spansPerBlock

	// The large trace takes half of each block until it is complete.
	halfCount := (fleet.spansPerBlock + 1) / 2
	if spanCount := min(halfCount, config.LargeTraceSpans-block.index*halfCount); spanCount > 0 {
		block.planTrace(0, largeTraceIndex, spanCount, block.index == 0)
		remainingCount -= spanCount
	}
	for traceIndex := 0; remainingCount > 0; traceIndex++ {
		size := block.source.drawLogNormal(fleet.healthyMedianSpans, fleet.traceSizeSigma)
		isError := block.source.drawFraction() < config.ErrorTraceShare
		if isError {
			size *= config.ErrorTraceScale
		}
		spanCount := max(1, int(min(math.Round(size), float64(remainingCount))))
		block.planTrace(fleet.findRootBlock(block.index, traceIndex), traceIndex, spanCount, isError)
		remainingCount -= spanCount
	}
}

// findRootBlock returns the block that holds the root of a trace: blockIndex itself, or an earlier block
// if the spans continue that block's trace of the same index after a queue hop. Only indexes below half the
// expected trace count are continued, at twice the share, because the earlier block almost always has those.
func (fleet *Fleet) findRootBlock(blockIndex, traceIndex int) int {
	config := &fleet.config
	if float64(2*traceIndex) >= float64(fleet.spansPerBlock)/config.TraceMeanSpans {
		return blockIndex
	}
	hopBlockCount := max(1, int(config.QueueHopDelay/fleet.computeBlockOffset(1)))
	for ; blockIndex >= hopBlockCount; blockIndex -= hopBlockCount {
		source := deriveRandom(config.Seed, uint64(blockIndex), uint64(traceIndex))
		if source.drawFraction() >= 2*config.QueueHopShare {
			break
		}
	}
	return blockIndex
}

// planTrace plans a tree of spanCount spans. If rootBlockIndex is an earlier block, the tree starts with
// a consumer span under the root in that block.
func (block *Block) planTrace(rootBlockIndex, traceIndex, spanCount int, isError bool) {
	fleet, source := block.fleet, &block.source
	traceSource := deriveRandom(fleet.config.Seed, uint64(fleet.start.UnixNano()), uint64(rootBlockIndex), uint64(traceIndex))
	earliestEnd := fleet.start.UnixNano() + int64(fleet.computeBlockOffset(block.index))
	root := plannedSpan{
		traceID:      [2]uint64{traceSource.drawUint64(), traceSource.drawUint64()},
		spanID:       max(1, traceSource.drawUint64()),
		customer:     uint32(computeZipfRank(traceSource.drawFraction(), fleet.config.Customers, fleet.config.ZipfExponent)),
		endUnixNanos: earliestEnd + int64(source.drawIndex(int(fleet.exportPeriod))),
		batchIndex:   block.drawOpenBatch(),
	}
	root.startUnixNanos = root.endUnixNanos - int64(source.drawLogNormal(float64(medianRootDuration), rootDurationSigma))
	spanIDSource := deriveRandom(root.spanID, uint64(block.index))
	if rootBlockIndex != block.index {
		root.category, root.parentSpanID, root.spanID = categoryConsumer, root.spanID, max(1, spanIDSource.drawUint64())
	}
	block.traceMembers = block.traceMembers[:0]
	block.addSpan(root, -1)
	for len(block.traceMembers) < spanCount {
		block.planChild(max(1, spanIDSource.drawUint64()), earliestEnd)
	}

	for index := source.drawIndex(spanCount); isError && index >= 0; index = block.traceMembers[index].parentIndex {
		block.traceMembers[index].span.isError = true
		isError = source.drawFraction() < errorPropagationShare
	}
}

// planChild adds one span to the current trace. It lies within its parent and ends at or after earliestEnd.
func (block *Block) planChild(spanID uint64, earliestEnd int64) {
	source := &block.source
	parentIndex := block.drawParent()
	parent := block.traceMembers[parentIndex].span
	child := *parent
	child.spanID, child.parentSpanID = spanID, parent.spanID
	durationShare := 0.9
	switch parentBatch := &block.batches[parent.batchIndex]; {
	case parent.category == categoryProducer:
		child.category, child.batchIndex = categoryConsumer, block.drawOpenBatch()
	case parent.category == categoryRPCClient || parentBatch.nextIndex == parentBatch.endIndex:
		child.category, child.batchIndex = categoryServer, block.drawOpenBatch()
	default:
		child.category = drawElement(source, localCategories)
		durationShare = 0.05 + 0.85*source.drawFraction()
	}
	parentDuration := parent.endUnixNanos - parent.startUnixNanos
	duration := int64(float64(parentDuration) * durationShare)
	child.endUnixNanos -= int64(source.drawIndex(int(min(parentDuration-duration, parent.endUnixNanos-earliestEnd))))
	child.startUnixNanos = child.endUnixNanos - duration
	block.addSpan(child, parentIndex)
}

// drawParent returns the newest span if it is an outgoing call, which has exactly one remote child.
// Otherwise it returns a random server, consumer or internal span.
func (block *Block) drawParent() int {
	index := len(block.traceMembers) - 1
	if newest := block.traceMembers[index].span.category; newest == categoryRPCClient || newest == categoryProducer {
		return index
	}
	index = block.source.drawIndex(len(block.traceMembers))
	switch member := block.traceMembers[index]; member.span.category {
	case categoryRPCClient, categoryProducer, categoryDatabase:
		return member.parentIndex
	default:
		return index
	}
}

// drawOpenBatch returns a batch that is not full. One must exist.
func (block *Block) drawOpenBatch() uint32 {
	for {
		position := block.source.drawIndex(len(block.openBatches))
		batchIndex := block.openBatches[position]
		if candidate := &block.batches[batchIndex]; candidate.nextIndex < candidate.endIndex {
			return batchIndex
		}
		lastPosition := len(block.openBatches) - 1
		block.openBatches[position] = block.openBatches[lastPosition]
		block.openBatches = block.openBatches[:lastPosition]
	}
}

func (block *Block) addSpan(span plannedSpan, parentIndex int) {
	target := &block.batches[span.batchIndex]
	block.spans[target.nextIndex] = span
	block.traceMembers = append(block.traceMembers, traceMember{span: &block.spans[target.nextIndex], parentIndex: parentIndex})
	target.nextIndex++
}
