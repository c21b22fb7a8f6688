package promview

import (
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/spanfold/spanfold/internal/aggregate"
)

const (
	exponentialSchema = 3
	// infinityBucketIndex is the index of the bucket of +Inf in exponentialSchema.
	infinityBucketIndex = 1024<<exponentialSchema + 1
)

// SparseBuckets builds the spans and delta-encoded counts of a native histogram.
type SparseBuckets struct {
	Spans         []histogram.Span
	Deltas        []int64
	nextIndex     int
	previousCount int64
}

// AddBucket must be called in ascending order of index.
func (buckets *SparseBuckets) AddBucket(index int, count uint64) {
	if count == 0 {
		return
	}
	if len(buckets.Spans) == 0 || index != buckets.nextIndex {
		buckets.Spans = append(buckets.Spans, histogram.Span{Offset: int32(index - buckets.nextIndex)})
	}
	buckets.Spans[len(buckets.Spans)-1].Length++
	buckets.Deltas = append(buckets.Deltas, int64(count)-buckets.previousCount)
	buckets.nextIndex, buckets.previousCount = index+1, int64(count)
}

func (metric *Metric) newGaugeHistogram(schema int32, result *aggregate.Result, positive SparseBuckets) *histogram.Histogram {
	return &histogram.Histogram{
		CounterResetHint: histogram.GaugeType, Schema: schema, Count: result.Count, Sum: metric.convertNumber(result.Value),
		PositiveSpans: positive.Spans, PositiveBuckets: positive.Deltas,
	}
}

func (metric *Metric) buildExponentialHistogram(result *aggregate.Result) *histogram.Histogram {
	var positive, negative SparseBuckets
	var zeroCount uint64
	for index, bucket := range result.NativeBuckets {
		if bucket.Sign > 0 {
			positive.AddBucket(bucket.Index, result.Buckets[index])
		} else if bucket.Sign == 0 {
			zeroCount = result.Buckets[index]
		}
	}
	positive.AddBucket(infinityBucketIndex, result.Buckets[len(result.NativeBuckets)])
	for index, bucket := range slices.Backward(result.NativeBuckets) {
		if bucket.Sign < 0 {
			negative.AddBucket(bucket.Index, result.Buckets[index])
		}
	}
	converted := metric.newGaugeHistogram(exponentialSchema, result, positive)
	converted.ZeroCount, converted.NegativeSpans, converted.NegativeBuckets = zeroCount, negative.Spans, negative.Deltas
	return converted
}

func (metric *Metric) buildCustomHistogram(result *aggregate.Result) *histogram.Histogram {
	bounds, counts := metric.convertBuckets(result.Buckets)
	var buckets SparseBuckets
	for index, count := range counts {
		buckets.AddBucket(index, count)
	}
	converted := metric.newGaugeHistogram(histogram.CustomBucketsSchema, result, buckets)
	converted.CustomValues = bounds
	return converted
}

// convertBuckets returns the rule's explicit bounds as floats, and the count of each bucket and of the
// overflow bucket. It merges the buckets of integer bounds that round to the same float.
func (metric *Metric) convertBuckets(bucketCounts []uint64) (bounds []float64, counts []uint64) {
	bounds, counts = make([]float64, 0, len(bucketCounts)), make([]uint64, 0, len(bucketCounts))
	for index, number := range metric.Rule.Query.Bounds {
		if bound := metric.convertNumber(number); index == 0 || bound > bounds[len(bounds)-1] {
			bounds, counts = append(bounds, bound), append(counts, 0)
		}
		counts[len(counts)-1] += bucketCounts[index]
	}
	return bounds, append(counts, bucketCounts[len(bucketCounts)-1])
}
