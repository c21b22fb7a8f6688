package limits

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/spanfold/spanfold/internal/otlp/exporter"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// Protobuf field numbers of OTLP.
const (
	fieldHeader, fieldChildren           = 1, 2 // Of ResourceSpans and ScopeSpans.
	fieldName, fieldKind, fieldAttribute = 5, 6, 9
	fieldStartTime, fieldEndTime         = 7, 8
	fieldUnknown                         = 100
)

const (
	maxRequestBytes = 64 << 20
	grpcExportPath  = "/opentelemetry.proto.collector.trace.v1.TraceService/Export"
)

var errorStatus = encodeField(15, protowire.AppendVarint(protowire.AppendTag(nil, 3, protowire.VarintType), 2))

func encodeTime(number protowire.Number, value time.Time) []byte {
	return protowire.AppendFixed64(protowire.AppendTag(nil, number, protowire.Fixed64Type), uint64(value.UnixNano()))
}

func encodeField(number protowire.Number, parts ...[]byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), slices.Concat(parts...))
}

// encodePadding returns an unknown field of exactly byteCount bytes.
func encodePadding(byteCount int) []byte {
	return encodeField(fieldUnknown, make([]byte, byteCount-protowire.SizeTag(fieldUnknown)-protowire.SizeVarint(uint64(byteCount))))
}

// encodeSpan returns a field of ScopeSpans with the only span of a new trace.
func encodeSpan(endTime time.Time, fields ...[]byte) []byte {
	id := binary.LittleEndian.AppendUint64(nil, rand.Uint64())
	return encodeField(fieldChildren, encodeField(1, id, id), encodeField(2, id), encodeTime(fieldEndTime, endTime), slices.Concat(fields...))
}

func encodeRequest(scopeFields ...[]byte) []byte {
	return encodeField(1, encodeField(fieldChildren, scopeFields...))
}

// exportWithRetries retries as an SDK does.
func exportWithRetries(t *testing.T, client *exporter.Client, request []byte, options exporter.Options) (err error) {
	t.Helper()
	waitUntil(t, "the export had a final result", func() bool {
		_, err = client.Export(t.Context(), request, options)
		return !exporter.IsRetryable(err)
	})
	return err
}

func (test *environment) postJSON(t *testing.T, body string) error {
	return sendRequest(t.Context(), http.MethodPost, test.collector.OTLPHTTP+"/v1/traces", "application/json", body)
}

func (test *environment) checkFailuresAreCounted(t *testing.T, reasons ...string) {
	metrics, err := io.ReadAll(openResponse(t, "http://"+test.collector.Monitor+"/metrics", ""))
	otlptest.CheckNoError(t, err)
	for _, reason := range reasons {
		if expected := regexp.MustCompile(`spanfold_failed_requests_total\{reason="` + reason + `"\} [1-9]`); !expected.Match(metrics) {
			t.Errorf("no metric matches %s", expected)
		}
	}
}

func (test *environment) checkRequestSize(t *testing.T) {
	const expected = "exceeds the limit of 67108864 bytes"
	requests := map[int][]byte{maxRequestBytes: encodePadding(maxRequestBytes), maxRequestBytes + 1: encodePadding(maxRequestBytes + 1)}
	for client, compressions := range map[*exporter.Client][]string{test.grpc: {"none", "gzip", "zstd"}, test.http: {"gzip", "snappy"}} {
		for _, compression := range compressions {
			checkBoundary(t, maxRequestBytes, expected, func(byteCount int) error {
				return exportWithRetries(t, client, requests[byteCount], exporter.Options{Compression: compression})
			})
		}
	}
	checkBoundary(t, maxRequestBytes, expected, func(byteCount int) error {
		const prefix, suffix = `{"resourceSpans":[{"schemaUrl":"\n`, `"}]}`
		return test.postJSON(t, prefix+strings.Repeat("a", byteCount-len(prefix+suffix))+suffix)
	})
}

