package merge

import (
	"encoding/binary"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
)

// A results object is a sorted table keyed by rule version, window end and group key, so the
// history of one rule is contiguous.

// WindowVersion takes the place of the rule version in the rows that hold a SealedWindow. Partition 0 writes them.
const WindowVersion rules.Version = 0

// SealedWindow is the permanent record of one cluster window.
type SealedWindow struct {
	RuleSet int64        `json:"rule_set"`
	Counts  state.Counts `json:"counts"`
}

// ResultKey is the key of a row of a results object.
type ResultKey struct {
	Version   rules.Version
	WindowEnd int64
	GroupKey  []byte
}

// AppendEncoded appends the key's encoding, which sorts by field.
func (key ResultKey) AppendEncoded(buffer []byte) []byte {
	return append(binary.BigEndian.AppendUint64(aggregate.AppendKeyPrefix(buffer, key.Version), uint64(key.WindowEnd)), key.GroupKey...)
}

// CountRow adds a row of a rule to counts.
func CountRow(counts *state.RowCounts, key ResultKey, value []byte) error {
	spanCount, err := aggregate.DecodeSpanCount(value)
	counts.GroupCount, counts.Bytes, counts.SpanCount = counts.GroupCount+1, counts.Bytes+int64(len(key.GroupKey)+len(value)), counts.SpanCount+spanCount
	return err
}

// DecodeResultKey parses a key. GroupKey aliases encoded.
func DecodeResultKey(encoded []byte) ResultKey {
	version, remainder := aggregate.SplitKey(encoded)
	return ResultKey{Version: version, WindowEnd: int64(binary.BigEndian.Uint64(remainder)), GroupKey: remainder[8:]}
}

// NewResultsWriter returns a writer of results objects.
func NewResultsWriter() *sortedtable.Writer {
	return sortedtable.NewWriter(sortedtable.Options{
		Compression: codec.CompressionZstd, PageBytes: 32 << 10, HashRows: true,
	})
}

type resultRows struct {
	sortedtable.Iterator
	windowEnd int64
	key       []byte
}

func (rows *resultRows) Key() []byte { return rows.key }

func (rows *resultRows) Next() bool {
	if !rows.Iterator.Next() {
		return false
	}
	version, groupKey := aggregate.SplitKey(rows.Iterator.Key())
	rows.key = ResultKey{Version: version, WindowEnd: rows.windowEnd, GroupKey: groupKey}.AppendEncoded(rows.key[:0])
	return true
}

// FinalizeRuns merges the runs of one window end into the rows of a results object.
func FinalizeRuns(runs []sortedtable.Iterator, windowEnd int64, versions map[rules.Version]*rules.Rule) sortedtable.Iterator {
	findRule := func(version rules.Version) *rules.Rule { return versions[version] }
	return &resultRows{Iterator: aggregate.MergeAndFinalizeRows(runs, findRule), windowEnd: windowEnd}
}
