package otlp_test

import (
	"bytes"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func wrapJSONSpan(members string) string {
	return `{"resourceSpans":[{"resource":{},"scopeSpans":[{"scope":{},"spans":[{` + members + `}]}]}]}`
}

func wrapJSONValue(members string) string { return `"attributes":[{"value":{` + members + `}}]` }

// canonicalMembers maps span members that clients may send to their canonical form.
var canonicalMembers = map[string]string{
	`"span_id":"EEE19B7EC3C1B174"`:                `"spanId":"eee19b7ec3c1b174"`,
	`"kind":"SPAN_KIND_SERVER","events":null`:     `"kind":2`,
	`"endTimeUnixNano":1700000000000000001`:       `"endTimeUnixNano":"1700000000000000001"`,
	`"":1,"other":{"a":[1]},"n\u0061me":"\u00e9"`: `"name":"é"`,
	`"name":"first","name":"a` + "\xff" + `"`:     `"name":"a` + "\uFFFD" + `"`,
	wrapJSONValue(`"intValue":2e2`):               wrapJSONValue(`"intValue":"200"`),
	wrapJSONValue(`"doubleValue":"NaN"`):          wrapJSONValue(`"doubleValue":"NaN"`),
	wrapJSONValue(`"bytesValue":"\/w=="`):         wrapJSONValue(`"bytesValue":"/w=="`),
	wrapJSONValue(`"bytesValue":"_w"`):            wrapJSONValue(`"bytesValue":"/w=="`),
}

func TestJSONRoundTripIsCanonical(t *testing.T) {
	for members, expectedMembers := range canonicalMembers {
		request, err := otlp.ConvertJSONToProto([]byte(wrapJSONSpan(members + `,"type":"http.server"`)))
		otlptest.CheckNoError(t, err)
		actual, err := otlp.ConvertProtoToJSON(request)
		if expected := wrapJSONSpan(expectedMembers + `,"status":{},"type":"http.server"`); string(actual) != expected {
			t.Errorf("JSON is %s with error %v, expected %s", actual, err, expected)
		}
	}
}

func TestMalformedJSONNamesField(t *testing.T) {
	for expected, text := range map[string]string{
		`JSON token is "["`:                        `[]`,
		"resource_spans: JSON token":               `{"resourceSpans":{}}`,
		"resource_spans[0]: invalid JSON":          `{"resourceSpans":[{`,
		"unexpected data after the JSON object":    "{}\n{}",
		"scope_spans[0].spans: JSON token":         `{"resourceSpans":[{"scopeSpans":[{"spans":"a"}]}]}`,
		"nested more than 32 levels":               wrapJSONSpan(wrapJSONValue(strings.Repeat(`"arrayValue":{"values":[{`, 1000))),
		"resource: value is 1, expected an object": `{"resourceSpans":[{"resource":1}]}`,
		"more than 1000000 values":                 wrapJSONSpan(`"events":[` + strings.Repeat("1,", 1_000_000) + `1]`),
		"more than 10000 spans":                    `{"resourceSpans":[{"scopeSpans":[{"spans":[` + strings.Repeat("1,", 20_000) + `1]}]}]}`,
	} {
		_, err := otlp.ConvertJSONToProto([]byte(text))
		checkMalformed(t, err, expected)
	}
}

func TestOnlyBareNonFiniteNumbersAreQuoted(t *testing.T) {
	input := strings.Repeat(`["NaN","\" NaN\\",NaN,-1,Infinity]-Infinity`, 500)
	expected := strings.Repeat(`["NaN","\" NaN\\","NaN",-1,"Infinity"]"-Infinity"`, 500)
	for _, source := range []io.Reader{strings.NewReader(input), iotest.OneByteReader(strings.NewReader(input))} {
		if actual, err := io.ReadAll(otlp.QuoteNonFiniteNumbers(source)); err != nil || string(actual) != expected {
			t.Errorf("text is %.200s with error %v, expected %.200s", actual, err, expected)
		}
	}
}

func TestJSONIDOfWrongLengthIsDefect(t *testing.T) {
	request, err := otlp.ConvertJSONToProto([]byte(wrapJSONSpan(`"traceId":"abcd"`)))
	otlptest.CheckNoError(t, err)
	if actual, expected := collectDefects(t, request), []string{"trace_id is not 16 bytes long"}; !slices.Equal(actual, expected) {
		t.Fatalf("defects are %q, expected %q", actual, expected)
	}
}

// checkJSONAgainstPdata converts text to protobuf and back, and compares all fields.
func checkJSONAgainstPdata(t *testing.T, text []byte) {
	t.Helper()
	expected, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(text)
	otlptest.CheckNoError(t, err)
	request, err := otlp.ConvertJSONToProto(text)
	otlptest.CheckNoError(t, err)
	checkEqualTraces(t, request, expected)

	text, err = otlp.ConvertProtoToJSON(request)
	otlptest.CheckNoError(t, err)
	actual, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(text)
	otlptest.CheckNoError(t, err)
	checkEqualTraces(t, otlptest.EncodeTraces(t, actual), expected)
}

func TestJSONMatchesPdata(t *testing.T) {
	text, err := new(ptrace.JSONMarshaler).MarshalTraces(otlptest.BuildTraces(9))
	otlptest.CheckNoError(t, err)
	checkJSONAgainstPdata(t, text)
}

func TestJSONMatchesPdataOnSample(t *testing.T) {
	contents, err := os.ReadFile(otlptest.FindSample(t, "../..", "otel-demo-2024-11.otlp.jsonl"))
	otlptest.CheckNoError(t, err)
	for line := range bytes.Lines(contents) {
		checkJSONAgainstPdata(t, line)
	}
}

// FuzzConvertJSONToProto checks that the output is always well-formed protobuf.
func FuzzConvertJSONToProto(f *testing.F) {
	for members := range canonicalMembers {
		f.Add([]byte(wrapJSONSpan(members)))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		request, err := otlp.ConvertJSONToProto(text)
		if err != nil {
			checkMalformed(t, err, "")
			return
		}
		otlptest.CheckNoError(t, new(otlp.Scanner).Validate(request, ignoreSpan))
	})
}
