package reduce

import "sync/atomic"

// Progress tells an observer whether a reducer computes or waits. It is safe for concurrent use.
type Progress struct {
	count       atomic.Int64
	isComputing atomic.Bool
}

// Observe returns a number that has risen since the previous call if the reducer has read a record, or is computing.
// With many rules, a batch or the encoding of an output takes seconds.
func (progress *Progress) Observe() int64 {
	if progress.isComputing.Load() {
		return progress.count.Add(1)
	}
	return progress.count.Load()
}

func (progress *Progress) beginComputation() (end func()) {
	progress.isComputing.Store(true)
	return func() { progress.isComputing.Store(false) }
}
