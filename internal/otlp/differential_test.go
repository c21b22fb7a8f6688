package otlp_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"
	"unicode/utf8"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/otlpfile"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// spanText accumulates every value that the views expose, as comparable text.
type spanText struct{ bytes.Buffer }

func (s *spanText) writeValue(anyValue []byte) {
	switch value := otlp.DecodeValue(anyValue); value.Type {
	case otlp.ValueString:
		fmt.Fprintf(s, "string(%s)", value.Bytes)
	case otlp.ValueBytes:
		fmt.Fprintf(s, "[]uint8(%v)", value.Bytes)
	case otlp.ValueBool:
		fmt.Fprintf(s, "bool(%v)", value.Int == 1)
	case otlp.ValueInt:
		fmt.Fprintf(s, "int64(%v)", value.Int)
	case otlp.ValueFloat:
		fmt.Fprintf(s, "float64(%v)", value.Float)
	case otlp.ValueMap:
		s.writeAttributeField(value.Bytes, 1)
	case otlp.ValueArray:
		s.WriteString("[")
		for element := range otlp.IterateField(value.Bytes, 1) {
			s.writeValue(element)
		}
		s.WriteString("]")
	case otlp.ValueEmpty:
		s.WriteString("<nil>(<nil>)")
	}
}

func (s *spanText) writePdataValue(value pcommon.Value) {
	switch value.Type() {
	case pcommon.ValueTypeMap:
		s.writePdataMap(value.Map())
	case pcommon.ValueTypeSlice:
		s.WriteString("[")
		for _, element := range value.Slice().All() {
			s.writePdataValue(element)
		}
		s.WriteString("]")
	default:
		fmt.Fprintf(s, "%T(%[1]v)", value.AsRaw())
	}
}

func (s *spanText) writeAttributeField(message []byte, fieldNumber int) {
	s.writeAttributes(slices.Collect(otlp.IterateField(message, fieldNumber)))
}

func (s *spanText) writeAttributes(attributes [][]byte) {
	s.WriteString("{")
	for _, attribute := range attributes {
		key, value := otlp.SplitAttribute(attribute)
		s.Write(key)
		s.writeValue(value)
	}
	s.WriteString("}")
}

func (s *spanText) writePdataMap(attributes pcommon.Map) {
	s.WriteString("{")
	for key, value := range attributes.All() {
		s.WriteString(key)
		s.writePdataValue(value)
	}
	s.WriteString("}")
}

const (
	spanFormat  = "%x %x %x %q %q %d %d %d %d %q %q %q %q"
	eventFormat = " event %d %q"
	linkFormat  = " link %x %x"
)

func formatSpan(span *otlp.Span) string {
	var text spanText
	scope := otlp.DecodeScope(span.Envelope.Scope)
	fmt.Fprintf(&text, spanFormat, span.TraceID[:], span.SpanID[:], span.ParentSpanID[:], span.Name, span.StatusMessage,
		span.Kind, span.StatusCode, span.StartUnixNanos, span.EndUnixNanos,
		span.Envelope.ResourceSchemaURL, span.Envelope.ScopeSchemaURL, scope.Name, scope.Version)
	text.writeAttributeField(span.Envelope.Resource, 1)
	text.writeAttributeField(span.Envelope.Scope, 3)
	text.writeAttributes(span.Attributes)
	for _, encoded := range span.Events {
		event := otlp.DecodeEvent(encoded)
		fmt.Fprintf(&text, eventFormat, event.TimeUnixNanos, event.Name)
		text.writeAttributeField(encoded, 3)
	}
	for _, encoded := range span.Links {
		link := otlp.DecodeLink(encoded)
		fmt.Fprintf(&text, linkFormat, link.TraceID[:], link.SpanID[:])
		text.writeAttributeField(encoded, 4)
	}
	return text.String()
}

func formatPdataSpan(resourceSpans ptrace.ResourceSpans, scopeSpans ptrace.ScopeSpans, span ptrace.Span) string {
	var text spanText
	fmt.Fprintf(&text, spanFormat, [16]byte(span.TraceID()), [8]byte(span.SpanID()), [8]byte(span.ParentSpanID()),
		span.Name(), span.Status().Message(), span.Kind(), span.Status().Code(), span.StartTimestamp(), span.EndTimestamp(),
		resourceSpans.SchemaUrl(), scopeSpans.SchemaUrl(), scopeSpans.Scope().Name(), scopeSpans.Scope().Version())
	text.writePdataMap(resourceSpans.Resource().Attributes())
	text.writePdataMap(scopeSpans.Scope().Attributes())
	text.writePdataMap(span.Attributes())
	for _, event := range span.Events().All() {
		fmt.Fprintf(&text, eventFormat, event.Timestamp(), event.Name())
		text.writePdataMap(event.Attributes())
	}
	for _, link := range span.Links().All() {
		fmt.Fprintf(&text, linkFormat, [16]byte(link.TraceID()), [8]byte(link.SpanID()))
		text.writePdataMap(link.Attributes())
	}
	return text.String()
}

