package faults

import (
	"compress/gzip"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	_ "google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/status"
)

// receiverFailurePeriod is the number of requests of which a receiver fails one before recording it, and one after.
const receiverFailurePeriod = 50

// openListener returns a listener that the nodes can reach.
func openListener(t *testing.T) net.Listener {
	host := "127.0.0.1"
	if *isInNamespace {
		host = routerHost
	}
	listener, err := net.Listen("tcp", host+":0")
	requireNoError(t, err)
	return listener
}

func startServer(t *testing.T, handler http.HandlerFunc) string {
	server := &httptest.Server{Listener: openListener(t), Config: &http.Server{Handler: handler}}
	server.Config.SetKeepAlivesEnabled(false) // checkResources would count a node's idle connections.
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

// receiver is the destination of one export.
type receiver struct {
	ptraceotlp.UnimplementedGRPCServer
	t            *testing.T
	recordBody   func(body []byte) error
	requestCount atomic.Int64
}

func (receiver *receiver) receiveBody(body []byte) (isAccepted bool) {
	phase := receiver.requestCount.Add(1) % receiverFailurePeriod
	if phase == 0 {
		return false
	}
	if err := receiver.recordBody(body); err != nil {
		receiver.t.Errorf("decode an export request: %v", err)
	}
	return phase != receiverFailurePeriod/2
}

func (receiver *receiver) Export(_ context.Context, request ptraceotlp.ExportRequest) (ptraceotlp.ExportResponse, error) {
	body, err := request.MarshalProto()
	if err == nil && !receiver.receiveBody(body) {
		err = status.Error(codes.Unavailable, "injected failure")
	}
	return ptraceotlp.NewExportResponse(), err
}

func startGRPCReceiver(t *testing.T, recordBody func(body []byte) error) string {
	server, listener := grpc.NewServer(), openListener(t)
	ptraceotlp.RegisterGRPCServer(server, &receiver{t: t, recordBody: recordBody})
	go func() { _ = server.Serve(listener) }() // The check forward_missing reports a failure.
	t.Cleanup(server.Stop)
	return "grpc://" + listener.Addr().String()
}

func startHTTPReceiver(t *testing.T, recordBody func(body []byte) error) string {
	destination := &receiver{t: t, recordBody: recordBody}
	return startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		// The read fails if the sender is killed.
		if body, err := readRequestBody(request); err != nil || !destination.receiveBody(body) {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	})
}

func readRequestBody(request *http.Request) ([]byte, error) {
	if request.Header.Get("Content-Encoding") != "gzip" {
		return io.ReadAll(request.Body)
	}
	reader, err := gzip.NewReader(request.Body)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}

// startReceivers returns the flags with which a worker exports to record.
func (record *interfaceRecord) startReceivers(t *testing.T) []string {
	if !*checksInterfaces {
		return nil
	}
	startSpanReceiver := startHTTPReceiver
	if record.forwardsOverGRPC {
		startSpanReceiver = startGRPCReceiver
	}
	flags := []string{
		"--forward-endpoint=" + startSpanReceiver(t, record.recordForwardedSpans),
		"--remote-write-url=" + startHTTPReceiver(t, record.recordWrittenSamples) + "/api/v1/write", "--remote-write-partial",
		"--external-label=spanfold_cluster=", "--remote-write-counters=false",
	}
	if record.usesBucket {
		flags = append(flags, record.bucket.startServing(t)...)
	}
	return flags
}

func (record *interfaceRecord) recordForwardedSpans(body []byte) error {
	spans, err := decodeSpans(new(ptrace.ProtoUnmarshaler), body)
	appendLocked(record, &record.forwardedSpans, spans...)
	return err
}

func (record *interfaceRecord) recordWrittenSamples(body []byte) error {
	var request prompb.WriteRequest
	decoded, err := snappy.Decode(nil, body)
	if err := errors.Join(err, request.Unmarshal(decoded)); err != nil {
		return err
	}
	var samples []sample
	for _, series := range request.Timeseries {
		metric, traceIDs := model.Metric{}, map[int64]string{}
		for _, label := range series.Labels {
			metric[model.LabelName(label.Name)] = model.LabelValue(label.Value)
		}
		if *hasTraceRules && strings.HasPrefix(string(metric[model.MetricNameLabel]), "spanfold_large_rule_lag_seconds") {
			continue
		}
		if strings.HasPrefix(string(metric[model.MetricNameLabel]), "spanfold_") {
			delete(metric, "spanfold_cluster") // Its value is random.
		}
		for _, exemplar := range series.Exemplars {
			traceIDs[exemplar.Timestamp] = exemplar.Labels[0].Value
		}
		addSample := func(unixMillis int64, written sampleValue) {
			samples = append(samples, sample{sampleKey: sampleKey{metric.String(), unixMillis / 1000}, value: written, traceID: traceIDs[unixMillis]})
		}
		for _, written := range series.Samples {
			if value.IsStaleNaN(written.Value) {
				addSample(written.Timestamp, sampleValue{isStale: true})
			} else {
				addSample(written.Timestamp, sampleValue{number: written.Value})
			}
		}
		for _, written := range series.Histograms {
			histogram := written.ToFloatHistogram()
			converted := sampleValue{number: histogram.Count}
			for buckets := histogram.AllBucketIterator(); buckets.Next(); {
				converted.addBucket(buckets.At().Upper, buckets.At().Count)
			}
			addSample(written.Timestamp, converted)
		}
	}
	appendLocked(record, &record.writtenSamples, samples...)
	return nil
}
