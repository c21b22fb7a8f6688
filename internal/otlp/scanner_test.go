package otlp_test

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

var validIDs = encodeField(1, "0123456789abcdef") + encodeField(2, "01234567")

func encodeField(number protowire.Number, parts ...string) string {
	return string(protowire.AppendString(protowire.AppendTag(nil, number, protowire.BytesType), strings.Join(parts, "")))
}

func encodeAttribute(number protowire.Number, key, anyValue string) string {
	return encodeField(number, encodeField(1, key), encodeField(2, anyValue))
}

// encodeNestedValue returns an integer inside depth-1 maps.
func encodeNestedValue(depth int) string {
	if depth == 1 {
		return "\x18\x01"
	}
	return encodeField(6, encodeAttribute(1, "k", encodeNestedValue(depth-1)))
}

// wrapSpan returns a request with one span that consists of fields.
func wrapSpan(fields ...string) []byte {
	return []byte(encodeField(1, encodeField(2, encodeField(2, fields...))))
}

func ignoreSpan(*otlp.Span) error { return nil }

func checkMalformed(t *testing.T, actual error, expectedText string) {
	t.Helper()
	if !errors.Is(actual, otlp.ErrMalformed) || !strings.Contains(actual.Error(), expectedText) {
		t.Errorf("error is %v, expected ErrMalformed with %q", actual, expectedText)
	}
}

func TestValidateNamesMalformedField(t *testing.T) {
	const spanPath = "resource_spans[0].scope_spans[0].spans[0]"
	for expected, request := range map[string][]byte{
		"resource_spans[1]: field 1 is truncated":                append(wrapSpan(validIDs), "\x0a\x05x"...),
		"field 15 has unsupported wire type 3":                   []byte(`{"resourceSpans":[]}`),
		"varint is truncated or overflows":                       bytes.Repeat([]byte{0xff}, 11),
		"resource.attributes[0].key: wire type is 0":             []byte(encodeField(1, encodeField(1, encodeField(1, "\x08\x01")))),
		"scope.version: field 2 is truncated":                    []byte(encodeField(1, encodeField(2, encodeField(1, "\x12\x05")))),
		spanPath + ": field number 0 is invalid":                 wrapSpan("\x02\x00"),
		spanPath + ".name: field 5 is truncated":                 wrapSpan("\x2a\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"),
		spanPath + ".kind: wire type is 2, expected 0":           wrapSpan(encodeField(6)),
		spanPath + ".end_time_unix_nano: field 8 is truncated":   wrapSpan("\x411234"),
		spanPath + ".status.code: wire type is 2":                wrapSpan(encodeField(15, encodeField(3))),
		spanPath + ".attributes[1].value.int_value: varint":      wrapSpan(encodeField(9), encodeAttribute(9, "key", "\x18\x80")),
		spanPath + ".events[0].attributes[0].value.string_value": wrapSpan(encodeField(11, encodeAttribute(3, "key", "\x0a\x02x"))),
		spanPath + ".links[0].flags: wire type is 0":             wrapSpan(encodeField(13, "\x30\x01")),
		"nested more than 32 levels":                             wrapSpan(encodeAttribute(9, "key", encodeNestedValue(otlp.MaxValueDepth+1))),
	} {
		checkMalformed(t, new(otlp.Scanner).Validate(request, ignoreSpan), expected)
	}
}

func collectDefects(t *testing.T, request []byte) (defects []string) {
	t.Helper()
	otlptest.CheckNoError(t, new(otlp.Scanner).Validate(request, func(span *otlp.Span) error {
		defects = append(defects, span.Defect)
		return nil
	}))
	return defects
}

func TestDefectAffectsOnlyItsSpan(t *testing.T) {
	for defect, fields := range map[string]string{
		"trace_id is missing or all zero":     encodeField(1, strings.Repeat("\x00", 16)),
		"span_id is missing or all zero":      encodeField(2),
		"trace_id is not 16 bytes long":       encodeField(1, "01234567"),
		"span_id is not 8 bytes long":         encodeField(2, "012345678"),
		"parent_span_id is not 8 bytes long":  encodeField(4, "0"),
		"links.trace_id is not 16 bytes long": encodeField(13, encodeField(1, "0")),
		"links.span_id is not 8 bytes long":   encodeField(13, encodeField(2, "0")),
		"":                                    encodeField(4, strings.Repeat("\x00", 8)) + encodeField(13),
	} {
		actual := collectDefects(t, slices.Concat(wrapSpan(validIDs, fields), wrapSpan(validIDs)))
		if expected := []string{defect, ""}; !slices.Equal(actual, expected) {
			t.Errorf("defects are %q, expected %q", actual, expected)
		}
	}
}

