// Package tracemetrics computes TraceQL metrics from weighted spans. Each block's scan fills a Tally, the tallies are
// merged, and the last one becomes time series.
//
// A span's weight is the inverse of the probability that its trace was stored and scanned, so sums of weights are
// unbiased. Traces are sampled independently, which gives each estimate a margin. journal/ad-hoc-metrics.md describes it.
package tracemetrics

// MaxStepCount is the most steps of a Grid.
const MaxStepCount = 11_000

// Grid divides the spans that end in [StartMillis, EndMillis) into steps. All its times are Unix milliseconds.
type Grid struct {
	StartMillis int64 `json:"start"`
	EndMillis   int64 `json:"end"`
	// The first step begins at OriginMillis, which is at most StartMillis.
	OriginMillis int64 `json:"origin"`
	StepMillis   int64 `json:"step"`
}

// NewGrid aligns the steps to multiples of stepMillis. If that is 0, or covers the range, the range is one step.
func NewGrid(startMillis, endMillis, stepMillis int64) Grid {
	if stepMillis == 0 || stepMillis >= endMillis-startMillis {
		return Grid{StartMillis: startMillis, EndMillis: endMillis, OriginMillis: startMillis, StepMillis: max(endMillis-startMillis, 1)}
	}
	return Grid{StartMillis: startMillis, EndMillis: endMillis, OriginMillis: startMillis - startMillis%stepMillis, StepMillis: stepMillis}
}

// Clip returns the part of the grid within a range, which may be empty. The steps keep their times.
func (grid Grid) Clip(startMillis, endMillis int64) Grid {
	grid.StartMillis = max(grid.StartMillis, startMillis)
	grid.EndMillis = max(min(grid.EndMillis, endMillis), grid.StartMillis)
	grid.OriginMillis += (grid.StartMillis - grid.OriginMillis) / grid.StepMillis * grid.StepMillis
	return grid
}

// CountSteps returns 0 for an empty grid.
func (grid Grid) CountSteps() int {
	if grid.EndMillis == grid.StartMillis {
		return 0
	}
	return int((grid.EndMillis-1-grid.OriginMillis)/grid.StepMillis) + 1
}

// FindStep requires a time in the grid.
func (grid Grid) FindStep(unixNanos uint64) int {
	return int((unixNanos/1e6 - uint64(grid.OriginMillis)) / uint64(grid.StepMillis))
}

// FindTimestamp returns the end of a step, before it is clipped.
func (grid Grid) FindTimestamp(step int) int64 {
	return grid.OriginMillis + int64(step+1)*grid.StepMillis
}

// FindStart returns the clipped start of a step.
func (grid Grid) FindStart(step int) int64 { return max(grid.FindTimestamp(step-1), grid.StartMillis) }

func (grid Grid) measureSeconds(step int) float64 {
	return float64(min(grid.FindTimestamp(step), grid.EndMillis)-grid.FindStart(step)) / 1e3
}
