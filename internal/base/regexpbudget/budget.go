// Package regexpbudget limits the memory and the parsing time of regular expressions before they are compiled.
package regexpbudget

import (
	"fmt"
	"regexp/syntax"
	"strings"
)

// The limits of docs/reference/limits.md, in estimated bytes.
const (
	MaxQueryBytes   = 64 << 20 // One TraceQL expression or one PromQL request.
	MaxRuleSetBytes = 256 << 20
)

// Budget sums the estimated memory of regular expressions.
type Budget struct {
	Scope    string // What MaxBytes applies to, such as "the rule set".
	MaxBytes int64
	// Parent, unless nil, is charged with the same amounts.
	Parent    *Budget
	UsedBytes int64
	// FoldedRuneCount sums CountFoldedRunes. Its limit is proportional to MaxBytes.
	FoldedRuneCount int64
}

// ChargeBytes adds byteCount, and fails if the sum exceeds a limit.
func (budget *Budget) ChargeBytes(byteCount int64) (err error) {
	for ; budget != nil; budget = budget.Parent {
		if budget.UsedBytes += byteCount; budget.UsedBytes > budget.MaxBytes && err == nil {
			err = fmt.Errorf("the regular expressions of %s need more than the limit of %d MiB when compiled; use fewer or smaller ones", budget.Scope, budget.MaxBytes>>20)
		}
	}
	return err
}

// IsExceeded reports whether a sum is above its limit.
func (budget *Budget) IsExceeded() bool {
	return budget.UsedBytes > budget.MaxBytes || budget.FoldedRuneCount > budget.MaxBytes/bytesPerFoldedRune
}

// ChargePattern adds the estimated memory of pattern, and returns the size of its program.
// It fails if pattern is invalid or the sum exceeds a limit.
func (budget *Budget) ChargePattern(pattern string) (instructionCount int64, err error) {
	// The parser itself copies a table for each Unicode class, so those are charged before it runs.
	unicodeClassCount := int64(strings.Count(pattern, `\p`) + strings.Count(pattern, `\P`))
	if err := budget.ChargeBytes(unicodeClassCount * unicodeClassBytes); err != nil {
		return 0, err
	}
	if err := budget.ChargeFoldedRunes(CountFoldedRunes(pattern)); err != nil {
		return 0, err
	}
	tree, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil {
		return 0, err
	}
	size := measureTree(tree)
	size.instructionCount += 2 // Every program has a failure and a match instruction.
	return size.instructionCount, budget.ChargeBytes(size.estimateBytes())
}
