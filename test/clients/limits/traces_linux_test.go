//go:build longtests

package limits

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/exporter"
	"github.com/spanfold/spanfold/internal/server/receiver"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// largeTrace consists of error spans of equal size, without a resource or a scope.
type largeTrace struct {
	id                   otlp.TraceID
	spanCount, spanBytes int
}

var (
	largestSmallTrace = largeTrace{otlp.TraceID{1}, 4096, 2048}
	batchJobTrace     = largeTrace{otlp.TraceID{2}, 100_000, 1000}
	largestTraces     = []largeTrace{{otlp.TraceID{3}, 1_000_000, 64}, {otlp.TraceID{4}, 256 << 20 / 2048, 2048}}
)

func (trace largeTrace) formatPath() string { return "/spanfold/v1/traces/" + trace.id.String() }

// sendTraceSpans sends the spans whose indexes are in [firstIndex, endIndex).
func (test *environment) sendTraceSpans(t *testing.T, trace largeTrace, firstIndex, endIndex int) {
	const requestBytes = 4 << 20
	var spans []byte
	name := bytes.Repeat([]byte("name\t"), trace.spanBytes)
	for index := firstIndex; index < endIndex; index++ {
		fields := slices.Concat(encodeField(1, trace.id[:]), encodeField(2, binary.BigEndian.AppendUint64(nil, uint64(index+1))),
			encodeTime(fieldStartTime, time.Now()), encodeTime(fieldEndTime, time.Now()), errorStatus)
		nameBytes := trace.spanBytes - len(fields) - protowire.SizeTag(fieldName) - protowire.SizeVarint(uint64(trace.spanBytes))
		if spans = append(spans, encodeField(fieldChildren, fields, encodeField(fieldName, name[:nameBytes]))...); len(spans) >= requestBytes || index == endIndex-1 {
			otlptest.CheckNoError(t, exportWithRetries(t, test.grpc, encodeRequest(spans), exporter.Options{}))
			spans = spans[:0]
		}
	}
}

func (test *environment) sendLargeTraces(t *testing.T) {
	for _, trace := range append([]largeTrace{largestSmallTrace, batchJobTrace}, largestTraces...) {
		test.sendTraceSpans(t, trace, 0, trace.spanCount)
	}
}

func (test *environment) extendLargestTraces(t *testing.T) {
	for _, trace := range largestTraces {
		test.sendTraceSpans(t, trace, trace.spanCount, trace.spanCount+1)
	}
}

// checkSpanIDs expects JSON with expected spans, each once. It does not hold the text in memory.
func checkSpanIDs(t *testing.T, description string, text io.Reader, expected int) {
	t.Helper()
	reader, spanCount, ids := bufio.NewReaderSize(text, 1<<20), 0, map[string]bool{}
	for {
		member, err := reader.ReadSlice(',')
		if _, id, isID := bytes.Cut(member, []byte(`"spanId":`)); isID {
			spanCount, ids[string(id)] = spanCount+1, true
		}
		if err == io.EOF {
			break
		} else if err != nil {
			t.Fatalf("%s: %v", description, err)
		}
	}
	if spanCount != expected || len(ids) != expected {
		t.Errorf("%s: %d spans have %d distinct IDs, expected %d", description, spanCount, len(ids), expected)
	}
}

func (test *environment) checkSearchFinds(t *testing.T, trace largeTrace, expected string) {
	filter := url.QueryEscape(fmt.Sprintf(`{trace:id = "%s"}`, trace.id))
	actual, err := io.ReadAll(openResponse(t, test.cluster.Description.API+"/tempo/api/search?spss=1&q="+filter, ""))
	if err != nil || !bytes.Contains(actual, []byte(expected)) {
		t.Errorf("search returned %.2000s with error %v, expected %s", actual, err, expected)
	}
}

