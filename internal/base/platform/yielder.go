package platform

import "time"

// Yielder makes a long computation call YieldOnlyProcessor about once per millisecond, without reading a clock.
// The zero value is usable.
type Yielder struct{ workNanos int }

// AddWork records work whose estimated duration is nanos.
func (yielder *Yielder) AddWork(nanos int) {
	yielder.workNanos += nanos
	if yielder.workNanos >= int(time.Millisecond) {
		yielder.workNanos = 0
		YieldOnlyProcessor()
	}
}
