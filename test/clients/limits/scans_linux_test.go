//go:build longtests

package limits

import (
	"fmt"
	"math/rand/v2"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/otlp/exporter"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

const scanTimeout, scanQueueTimeout = 25 * time.Second, 10 * time.Second

// sendScanInput stores 4 MiB of random span names, in which the pattern of runSlowSearch repeats no DFA state.
func (test *environment) sendScanInput(t *testing.T) {
	spans, random := make([][]byte, 4096), rand.New(rand.NewPCG(1, 0))
	for index := range spans {
		name := make([]byte, 1<<10)
		for offset := range name {
			name[offset] = "ab"[random.IntN(2)]
		}
		spans[index] = encodeSpan(time.Now(), errorStatus, encodeField(fieldName, name))
	}
	scope := encodeField(fieldHeader, encodeField(1, []byte("scans")))
	otlptest.CheckNoError(t, exportWithRetries(t, test.grpc, encodeRequest(append(spans, scope)...), exporter.Options{}))
}

// runSlowSearch takes CPU time in proportion to stateCount, and finds no trace.
func (test *environment) runSlowSearch(t *testing.T, stateCount int) (time.Duration, error) {
	start, filter := time.Now(), `{instrumentation:name = "scans" && name =~ "[ab]*a[ab]{24}`+strings.Repeat("[ab]*[ac]*", stateCount/2)+`d"}`
	err := test.getPath(t.Context(), "/tempo/api/search?q=%s", url.QueryEscape(filter))
	t.Logf("state_count=%d elapsed=%s error=%v", stateCount, time.Since(start), err)
	return time.Since(start), err
}

func (test *environment) checkScans(t *testing.T) {
	// The cost is adjusted to the machine until a search succeeds shortly before the limit.
	stateCount := 10
	waitUntil(t, "a search succeeded within the last 5 s of its time limit", func() bool {
		elapsed, err := test.runSlowSearch(t, stateCount)
		if err != nil {
			checkRefusal(t, err, "limit of 25s")
			stateCount = stateCount * 3 / 4
			return false
		}
		// A block that takes over 10 s is scanned again by its other holder, which has the remaining 15 s.
		stateCount = int(float64(stateCount) * max(12/elapsed.Seconds(), 1.2))
		return elapsed > scanTimeout-timeMargin
	})

	const slotCount = 8
	outcomes := make(chan string)
	for range slotCount + 1 {
		go func() {
			elapsed, err := test.runSlowSearch(t, 10*stateCount)
			outcomes <- fmt.Sprintf("%.10v after %s", err, elapsed.Truncate(timeMargin))
		}()
	}
	expected := fmt.Sprint("status 429 after ", scanQueueTimeout)
	for range slotCount + 1 {
		if actual := <-outcomes; actual != expected {
			t.Errorf("search ended with %s, expected %s", actual, expected)
		}
		expected = fmt.Sprint("status 422 after ", scanTimeout)
	}
}