func (test *environment) checkLargestTraces(t *testing.T) {
	for _, trace := range append([]largeTrace{batchJobTrace}, largestTraces...) {
		waitUntil(t, "the trace was complete", func() bool {
			body := openResponse(t, test.cluster.Description.API+trace.formatPath(), "")
			defer body.Close()
			firstMember, _ := bufio.NewReader(body).ReadString(',')
			return firstMember == `{"status":"complete",`
		})
		for _, path := range []string{trace.formatPath(), "/tempo/api/v2/traces/" + trace.id.String()} {
			start := time.Now()
			checkSpanIDs(t, path, openResponse(t, test.cluster.Description.API+path, ""), trace.spanCount)
			t.Logf("%s: span_count=%d elapsed=%s", path, trace.spanCount, time.Since(start))
		}
		encoded, err := io.ReadAll(openResponse(t, test.cluster.Description.API+"/tempo/api/traces/"+trace.id.String(), "application/protobuf"))
		otlptest.CheckNoError(t, err)
		decoded, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(encoded)
		otlptest.CheckNoError(t, err)
		if actual := decoded.SpanCount(); actual != trace.spanCount {
			t.Errorf("protobuf response has %d spans, expected %d", actual, trace.spanCount)
		}
		test.checkSearchFinds(t, trace, fmt.Sprint(`"matched":`, trace.spanCount))
	}
}

func (test *environment) checkLookupConcurrency(t *testing.T) {
	var group sync.WaitGroup
	defer group.Wait()
	checkSlots := func(slotCount int, path, expectedMessage string) {
		test.occupySlots(t, slotCount, path, path)
		group.Go(func() {
			checkTimeout(t, expectedMessage, func() error { return test.getPath(t.Context(), "%s", path) })
		})
	}
	checkSlots(1, batchJobTrace.formatPath(), "limit of 1 lookup of a large trace")
	checkSlots(4, batchJobTrace.formatPath()+"/spans", "limit of 4 requests")
	// A lookup gets a slot, because all stalled readers but 4 lose theirs after 5 s.
	bodies := test.occupySlots(t, 16, "/tempo/api/v2/traces/"+largestSmallTrace.id.String(), largestSmallTrace.formatPath())
	otlptest.CheckNoError(t, test.getPath(t.Context(), "%s", largestSmallTrace.formatPath()))
	time.Sleep(3 * timeMargin)
	completeCount := 0
	for _, body := range bodies {
		if _, err := io.Copy(io.Discard, body); err == nil {
			completeCount++
		}
	}
	if completeCount != 4 {
		t.Errorf("%d responses to stalled readers ended normally, expected 4", completeCount)
	}
}

func (test *environment) checkOversizedTraces(t *testing.T, forwarded *destination) {
	expectedForwardedCount, executable := largestSmallTrace.spanCount+batchJobTrace.spanCount, clustertest.BuildBinary(t)
	for _, trace := range largestTraces {
		waitUntil(t, "the last span was stored", func() bool {
			return sendRequest(t.Context(), http.MethodHead, test.cluster.Description.API+trace.formatPath(), "", "") != nil
		})
		var group sync.WaitGroup
		start := time.Now()
		for _, prefix := range []string{"/spanfold/v1", "/tempo/api", "/tempo/api/v2"} {
			group.Go(func() {
				checkRefusal(t, test.getPath(t.Context(), "%s/traces/%s", prefix, trace.id), "limit of 1000000 stored spans or 256 MiB")
			})
		}
		group.Wait()
		t.Logf("span_count=%d: three refusals took %s", trace.spanCount+1, time.Since(start))
		command := exec.CommandContext(t.Context(), executable, "trace", "--stream", "--api="+test.cluster.Description.API, trace.id.String())
		output, err := command.StdoutPipe()
		otlptest.CheckNoError(t, err)
		otlptest.CheckNoError(t, command.Start())
		checkSpanIDs(t, command.String(), output, trace.spanCount+1)
		otlptest.CheckNoError(t, command.Wait())
		test.checkSearchFinds(t, trace, "incomplete: too_large")
		expectedForwardedCount += trace.spanCount + 1
	}
	waitUntil(t, "all spans were forwarded, the last ones as too_large", func() bool {
		return forwarded.spanCount.Load() >= int64(expectedForwardedCount) && forwarded.tooLargeCount.Load() >= int64(len(largestTraces))
	})
}

// destination counts forwarded spans.
type destination struct {
	url                      string
	spanCount, tooLargeCount atomic.Int64
}

func startDestination(t *testing.T) *destination {
	started := &destination{}
	started.url = otlptest.StartServer(t, receiver.Options{}, func(request []byte) (otlp.Outcome, error) {
		started.spanCount.Add(int64(bytes.Count(request, []byte("spanfold.trace_status"))))
		started.tooLargeCount.Add(int64(bytes.Count(request, []byte("too_large"))))
		return otlp.Outcome{}, nil
	}).GRPCURL
	return started
}
