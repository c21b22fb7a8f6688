package aggregate

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
)

// Releases up to 0.3.0 stored label texts of any length. A window that was open at the upgrade can therefore have one
// text in two forms: whole, and as match.ShortenLabel returns it. This file makes them count as one.

// HasLongLabel reports whether one of the first labelCount labels of groupKey exceeds match.MaxLabelBytes.
func HasLongLabel(groupKey []byte, labelCount int) bool {
	decoder := codec.NewDecoder(groupKey)
	for ; len(groupKey) > match.MaxLabelBytes && labelCount > 0 && decoder.HasMore(); labelCount-- {
		if len(decoder.ReadBytes()) > match.MaxLabelBytes {
			return true
		}
	}
	return false
}

func shortenStoredLabel(text []byte) []byte {
	if len(text) <= match.MaxLabelBytes {
		return text
	}
	return match.ShortenLabel(text)
}

// distinctCounter counts ascending texts. Both forms of a text have the same prefix, so it remembers only the
// shortened texts of one prefix.
type distinctCounter struct {
	textCount uint64
	prefix    []byte
	digests   map[[sha256.Size]byte]bool
}

func (counter *distinctCounter) addText(text []byte) {
	if text = shortenStoredLabel(text); len(text) < match.MinLabelPrefixBytes || !match.IsShortenedLabel(text) {
		counter.textCount++
		return
	}
	if prefix := text[:match.MinLabelPrefixBytes]; !bytes.Equal(prefix, counter.prefix) {
		counter.prefix, counter.digests = bytes.Clone(prefix), map[[sha256.Size]byte]bool{}
	}
	if digest := sha256.Sum256(text); !counter.digests[digest] {
		counter.digests[digest] = true
		counter.textCount++
	}
}

// LabelShortener converts groups with long labels to the residuals that their spans give today. Its memory is
// proportional to the result. The zero value is usable.
type LabelShortener struct {
	groups map[int64]map[string]*shortenedGroup // By window end and row key.
	merger residualMerger
	sorter radixSorter
}

// shortenedGroup collects the expanded rows of one group.
type shortenedGroup struct {
	kind             valueKind
	value            []byte // The merged values of its rows that are not members.
	texts            []string
	floats, integers []sortEntry
}

// AddExpandedRows adds expanded rows of rule. The rows of a group may be divided among several calls.
func (shortener *LabelShortener) AddExpandedRows(rows sortedtable.Iterator, rule *rules.Rule, windowEnd int64) error {
	if shortener.groups == nil {
		shortener.groups = map[int64]map[string]*shortenedGroup{}
	}
	if shortener.groups[windowEnd] == nil {
		shortener.groups[windowEnd] = map[string]*shortenedGroup{}
	}
	groups := shortener.groups[windowEnd]
	for rows.Next() {
		_, groupKey := SplitKey(rows.Key())
		key, decoder := AppendKeyPrefix(nil, rule.Version), codec.NewDecoder(groupKey)
		for range rule.Query.GroupBy {
			key = codec.AppendBytes(key, shortenStoredLabel(decoder.ReadBytes()))
		}
		if groups[string(key)] == nil {
			groups[string(key)] = &shortenedGroup{kind: kindsByFunction[rule.Query.Function].residual}
		}
		err := decoder.Err()
		if err == nil {
			err = shortener.addRow(groups[string(key)], decoder.ReadRemaining(), rows.Value())
		}
		if err != nil {
			return wrapCorruption(rows.Key(), err)
		}
	}
	return rows.Err()
}

// addRow adds an expanded row whose key has suffix after the group key.
func (shortener *LabelShortener) addRow(group *shortenedGroup, suffix, value []byte) error {
	switch {
	case len(suffix) == 0 && group.value == nil:
		group.value = bytes.Clone(value)
	case len(suffix) == 0:
		values := slices.Concat(group.value, value)
		merged, err := shortener.merger.mergeValues(values, []int{len(group.value), len(values)})
		group.value = bytes.Clone(merged)
		return err
	case group.kind == kindDistinctSet:
		group.texts = append(group.texts, string(shortenStoredLabel(suffix[1:])))
	case len(suffix) != 1+numberKeyBytes:
		return fmt.Errorf("member key has %d bytes, expected %d", len(suffix), 1+numberKeyBytes)
	default:
		var member header
		_, err := member.decodeKind(value, kindCount)
		if number := decodeNumberKey(suffix[1:]); number.IsFloat {
			group.floats = append(group.floats, sortEntry{key: encodeFloatKey(number.Float), payload: member.count})
		} else {
			group.integers = append(group.integers, sortEntry{key: encodeIntegerKey(number.Int), payload: member.count})
		}
		return err
	}
	return nil
}

// BuildRuns returns the residuals as Table.Flush does, in the order of their window ends.
func (shortener *LabelShortener) BuildRuns(partitionCount int) (runs []Run, err error) {
	writers := newPartitionWriters(partitionCount)
	for _, windowEnd := range slices.Sorted(maps.Keys(shortener.groups)) {
		groups := shortener.groups[windowEnd]
		for _, key := range slices.Sorted(maps.Keys(groups)) {
			value, err := shortener.encodeResidual(groups[key])
			if err != nil {
				return nil, wrapCorruption([]byte(key), err)
			}
			writers.addRow([]byte(key), value)
		}
		runs = writers.appendRuns(runs, windowEnd)
	}
	return runs, nil
}

func (shortener *LabelShortener) encodeResidual(group *shortenedGroup) ([]byte, error) {
	if group.kind != kindDistinctSet && group.kind != kindMultiset {
		return group.value, nil
	}
	var rowHeader header
	if _, err := rowHeader.decodeKind(group.value, kindCount); err != nil {
		return nil, err
	}
	rowHeader.kind = group.kind
	value := rowHeader.appendEncoded(nil)
	if group.kind == kindMultiset {
		value = insertLengthPrefix(appendMultiset(value, &shortener.sorter, group.floats), len(value))
		return appendMultiset(value, &shortener.sorter, group.integers), nil
	}
	slices.Sort(group.texts)
	for _, text := range slices.Compact(group.texts) {
		value = codec.AppendBytes(value, []byte(text))
	}
	return value, nil
}
