package upgrade

import (
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"

	"github.com/spanfold/spanfold/internal/localcluster"
)

// remoteWriteReceiver records the samples of the rule "spans". It responds with 503 to a sample after maxWindowEnd.
type remoteWriteReceiver struct {
	maxWindowEnd     int64
	mutex            sync.Mutex
	countByWindowEnd map[int64]float64
}

// startRemoteWriteReceiver also returns the node arguments that enable remote write to the receiver.
func startRemoteWriteReceiver(t *testing.T, maxWindowEnd int64) (*remoteWriteReceiver, []string) {
	receiver := &remoteWriteReceiver{maxWindowEnd: maxWindowEnd, countByWindowEnd: map[int64]float64{}}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := receiver.recordSamples(request.Body); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		}
	}))
	t.Cleanup(server.Close)
	return receiver, []string{"--remote-write-url=" + server.URL, "--remote-write-partial"}
}

func (receiver *remoteWriteReceiver) recordSamples(body io.Reader) error {
	compressed, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	encoded, err := snappy.Decode(nil, compressed)
	if err != nil {
		return err
	}
	var request prompb.WriteRequest
	if err := request.Unmarshal(encoded); err != nil {
		return err
	}
	receiver.mutex.Lock()
	defer receiver.mutex.Unlock()
	for _, series := range request.Timeseries {
		isSpanCount := slices.ContainsFunc(series.Labels, func(label prompb.Label) bool {
			return label.Name == model.MetricNameLabel && label.Value == "spans"
		})
		for _, sample := range series.Samples {
			windowEnd := sample.Timestamp / 1000
			if windowEnd > receiver.maxWindowEnd {
				return fmt.Errorf("window end %d exceeds maxWindowEnd %d", windowEnd, receiver.maxWindowEnd)
			}
			if isSpanCount && !value.IsStaleNaN(sample.Value) {
				receiver.countByWindowEnd[windowEnd] = sample.Value
			}
		}
	}
	return nil
}

func (receiver *remoteWriteReceiver) checkCounts(expected map[int64]float64) error {
	receiver.mutex.Lock()
	defer receiver.mutex.Unlock()
	if !maps.Equal(receiver.countByWindowEnd, expected) {
		return fmt.Errorf("the span counts by window end are %v, expected %v", receiver.countByWindowEnd, expected)
	}
	return nil
}

func countSpansByWindowEnd(spans []sentSpan) map[int64]float64 {
	counts := map[int64]float64{}
	for _, span := range spans {
		counts[span.getWindow()+windowSeconds]++
	}
	return counts
}

func TestRemoteWriteResumesAtCursor(t *testing.T) {
	runForReleases(t, listReleasesFrom("0.4.0"), checkRemoteWriteResumesAtCursor)
}

// The release has sent the first window. The second was sealed and unsent at the crash, and the third was open.
func checkRemoteWriteResumesAtCursor(t *testing.T, version release) {
	receiver, arguments := startRemoteWriteReceiver(t, math.MaxInt64)
	startCluster(t, localcluster.Options{DataDirectory: version.extractArchive(t, crashArchive), NodeArguments: arguments})
	expected := countSpansByWindowEnd(version.readSpans(t, spansFile))
	delete(expected, slices.Min(slices.Collect(maps.Keys(expected))))
	waitUntil(t, func() error { return receiver.checkCounts(expected) })
}
