package httpapi

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestSlowReadersBeyondTheLimitAreAborted(t *testing.T) {
	const excessCount = 3
	body, finished := make([]byte, 32<<20), make(chan struct{}, maxSlowReaderCount+excessCount)
	server := httptest.NewServer(limitSlowReaders(func(writer http.ResponseWriter, _ *http.Request) {
		defer func() { finished <- struct{}{} }()
		StreamBody(writer, func(output io.Writer) error {
			_, err := output.Write(body)
			return err
		})
	}, 500*time.Millisecond))
	t.Cleanup(server.Close)
	var bodies []io.Reader
	for range maxSlowReaderCount + excessCount {
		response, err := http.Get(server.URL)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		bodies = append(bodies, response.Body)
	}
	for range excessCount {
		select {
		case <-finished:
		case <-time.After(transferTimeout / 2):
			t.Fatalf("more than %d handlers are still writing to stalled readers", maxSlowReaderCount)
		}
	}
	completeCount := 0
	for _, reader := range bodies {
		if _, err := io.Copy(io.Discard, reader); err == nil {
			completeCount++
		}
	}
	if completeCount != maxSlowReaderCount {
		t.Errorf("%d responses ended normally, expected %d", completeCount, maxSlowReaderCount)
	}
}
