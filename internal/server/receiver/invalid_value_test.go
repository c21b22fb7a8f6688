package receiver_test

import (
	"bytes"
	"cmp"
	"compress/zlib"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/otlpgrpc"
	"github.com/spanfold/spanfold/internal/server/receiver"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

const jsonIDs = `"traceId":"0123456789abcdef0123456789abcdef","spanId":"0123456789abcdef"`

// postToValidator sends body to a sink that validates as a collector does. It returns the response, and as
// OTLP/JSON the request that the sink accepted.
func postToValidator(t *testing.T, contentType, body string) (outcome otlp.Outcome, acceptedJSON string) {
	t.Helper()
	accepted := make(chan []byte, 1)
	server := otlptest.StartServer(t, receiver.Options{}, func(request []byte) (outcome otlp.Outcome, err error) {
		err = new(otlp.Scanner).Validate(request, func(span *otlp.Span) error {
			if span.Defect != "" {
				outcome.RejectedSpanCount++
				outcome.Message = cmp.Or(outcome.Message, span.Defect)
			}
			return nil
		})
		if err == nil {
			accepted <- bytes.Clone(request)
		}
		return outcome, err
	})
	response, err := http.Post(server.HTTPURL+otlp.HTTPTracesPath, contentType, strings.NewReader(body))
	otlptest.CheckNoError(t, err)
	defer response.Body.Close()
	responseBody, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("response is %d %q with error %v, expected 200", response.StatusCode, responseBody, err)
	}
	request := <-accepted
	outcome, err = otlp.DecodeResponse(responseBody, contentType, otlp.CountSpans(request))
	otlptest.CheckNoError(t, err)
	text, err := otlp.ConvertProtoToJSON(request)
	otlptest.CheckNoError(t, err)
	return outcome, string(text)
}

// buildJSONRequest returns 4 spans. The first has spanMembers, 2 have scopeMembers, and 3 have resourceMembers.
func buildJSONRequest(resourceMembers, scopeMembers, spanMembers string) string {
	return fmt.Sprintf(`{"resourceSpans":[
		{"scopeSpans":[{"spans":[{%[1]s,%[4]s},{%[1]s}],"scope":{%[3]s}},{"spans":[{%[1]s}]}],"resource":{%[2]s}},
		{"scopeSpans":[{"spans":[{%[1]s}]}]}]}`, jsonIDs, resourceMembers, scopeMembers, cmp.Or(spanMembers, `"kind":1`))
}

func formatAttribute(valueMember string) string {
	return `"attributes":[{"key":"a","value":{` + valueMember + `}}]`
}

func checkRejection(t *testing.T, actual otlp.Outcome, expectedCount int64, expectedMessage string) {
	t.Helper()
	hasExpectedCounts := actual.RejectedSpanCount == expectedCount && actual.AcceptedSpanCount == 4-expectedCount
	if !hasExpectedCounts || !strings.Contains(actual.Message, expectedMessage) {
		t.Errorf("outcome is %+v, expected %d of 4 spans rejected with %q", actual, expectedCount, expectedMessage)
	}
}

