package promapi

import (
	"fmt"

	"github.com/prometheus/prometheus/promql/parser"
)

// Neither the parser nor the formatter can be interrupted. Their times are quadratic and cubic in the AST's depth.
const (
	maxQueryDepth          = 1024
	maxFormattedQueryDepth = 128
)

// checkDepth fails if the AST of text may be deeper than maxDepth. A pair of brackets is one level, and so is each
// operator directly inside it. The parser reports invalid syntax.
func checkDepth(text string, maxDepth int) error {
	type bracketLevel struct{ operatorCount, maxOperandDepth int }
	levels := make([]bracketLevel, 1)
	var item parser.Item
	for lexer := parser.Lex(text); item.Typ != parser.EOF && item.Typ != parser.ERROR; {
		lexer.NextItem(&item)
		current := &levels[len(levels)-1]
		switch {
		case item.Typ == parser.LEFT_PAREN || item.Typ == parser.LEFT_BRACKET:
			levels = append(levels, bracketLevel{})
		case len(levels) > 1 && (item.Typ == parser.RIGHT_PAREN || item.Typ == parser.RIGHT_BRACKET):
			levels = levels[:len(levels)-1]
			parent := &levels[len(levels)-1]
			parent.maxOperandDepth = max(parent.maxOperandDepth, 1+current.operatorCount+current.maxOperandDepth)
		case len(levels) > 1 && item.Typ == parser.COLON: // A subquery is a postfix operator.
			levels[len(levels)-2].operatorCount++
		case item.Typ.IsOperator():
			current.operatorCount++
		}
		if last := levels[len(levels)-1]; len(levels)-1+last.operatorCount+last.maxOperandDepth > maxDepth {
			return fmt.Errorf("it has more than the limit of %d levels of parentheses and operators", maxDepth)
		}
	}
	return nil
}
