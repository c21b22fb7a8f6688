package ruleset

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
)

// maxChainSetCount bounds the deltas that the read of one set decodes.
const maxChainSetCount = 128

func formatSetKey(number int64) string { return fmt.Sprintf("%s%012d", state.RuleSetPrefix, number) }

// ReadSet returns the rules of a rule set that are evaluated: all but the suspended ones.
func ReadSet(store meta.Store, number int64) ([]*rules.Rule, error) {
	ruleList, err := ReadUnparsedSet(store, number)
	if err == nil {
		err = rules.ParseQueries(ruleList)
	}
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(ruleList, (*rules.Rule).IsSuspended), nil
}

// ReadUnparsedSet returns all rules of a set, as rules.DecodeUnparsedSet does. Number 0 is the empty set that precedes
// the first.
func ReadUnparsedSet(store meta.Store, number int64) ([]*rules.Rule, error) {
	return NewSetReader(store).ReadSet(number)
}

func readEncodedSet(store meta.Store, number int64) ([]byte, error) {
	entries, _, err := store.Read(meta.SelectKey(formatSetKey(number)))
	if err == nil && len(entries) == 0 {
		err = errors.New("it does not exist")
	}
	if err != nil {
		return nil, fmt.Errorf("read rule set %d: %w", number, err)
	}
	return entries[0].Value, nil
}

// precedingSet is the rule set that a new one follows. It is zero for the first.
type precedingSet struct {
	ruleList []*rules.Rule
	encoded  []byte // As stored.
}

// selectEncoding returns the stored form of ruleList as the set after previous. That is a delta, unless the deltas
// since the last whole set would be larger than encodedWhole, or too many.
func selectEncoding(previous precedingSet, ruleList []*rules.Rule, encodedWhole []byte) []byte {
	chain := rules.ParseDeltaChain(previous.encoded)
	if previous.encoded == nil || chain.SetCount >= maxChainSetCount {
		return encodedWhole
	}
	delta := rules.EncodeDelta(previous.ruleList, chain, ruleList)
	if rules.ParseDeltaChain(delta).ByteCount < int64(len(encodedWhole)) {
		return delta
	}
	return encodedWhole
}

func (proposed *proposal) readPrecedingSet(number int64) (set precedingSet, err error) {
	if set.ruleList, err = proposed.readStoredSet(number); err == nil && number > 0 {
		set.encoded, err = readEncodedSet(proposed.environment.Meta, number)
	}
	return set, err
}

// OmitUnscheduledDeltas deletes the deltas after the newest set from entries, which are those of a whole store.
// An abandoned restore leaves such deltas. No node reads them, and later applies replace the sets that they refer to.
func OmitUnscheduledDeltas(entries []meta.Entry) []meta.Entry {
	newestKey := formatSetKey(0)
	for _, entry := range entries {
		if entry.Key != state.ScheduleRecord.Key() {
			continue
		}
		if schedule, err := state.Decode[state.Schedule](entry); err == nil {
			newestKey = formatSetKey(schedule.FindNewestNumber())
		}
	}
	return slices.DeleteFunc(entries, func(entry meta.Entry) bool {
		return strings.HasPrefix(entry.Key, state.RuleSetPrefix) && entry.Key > newestKey &&
			rules.ParseDeltaChain(entry.Value).SetCount > 0
	})
}
