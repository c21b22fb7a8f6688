package promapi

import (
	"context"
	"fmt"
	"math/big"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql/parser"
	"golang.org/x/sync/semaphore"
)

// The limits of a request are estimates that ignore the node's size, the other requests, and the spare capacity of the
// slices that the engine recycles. So requests are also canceled before they exhaust the memory of the node's other roles.
const (
	memoryCheckInterval = 10 * time.Millisecond
	// maxLiveHeapPercent is below the runtime's soft limit of 90%, so a collection measures the live heap in time.
	maxLiveHeapPercent = 65
	// minHeapGrowthPercent lets requests run on a node whose other roles exceed maxLiveHeapPercent.
	minHeapGrowthPercent = 5
	// maxExemptPercent bounds the estimated memory of all running requests that are too small to be canceled.
	maxExemptPercent = 10
	// seriesCopyCount counts the input of an operation, its output and a stepQueue. The engine releases earlier copies.
	seriesCopyCount = 3
	// seriesOverheadBytes estimates the engine's memory for one copy of a series, without its samples.
	seriesOverheadBytes = 512
	// warningBytes estimates one annotation, with its copies in the results of the enclosing expressions.
	warningBytes = 512
	// summedBucketBytes is a bucket's count, and half of a span.
	summedBucketBytes = 12
	// The scan of a pushed-down sum holds these for each group, besides its key, and for each element of windowSums.
	summedGroupBytes, windowSumBytes = 128, 128
)

// memoryEstimate assumes that every series has the largest sample at every step, and that a histogram may have the
// buckets of all loaded ones, as their sum does.
type memoryEstimate struct {
	maxStepCount, totalStepCount float64 // Over the nodes of the AST.
	warningCount                 float64
	scanBytes                    int // See addScanBytes.
	maxSampleBytes               int
	buckets                      bucketSet
	exemptBytes                  *semaphore.Weighted // Shared by all requests.
	reservedBytes                int64               // Of exemptBytes.
	// isLarge is set once the request loses its exemption from the guard, whose goroutine reads it.
	isLarge atomic.Bool
}

// bucketSet is the union of the buckets of native histograms.
type bucketSet struct {
	positive, negative big.Int // One bit per zigzag-encoded index.
	count              int
}

func (set *bucketSet) addSpans(bits *big.Int, spans []histogram.Span) {
	var index int32
	for _, span := range spans {
		index += span.Offset
		for end := index + int32(span.Length); index < end; index++ {
			if bit := int(index<<1 ^ index>>31); bits.Bit(bit) == 0 {
				bits.SetBit(bits, bit, 1)
				set.count++
			}
		}
	}
}

func (estimate *memoryEstimate) addSample(loaded sample) {
	if estimate.isLarge.Load() {
		return
	}
	if source, buckets := loaded.histogram, &estimate.buckets; source != nil {
		buckets.addSpans(&buckets.positive, source.PositiveSpans)
		buckets.addSpans(&buckets.negative, source.NegativeSpans)
		otherBucketCount := buckets.count - len(source.PositiveBuckets) - len(source.NegativeBuckets)
		estimate.maxSampleBytes = max(estimate.maxSampleBytes, source.Size()+summedBucketBytes*otherBucketCount)
	}
}

// canWarnAtEachStep reports whether node has a parameter that varies, and whose invalid values its warnings quote.
func canWarnAtEachStep(node parser.Node) bool {
	isVaryingScalar := func(argument parser.Expr) bool {
		switch argument.(type) {
		case *parser.NumberLiteral, *parser.StepInvariantExpr:
			return false
		}
		return argument.Type() == parser.ValueTypeScalar
	}
	switch node := node.(type) {
	case *parser.AggregateExpr:
		return (node.Op == parser.QUANTILE || node.Op == parser.LIMIT_RATIO) && isVaryingScalar(node.Param)
	case *parser.Call:
		name := node.Func.Name
		return (strings.Contains(name, "quantile") || name == "integral") && slices.ContainsFunc(node.Args, isVaryingScalar)
	}
	return false
}

// checkExemption ends the exemption once the estimate exceeds minHeapGrowthPercent or the rest of exemptBytes, or if
// the statement creates or copies labels, which the estimate omits.
func (used *budget) checkExemption() {
	const reservationStepBytes = 64 << 10
	estimate := used.estimate
	if estimate.isLarge.Load() {
		return
	}
	seriesBytes := seriesOverheadBytes + estimate.maxStepCount*float64(max(estimate.maxSampleBytes, floatSampleBytes))
	totalBytes := float64(used.sampleBytes+estimate.scanBytes) + estimate.totalStepCount*floatSampleBytes + estimate.warningCount*warningBytes +
		seriesCopyCount*float64(max(used.created.seriesCount, 1))*seriesBytes
	isSmall := totalBytes <= float64(used.limits.MemoryBytes/100*minHeapGrowthPercent) &&
		used.created.perSeries == (sizeBound{}) && len(used.created.joins) == 0
	for isSmall && float64(estimate.reservedBytes) < totalBytes {
		if isSmall = estimate.exemptBytes.TryAcquire(reservationStepBytes); isSmall {
			estimate.reservedBytes += reservationStepBytes
		}
	}
	if !isSmall {
		estimate.endExemption()
	}
}

// addScanBytes adds memory of a scan that is in no series or sample, so only the guard limits it.
func (used *budget) addScanBytes(byteCount int) {
	used.estimate.scanBytes += byteCount
	used.checkExemption()
}

func (estimate *memoryEstimate) endExemption() {
	if !estimate.isLarge.Swap(true) {
		estimate.exemptBytes.Release(estimate.reservedBytes)
	}
}

// readHeapBytes returns the heap that the last garbage collection retained, and the sum of all allocations.
func readHeapBytes() (liveBytes, allocatedBytes int64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64())
}

// startMemoryGuard calls cancel once the live heap exceeds maxLiveHeapPercent of memoryBytes, and has grown by
// minHeapGrowthPercent of it since the start, unless isLarge is false. stop ends the guard, and returns an error if it called cancel.
func startMemoryGuard(
	memoryBytes int64, readHeap func() (liveBytes, allocatedBytes int64), isLarge *atomic.Bool, cancel context.CancelFunc,
) (stop func() error) {
	if memoryBytes <= 0 {
		return func() error { return nil }
	}
	minLiveBytes, initialAllocatedBytes := readHeap()
	stopped, result := make(chan struct{}), make(chan error, 1)
	go func() {
		defer close(result)
		for ticks := time.Tick(memoryCheckInterval); ; {
			select {
			case <-stopped:
				return
			case <-ticks:
			}
			liveBytes, allocatedBytes := readHeap()
			minLiveBytes = min(minLiveBytes, liveBytes)
			// A collection also reports the growth between the previous collection and the start of the request.
			growthBytes := min(liveBytes-minLiveBytes, allocatedBytes-initialAllocatedBytes)
			if isLarge.Load() && liveBytes > memoryBytes/100*maxLiveHeapPercent && growthBytes > memoryBytes/100*minHeapGrowthPercent {
				cancel()
				result <- wrapStorageError(fmt.Errorf("the node's live heap grew to %d MiB during the request, above the limit of %d%% of its "+
					"%d MiB of memory; retry, narrow the query, or lower --promql-max-concurrency", liveBytes>>20, maxLiveHeapPercent, memoryBytes>>20))
				return
			}
		}
	}()
	return sync.OnceValue(func() error {
		close(stopped)
		return <-result
	})
}
