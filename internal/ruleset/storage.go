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
	ruleList, err := readParsedSet(store, number)
	return slices.DeleteFunc(ruleList, (*rules.Rule).IsSuspended), err
}

// ReadUnparsedSet returns all rules of a set, as rules.DecodeUnparsedSet does. Number 0 is the empty set that precedes
// the first.
func ReadUnparsedSet(store meta.Store, number int64) ([]*rules.Rule, error) {
	if number == 0 {
		return nil, nil
	}
	return readDeltaChain(store, number)
}

func readParsedSet(store meta.Store, number int64) ([]*rules.Rule, error) {
	ruleList, err := readDeltaChain(store, number)
	if err == nil {
		err = rules.ParseQueries(ruleList)
	}
	if err != nil {
		return nil, err
	}
	return ruleList, nil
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

// readDeltaChain decodes a set from the last whole one. Its two reads agree, because committed sets are immutable.
func readDeltaChain(store meta.Store, number int64) (ruleList []*rules.Rule, err error) {
	encoded, err := readEncodedSet(store, number)
	if err != nil {
		return nil, err
	}
	if earlierCount := rules.ParseDeltaChain(encoded).SetCount; earlierCount > 0 {
		entries, _, err := store.Read(meta.Range{Start: formatSetKey(number - earlierCount), End: formatSetKey(number)})
		if err == nil && int64(len(entries)) != earlierCount {
			err = fmt.Errorf("only %d exist", len(entries))
		}
		for index := 0; err == nil && index < len(entries); index++ {
			ruleList, err = rules.DecodeNextSet(ruleList, entries[index].Value)
		}
		if err != nil {
			return nil, fmt.Errorf("read the %d rule sets before set %d: %w", earlierCount, number, err)
		}
	}
	return rules.DecodeNextSet(ruleList, encoded)
}

// selectEncoding returns the stored form of the combined rules as the set after baseNumber. That is a delta, unless
// the deltas since the last whole set would be larger than a whole one, or too many.
func (update *setUpdate) selectEncoding(baseNumber int64) ([]byte, error) {
	if baseNumber == 0 {
		return update.encoded, nil
	}
	encodedBase, err := readEncodedSet(update.environment.Meta, baseNumber)
	chain := rules.ParseDeltaChain(encodedBase)
	if err != nil || chain.SetCount >= maxChainSetCount {
		return update.encoded, err
	}
	base, err := update.readStoredSet(baseNumber)
	if err != nil {
		return nil, err
	}
	delta := rules.EncodeDelta(base, chain, update.combined)
	if rules.ParseDeltaChain(delta).ByteCount < int64(len(update.encoded)) {
		return delta, nil
	}
	return update.encoded, nil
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
