package digest

import (
	"slices"
	"testing"
)

func decodeDigests(encoded []byte) (digests []Digest) {
	for decoder := NewDecoder(encoded); decoder.Next(); {
		digests = append(digests, decoder.Digest)
	}
	return digests
}

// FuzzRecordPayload checks that no payload panics, and that its digests survive another encoding.
func FuzzRecordPayload(f *testing.F) {
	var builder RecordBuilder
	builder.Digests.Add(&Digest{TraceID: [16]byte{1}, Hash: 2, Window: 60, Flags: FlagError})
	builder.Digests.Add(&Digest{Flags: FlagInvalid})
	builder.AddRequest(slices.Repeat([]byte("request"), 20))
	f.Add(builder.Finish(nil))
	var buffer []byte
	f.Fuzz(func(t *testing.T, payload []byte) {
		record, err := DecodeRecord(payload)
		if err != nil || record.VisitRequests(&buffer, func([]byte) error { return nil }) != nil {
			return
		}
		var encoder Encoder
		expected := decodeDigests(record.Digests)
		for index := range expected {
			encoder.Add(&expected[index])
		}
		if actual := decodeDigests(encoder.Encoded); !slices.Equal(actual, expected) {
			t.Fatalf("digests are %v, expected %v", actual, expected)
		}
	})
}
