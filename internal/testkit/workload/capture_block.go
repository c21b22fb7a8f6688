package workload

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

// The blocks of a fleet with a capture read it in a cycle. Each pass has its own IDs and UUIDs, so a value that is
// rare in the capture stays rare in the traffic.

// planCapturedSpans fills the block with its part of the cycle, in order of service.
func (block *Block) planCapturedSpans() {
	captured := block.fleet.capture.spans
	for plannedCount := 0; plannedCount < len(block.spans); {
		position := block.index*len(block.spans) + plannedCount
		trace, spanCount := captured[position%len(captured):], 1
		for spanCount < min(len(trace), len(block.spans)-plannedCount) &&
			trace[spanCount].traceKey == trace[0].traceKey {
			spanCount++
		}
		block.planCapturedTrace(block.spans[plannedCount:], trace[:spanCount], uint64(position/len(captured)))
		plannedCount += spanCount
	}
	slices.SortFunc(block.spans, func(left, right plannedSpan) int {
		return cmp.Or(cmp.Compare(left.service, right.service),
			cmp.Compare(left.captured.traceKey, right.captured.traceKey))
	})
}

// planCapturedTrace moves trace into the block's export period, and the spans that would end before that period to
// its start. All shifts are whole milliseconds, which keeps the precision of the captured clocks.
func (block *Block) planCapturedTrace(planned []plannedSpan, trace []capturedSpan, pass uint64) {
	const millisecond = int64(time.Millisecond)
	fleet, config := block.fleet, &block.fleet.config
	passSeed := uint64(deriveRandom(config.Seed, uint64(fleet.start.UnixNano()), pass))
	deriveSpanID := func(key uint64) uint64 { return min(key, 1) * max(1, uint64(deriveRandom(passSeed, key))) }
	traceSource := deriveRandom(passSeed, trace[0].traceKey)
	traceID := [2]uint64{traceSource.drawUint64(), traceSource.drawUint64()}
	deploymentSource := deriveRandom(config.Seed, pass, trace[0].traceKey)
	deployment := computeZipfRank(deploymentSource.drawFraction(), countDeployments(config), config.ZipfExponent)

	firstEnd, lastEnd := trace[0].endUnixNanos, trace[0].endUnixNanos
	for index := range trace {
		firstEnd, lastEnd = min(firstEnd, trace[index].endUnixNanos), max(lastEnd, trace[index].endUnixNanos)
	}
	earliestEnd, period := fleet.ComputeBlockStart(block.index).UnixNano(), int64(fleet.exportPeriod)
	targetEnd := earliestEnd + period - millisecond -
		int64(block.source.drawIndex(int(max(0, period-lastEnd+firstEnd))))
	for index := range trace {
		span := &trace[index]
		shift := max((targetEnd-lastEnd)/millisecond, (earliestEnd-span.endUnixNanos)/millisecond+1) * millisecond
		planned[index] = plannedSpan{
			traceID: traceID, spanID: deriveSpanID(span.spanKey), parentSpanID: deriveSpanID(span.parentKey),
			startUnixNanos: span.startUnixNanos + shift, endUnixNanos: span.endUnixNanos + shift, isError: span.isError,
			captured: span, passSeed: passSeed, service: uint32(deployment*len(fleet.capture.services) + span.service),
		}
	}
}

// planCapturedBatches adds a batch for each service in block.spans[startIndex:endIndex], and returns the host that
// sends them. A request with several batches is that of an agent for several small services.
func (block *Block) planCapturedBatches(startIndex, endIndex int) (host int) {
	firstBatch := len(block.batches)
	for startIndex < endIndex {
		service, batchEnd := block.spans[startIndex].service, startIndex
		for batchEnd < endIndex && block.spans[batchEnd].service == service {
			batchEnd++
		}
		slices.SortFunc(block.spans[startIndex:batchEnd], func(left, right plannedSpan) int {
			return cmp.Or(left.captured.scope-right.captured.scope, cmp.Compare(left.endUnixNanos, right.endUnixNanos))
		})
		owner := block.fleet.hosts.drawServiceInstance(&block.source, int(service))
		block.batches = append(block.batches, batch{owner: owner, startIndex: startIndex, endIndex: batchEnd})
		startIndex = batchEnd
	}
	return block.batches[firstBatch].owner.host
}

// appendCapturedSpan is spanEncoder.appendSpan for a captured span.
func appendCapturedSpan(buffer []byte, span *plannedSpan, owner *instance) []byte {
	buffer = append(appendSpanHeader(buffer, span, owner, span.captured.head), span.captured.tail...)
	tail := buffer[len(buffer)-len(span.captured.tail):]
	for _, bounds := range span.captured.uuidRanges {
		uuid := tail[bounds[0]:bounds[1]]
		hash := xxh3.Hash128Seed(uuid, span.passSeed).Bytes()
		var digits [2 * len(hash)]byte
		hex.Encode(digits[:], hash[:])
		remaining := digits[:]
		for group := range bytes.SplitSeq(uuid, []byte("-")) {
			remaining = remaining[copy(group, remaining):]
		}
	}
	return buffer
}
