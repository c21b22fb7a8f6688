package ruleset

import (
	"fmt"
	"path"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
)

// maxVersionBytes bounds the definition of one rule, which is one key, and the definitions of one transaction. It leaves
// room to upgrade a rule that filled a set of 1 MiB, which was the limit of release 0.4.0.
const maxVersionBytes = 5 << 18

// formatVersionPrefix hashes the name, so a key's length and alphabet do not depend on users' text.
func formatVersionPrefix(ruleName string) string {
	return fmt.Sprintf("%s%x/", state.RuleVersionPrefix, xxh3.HashString128(ruleName).Bytes())
}

func formatVersionKey(rule *rules.Rule) string {
	return formatVersionPrefix(rule.Name) + rule.Version.String()
}

// listVersionWrites returns the definition of each new version of a recording rule.
func listVersionWrites(changes []rules.Change) (writes []meta.Write, _ error) {
	for _, change := range changes {
		if rule := change.After; rule != nil && !rule.Keep && (change.Before == nil || change.Before.Version != rule.Version) {
			encoded := rules.EncodeSet([]*rules.Rule{rule})
			if len(encoded) > maxVersionBytes {
				return nil, api.NewBadRequestError(fmt.Errorf("rule %q compresses to %d bytes, above the limit of %d", rule.Name, len(encoded), maxVersionBytes))
			}
			writes = append(writes, meta.Write{Key: formatVersionKey(rule), Value: encoded})
		}
	}
	return writes, nil
}

// writeVersions commits the result of listVersionWrites. Queries need the definitions for as long as results exist.
// A definition whose apply then fails is harmless.
func writeVersions(store meta.Store, changes []rules.Change) error {
	writes, err := listVersionWrites(changes)
	for len(writes) > 0 && err == nil {
		count, byteCount := 0, 0
		for count < min(len(writes), meta.MaxTransactionWrites) && byteCount+len(writes[count].Value) <= maxVersionBytes {
			count, byteCount = count+1, byteCount+len(writes[count].Value)
		}
		_, err = store.Commit(nil, writes[:count])
		writes = writes[count:]
	}
	return err
}

// ReadVersions returns every version of the named recording rule that may have results. An empty name selects all rules.
func ReadVersions(store meta.Store, ruleName string) (map[rules.Version]*rules.Rule, error) {
	return RefreshVersions(nil, store, ruleName)
}

// RefreshVersions is ReadVersions, except that it takes the versions of previous from there instead of parsing them.
func RefreshVersions(previous map[rules.Version]*rules.Rule, store meta.Store, ruleName string) (map[rules.Version]*rules.Rule, error) {
	prefix := state.RuleVersionPrefix
	if ruleName != "" {
		prefix = formatVersionPrefix(ruleName)
	}
	entries, _, err := store.Read(meta.SelectPrefix(prefix))
	if err != nil {
		return nil, err
	}
	versions := map[rules.Version]*rules.Rule{}
	for _, entry := range entries {
		if version, err := strconv.ParseUint(path.Base(entry.Key), 16, 64); err == nil && previous[rules.Version(version)] != nil {
			versions[rules.Version(version)] = previous[rules.Version(version)]
			continue
		}
		ruleList, err := rules.DecodeSet(entry.Value)
		if err != nil {
			return nil, fmt.Errorf("decode metadata key %s: %w", entry.Key, err)
		}
		for _, rule := range ruleList {
			versions[rule.Version] = rule
		}
	}
	return versions, nil
}

// ReadHistory returns the activation of every rule set in store, oldest first.
func ReadHistory(store meta.Store) ([]state.Activation, error) {
	entries, _, err := store.Read(meta.SelectPrefix(state.RuleHistoryPrefix), state.ScheduleRecord.Range())
	if err != nil || len(entries) == 0 {
		return nil, err
	}
	var history []state.Activation
	for _, entry := range entries[:len(entries)-1] {
		activation, err := state.Decode[state.Activation](entry)
		if err != nil {
			return nil, err
		}
		history = append(history, *activation)
	}
	schedule, err := state.Decode[state.Schedule](entries[len(entries)-1])
	if err != nil {
		return nil, err
	}
	return append(history, schedule.Activations...), nil
}
