package spanbatch_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/otlpfile"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func listRows(batch *spanbatch.Batch) (rowIndexes []uint32) {
	for index := range batch.Rows {
		rowIndexes = append(rowIndexes, uint32(index))
	}
	return rowIndexes
}

// restoreRequest passes the valid spans of request through every conversion. It returns them before and after.
func restoreRequest(t *testing.T, request []byte) (expected, actual []byte, err error) {
	t.Helper()
	var builder otlp.RequestBuilder
	source := spanbatch.NewBatch()
	err = new(otlp.Scanner).Validate(request, func(span *otlp.Span) error {
		if span.Defect == "" {
			source.AppendSpan(span)
			builder.Add(span.Envelope, span.Encoded)
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	expected = builder.Finish()
	var encoder spanbatch.Encoder
	var decoder spanbatch.Decoder
	decoded, rowIndexes := spanbatch.NewBatch(), listRows(source)
	first := encoder.AppendRows(nil, source, rowIndexes[:len(rowIndexes)/3], codec.CompressionS2)
	second := encoder.AppendRows(nil, source, rowIndexes[len(rowIndexes)/3:], codec.CompressionZstd)
	otlptest.CheckNoError(t, errors.Join(decoder.DecodeRows(decoded, first), decoder.DecodeRows(decoded, second)))
	var copier spanbatch.Copier
	var reader spanbatch.SpanReader
	source.Reset()
	copier.Reset(decoded, source)
	for index := range decoded.Rows {
		copier.CopyRow(&decoded.Rows[index])
		span, err := reader.ReadSpan(source, &source.Rows[index])
		otlptest.CheckNoError(t, err)
		builder.Add(span.Envelope, span.Encoded)
	}
	return expected, builder.Finish(), nil
}

// compareRequests uses pdata, and the protobuf library, which also compares unknown fields but needs valid UTF-8.
func compareRequests(expected, actual []byte) error {
	var normalized [2][]byte
	var messages [2]tracepb.TracesData
	for index, request := range [][]byte{expected, actual} {
		traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(request)
		if err != nil {
			return err
		}
		normalized[index], _ = new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	}
	if !bytes.Equal(normalized[0], normalized[1]) {
		return errors.New("pdata decodes other spans")
	}
	if proto.Unmarshal(expected, &messages[0]) != nil {
		return nil
	}
	for _, resourceSpans := range messages[0].GetResourceSpans() {
		for _, scopeSpans := range resourceSpans.GetScopeSpans() {
			for _, span := range scopeSpans.GetSpans() {
				if bytes.Equal(span.GetParentSpanId(), make([]byte, 8)) {
					span.ParentSpanId = nil
				}
			}
		}
	}
	if err := proto.Unmarshal(actual, &messages[1]); err != nil || !proto.Equal(&messages[0], &messages[1]) {
		return errors.Join(errors.New("the protobuf library decodes other spans"), err)
	}
	return nil
}

func encodeField(number protowire.Number, parts ...string) string {
	return string(protowire.AppendString(protowire.AppendTag(nil, number, protowire.BytesType), strings.Join(parts, "")))
}

func encodeAttribute(key string, anyValue ...string) string {
	return encodeField(9, encodeField(1, key), encodeField(2, anyValue...))
}

// encodeRequest returns a request with one span for each of spanFields.
func encodeRequest(spanFields ...string) []byte {
	var spans []string
	for _, fields := range spanFields {
		spans = append(spans, encodeField(2, encodeField(1, "0123456789abcdef"), encodeField(2, "01234567"), fields))
	}
	return []byte(encodeField(1, encodeField(2, spans...), encodeField(3, "https://schema")))
}

const unknownField = "\xa8\x06\x07"

func encodeShuffledAttributes(keyPrefix string, count int) (fields string) {
	for _, index := range rand.New(rand.NewPCG(1, uint64(count))).Perm(count) {
		fields += encodeAttribute(keyPrefix+strconv.Itoa(index), encodeField(1, strconv.Itoa(index)))
	}
	return fields
}

func FuzzRestoredSpansEqualTheInput(f *testing.F) {
	text, number := encodeAttribute("a", encodeField(1, "x")), encodeAttribute("a", "\x18\x05")
	other := encodeAttribute("b", "\x10\x01")
	spanFields := []string{
		"", text + other, other + text, text + text, text + number, number + other + text, unknownField + text,
		encodeField(9), encodeAttribute("a"), encodeAttribute("", "\x18\x01\x10\x01"), encodeField(9, encodeField(1, "a")),
		encodeField(9, encodeField(1, "a"), encodeField(2, "\x18\x05"), unknownField), encodeAttribute("a", unknownField),
		"\x4a\x8d\x80\x80\x00" + encodeField(1, "a") + "\x12\x85\x80\x80\x00\x0a\x81\x80\x00x", // Padded lengths.
		encodeField(15), encodeField(15, "\x18\x02") + encodeField(15, encodeField(2, "failed"), unknownField),
		encodeField(5, "first") + encodeField(5, "last"), encodeField(3, "ot=th:8"), "\x30\x07", "\x30\xff\xff\xff\xff\x0f",
		encodeField(11) + encodeField(11, encodeField(2, "event"), "\x0912345678", unknownField) + "\x3987654321",
		"\x39\xff\xff\xff\xff\xff\xff\xff\xff\x4112345678", encodeField(13) + encodeField(13, encodeField(2, "76543210")),
		encodeField(4, "01234567"), encodeField(4, strings.Repeat("\x00", 8)),
		encodeShuffledAttributes("k", 16), encodeShuffledAttributes("k", 17),
	}
	for _, fields := range spanFields {
		otlptest.CheckNoError(f, new(otlp.Scanner).Validate(encodeRequest(fields), func(*otlp.Span) error { return nil }))
		f.Add(encodeRequest(fields, text, fields))
	}
	f.Add(encodeRequest(spanFields...))
	f.Add(otlptest.EncodeTraces(f, otlptest.BuildTraces(6)))
	f.Fuzz(func(t *testing.T, request []byte) {
		if expected, actual, err := restoreRequest(t, request); err == nil {
			otlptest.CheckNoError(t, compareRequests(expected, actual))
		}
	})
}

// FuzzLazyValidationEqualsValidate sends two requests to one batch, so the second meets the attributes of the first.
func FuzzLazyValidationEqualsValidate(f *testing.F) {
	valid, long := encodeAttribute("key.of.some.length", "\x18\x05"), encodeAttribute("b", encodeField(1, strings.Repeat("x", 200)))
	tooMany := encodeShuffledAttributes("k", spanbatch.MaxAttributeCount+1)
	for _, malformed := range []string{"", encodeAttribute("key.of.some.length", "\x1a\x05"), encodeField(9, "\x0a\x7f")} {
		for _, fields := range []string{valid + long, valid + valid, tooMany, encodeField(2, "short ID")} {
			f.Add(encodeRequest(fields, fields+malformed), encodeRequest(malformed+long))
		}
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var scanner otlp.Scanner
		batch := spanbatch.NewBatch()
		for _, request := range [][]byte{first, second} {
			batch.Truncate(0)
			actualErr := scanner.ValidateExceptAttributes(request, func(span *otlp.Span) error {
				if span.Defect != "" {
					return nil
				}
				return batch.ValidateAndAppendSpan(span)
			})
			expected, _, expectedErr := restoreRequest(t, request)
			if fmt.Sprint(actualErr) != fmt.Sprint(expectedErr) {
				t.Fatalf("the error is %v, expected %v", actualErr, expectedErr)
			}
			if actualErr != nil {
				continue
			}
			var builder otlp.RequestBuilder
			for index := range batch.Rows {
				span, err := new(spanbatch.SpanReader).ReadSpan(batch, &batch.Rows[index])
				otlptest.CheckNoError(t, err)
				builder.Add(span.Envelope, span.Encoded)
			}
			otlptest.CheckNoError(t, compareRequests(expected, builder.Finish()))
		}
	})
}

func TestComparisonDetectsDifferences(t *testing.T) {
	first, second := encodeAttribute("a"), encodeAttribute("b")
	for _, fields := range []string{second + first, first + second + unknownField, first + second + encodeField(15)} {
		if compareRequests(encodeRequest(first+second), encodeRequest(fields)) == nil {
			t.Errorf("the fields %q compare as equal", fields)
		}
	}
}

func checkRestored(t *testing.T, request []byte) {
	t.Helper()
	expected, actual, err := restoreRequest(t, request)
	otlptest.CheckNoError(t, errors.Join(err, compareRequests(expected, actual)))
}

func TestSpansBeyondEachLimitAreRestored(t *testing.T) {
	spanFields := []string{
		encodeShuffledAttributes("k", spanbatch.MaxAttributeCount), encodeShuffledAttributes("k", spanbatch.MaxAttributeCount+1),
	}
	for index := range 10_000 { // These become literals.
		spanFields = append(spanFields, encodeAttribute("unique", encodeField(1, strconv.Itoa(index%7000))))
	}
	for index := range 200 { // These exceed the column limit.
		spanFields = append(spanFields, encodeShuffledAttributes(strconv.Itoa(index)+".", 200))
	}
	checkRestored(t, encodeRequest(spanFields...))
}

func TestSamplesAreRestored(t *testing.T) {
	for _, name := range []string{"otel-demo-2024-12.otlp.pb.zst", "hotrod-concurrent.otlp.json"} {
		var requests []byte
		otlptest.CheckNoError(t, otlpfile.ReadFile(otlptest.FindSample(t, "../../..", name), func(request []byte) error {
			requests = append(requests, request...)
			return nil
		}))
		checkRestored(t, requests)
	}
}

func FuzzDecodeRows(f *testing.F) {
	batch := spanbatch.NewBatch()
	request := otlptest.EncodeTraces(f, otlptest.BuildTraces(4))
	otlptest.CheckNoError(f, new(otlp.Scanner).Validate(request, func(span *otlp.Span) error {
		batch.AppendSpan(span)
		return nil
	}))
	f.Add(new(spanbatch.Encoder).AppendRows(nil, batch, listRows(batch), codec.CompressionNone))
	var decoder spanbatch.Decoder
	f.Fuzz(func(t *testing.T, encoded []byte) {
		batch.Reset()
		if err := decoder.DecodeRows(batch, encoded); err != nil && len(batch.Rows) > 0 {
			t.Fatalf("%d rows remain after the error %v", len(batch.Rows), err)
		}
		for index := range batch.Rows {
			batch.AppendSpanMessage(nil, &batch.Rows[index])
		}
	})
}
