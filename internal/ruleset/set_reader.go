package ruleset

import (
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/teams"
)

// SetReader reads many rule sets at the cost of their differences. It retains the end of one chain of deltas, so it needs
// two metadata reads per 128 sets in descending order, and one per set in ascending order. It is not safe for concurrent use.
type SetReader struct {
	store meta.Store
	// chain holds the sets from firstNumber on, decoded. They are, or are deltas of, the whole set wholeNumber.
	wholeNumber, firstNumber int64
	chain                    [][]*rules.Rule
}

// NewSetReader returns a reader that has retained no set.
func NewSetReader(store meta.Store) *SetReader { return &SetReader{store: store} }

// ReadSet is ReadUnparsedSet, except that the results share their equal rules, and must not be modified.
func (reader *SetReader) ReadSet(number int64) ([]*rules.Rule, error) {
	entries, err := reader.readEntries(number)
	_, ruleList := rules.SplitTeams(entries)
	return ruleList, err
}

// ReadTeams returns the teams of a rule set.
func (reader *SetReader) ReadTeams(number int64) (*teams.Set, error) {
	entries, err := reader.readEntries(number)
	teamSet, _ := rules.SplitTeams(entries)
	return teamSet, err
}

// readEntries returns the argument of rules.SplitTeams.
func (reader *SetReader) readEntries(number int64) ([]*rules.Rule, error) {
	if number == 0 {
		return nil, nil
	}
	if number < reader.firstNumber || number >= reader.firstNumber+int64(len(reader.chain)) {
		if err := reader.readChain(number); err != nil {
			return nil, err
		}
	}
	return reader.chain[number-reader.firstNumber], nil
}

// readChain makes chain end with the set number. Its two reads agree, because committed sets are immutable.
func (reader *SetReader) readChain(number int64) error {
	encoded, err := readEncodedSet(reader.store, number)
	if err != nil {
		return err
	}
	wholeNumber := number - max(rules.ParseDeltaChain(encoded).SetCount, 0)
	firstNumber := wholeNumber
	var chain [][]*rules.Rule
	var previous []*rules.Rule
	if wholeNumber == reader.wholeNumber && len(reader.chain) > 0 && number > reader.firstNumber {
		firstNumber, chain, previous = reader.firstNumber, slices.Clone(reader.chain), reader.chain[len(reader.chain)-1]
	}
	entries, err := readSetRange(reader.store, firstNumber+int64(len(chain)), number)
	if err != nil {
		return err
	}
	for _, entry := range append(entries, meta.Entry{Value: encoded}) {
		if previous, err = rules.DecodeNextSet(previous, entry.Value); err != nil {
			return fmt.Errorf("read rule set %d: %w", firstNumber+int64(len(chain)), err)
		}
		if len(chain) == 0 && len(reader.chain) > 0 {
			rules.ShareEqualRules(previous, reader.chain[0])
		}
		if chain = append(chain, previous); len(chain) > 1+minChainSetCount {
			firstNumber, chain = firstNumber+1, slices.Delete(chain, 0, 1)
		}
	}
	reader.wholeNumber, reader.firstNumber, reader.chain = wholeNumber, firstNumber, chain
	return nil
}

// retainOnly forgets all sets but number, which readEntries has returned as ruleList after reading the whole set wholeNumber.
func (reader *SetReader) retainOnly(wholeNumber, number int64, ruleList []*rules.Rule) {
	reader.wholeNumber, reader.firstNumber, reader.chain = wholeNumber, number, [][]*rules.Rule{ruleList}
}

// readSetRange returns the stored sets [start, end).
func readSetRange(store meta.Store, start, end int64) ([]meta.Entry, error) {
	if start == end {
		return nil, nil
	}
	entries, err := readSets(store, meta.Range{Start: formatSetKey(start), End: formatSetKey(end)})
	if err == nil && int64(len(entries)) != end-start {
		err = fmt.Errorf("only %d exist", len(entries))
	}
	if err != nil {
		return nil, fmt.Errorf("read the %d rule sets before set %d: %w", end-start, end, err)
	}
	return entries, nil
}
