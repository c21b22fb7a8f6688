package otlpfile

import (
	"bytes"
	"encoding/binary"
	"os"
	"slices"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace"
	"golang.org/x/text/encoding/unicode"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/compression"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func compressData(t *testing.T, codec *compression.Codec, data []byte) []byte {
	t.Helper()
	var compressed bytes.Buffer
	writer, err := codec.Compress(&compressed)
	otlptest.CheckNoError(t, err)
	_, err = writer.Write(data)
	otlptest.CheckNoError(t, err)
	otlptest.CheckNoError(t, writer.Close())
	return compressed.Bytes()
}

func frameRecords(records ...[]byte) (contents []byte) {
	for _, record := range records {
		contents = append(binary.BigEndian.AppendUint32(contents, uint32(len(record))), record...)
	}
	return contents
}

func checkContents(t *testing.T, contents, expected []byte) {
	t.Helper()
	var actual []byte
	otlptest.CheckNoError(t, ReadRequests(bytes.NewReader(contents), func(request []byte) error {
		traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(request)
		otlptest.CheckNoError(t, err)
		actual = append(actual, otlptest.EncodeTraces(t, traces)...)
		return nil
	}))
	if !bytes.Equal(actual, expected) {
		t.Fatalf("requests are %q, expected %q", actual, expected)
	}
}

func TestEveryFormatYieldsSameRequests(t *testing.T) {
	request := otlptest.EncodeTraces(t, otlptest.BuildTraces(5))
	text, err := new(ptrace.JSONMarshaler).MarshalTraces(otlptest.BuildTraces(5))
	otlptest.CheckNoError(t, err)
	lines := slices.Concat([]byte("\n"), text, []byte("\r\n\r\n"), text)
	utf16Lines, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(lines)
	otlptest.CheckNoError(t, err)
	expected := slices.Concat(request, request)
	for name, contents := range map[string][]byte{
		"protobuf":           expected,
		"JSON lines":         lines,
		"byte order mark":    slices.Concat([]byte("\uFEFF"), lines),
		"UTF-16":             utf16Lines,
		"records":            frameRecords(request, nil, request),
		"compressed records": frameRecords(compressData(t, compression.Zstd, request), compressData(t, compression.Zstd, text)),
	} {
		t.Run(name, func(t *testing.T) {
			checkContents(t, contents, expected)
			checkContents(t, compressData(t, compression.Gzip, contents), expected)
			checkContents(t, compressData(t, compression.Zstd, contents), expected)
		})
	}
}

func TestProtobufThatBeginsLikeJSON(t *testing.T) {
	traces := ptrace.NewTraces()
	traces.ResourceSpans().AppendEmpty().SetSchemaUrl(strings.Repeat("a", 119))
	request := otlptest.EncodeTraces(t, traces)
	if actual, expected := string(request[:2]), "\n{"; actual != expected {
		t.Fatalf("request begins with %q, expected %q", actual, expected)
	}
	checkContents(t, request, request)
}

func TestErrorLocatesInvalidRequest(t *testing.T) {
	request := otlptest.EncodeTraces(t, otlptest.BuildTraces(5))
	records := frameRecords(request, request)
	compressed := compressData(t, compression.Gzip, records)
	for expected, contents := range map[string][]byte{
		"record 2: file is truncated":                               records[:len(records)-1],
		"record 2: unexpected EOF":                                  records[:len(request)+6],
		"unexpected EOF":                                            compressed[:len(compressed)-4],
		"resource_spans[1]: field 1 is truncated":                   request[:len(request)-1],
		"JSON request 2: malformed OTLP request: resource_spans[0]": []byte("{}\n" + `{"resourceSpans":[1]}`),
		"JSON request 3":                                            []byte("{}\n{}\n{"),
		"data begins with 50 4b 03 04":                              []byte("PK\x03\x04"),
	} {
		actual := ReadRequests(bytes.NewReader(contents), func([]byte) error { return nil })
		if actual == nil || !strings.Contains(actual.Error(), expected) {
			t.Errorf("error is %v, expected %q", actual, expected)
		}
	}
}

type spanCounts struct{ spanCount, errorCount, defectCount int }

func (c *spanCounts) addRequest(request []byte) error {
	return new(otlp.Scanner).Scan(request, func(span *otlp.Span) error {
		c.spanCount++
		if span.StatusCode == otlp.StatusCodeError {
			c.errorCount++
		}
		if span.Defect != "" {
			c.defectCount++
		}
		return nil
	})
}

func TestSampleCounts(t *testing.T) {
	for name, expected := range map[string]spanCounts{
		"otel-demo-2024-12.otlp.pb.zst": {spanCount: 64151, errorCount: 3869},
		"otel-demo-2024-11.otlp.jsonl":  {spanCount: 8034, errorCount: 2},
		"hotrod-concurrent.otlp.json":   {spanCount: 40, errorCount: 3},
		"spec-example.otlp.json":        {spanCount: 1},
	} {
		var actual spanCounts
		if err := ReadFile(otlptest.FindSample(t, "../../..", name), actual.addRequest); err != nil || actual != expected {
			t.Errorf("%s: counts are %+v with error %v, expected %+v", name, actual, err, expected)
		}
	}
}

// The framing of this capture, an 8-byte little-endian length, is private to its source.
func TestUnpackedSampleFrom2020(t *testing.T) {
	contents, err := os.ReadFile(otlptest.FindSample(t, "../../..", "shop-2020-64bit-ids.otlp.pb"))
	otlptest.CheckNoError(t, err)
	var actual spanCounts
	if err := ReadRequests(bytes.NewReader(contents), actual.addRequest); err == nil {
		t.Fatal("reading the unknown framing succeeded, expected an error")
	}
	for len(contents) > 0 {
		end := 8 + binary.LittleEndian.Uint64(contents)
		otlptest.CheckNoError(t, ReadRequests(bytes.NewReader(contents[8:end]), actual.addRequest))
		contents = contents[end:]
	}
	if expected := (spanCounts{spanCount: 302}); actual != expected {
		t.Fatalf("counts are %+v, expected %+v", actual, expected)
	}
}
