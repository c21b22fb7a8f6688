//go:build longtests

package limits

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

const (
	// requestTimeout is the longest wait for a slot, and the default --promql-timeout.
	requestTimeout, transferTimeout = 30 * time.Second, time.Minute
	// timeMargin is the distance from a time limit of the cases below and above it.
	timeMargin = 5 * time.Second
)

// TestSlowLimits covers the limits that take long to reach, with every limit at its default.
func TestSlowLimits(t *testing.T) {
	destination := startDestination(t)
	test := startEnvironment(t, "--sample-ratio=0", "--forward-endpoint="+destination.url)
	firstWindow := test.sendGroups(t)
	test.sendScanInput(t)
	test.sendLargeTraces(t)
	test.runStep(t, "waits", func(t *testing.T) {
		var group sync.WaitGroup
		for name, check := range map[string]func(*testing.T){
			"uploads": test.checkUploadTime, "rule requests": test.checkRuleConcurrency, "PromQL": test.checkPromQLQueue,
			"results": func(t *testing.T) { test.checkStalledReaders(t, firstWindow+fullWindowCount) },
		} {
			group.Go(func() { t.Run(name, check) })
		}
		group.Wait()
	})
	test.runStep(t, "samples", func(t *testing.T) { test.checkSampleCount(t, 5_000_000) })
	test.runStep(t, "largest traces", test.checkLargestTraces)
	test.runStep(t, "lookup concurrency", test.checkLookupConcurrency)
	test.extendLargestTraces(t)
	test.runStep(t, "scans", test.checkScans)
	test.runStep(t, "oversized traces", func(t *testing.T) { test.checkOversizedTraces(t, destination) })
}

// checkTimeout expects attempt to fail with expectedMessage, and not before requestTimeout.
func checkTimeout(t *testing.T, expectedMessage string, attempt func() error) {
	t.Helper()
	start := time.Now()
	checkRefusal(t, attempt(), expectedMessage)
	if actual := time.Since(start); actual < requestTimeout || actual > 2*requestTimeout {
		t.Errorf("%q took %s, expected %s", expectedMessage, actual, requestTimeout)
	}
}

// upload is a POST request whose body the test writes.
type upload struct {
	*io.PipeWriter
	result chan error
}

// startUpload returns once the server has begun to read the body.
func startUpload(t *testing.T, address, contentType string, firstBytes []byte) upload {
	reader, writer := io.Pipe()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, address, reader)
	otlptest.CheckNoError(t, err)
	request.Header.Set("Content-Type", contentType)
	transport := &http.Transport{ExpectContinueTimeout: progressTimeout, DisableKeepAlives: true, Protocols: new(http.Protocols)}
	if contentType == "application/grpc" {
		transport.Protocols.SetUnencryptedHTTP2(true)
	} else {
		transport.Protocols.SetHTTP1(true)
		request.Header.Set("Expect", "100-continue")
	}
	started := upload{PipeWriter: writer, result: make(chan error, 1)}
	go func() { started.result <- completeRequest(transport, request) }()
	_, err = writer.Write(firstBytes)
	otlptest.CheckNoError(t, err)
	return started
}

func (started upload) finishBody(lastBytes []byte) error {
	_, err := started.Write(lastBytes)
	return cmp.Or(started.Close(), <-started.result, err)
}

func (test *environment) checkUploadTime(t *testing.T) {
	const requestBytes = 100
	message := append(binary.BigEndian.AppendUint32([]byte{0}, requestBytes), encodePadding(requestBytes)...)
	var group sync.WaitGroup
	checkTransport := func(address, contentType string, body []byte, expectedMessage string) {
		slow, stalled := startUpload(t, address, contentType, body[:10]), startUpload(t, address, contentType, body[:10])
		group.Go(func() {
			time.Sleep(transferTimeout - timeMargin)
			if err := slow.finishBody(body[10:]); err != nil {
				t.Errorf("%s: error is %v, expected none", contentType, err)
			}
			time.Sleep(2 * timeMargin)
			checkRefusal(t, stalled.finishBody(body[10:]), expectedMessage)
		})
	}
	checkTransport("http://"+test.collector.OTLPGRPC+grpcExportPath, "application/grpc", message, "gRPC status 14")
	checkTransport(test.collector.OTLPHTTP+"/v1/traces", "application/x-protobuf", message[5:], "status 503")
	group.Wait()
	test.checkFailuresAreCounted(t, "interrupted")
}

