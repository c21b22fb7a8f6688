package stream

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/spanfold/spanfold/internal/base/codec"
)

func splitInThirds(payload []byte) []int { return []int{len(payload) / 3, len(payload) / 3 * 2} }

// buildRepeatingPayload returns random bytes that differ between two values of index only at the start and the end.
func buildRepeatingPayload(index, size int) []byte {
	payload := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
	return fmt.Appendf(append(fmt.Append(nil, index), payload...), "%d", index)
}

// buildAppend returns the records of stream 1 from position on.
func buildAppend(position int64, payloads ...[]byte) Records {
	records := Records{start: position}
	for _, payload := range payloads {
		records.data = appendRecord(records.data, payload, bindChecksum(crc32.Checksum(payload, codec.CRCTable), 1, records.End()))
	}
	return records
}

func TestHistoryRestoresRecordsAndRemovesRepetitions(t *testing.T) {
	var compressor appendCompressor
	var decompressor appendDecompressor
	var position int64
	for index := range 40 { // The history exceeds its window, and some parts exceed a zstd block.
		expected := buildAppend(position, []byte("short"), buildRepeatingPayload(index, 3000+index/30*450_000), []byte("short"))
		compressed := compressor.compressRecords(expected, splitInThirds)
		actual, err := decompressor.decompressRecords(nil, compressed, 1, position)
		if err != nil || !bytes.Equal(actual, expected.data) {
			t.Fatalf("append %d: decoded %d bytes with the error %v, expected %d", index, len(actual), err, len(expected.data))
		}
		if maxBytes := len(expected.data) * 2 / 5; index%30 > 0 && len(compressed) > maxBytes {
			t.Errorf("append %d has %d bytes, expected at most %d", index, len(compressed), maxBytes)
		}
		position = expected.End()
	}
}

func TestDecompressorRejectsAppendsOutOfSequence(t *testing.T) {
	var compressor appendCompressor
	var records []Records
	var appends [][]byte
	for index, position := 0, int64(0); index < 3; index++ {
		records = append(records, buildAppend(position, buildRepeatingPayload(index, 3000)))
		appends = append(appends, bytes.Clone(compressor.compressRecords(records[index], splitInThirds)))
		position = records[index].End()
	}
	for _, testCase := range []struct {
		order    []int
		expected string
	}{
		{[]int{1, 0, 1, 2}, "-+++"}, {[]int{0, 2, 1, 2}, "+-++"}, {[]int{0, 1, 1, 2}, "++-+"}, {[]int{0, 1, 0, 2}, "+++-"},
	} {
		var decompressor appendDecompressor
		actual := ""
		for _, index := range testCase.order {
			decoded, err := decompressor.decompressRecords(nil, appends[index], 1, records[index].start)
			if err != nil {
				actual += "-"
			} else if bytes.Equal(decoded, records[index].data) {
				actual += "+"
			}
		}
		if actual != testCase.expected {
			t.Errorf("the outcomes of the appends %v are %s, expected %s", testCase.order, actual, testCase.expected)
		}
	}
}

func TestDecompressorNeverReturnsDamagedRecords(t *testing.T) {
	expected := buildAppend(0, bytes.Repeat([]byte("compressible "), 30))
	compressed := new(appendCompressor).compressRecords(expected, splitInThirds)
	var decompressor appendDecompressor
	for bit := range 8 * len(compressed) {
		damaged := bytes.Clone(compressed)
		damaged[bit/8] ^= 1 << (bit % 8)
		if actual, err := decompressor.decompressRecords(nil, damaged, 1, 0); err == nil && !bytes.Equal(actual, expected.data) {
			t.Errorf("with bit %d flipped, other records were decoded without an error", bit)
		}
	}
}

func TestAppendSurvivesLossOfPeerHistory(t *testing.T) {
	runNodes(t, 2, func(nodes []*testNode) {
		appender := NewAppender(nodes[0].Store, func() {})
		appender.SplitPayload = splitInThirds
		addStream(appender, 1, nodes[1].address)
		peer := nodes[1].getOrCreateReplica(1, 1)
		var payloads [][]byte
		for index := range 5 {
			if index == 2 {
				peer.decompressor.historyBytes = 0
			}
			payloads = append(payloads, buildRepeatingPayload(index, 3000))
			mustSucceed(0, appender.Append(payloads[index], math.MaxInt64))
		}
		expected := buildAppend(0, payloads...)
		if actual, err := peer.readRecords(Range{ID: 1, End: expected.End()}, nil); err != nil || !bytes.Equal(actual, expected.data) {
			t.Errorf("the peer has %d bytes and the error %v, expected the owner's %d", len(actual), err, len(expected.data))
		}
		if actual := peer.decompressor.historyBytes; actual < 4000 {
			t.Errorf("the peer's history has %d bytes, expected those of the last two appends", actual)
		}
	})
}
