package httpapi

import (
	"net/http"
	"os"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// A reader is slow once the writes of its response have blocked for slowReaderDelay in total.
	slowReaderDelay = 5 * time.Second
	// maxSlowReaderCount applies to each of the three routes that share a node's 16 trace lookups.
	maxSlowReaderCount = 4
)

// LimitSlowReaders aborts the response to each slow reader of handler beyond maxSlowReaderCount,
// so slow readers cannot hold all the slots that handler holds while it writes.
func LimitSlowReaders(handler http.HandlerFunc) http.HandlerFunc {
	return limitSlowReaders(handler, slowReaderDelay)
}

func limitSlowReaders(handler http.HandlerFunc, delay time.Duration) http.HandlerFunc {
	slots := semaphore.NewWeighted(maxSlowReaderCount)
	return func(writer http.ResponseWriter, request *http.Request) {
		timed := &timedWriter{ResponseWriter: writer, slots: slots, remainingDelay: delay}
		defer func() {
			if timed.hasSlot {
				slots.Release(1)
			}
		}()
		handler(timed, request)
	}
}

// timedWriter needs one of slots once its writes have taken remainingDelay.
type timedWriter struct {
	http.ResponseWriter
	slots          *semaphore.Weighted
	remainingDelay time.Duration
	hasSlot        bool
}

// Unwrap serves http.ResponseController.
func (writer *timedWriter) Unwrap() http.ResponseWriter { return writer.ResponseWriter }

func (writer *timedWriter) Write(data []byte) (int, error) {
	if writer.hasSlot {
		return writer.ResponseWriter.Write(data)
	}
	startTime, isAcquired := time.Now(), make(chan bool, 1)
	timer := time.AfterFunc(writer.remainingDelay, func() {
		hasSlot := writer.slots.TryAcquire(1)
		if !hasSlot {
			_ = http.NewResponseController(writer).SetWriteDeadline(startTime) // If it fails, so does the write.
		}
		isAcquired <- hasSlot
	})
	byteCount, err := writer.ResponseWriter.Write(data)
	writer.remainingDelay -= time.Since(startTime)
	if !timer.Stop() {
		if writer.hasSlot = <-isAcquired; !writer.hasSlot {
			return byteCount, os.ErrDeadlineExceeded
		}
	}
	return byteCount, err
}