func TestRepresentableJSONValueIsKept(t *testing.T) {
	expectedByMembers := map[string]string{
		`"name":404`:                              `"name":"404"`,
		`"name":"a\ud83d"`:                        "\"name\":\"a\uFFFD\"",
		`"endTimeUnixNano":1.7e18`:                `"endTimeUnixNano":"1700000000000000000"`,
		`"endTimeUnixNano":1700000000000000001.0`: `"endTimeUnixNano":"1700000000000000001"`,
		`"events":[null,{"name":"a"}]`:            `"events":[{"name":"a"}]`,
	}
	for member, expected := range map[string]string{
		`"intValue":1e+21`:                    `"doubleValue":1e+21`,
		`"intValue":-1.7976931348623157e+308`: `"doubleValue":-1.7976931348623157e+308`,
		`"intValue":1000000000000000000000`:   `"doubleValue":1e+21`,
		`"intValue":9223372036854776000`:      `"doubleValue":9`, // 2^63 as JavaScript writes it.
		`"intValue":"9223372036854775808"`:    `"doubleValue":9`,
		`"intValue":9223372036854775807`:      `"intValue":"9223372036854775807"`,
		`"intValue":18446744073709551615`:     `"stringValue":"18446744073709551615"`,
		`"intValue":1.00000000000000000001`:   `"stringValue":"1.00000000000000000001"`,
		`"intValue":1e18`:                     `"intValue":"1000000000000000000"`,
		`"doubleValue":NaN`:                   `"doubleValue":"NaN"`,
		`"intValue":1.5`:                      `"doubleValue":1.5`,
		`"intValue":"NaN"`:                    `"doubleValue":"NaN"`,
		`"doubleValue":1e999`:                 `"stringValue":"1e999"`,
		`"doubleValue":"-Infinity"`:           `"doubleValue":"-Infinity"`,
		`"doubleValue":null`:                  `"value":{}`, // NaN as JavaScript writes it.
		`"stringValue":true`:                  `"stringValue":"true"`,
		`"arrayValue":{"values":[null,{}]}`:   `"values":[{},{}]`,
	} {
		expectedByMembers[formatAttribute(member)] = expected
	}
	for members, expected := range expectedByMembers {
		t.Run(members, func(t *testing.T) {
			outcome, actual := postToValidator(t, otlp.ContentTypeJSON, buildJSONRequest(members, members, members))
			checkRejection(t, outcome, 0, "")
			if !strings.Contains(actual, expected) {
				t.Errorf("accepted request is %s, expected it to contain %s", actual, expected)
			}
		})
	}
}

func TestInvalidJSONValueRejectsOnlyItsSpans(t *testing.T) {
	nested := strings.Repeat(`"arrayValue":{"values":[{`, 1000) + strings.Repeat("}]}", 1000)
	for expected, members := range map[string]string{
		`resource_spans[0].scope_spans[0].spans[0].span_id: value is "7uGbfsPB="`: `"spanId":"7uGbfsPB="`,

		"parent_span_id: value is 12":      `"parentSpanId":12`,
		`links[0].trace_id: value is "a"`:  `"links":[{"traceId":"a"}]`,
		"status.message: value is {}":      `"status":{"message":{}}`,
		`status: value is "ok"`:            `"status":"ok"`,
		`kind: value is "server"`:          `"kind":"server"`,
		"flags: value is -1":               `"flags":-1`,
		"end_time_unix_nano: value is 1.5": `"endTimeUnixNano":1.5`,
		`time_unix_nano: value is "-1"`:    `"events":[{"timeUnixNano":"-1"}]`,
		"attributes: value is {}":          `"attributes":{}`,
		"attributes[0].value: value is 1":  `"attributes":[{"value":1}]`,
		`int_value: value is "0x10"`:       formatAttribute(`"intValue":"0x10"`),
		"double_value: value is []":        formatAttribute(`"doubleValue":[]`),
		"bool_value: value is 2":           formatAttribute(`"boolValue":2`),
		`bytes_value: value is "YWJj!"`:    formatAttribute(`"bytesValue":"YWJj!"`),
		"nested more than 32 levels":       formatAttribute(nested),
	} {
		t.Run(expected, func(t *testing.T) {
			requests := []string{buildJSONRequest("", "", members)}
			if strings.HasPrefix(members, `"attributes"`) {
				requests = append(requests, buildJSONRequest("", members, ""), buildJSONRequest(members, "", ""))
			}
			for index, request := range requests {
				outcome, _ := postToValidator(t, otlp.ContentTypeJSON, request)
				checkRejection(t, outcome, int64(index+1), expected)
			}
		})
	}
}

func encodeField(number protowire.Number, parts ...string) string {
	return string(protowire.AppendString(protowire.AppendTag(nil, number, protowire.BytesType), strings.Join(parts, "")))
}

// buildProtobufRequest is buildJSONRequest for protobuf. The first resource also has a service name.
func buildProtobufRequest(resourceFields, scopeFields, spanFields string) string {
	ids := encodeField(1, "0123456789abcdef") + encodeField(2, "01234567")
	service := encodeField(1, encodeField(1, "service.name"), encodeField(2, encodeField(1, "shop")))
	firstScope := encodeField(2, encodeField(2, ids, spanFields), encodeField(2, ids), encodeField(1, scopeFields))
	validScope := encodeField(2, encodeField(2, ids))
	return encodeField(1, firstScope, validScope, encodeField(1, resourceFields, service)) + encodeField(1, validScope)
}

