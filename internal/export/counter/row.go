// Package counter turns the windows of recording rules into cumulative series. It does no I/O.
//
// A Collector compares one merge partition's windows with their values at the previous comparison, and divides the
// increments among the partitions by series. ApplyIncrements adds them to one partition's totals, and VisitGroups
// reads those as samples. docs/formats/counters.md defines the three tables.
package counter

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
)

const (
	rowVersion = 1
	// keyBytesPerSeries is the length of labels that counts as one more series toward a limit.
	keyBytesPerSeries = 256
	// minPartitionSeries is the least number of series, of all rules together, that one partition may have.
	minPartitionSeries = 1_000_000
)

// Limits bound the series of one partition.
type Limits struct {
	RuleSeriesCount, TotalSeriesCount int
}

// DivideLimit returns the limits of each partition, if a rule may have maxRuleSeries in the cluster.
func DivideLimit(maxRuleSeries, partitionCount int) Limits {
	return Limits{RuleSeriesCount: (maxRuleSeries + partitionCount - 1) / partitionCount, TotalSeriesCount: max(maxRuleSeries, minPartitionSeries)}
}

type entryState uint8

const (
	stateContinued entryState = iota
	stateNew                  // A zero precedes the sample.
	stateEnded                // The sample is a stale marker.
)

// entry is one number of a group: a float series, or a part of a native histogram.
type entry struct {
	id    entryID
	state entryState
	value float64
}

// row is the increments or totals of one group of a rule.
type row struct {
	// lastIncrementEnd is the time of the newest sample that has an increment. It is 0 in a row of increments.
	lastIncrementEnd int64
	// traceID is empty unless the row has an exemplar.
	traceID       []byte
	exemplarValue float64
	entries       []entry // By ID.
}

func newTableWriter() *sortedtable.Writer {
	return sortedtable.NewWriter(sortedtable.Options{Compression: codec.CompressionZstd})
}

func appendFloat(buffer []byte, value float64) []byte {
	return binary.LittleEndian.AppendUint64(buffer, math.Float64bits(value))
}

func (current *row) appendEncoded(buffer []byte) []byte {
	buffer = codec.AppendBytes(binary.AppendVarint(append(buffer, rowVersion), current.lastIncrementEnd), current.traceID)
	if len(current.traceID) > 0 {
		buffer = appendFloat(buffer, current.exemplarValue)
	}
	for _, next := range current.entries {
		buffer = appendFloat(append(codec.AppendBytes(buffer, next.id), byte(next.state)), next.value)
	}
	return buffer
}

// decodeValue reuses the row's entries. They alias encoded.
func (current *row) decodeValue(encoded []byte) error {
	decoder := codec.NewDecoder(encoded)
	decoder.ExpectVersion(rowVersion)
	*current = row{lastIncrementEnd: decoder.ReadVarint(), traceID: decoder.ReadBytes(), entries: current.entries[:0]}
	if len(current.traceID) > 0 {
		current.exemplarValue = math.Float64frombits(decoder.ReadUint64())
	}
	for decoder.HasMore() {
		next := entry{id: decoder.ReadBytes(), state: entryState(decoder.ReadUint8()), value: math.Float64frombits(decoder.ReadUint64())}
		if decoder.Err() == nil && !next.id.isValid() {
			return errInvalidEntry
		}
		current.entries = append(current.entries, next)
	}
	return decoder.Err()
}

// addEntries appends the sum of two lists of entries. An entry of both has the state of that in left.
func addEntries(sum, left, right []entry) []entry {
	for len(left) > 0 && len(right) > 0 {
		switch order := bytes.Compare(left[0].id, right[0].id); {
		case order < 0:
			sum, left = append(sum, left[0]), left[1:]
		case order > 0:
			sum, right = append(sum, right[0]), right[1:]
		default:
			sum = append(sum, entry{left[0].id, left[0].state, left[0].value + right[0].value})
			left, right = left[1:], right[1:]
		}
	}
	return append(append(sum, left...), right...)
}

// countSeries returns what a row counts toward Limits. Each part of a native histogram is a series.
func countSeries(key []byte, entries []entry) int { return len(entries) + len(key)/keyBytesPerSeries }

// appendRowKey appends the key of a group's row. It has no rule version, so a series continues when its rule changes.
func appendRowKey(buffer []byte, ruleName string, labelSet labels.Labels) []byte {
	buffer = append(append(buffer, ruleName...), 0)
	labelSet.Range(func(label labels.Label) {
		if label.Name != "__name__" {
			buffer = codec.AppendBytes(codec.AppendBytes(buffer, []byte(label.Name)), []byte(label.Value))
		}
	})
	return buffer
}

func getRuleName(rowKey []byte) []byte {
	name, _, _ := bytes.Cut(rowKey, []byte{0})
	return name
}

func decodeLabels(builder *labels.ScratchBuilder, rowKey []byte) (labels.Labels, error) {
	_, encoded, _ := bytes.Cut(rowKey, []byte{0})
	builder.Reset()
	decoder := codec.NewDecoder(encoded)
	for decoder.HasMore() {
		builder.Add(string(decoder.ReadBytes()), string(decoder.ReadBytes()))
	}
	return builder.Labels(), decoder.Err()
}
