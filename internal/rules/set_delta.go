package rules

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"

	"github.com/spanfold/spanfold/internal/base/codec"
)

// deltaFormatVersion marks a set that is stored as its difference from the previous one.
const deltaFormatVersion = 5

// copiedRun says that addedCount new rules are followed by the rules [start, start+count) of the previous set.
type copiedRun struct{ addedCount, start, count int64 }

// DeltaChain describes the consecutive deltas that end with a set. It is zero for a result of EncodeSet.
type DeltaChain struct{ SetCount, ByteCount int64 }

// ParseDeltaChain reads only the header of encoded, which is a result of EncodeSet or EncodeDelta.
func ParseDeltaChain(encoded []byte) DeltaChain {
	if !isDelta(encoded) {
		return DeltaChain{}
	}
	decoder := codec.NewDecoder(encoded[1:])
	return DeltaChain{SetCount: decoder.ReadVarint() + 1, ByteCount: decoder.ReadVarint() + int64(len(encoded))}
}

func isDelta(encoded []byte) bool { return len(encoded) > 0 && encoded[0] == deltaFormatVersion }

// ShareEqualRules replaces each rule of ruleList by the rule of others that is stored equally, if there is one.
func ShareEqualRules(ruleList, others []*Rule) {
	othersByName := IndexByName(others)
	for index, rule := range ruleList {
		if other := othersByName[rule.Name]; other != nil && isStoredEqually(rule, other) {
			ruleList[index] = other
		}
	}
}

func isStoredEqually(left, right *Rule) bool {
	if left == right {
		return true
	}
	leftStored, rightStored := newStoredRule(left), newStoredRule(right)
	leftStored.Labels, rightStored.Labels = nil, nil // An empty map is stored as an absent one.
	return maps.Equal(left.Labels, right.Labels) && reflect.DeepEqual(leftStored, rightStored)
}

// EncodeDelta serializes ruleList as its difference from previous, which is stored with previousChain.
func EncodeDelta(previous []*Rule, previousChain DeltaChain, ruleList []*Rule) []byte {
	indexesByName := make(map[string]int64, len(previous))
	for index, rule := range previous {
		indexesByName[rule.Name] = int64(index)
	}
	var runs []copiedRun
	var added []*Rule
	var addedCount int64
	for _, rule := range ruleList {
		index, isKnown := indexesByName[rule.Name]
		switch last := len(runs) - 1; {
		case !isKnown || !isStoredEqually(previous[index], rule):
			added, addedCount = append(added, rule), addedCount+1
		case addedCount == 0 && last >= 0 && runs[last].start+runs[last].count == index:
			runs[last].count++
		default:
			runs, addedCount = append(runs, copiedRun{addedCount: addedCount, start: index, count: 1}), 0
		}
		delete(indexesByName, rule.Name) // No rule is copied twice.
	}
	encoded := []byte{deltaFormatVersion}
	encoded = codec.AppendVarints(encoded, previousChain.SetCount, previousChain.ByteCount, int64(len(runs)))
	for _, run := range runs {
		encoded = codec.AppendVarints(encoded, run.addedCount, run.start, run.count)
	}
	return append(encoded, EncodeSet(added)...)
}

// decodeDelta returns the parts of a delta that has at most maxRunCount runs.
func decodeDelta(encoded []byte, maxRunCount int64) (runs []copiedRun, added []*Rule, err error) {
	decoder := codec.NewDecoder(encoded[1:])
	earlierCount, _, runCount := decoder.ReadVarint(), decoder.ReadVarint(), decoder.ReadVarint()
	if earlierCount < 0 || runCount < 0 || runCount > maxRunCount {
		return nil, nil, fmt.Errorf("decode rule set: a delta has earlier_count=%d and run_count=%d, expected at most %d runs",
			earlierCount, runCount, maxRunCount)
	}
	runs = make([]copiedRun, runCount)
	for index := range runs {
		runs[index] = copiedRun{addedCount: decoder.ReadVarint(), start: decoder.ReadVarint(), count: decoder.ReadVarint()}
	}
	added, err = DecodeUnparsedSet(decoder.ReadRemaining())
	return runs, added, cmp.Or(decoder.Err(), err)
}

// DecodeAddedRules returns the rules that a stored set does not copy from the previous one.
func DecodeAddedRules(encoded []byte) ([]*Rule, error) {
	if !isDelta(encoded) {
		return DecodeUnparsedSet(encoded)
	}
	_, added, err := decodeDelta(encoded, int64(len(encoded)))
	return added, err
}

// DecodeNextSet is DecodeUnparsedSet for the set after previous, which may be a delta. The two may share rules.
func DecodeNextSet(previous []*Rule, encoded []byte) ([]*Rule, error) {
	if !isDelta(encoded) {
		return DecodeUnparsedSet(encoded)
	}
	previousCount := int64(len(previous))
	runs, added, err := decodeDelta(encoded, previousCount)
	if err != nil {
		return nil, err
	}
	ruleList, uncopiedCount := make([]*Rule, 0, len(previous)+len(added)), previousCount
	for _, run := range runs {
		if min(run.addedCount, run.start, run.count) < 0 || run.addedCount > int64(len(added)) ||
			run.count > min(uncopiedCount, previousCount-run.start) {
			return nil, fmt.Errorf("decode rule set: a delta has the invalid run %+v after a set of %d rules", run, previousCount)
		}
		ruleList = append(append(ruleList, added[:run.addedCount]...), previous[run.start:][:run.count]...)
		added, uncopiedCount = added[run.addedCount:], uncopiedCount-run.count
	}
	return append(ruleList, added...), nil
}