// formatTraces returns the text of each span, in wire order.
func formatTraces(traces ptrace.Traces) (lines []string) {
	for _, resourceSpans := range traces.ResourceSpans().All() {
		for _, scopeSpans := range resourceSpans.ScopeSpans().All() {
			for _, span := range scopeSpans.Spans().All() {
				lines = append(lines, formatPdataSpan(resourceSpans, scopeSpans, span))
			}
		}
	}
	return lines
}

// checkSpans compares the spans that Scan and Validate find in request with expected.
func checkSpans(t *testing.T, request []byte, expected []string) {
	t.Helper()
	var scanner otlp.Scanner
	for _, scan := range []func([]byte, func(*otlp.Span) error) error{scanner.Scan, scanner.Validate} {
		var actual []string
		otlptest.CheckNoError(t, scan(request, func(span *otlp.Span) error {
			actual = append(actual, formatSpan(span))
			return nil
		}))
		checkLines(t, actual, expected)
	}
	if actual := otlp.CountSpans(request); actual != int64(len(expected)) {
		t.Fatalf("CountSpans is %d, expected %d", actual, len(expected))
	}
}

func checkLines(t *testing.T, actual, expected []string) {
	t.Helper()
	if len(actual) != len(expected) {
		t.Fatalf("span count is %d, expected %d", len(actual), len(expected))
	}
	for index := range actual {
		if actual[index] != expected[index] {
			t.Fatalf("span %d:\nactual   %q\nexpected %q", index, actual[index], expected[index])
		}
	}
}

// checkAgainstPdata compares the scanner with pdata, and returns the text of each span.
func checkAgainstPdata(t *testing.T, request []byte) []string {
	t.Helper()
	original := bytes.Clone(request)
	decoded := ptraceotlp.NewExportRequest()
	otlptest.CheckNoError(t, decoded.UnmarshalProto(request))
	expected := formatTraces(decoded.Traces())
	checkSpans(t, request, expected)
	if !bytes.Equal(request, original) {
		t.Fatal("the scanner modified the request")
	}
	return expected
}

// checkConversions verifies that RequestBuilder and both JSON conversions preserve the spans.
func checkConversions(t *testing.T, request []byte, expected []string) {
	t.Helper()
	checkSpans(t, rebuildRequest(t, request), expected)
	text, err := otlp.ConvertProtoToJSON(request)
	otlptest.CheckNoError(t, err)
	traces, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(text)
	otlptest.CheckNoError(t, err)
	checkLines(t, formatTraces(traces), expected)
	converted, err := otlp.ConvertJSONToProto(text)
	otlptest.CheckNoError(t, err)
	checkSpans(t, converted, expected)
}

func rebuildRequest(t *testing.T, request []byte) []byte {
	t.Helper()
	var builder otlp.RequestBuilder
	otlptest.CheckNoError(t, new(otlp.Scanner).Scan(request, func(span *otlp.Span) error {
		builder.Add(span.Envelope, span.Encoded)
		return nil
	}))
	actualSize := builder.Size()
	rebuilt := builder.Finish()
	if actualSize != len(rebuilt) || builder.Size() != 0 || builder.SpanCount() != 0 {
		t.Fatalf("Size is %d before and %d after Finish, expected %d and 0", actualSize, builder.Size(), len(rebuilt))
	}
	return rebuilt
}

