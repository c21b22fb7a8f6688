package digest

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// FuzzRecordPayload checks that no payload panics, and that decide and reduce see the same spans in a valid one.
func FuzzRecordPayload(f *testing.F) {
	spans, request := NewSpans(), otlptest.EncodeTraces(f, otlptest.BuildTraces(2))
	var stored Encoder
	otlptest.CheckNoError(f, new(otlp.Scanner).Validate(request, func(span *otlp.Span) error {
		spans.AppendSpan(span, Admission{Flags: FlagError})
		stored.Add(&Digest{TraceID: span.TraceID, Hash: 2, Window: 60, Flags: FlagInvalid >> (len(spans.Admissions) % 2)})
		return nil
	}))
	f.Add(new(RecordWriter).AppendRecord(nil, spans, []uint32{0, 1}, 60))
	chunk, header := s2.Encode(nil, request), codec.AppendBytes([]byte{requestRecordVersion}, stored.Encoded)
	f.Add(append(binary.LittleEndian.AppendUint32(header, uint32(len(chunk))), chunk...))
	var reader RecordReader
	f.Fuzz(func(t *testing.T, payload []byte) {
		spans.Reset()
		var encoder Encoder
		if errors.Join(reader.ReadSpans(payload, spans), reader.VisitDigests(payload, encoder.Add)) != nil {
			return
		}
		var actual []Admission
		for decoder := NewDecoder(encoder.Encoded); decoder.Next(); {
			actual = append(actual, Admission{Window: decoder.Window, Flags: decoder.Flags})
		}
		for index := range spans.Admissions {
			spans.Admissions[index].Flags &= digestFlags
		}
		if !slices.Equal(actual, spans.Admissions) {
			t.Fatalf("the digests have %v, expected %v", actual, spans.Admissions)
		}
	})
}