func (test *environment) checkRuleConcurrency(t *testing.T) {
	// Only a request that has a slot gets parseError.
	const body, parseError = `{"files":[{"name":"empty.yaml","content":""}]}`, "the file is empty"
	var group sync.WaitGroup
	for _, suffix := range []string{"", "/diff", "/preview"} {
		address := test.cluster.Description.API + "/spanfold/v1/rules" + suffix
		postRules := func() error { return sendRequest(t.Context(), http.MethodPost, address, "application/json", body) }
		var uploads [2]upload
		for index := range uploads {
			checkRefusal(t, postRules(), parseError)
			uploads[index] = startUpload(t, address, "application/json", []byte(" "))
		}
		group.Go(func() {
			checkTimeout(t, `503: {"error":"this node is running its limit of 2 requests`, postRules)
			for _, started := range uploads {
				checkRefusal(t, started.finishBody([]byte(body)), parseError)
			}
		})
	}
	group.Wait()
}

// occupySlots opens slotCount responses that exceed the socket buffers. Before the last, probePath must still succeed.
func (test *environment) occupySlots(t *testing.T, slotCount int, path, probePath string) (bodies []io.ReadCloser) {
	for index := range slotCount {
		if index == slotCount-1 {
			otlptest.CheckNoError(t, test.getPath(t.Context(), "%s", probePath))
		}
		bodies = append(bodies, openResponse(t, test.cluster.Description.API+path, ""))
	}
	return bodies
}

func closeBodies(t *testing.T, bodies []io.ReadCloser) {
	for _, body := range bodies {
		otlptest.CheckNoError(t, body.Close())
	}
}

func (test *environment) checkStalledReaders(t *testing.T, lastWindow int64) {
	waitUntil(t, "the windows had sealed", func() bool {
		status, err := test.native.GetStatus(t.Context())
		return err == nil && status.SealedBefore > lastWindow
	})
	const probePath = "/spanfold/v1/results?end=1"
	bodies := test.occupySlots(t, 16, "/spanfold/v1/results", probePath)
	belowLimit := time.After(transferTimeout - timeMargin)
	checkTimeout(t, "limit of 16 requests", func() error { return test.getPath(t.Context(), probePath) })
	<-belowLimit
	_, err := io.Copy(io.Discard, bodies[len(bodies)-1])
	otlptest.CheckNoError(t, err)
	time.Sleep(2 * timeMargin)
	_, err = io.Copy(io.Discard, bodies[0])
	checkRefusal(t, err, "unexpected EOF")
}

func (test *environment) checkPromQLQueue(t *testing.T) {
	const queryPath, queueLength = "/prometheus/api/v1/query?query=", 256
	largeLabelQuery := fmt.Sprintf(`label_replace(label_replace(vector(1), "a", %q, "a", ""), "a", %q, "a", ".*")`, strings.Repeat("a", 16<<10), strings.Repeat("$0", 1000))
	bodies := test.occupySlots(t, 8, queryPath+url.QueryEscape(largeLabelQuery), queryPath+"1")
	var group sync.WaitGroup
	var finishedCount, refusedCount atomic.Int64
	for range queueLength + 1 {
		group.Go(func() {
			defer finishedCount.Add(1)
			if err := test.getPath(t.Context(), queryPath+"1"); err != nil {
				refusedCount.Add(1)
				checkRefusal(t, err, "8 requests are running (--promql-max-concurrency) and 256 are queued")
			}
		})
	}
	time.Sleep(requestTimeout / 2)
	if actual := finishedCount.Load(); actual != 1 {
		t.Errorf("%d requests finished without a free slot, expected 1", actual)
	}
	time.Sleep(requestTimeout/2 - timeMargin) // The time in the queue counts against --promql-timeout.
	closeBodies(t, bodies)
	if group.Wait(); refusedCount.Load() != 1 {
		t.Errorf("%d requests were refused, expected 1", refusedCount.Load())
	}
	checkTimeout(t, "--promql-timeout", func() error { return test.getPath(t.Context(), queryPath+"%s", costlyQuery) })
}
