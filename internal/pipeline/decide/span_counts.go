package decide

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/fingerprint"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
)

// A trace that leaves memory without being archived may be wholly stored, as single spans. If a block may hold one, the
// folded index gets only its first fingerprint, and the same commit adds a row to the span counts. Each row counts one
// stay in memory, so a trace's spans are those of its summary plus those of its rows, unless the index has its second
// fingerprint. Only statuses read the rows, after a match of the first fingerprint, so they need no memory.
const (
	spanCountVersion = 1
	// A key is both 48-bit fingerprints, in big-endian order.
	spanCountKeyBytes = 12
)

// ForgottenCount is a row of the span counts.
type ForgottenCount struct {
	Fingerprint uint64 `json:"fingerprint"`
	// FirstSeen also distinguishes the rows of one trace.
	FirstSeen int64  `json:"first_seen"`
	SpanCount uint64 `json:"span_count"`
}

func newSpanCountWriter() *sortedtable.Writer {
	return sortedtable.NewWriter(sortedtable.Options{Compression: codec.CompressionNone})
}

func encodeSpanCountKey(hash digest.TraceHash) (key [spanCountKeyBytes]byte) {
	second := ComputeSecondFingerprint(hash)
	binary.BigEndian.PutUint64(key[:], ComputeFingerprint(hash)<<16|second>>32)
	binary.BigEndian.PutUint32(key[8:], uint32(second))
	return key
}

func decodeForgottenCount(key, value []byte) (ForgottenCount, error) {
	if len(key) != spanCountKeyBytes {
		return ForgottenCount{}, fmt.Errorf("a key has %d bytes, expected %d", len(key), spanCountKeyBytes)
	}
	decoder := codec.NewDecoder(value)
	decoder.ExpectVersion(spanCountVersion)
	count := ForgottenCount{
		Fingerprint: binary.BigEndian.Uint64(key) >> 16,
		FirstSeen:   decoder.ReadVarint(), SpanCount: uint64(decoder.ReadVarint()),
	}
	return count, decoder.Err()
}

// encodeSpanCounts returns the rows of plan.singleSpanTraces, or nil if there are none.
func (memory *memory) encodeSpanCounts(plan expiry) []byte {
	type row struct {
		key   [spanCountKeyBytes]byte
		trace *traceState
	}
	rows := make([]row, 0, len(plan.singleSpanTraces))
	for _, index := range plan.traceIndexes {
		if trace := &memory.traces[index]; plan.singleSpanTraces[index] {
			rows = append(rows, row{encodeSpanCountKey(digest.HashTrace(&trace.id)), trace})
		}
	}
	slices.SortFunc(rows, func(left, right row) int { return bytes.Compare(left.key[:], right.key[:]) })
	writer := newSpanCountWriter()
	var value []byte
	for index := range rows {
		trace := rows[index].trace
		value = codec.AppendVarints(append(value[:0], spanCountVersion), int64(trace.firstSeen), int64(trace.spanCount))
		writer.Add(rows[index].key[:], value)
	}
	return writer.Finish()
}

// FindForgottenCounts returns the rows of one trace in an object of the span counts.
func FindForgottenCounts(table *sortedtable.Reader, hash digest.TraceHash) (counts []ForgottenCount, err error) {
	key := encodeSpanCountKey(hash)
	err = table.FindRows([][]byte{key[:]}, func(key, value []byte) error {
		count, err := decodeForgottenCount(key, value)
		counts = append(counts, count)
		return err
	})
	return counts, err
}

// ScanSpanCounts calls visit for each row of an object of the span counts.
func ScanSpanCounts(encoded []byte, visit func(ForgottenCount)) error {
	table, err := sortedtable.OpenBytes(encoded)
	if err != nil {
		return err
	}
	rows := table.Scan(nil, nil)
	for rows.Next() {
		count, err := decodeForgottenCount(rows.Key(), rows.Value())
		if err != nil {
			return err
		}
		visit(count)
	}
	return rows.Err()
}

// WriteSpanCountShards divides merged rows into objects of about shardBytes, with disjoint ranges of first fingerprints.
func WriteSpanCountShards(
	rows sortedtable.Iterator, shardBytes int, addShard func([]byte, fingerprint.Range) error,
) error {
	writer := newSpanCountWriter()
	var shardStart, previous uint64
	for rows.Next() {
		count, err := decodeForgottenCount(rows.Key(), rows.Value())
		if err == nil && writer.Size() >= shardBytes && count.Fingerprint != previous {
			err = addShard(writer.Finish(), fingerprint.Range{Start: shardStart, End: count.Fingerprint})
			shardStart = count.Fingerprint
		}
		if err != nil {
			return err
		}
		writer.Add(rows.Key(), rows.Value())
		previous = count.Fingerprint
	}
	if err := rows.Err(); err != nil {
		return err
	}
	return addShard(writer.Finish(), fingerprint.Range{Start: shardStart})
}
