package transport

import (
	"slices"
	"sync"
)

// Cancellation ends calls early. The zero value is ready for use, and nil is never canceled.
// Unlike a context.Context it starts no goroutine, so a simulation stays deterministic.
type Cancellation struct {
	mutex     sync.Mutex
	cause     error
	callbacks []*func(error)
}

// Cancel makes all present and future calls with this cancellation fail with cause. Only the first cause counts.
func (cancellation *Cancellation) Cancel(cause error) {
	cancellation.mutex.Lock()
	defer cancellation.mutex.Unlock()
	if cancellation.cause != nil {
		return
	}
	cancellation.cause = cause
	for _, callback := range cancellation.callbacks {
		(*callback)(cause)
	}
}

// GetCause returns the argument of Cancel, or nil.
func (cancellation *Cancellation) GetCause() error {
	if cancellation == nil {
		return nil
	}
	cancellation.mutex.Lock()
	defer cancellation.mutex.Unlock()
	return cancellation.cause
}

// AddCallback runs callback when the cancellation is canceled, or at once if it has been. callback must neither block
// nor use this cancellation. It does not run after remove has returned.
func (cancellation *Cancellation) AddCallback(callback func(cause error)) (remove func()) {
	if cancellation == nil {
		return func() {}
	}
	cancellation.mutex.Lock()
	defer cancellation.mutex.Unlock()
	if cancellation.cause != nil {
		callback(cancellation.cause)
	}
	cancellation.callbacks = append(cancellation.callbacks, &callback)
	return func() {
		cancellation.mutex.Lock()
		defer cancellation.mutex.Unlock()
		index := slices.Index(cancellation.callbacks, &callback)
		cancellation.callbacks = slices.Delete(cancellation.callbacks, index, index+1)
	}
}
