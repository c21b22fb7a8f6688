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

// A chain has up to minChainSetCount deltas, or one for each wholeBytesPerDelta of the set if that is more. That bounds
// both the deltas that a read decodes, and the bytes that whole sets add to each change.
const minChainSetCount, wholeBytesPerDelta = 128, 2 << 10

var errMissingSet = errors.New("it does not exist")

func formatSetKey(number int64) string { return fmt.Sprintf("%s%012d", state.RuleSetPrefix, number) }

func formatHistoryKey(number int64) string {
	return fmt.Sprintf("%s%012d", state.RuleHistoryPrefix, number)
}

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
	entries, err := readSets(store, meta.SelectKey(formatSetKey(number)))
	if err == nil && len(entries) == 0 {
		err = errMissingSet
	}
	if err != nil {
		return nil, fmt.Errorf("read rule set %d: %w", number, err)
	}
	return entries[0].Value, nil
}

// precedingSet is the rule set that a new one follows. It is zero for the first.
type precedingSet struct {
	ruleList []*rules.Rule // With the entry of rules.PrependTeams.
	encoded  []byte        // As stored.
}

// selectDelta returns ruleList as a delta of the set previous. It returns nil if that exceeds maxBytes, or if the
// deltas since the last whole set would be larger than wholeBytes, or too many.
func selectDelta(previous precedingSet, ruleList []*rules.Rule, wholeBytes, maxBytes int) []byte {
	chain := rules.ParseDeltaChain(previous.encoded)
	if previous.encoded == nil || chain.SetCount >= max(minChainSetCount, int64(wholeBytes/wholeBytesPerDelta)) {
		return nil
	}
	delta := rules.EncodeDelta(previous.ruleList, chain, ruleList)
	if len(delta) > maxBytes || rules.ParseDeltaChain(delta).ByteCount >= int64(wholeBytes) {
		return nil
	}
	return delta
}

func (proposed *proposal) readPrecedingSet(number int64) (set precedingSet, err error) {
	if set.ruleList, err = proposed.setReader.readEntries(number); err == nil && number > 0 {
		set.encoded, err = readEncodedSet(proposed.environment.Meta, number)
	}
	return set, err
}

// ResolveStoredSets makes the rule sets in entries, which are those of a whole store, decodable in their order. It joins
// their parts, and deletes the deltas that no node reads: those that the Archiver has left without their predecessors,
// and those after the newest set, which an abandoned restore leaves.
func ResolveStoredSets(entries []meta.Entry) (resolved []meta.Entry, _ error) {
	newestKey := formatSetKey(0)
	var parts []meta.Entry
	for _, entry := range entries {
		if strings.HasPrefix(entry.Key, state.RuleSetPartPrefix) {
			parts = append(parts, entry)
		} else if entry.Key == state.ScheduleRecord.Key() {
			if schedule, err := state.Decode[state.Schedule](entry); err == nil {
				newestKey = formatSetKey(schedule.FindNewestNumber())
			}
		}
	}
	hasWholeSet := false
	for _, entry := range entries {
		switch isSet := strings.HasPrefix(entry.Key, state.RuleSetPrefix); {
		case strings.HasPrefix(entry.Key, state.RuleSetPartPrefix):
			continue
		case !isSet:
		case isReference(entry.Value):
			prefix := selectParts(entry.Key, entry.Value).Start
			isOther := func(part meta.Entry) bool { return !strings.HasPrefix(part.Key, prefix) }
			var err error
			if entry.Value, err = joinParts(entry, slices.DeleteFunc(slices.Clone(parts), isOther)); err != nil {
				return nil, err
			}
			hasWholeSet = true
		case rules.ParseDeltaChain(entry.Value).SetCount == 0:
			hasWholeSet = true
		case !hasWholeSet || entry.Key > newestKey:
			continue
		}
		resolved = append(resolved, entry)
	}
	return resolved, nil
}