func (test *environment) checkRequestContents(t *testing.T) {
	exportRequest := func(request []byte) error {
		return exportWithRetries(t, test.grpc, request, exporter.Options{Compression: "snappy"})
	}
	encodeNestedRequest := func(depth int) []byte {
		var value []byte
		for range depth - 1 {
			value = encodeField(5, encodeField(1, value)) // AnyValue.array_value.values
		}
		return encodeRequest(encodeSpan(time.Now(), encodeField(fieldAttribute, encodeField(2, value))))
	}
	postNestedJSON := func(depth int) error {
		value := strings.Repeat(`{"arrayValue":{"values":[`, depth-1) + "{}" + strings.Repeat("]}}", depth-1)
		return test.postJSON(t, `{"resourceSpans":[{"resource":{"attributes":[{"value":`+value+`}]}}]}`)
	}
	checkBoundary(t, 32, "nested more than 32", func(depth int) error { return exportRequest(encodeNestedRequest(depth)) })
	checkBoundary(t, 32, "nested more than 32", postNestedJSON)
	checkRefusal(t, postNestedJSON(1_000_000), "nested more than 32")

	exportEmptySpans := func(spanCount int) error {
		return exportRequest(encodeRequest(encodeSpan(time.Now()), bytes.Repeat(encodeField(fieldChildren), spanCount)))
	}
	checkBoundary(t, 10_000, "more than 10000 spans", exportEmptySpans)
	checkRefusal(t, exportEmptySpans(33_000_000), "more than 10000 spans")
	checkRefusal(t, test.postJSON(t, `{"resourceSpans":[{"scopeSpans":[{"spans":[`+strings.Repeat("{},", 10_000_000)+`{}]}]}]}`), "more than 10000 spans")

	exportEmptyAttributes := func(attributeCount int) error {
		return exportRequest(encodeRequest(encodeSpan(time.Now(), bytes.Repeat(encodeField(fieldAttribute), attributeCount))))
	}
	checkBoundary(t, 100_000, "the limit is 100000", exportEmptyAttributes)
	checkRefusal(t, exportEmptyAttributes(33_000_000), "the limit is 100000")

	// Error spans are stored, each with a copy of the resource because its scope differs.
	exportScopes := func(resourceBytes, scopeCount int) error {
		fields := encodeField(fieldHeader, encodePadding(resourceBytes))
		for index := range scopeCount {
			scope := encodeField(fieldHeader, encodeField(1, fmt.Append(nil, index)))
			fields = append(fields, encodeField(fieldChildren, scope, encodeSpan(time.Now(), errorStatus))...)
		}
		return exportRequest(encodeField(1, fields))
	}
	checkBoundary(t, 1<<20, "the limit of each is 1048576", func(byteCount int) error { return exportScopes(byteCount, 1) })
	checkBoundary(t, 128, "counted once per scope", func(scopeCount int) error { return exportScopes(1<<20, scopeCount) })
}

// checkBytesInFlight starts uploads of three times the budget in total that each stall before their last byte.
func (test *environment) checkBytesInFlight(t *testing.T) {
	const uploadBytes, uploadCount, budgetBytes = 16 << 20, 48, 256 << 20
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	client := http.Client{Transport: &http.Transport{Protocols: &protocols}}
	defer client.CloseIdleConnections()
	message := append(binary.BigEndian.AppendUint32([]byte{0}, uploadBytes), encodePadding(uploadBytes)...)
	for _, transport := range []struct {
		url, contentType string
		body             []byte
	}{
		{"http://" + test.collector.OTLPGRPC + grpcExportPath, "application/grpc", message},
		{test.collector.OTLPHTTP + "/v1/traces", "application/x-protobuf", message[5:]},
	} {
		ctx, cancel := context.WithCancel(t.Context())
		// startUpload returns once the upload has stalled or the collector has refused it.
		startUpload := func() (isRefused bool) {
			reader, writer := io.Pipe()
			context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
			request, err := http.NewRequestWithContext(ctx, http.MethodPost, transport.url, reader)
			otlptest.CheckNoError(t, err)
			request.Header.Set("Content-Type", transport.contentType)
			isOverloaded := make(chan bool, 1)
			go func() {
				defer close(isOverloaded)
				if response, err := client.Do(request); err == nil {
					defer response.Body.Close()
					isOverloaded <- response.StatusCode == http.StatusServiceUnavailable || response.Header.Get("Grpc-Status") == fmt.Sprint(int(codes.Unavailable))
				}
			}()
			_, err = writer.Write(transport.body[:len(transport.body)-1])
			return err != nil && <-isOverloaded
		}
		for index := range uploadCount {
			// A buffer that grows also holds its previous half, so the last upload of the budget does not fit.
			if actual, expected := startUpload(), index >= budgetBytes/uploadBytes-1; actual != expected {
				t.Errorf("%s: upload %d has is_refused=%t, expected %t", transport.contentType, index, actual, expected)
			}
		}
		otlptest.CheckNoError(t, exportWithRetries(t, test.grpc, encodeRequest(encodeSpan(time.Now())), exporter.Options{}))
		cancel()
		otlptest.CheckNoError(t, exportWithRetries(t, test.grpc, encodePadding(maxRequestBytes), exporter.Options{Compression: "snappy"}))
	}
}
