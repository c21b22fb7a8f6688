package batchpoll

import (
	"errors"
	"io"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

func TestSaturatedServerReadsOneBatchAndResumes(t *testing.T) {
	const processorCount = 2
	const maxBatchBytes = processorCount * maxBatchBytesPerProcessor
	const sentBytes = 5 * maxBatchBytes
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(processorCount))
	poller := createPoller(t)
	server, client := connectPair(t, poller)
	var isDrained atomic.Bool
	go func() {
		_ = poller.Run(t.Context(), func() bool { return poller.throttle.batchBytes.Load() > 0 && !isDrained.Load() })
	}()
	go func() {
		_, _ = client.Write(make([]byte, sentBytes))
		_ = client.Close()
	}()
	_ = server.SetReadDeadline(time.Now().Add(time.Second))
	saturatedBytes, err := io.Copy(io.Discard, server)
	if saturatedBytes >= 2*maxBatchBytes || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %d bytes with error %v while saturated, expected one batch and the deadline", saturatedBytes, err)
	}
	_ = server.SetReadDeadline(time.Now().Add(time.Minute))
	isDrained.Store(true)
	if actual, err := io.Copy(io.Discard, server); actual != sentBytes-saturatedBytes || err != nil {
		t.Fatalf("read %d more bytes with error %v, expected %d", actual, err, sentBytes-saturatedBytes)
	}
}
