package promapi

import (
	"strings"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"

	"github.com/spanfold/spanfold/internal/base/regexpbudget"
)

// matcherBytes covers the set of up to 256 strings into which Prometheus expands a regular expression.
const matcherBytes = 16 << 10

// captureBytes is the size of a group's positions. A match can have a copy of all groups at each instruction.
const captureBytes = 16

var nonCapturingText = strings.NewReplacer(`\\`, "", `\(`, "", "(?:", "")

// checkPatterns fails if the regular expressions of texts need too much memory. It uses the lexer,
// because the parser compiles each matcher. The parser reports invalid syntax.
func checkPatterns(texts ...string) error {
	budget := regexpbudget.Budget{Scope: "the request", MaxBytes: regexpbudget.MaxQueryBytes}
	for _, text := range texts {
		var item parser.Item
		for lexer := parser.Lex(text); item.Typ != parser.EOF && item.Typ != parser.ERROR; {
			// Any other string is charged, because it may be an argument of label_replace.
			followsEquality := item.Typ == parser.EQL || item.Typ == parser.NEQ
			if lexer.NextItem(&item); item.Typ != parser.STRING || followsEquality {
				continue
			}
			pattern, _ := strutil.Unquote(item.Val)
			instructionCount, err := budget.ChargePattern(pattern)
			if budget.IsExceeded() {
				return err
			}
			groupCount := int64(strings.Count(nonCapturingText.Replace(pattern), "("))
			if err := budget.ChargeBytes(matcherBytes + instructionCount*groupCount*captureBytes); err != nil {
				return err
			}
		}
	}
	return nil
}
