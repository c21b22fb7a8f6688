package e2e

import (
	"bytes"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/testkit/clustertest"
)

// tryExport makes one attempt at the first collector, and returns its status code, or 0 without a response.
func (test *environment) tryExport(t *testing.T, request batch) int {
	response, err := test.makeHTTPClient().Post(test.collectors[0].HTTPURL+"/v1/traces",
		"application/x-protobuf", bytes.NewReader(request.encodeProto(t)))
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func TestRefusalsAndWrongClocksCloseNoWindowEarly(t *testing.T) {
	t.Parallel()
	const faultDuration = 35 * time.Second // The lateness plus four windows.
	options := makeSmallClusterOptions(t)
	options.Executable = clustertest.BuildBinary(t, "failpoints")
	test := startEnvironment(t, options)
	collector := test.cluster.FindNode("collector-0")
	command := slices.Clip(collector.Command)
	collector.Command = slices.Concat(command, []string{"--disk-headroom-bytes=1000000000000000"})
	requireNoError(t, test.cluster.RestartNode(collector.ID))
	waitUntil(t, "the collector was full", func() bool {
		status, err := test.client.GetStatus(t.Context())
		return err == nil && strings.Contains(strings.Join(status.Problems, "\n"), "disk is full")
	})
	refused := newBatch()
	refused.addSpan(makeTraceID("refused", 0), rootSpan, time.Now())
	clustertest.SetClockOffset(t, test.cluster, 24*time.Hour)
	finalStatusCode := make(chan int, 1)
	go func() {
		statusCode := 0
		for ; t.Context().Err() == nil && (statusCode == 0 || statusCode == http.StatusServiceUnavailable); time.Sleep(time.Second) {
			statusCode = test.tryExport(t, refused)
		}
		finalStatusCode <- statusCode
	}()
	spanCount := 1
	for end := time.Now().Add(faultDuration); time.Now().Before(end); time.Sleep(time.Second) {
		request := newBatch()
		request.addSpan(makeTraceID("admitted", spanCount), rootSpan, time.Now())
		test.sendBatch(t, 1, request)
		spanCount++
	}
	status := test.runAPICommand(t, "status")
	checkContains(t, "status", status, "clocks have jumped by 2")
	checkContains(t, "status", status, "sealing waits for their retries")

	clustertest.SetClockOffset(t, test.cluster, 0)
	collector.Command = command
	requireNoError(t, test.cluster.RestartNode(collector.ID))
	checkEqual(t, "final status of the refused request", <-finalStatusCode, http.StatusOK)
	report := test.checkPromises(t)
	checkEqual(t, "audited span count", report.FoldedSpanCount+report.RawSpanCount, uint64(spanCount))
}
