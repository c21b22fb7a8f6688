package promapi

import (
	_ "unsafe" // For go:linkname.

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/util/zeropool"
)

// If its pool is empty, the engine reserves up to 5,000 samples for a new result series, and counts only those that it
// fills. 100,000 series of one sample would take 8 GB. The engine has no option for that, so its pools get a constructor
// of empty slices, which then grow with the samples. TestSparseSeriesReserveNoSamples fails if the variables are renamed.

//go:linkname floatSamplePool github.com/prometheus/prometheus/promql.fPointPool
var floatSamplePool zeropool.Pool[[]promql.FPoint]

//go:linkname histogramSamplePool github.com/prometheus/prometheus/promql.hPointPool
var histogramSamplePool zeropool.Pool[[]promql.HPoint]

//nolint:gochecknoinits // The engine reads these variables without a lock.
func init() {
	floatSamplePool = zeropool.New(func() []promql.FPoint { return []promql.FPoint{} })
	histogramSamplePool = zeropool.New(func() []promql.HPoint { return []promql.HPoint{} })
}
