// Package match compiles a rule set into an index and evaluates it over spans,
// at a cost that follows the rules that can match a span, not the size of the set.
// An Evaluator takes one span at a time, and a BatchEvaluator the rows of a batch.
// journal/rule-index.md and journal/batch-evaluation.md describe the design.
package match

import (
	"encoding/binary"

	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// Match is one rule's input from one span. Its slices are read-only and valid
// until the next call of Evaluate.
type Match struct {
	RuleIndex int // Index in Program.Rules.
	// GroupKey holds, for each by() field, a uvarint length and the label text.
	// A missing field has empty text.
	GroupKey []byte
	Number   traceql.Number // The aggregated value of a numeric function. Never NaN.
	Text     []byte         // The label text of the argument of count_distinct_over_time.
}

// DecodeGroupKey returns the label texts in a Match.GroupKey. If key is
// malformed, it returns the labels that precede the malformed one.
func DecodeGroupKey(key []byte) []string {
	var labels []string
	for len(key) > 0 {
		length, prefixLength := binary.Uvarint(key)
		if prefixLength <= 0 || length > uint64(len(key)-prefixLength) {
			break
		}
		key = key[prefixLength:]
		labels = append(labels, string(key[:length]))
		key = key[length:]
	}
	return labels
}