func TestScanStopsAtVisitorError(t *testing.T) {
	expected := errors.New("visitor failed")
	visitCount := 0
	actual := new(otlp.Scanner).Scan(otlptest.EncodeTraces(t, otlptest.BuildTraces(8)), func(*otlp.Span) error {
		visitCount++
		return expected
	})
	if !errors.Is(actual, expected) || visitCount != 1 {
		t.Fatalf("error is %v after %d visits, expected %v after 1", actual, visitCount, expected)
	}
}

func TestEnvelopeSequenceIsUniquePerScopeSpans(t *testing.T) {
	request := otlptest.EncodeTraces(t, otlptest.BuildTraces(8))
	sequences := map[uint64]bool{}
	for range 2 {
		otlptest.CheckNoError(t, new(otlp.Scanner).Scan(request, func(span *otlp.Span) error {
			sequences[span.Envelope.Sequence] = true
			return nil
		}))
	}
	if len(sequences) != 8 || sequences[0] {
		t.Fatalf("sequences are %v, expected 8 nonzero values", sequences)
	}
}

func TestEnvelopeRoundTrip(t *testing.T) {
	expected := otlp.Envelope{
		Resource:          []byte(encodeAttribute(1, "service.name", encodeField(1, "first")) + encodeAttribute(1, "service.name", encodeField(1, "second"))),
		Scope:             []byte(encodeField(1, "scope")),
		ResourceSchemaURL: []byte("a"),
		ScopeSchemaURL:    []byte("b"),
	}
	encoded := expected.AppendEncoded(nil)
	actual, err := otlp.DecodeEnvelope(encoded)
	expected.Sequence = actual.Sequence
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("envelope is %+v with error %v, expected %+v", actual, err, expected)
	}
	if name := actual.FindServiceName(); string(name) != "first" {
		t.Errorf("service name is %q, expected %q", name, "first")
	}
	for _, corrupt := range [][]byte{nil, encoded[:len(encoded)-1], {2, 0, 0, 0, 0}, {1, 0, 0, 0, 0, 0}} {
		if _, err := otlp.DecodeEnvelope(corrupt); err == nil {
			t.Errorf("DecodeEnvelope(%x) succeeded, expected an error", corrupt)
		}
	}
}

// checkEqualTraces compares all fields, and the grouping of spans.
func checkEqualTraces(t *testing.T, request []byte, expectedTraces ptrace.Traces) {
	t.Helper()
	traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(request)
	otlptest.CheckNoError(t, err)
	if actual, expected := otlptest.EncodeTraces(t, traces), otlptest.EncodeTraces(t, expectedTraces); !bytes.Equal(actual, expected) {
		t.Fatalf("request is\n%.2000q\nexpected\n%.2000q", actual, expected)
	}
}

func TestRequestBuilderSharesEnvelopes(t *testing.T) {
	expected := otlptest.BuildTraces(9)
	checkEqualTraces(t, rebuildRequest(t, otlptest.EncodeTraces(t, expected)), expected)
}

func TestIdentityCoversSpanIDKindAndTimes(t *testing.T) {
	computeIdentity := func(fields string) uint64 {
		var span otlp.Span
		otlptest.CheckNoError(t, span.Decode([]byte(validIDs+fields)))
		return span.ComputeIdentity()
	}
	for fields, expected := range map[string]bool{
		encodeField(5, "name"): true, encodeField(2, "76543210"): false, "\x30\x02": false, "\x3912345678": false, "\x4112345678": false,
	} {
		if actual := computeIdentity(fields) == computeIdentity(""); actual != expected {
			t.Errorf("fields %q: identity equality is %t, expected %t", fields, actual, expected)
		}
	}
}

func TestParseTraceID(t *testing.T) {
	for text, expected := range map[string]string{
		"5B8EFFF798038103D269B633813FC60C": "5b8efff798038103d269b633813fc60c",
		"abc":                              "00000000000000000000000000000abc",
	} {
		if actual, err := otlp.ParseTraceID(text); err != nil || actual.String() != expected {
			t.Errorf("ParseTraceID(%q) is %s with error %v, expected %s", text, actual, err, expected)
		}
	}
	for _, text := range []string{"", "xyz", strings.Repeat("1", 33)} {
		if _, err := otlp.ParseTraceID(text); err == nil {
			t.Errorf("ParseTraceID(%q) succeeded, expected an error", text)
		}
	}
}