func buildValidRequests(t testing.TB) map[string][]byte {
	t.Helper()
	reversed := otlptest.EncodeTraces(t, otlptest.BuildTraces(10))
	var message tracepb.TracesData
	otlptest.CheckNoError(t, proto.Unmarshal(reversed, &message))
	ascending, err := proto.Marshal(&message)
	otlptest.CheckNoError(t, err)
	if bytes.Equal(ascending, reversed) {
		t.Fatal("both encoders use the same field order, expected pdata to reverse it")
	}
	span := encodeField(2, validIDs)
	unknownFields := encodeField(500, "x") + "\xa0\x06\x80\x01" + "\xa1\x0612345678" + "\xa5\x061234"
	return map[string][]byte{
		"empty":           nil,
		"reversed order":  reversed,
		"ascending order": ascending,
		"concatenated":    slices.Concat(ascending, reversed),
		"unknown fields":  append(wrapSpan(validIDs, unknownFields, encodeField(9, unknownFields, encodeField(2, unknownFields))), unknownFields...),
		"padded varints":  wrapSpan(validIDs, "\xaa\x00\x81\x00n", "\x30\x82\x00", "\xca\x00\x00"),
		"legacy field":    []byte(encodeField(1, encodeField(1000, span)) + encodeField(1, encodeField(1000, span), encodeField(2))),
		"repeated scalar": wrapSpan(validIDs, encodeField(5, "first"), encodeField(5, "last"), encodeField(4, "12345678"), encodeField(4)),
		"merged status":   wrapSpan(encodeField(15, "\x18\x02"), validIDs, encodeField(15, encodeField(2, "failed"))),
		"merged value": wrapSpan(validIDs,
			encodeField(9, encodeField(1, "a"), encodeField(2, "\x18\x07"), encodeField(2), encodeField(1, "b")),
			encodeField(9, encodeField(2, "\x18\x07"), encodeField(2, "\x10\x02")),
			encodeField(9, encodeField(2, "\x18\x07"), encodeField(2, "\x40\x01")),
			encodeAttribute(9, "oneof", encodeField(1, "text")+"\x18\x07")),
		"merged envelope": []byte(encodeField(1,
			encodeField(1, encodeAttribute(1, "a", "\x18\x01")),
			encodeField(2, encodeField(1, encodeField(1, "old"), encodeField(2, "1.0")), span, encodeField(1, encodeField(1, "new"))),
			encodeField(1, encodeAttribute(1, "b", "\x18\x02")),
		) + encodeField(1, encodeField(2, span))),
		"maximum depth": wrapSpan(validIDs, encodeAttribute(9, "key", encodeNestedValue(otlp.MaxValueDepth))),
	}
}

func TestScannerMatchesPdata(t *testing.T) {
	for name, request := range buildValidRequests(t) {
		t.Run(name, func(t *testing.T) { checkConversions(t, request, checkAgainstPdata(t, request)) })
	}
}

func TestScannerMatchesPdataOnSamples(t *testing.T) {
	for _, name := range []string{"otel-demo-2024-12.otlp.pb.zst", "otel-demo-2024-11.otlp.jsonl", "hotrod-concurrent.otlp.json"} {
		t.Run(name, func(t *testing.T) {
			otlptest.CheckNoError(t, otlpfile.ReadFile(otlptest.FindSample(t, "../..", name), func(request []byte) error {
				checkAgainstPdata(t, request)
				return nil
			}))
		})
	}
}

// checkRejectionIsValid checks that RejectInvalidSpans fails, or yields a valid request with as many spans.
func checkRejectionIsValid(t *testing.T, request []byte) {
	t.Helper()
	rewritten, err := otlp.RejectInvalidSpans(request)
	if err != nil {
		checkMalformed(t, err, "")
		return
	}
	otlptest.CheckNoError(t, new(otlp.Scanner).Validate(rewritten, ignoreSpan))
	if actual, expected := otlp.CountSpans(rewritten), otlp.CountSpans(request); actual != expected {
		t.Errorf("span count is %d, expected %d", actual, expected)
	}
}

// FuzzValidate checks that no input causes a panic, that the fast paths agree with
// the schema validator, and that pdata reads every accepted request identically.
func FuzzValidate(f *testing.F) {
	for _, request := range buildValidRequests(f) {
		f.Add(request)
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		var scanner otlp.Scanner
		hasDefect := false
		visit := func(span *otlp.Span) error {
			formatSpan(span)
			hasDefect = hasDefect || span.Defect != ""
			return nil
		}
		scanErr := scanner.Scan(request, visit)
		err := scanner.Validate(request, visit)
		text, conversionErr := otlp.ConvertProtoToJSON(request)
		if (err == nil) != (conversionErr == nil) || (scanErr != nil && err == nil) || (err != nil && !errors.Is(err, otlp.ErrMalformed)) {
			t.Fatalf("errors disagree: Scan: %v; Validate: %v; ConvertProtoToJSON: %v", scanErr, err, conversionErr)
		}
		if err != nil {
			checkRejectionIsValid(t, request)
			return
		}
		if !json.Valid(text) || !utf8.Valid(text) {
			t.Fatalf("output is not valid JSON: %q", text)
		}
		if !hasDefect {
			checkSpans(t, rebuildRequest(t, request), checkAgainstPdata(t, request))
		}
	})
}