func TestInvalidProtobufValueRejectsOnlyItsSpans(t *testing.T) {
	nested := ""
	for range otlp.MaxValueDepth {
		nested = encodeField(5, encodeField(1, nested))
	}
	nested = encodeField(2, nested)
	padding := encodeField(100, strings.Repeat("a", otlp.MaxHeaderBytes))
	for _, test := range []struct {
		resource, scope, span string
		expectedCount         int64
		expected              string
	}{
		{span: encodeField(5, "\xff\xed\xa0\xbd")},
		{span: encodeField(9, nested), expectedCount: 1, expected: "nested more than 32 levels"},
		{span: encodeField(6), expectedCount: 1, expected: "scope_spans[0].spans[0].kind: wire type is 2"},
		{span: "\x2a\x7f", expectedCount: 1, expected: "name: field 5 is truncated"},
		{span: strings.Repeat(encodeField(9), otlp.MaxSpanChildCount+1), expectedCount: 1, expected: "limit is 100000"},
		{scope: encodeField(3, nested), expectedCount: 2, expected: "scope.attributes[0]"},
		{scope: padding, expectedCount: 2, expected: "limit of each is 1048576"},
		{resource: encodeField(1, nested), expectedCount: 3, expected: "resource_spans[0].resource.attributes[0]"},
		{resource: padding, expectedCount: 3, expected: "limit of each is 1048576"},
	} {
		t.Run(test.expected, func(t *testing.T) {
			request := buildProtobufRequest(test.resource, test.scope, test.span)
			outcome, actual := postToValidator(t, otlp.ContentTypeProtobuf, request)
			checkRejection(t, outcome, test.expectedCount, test.expected)
			if !strings.Contains(actual, "shop") {
				t.Errorf("accepted request is %s, expected it to keep the service name", actual)
			}
		})
	}
}

func compressZlib(t *testing.T, data []byte) string {
	t.Helper()
	var compressed strings.Builder
	writer, err := zlib.NewWriterLevel(&compressed, zlib.BestSpeed)
	otlptest.CheckNoError(t, err)
	_, err = writer.Write(data)
	otlptest.CheckNoError(t, err)
	otlptest.CheckNoError(t, writer.Close())
	return compressed.String()
}

func TestDeflateOverBothTransports(t *testing.T) {
	expected := otlptest.EncodeTraces(t, otlptest.BuildTraces(3))
	server := otlptest.StartServer(t, receiver.Options{}, func(actual []byte) (otlp.Outcome, error) {
		if !bytes.Equal(actual, expected) {
			t.Errorf("the sink received %.100q, expected %.100q", actual, expected)
		}
		return otlp.Outcome{}, nil
	})
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	client := &http.Client{Transport: &http.Transport{Protocols: &protocols}}
	defer client.CloseIdleConnections()
	body := compressZlib(t, expected)
	grpcCodes := map[int]string{200: "0", 400: "3", 413: "8"}
	for _, test := range []httpCase{
		{body: body, expectedStatus: 200},
		{body: "not zlib", expectedStatus: 400, expectedBody: "decompress deflate"},
		{body: body[:len(body)-1], expectedStatus: 400, expectedBody: "decompress deflate"},
		{body: body + body, expectedStatus: 400, expectedBody: "follow the compressed stream"},
		{body: compressZlib(t, make([]byte, otlp.MaxRequestBytes+1)), expectedStatus: 413},
	} {
		test.contentType, test.contentEncoding = otlp.ContentTypeProtobuf, "deflate"
		checkHTTPCase(t, client, server.HTTPURL, test)

		message := append(binary.BigEndian.AppendUint32([]byte{1}, uint32(len(test.body))), test.body...)
		url := "http://" + getAddress(server, "grpc") + otlpgrpc.FullMethodName
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, bytes.NewReader(message))
		otlptest.CheckNoError(t, err)
		request.Header = http.Header{"Content-Type": {"application/grpc"}, "Grpc-Encoding": {"deflate"}}
		response, err := client.Do(request)
		otlptest.CheckNoError(t, err)
		_, err = io.Copy(io.Discard, response.Body)
		otlptest.CheckNoError(t, cmp.Or(err, response.Body.Close()))
		actual := cmp.Or(response.Trailer.Get("Grpc-Status"), response.Header.Get("Grpc-Status"))
		if actual != grpcCodes[test.expectedStatus] {
			t.Errorf("gRPC status is %s, expected %s", actual, grpcCodes[test.expectedStatus])
		}
	}
}
