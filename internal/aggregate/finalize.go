package aggregate

import (
	"cmp"
	"fmt"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// FinalizeRows converts merged residuals to the final values that DecodeResult reads. It replaces
// a quantile multiset with the rule's quantiles and a distinct set with its size. Other residuals
// are already compact and stay as they are. It is an error if findRule returns nil.
func FinalizeRows(rows sortedtable.Iterator, findRule func(rules.Version) *rules.Rule) sortedtable.Iterator {
	return &finalizeIterator{source: rows, findRule: findRule}
}

type finalizeIterator struct {
	source        sortedtable.Iterator
	findRule      func(rules.Version) *rules.Rule
	rule          *rules.Rule // The rule of the current row.
	selector      quantileSelector
	value, output []byte
	err           error
}

func (rows *finalizeIterator) Key() []byte   { return rows.source.Key() }
func (rows *finalizeIterator) Value() []byte { return rows.value }
func (rows *finalizeIterator) Err() error    { return cmp.Or(rows.err, rows.source.Err()) }

func (rows *finalizeIterator) Next() bool {
	if rows.err != nil || !rows.source.Next() {
		return false
	}
	key := rows.source.Key()
	if len(key) < keyPrefixBytes {
		rows.err = fmt.Errorf("%w: key has %d bytes, expected at least %d", ErrCorrupt, len(key), keyPrefixBytes)
		return false
	}
	if version, _ := SplitKey(key); rows.rule == nil || rows.rule.Version != version {
		if rows.rule = rows.findRule(version); rows.rule == nil {
			rows.err = fmt.Errorf("finalize residuals: rule version %s is unknown", version)
			return false
		}
	}
	if rows.value, rows.err = rows.finalizeValue(rows.source.Value()); rows.err != nil {
		rows.err = wrapCorruption(key, rows.err)
	}
	return rows.err == nil
}

func (rows *finalizeIterator) finalizeValue(residual []byte) ([]byte, error) {
	kinds := kindsByFunction[rows.rule.Query.Function]
	var rowHeader header
	body, err := rowHeader.decodeKind(residual, kinds.residual)
	if err != nil || kinds.final == kinds.residual {
		return residual, err
	}
	rowHeader.kind = kinds.final
	output := rowHeader.appendEncoded(rows.output[:0])
	if kinds.final == kindQuantiles {
		rows.output, err = rows.selector.appendQuantiles(output, body, rows.rule.Query.Quantiles, rowHeader.count)
		return rows.output, err
	}
	textCount, err := countDistinctTexts(body, rowHeader.count)
	rows.output = appendNumber(output, traceql.Number{Int: int64(textCount)})
	return rows.output, err
}
