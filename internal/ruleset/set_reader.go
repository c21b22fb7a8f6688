package ruleset

import (
	"fmt"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/rules"
)

// SetReader reads many rule sets at the cost of their differences. It retains one chain of deltas, so it needs two
// metadata reads per chain in descending order, and one per set in ascending order. It is not safe for concurrent use.
type SetReader struct {
	store meta.Store
	// chain holds the whole set firstNumber and the deltas after it, decoded.
	firstNumber int64
	chain       [][]*rules.Rule
}

// NewSetReader returns a reader that has retained no set.
func NewSetReader(store meta.Store) *SetReader { return &SetReader{store: store} }

// ReadSet is ReadUnparsedSet, except that the results share their equal rules, and must not be modified.
func (reader *SetReader) ReadSet(number int64) ([]*rules.Rule, error) {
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
	firstNumber := number - max(rules.ParseDeltaChain(encoded).SetCount, 0)
	var chain [][]*rules.Rule
	var previous []*rules.Rule
	if firstNumber == reader.firstNumber && len(reader.chain) > 0 {
		chain, previous = reader.chain, reader.chain[len(reader.chain)-1]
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
		chain = append(chain, previous)
	}
	reader.firstNumber, reader.chain = firstNumber, chain
	return nil
}

// readSetRange returns the stored sets [start, end).
func readSetRange(store meta.Store, start, end int64) ([]meta.Entry, error) {
	if start == end {
		return nil, nil
	}
	entries, _, err := store.Read(meta.Range{Start: formatSetKey(start), End: formatSetKey(end)})
	if err == nil && int64(len(entries)) != end-start {
		err = fmt.Errorf("only %d exist", len(entries))
	}
	if err != nil {
		return nil, fmt.Errorf("read the %d rule sets before set %d: %w", end-start, end, err)
	}
	return entries, nil
}
