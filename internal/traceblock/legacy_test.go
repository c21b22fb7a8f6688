package traceblock

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
)

// buildLegacyBlock writes version 1 as reduce did, with one span per row. test/upgrade has the releases' own blocks.
func buildLegacyBlock(spans []testSpan) []byte {
	var rows [][2][]byte
	for _, span := range spans {
		envelope := span.buildEnvelope().AppendEncoded([]byte{legacyVersion})
		hash := xxh3.Hash128(envelope[1:]).Bytes()
		record := append([]byte{legacyVersion, byte(span.reason) | newEnvelopeFlag}, hash[:]...)
		record = codec.AppendBytes(binary.AppendVarint(record, span.windowStart), []byte(span.encoded))
		rows = append(rows, [2][]byte{appendTraceKey(nil, span.traceID), record})
		rows = append(rows, [2][]byte{append([]byte{legacyEnvelopeKeyPrefix}, hash[:]...), envelope})
	}
	slices.SortFunc(rows, func(left, right [2][]byte) int { return bytes.Compare(left[0], right[0]) })
	writer := sortedtable.NewWriter(sortedtable.Options{Compression: codec.CompressionS2})
	for _, row := range rows {
		writer.Add(row[0], row[1])
	}
	return writer.Finish()
}

func TestVersionsCanBeMixed(t *testing.T) {
	spans := generateSpans(11, 1500, 50, 100, nil)
	legacy := buildLegacyBlock(spans[:700])
	checkBlocks(t, spans[:700], legacy)
	checkBlocks(t, spans, buildBlock(t, append(buildItems(t, spans[700:], 2), legacy)...))
	checkBlocks(t, spans, mergeBlocks(t, append(buildBlocks(t, spans[700:], 2), legacy), nil))
}
