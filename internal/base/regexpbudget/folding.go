package regexpbudget

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// bytesPerFoldedRune converts Budget.MaxBytes to its limit of folded runes, each of which takes about 30 ns to parse.
const bytesPerFoldedRune = 16

var (
	foldingFlagPattern = regexp.MustCompile(`\(\?[imsU]*i[imsU-]*[:)]`)
	// wideRangePattern captures the bounds of what may be a range. The lower one is empty if it is ASCII.
	wideRangePattern = regexp.MustCompile(`(\\x\{[[:xdigit:]]+\}|[^[:ascii:]])?-(\\x\{[[:xdigit:]]+\}|[^[:ascii:]])`)
	maxFoldedRune    = int64(unicode.CaseRanges[len(unicode.CaseRanges)-1].Hi)
)

// CountFoldedRunes estimates for how many runes package regexp/syntax computes the other cases when it parses pattern:
// all those of each range under (?i). It ignores the ranges below U+0200 that it does not recognize.
func CountFoldedRunes(pattern string) (runeCount int64) {
	if !foldingFlagPattern.MatchString(pattern) {
		return 0
	}
	// An escaped backslash starts no escape sequence.
	for _, bounds := range wideRangePattern.FindAllStringSubmatch(strings.ReplaceAll(pattern, `\\`, "_"), -1) {
		runeCount += max(min(parseBound(bounds[2]), maxFoldedRune)-parseBound(bounds[1])+1, 0)
	}
	return runeCount
}

func parseBound(text string) int64 {
	if character, size := utf8.DecodeRuneInString(text); size > 1 {
		return int64(character)
	}
	bound, _ := strconv.ParseInt(strings.Trim(text, `\x{}`), 16, 32) // 0 for no text, and the maximum on overflow.
	return bound
}

// RemoveCostlyFolding returns a pattern of the same structure whose CountFoldedRunes is 0. It matches other texts.
func RemoveCostlyFolding(pattern string) string {
	if CountFoldedRunes(pattern) == 0 {
		return pattern
	}
	return foldingFlagPattern.ReplaceAllStringFunc(pattern, func(flags string) string {
		return strings.ReplaceAll(flags, "i", "m")
	})
}

// ChargeFoldedRunes adds runeCount, and fails if the sum exceeds a limit.
func (budget *Budget) ChargeFoldedRunes(runeCount int64) (err error) {
	for ; budget != nil; budget = budget.Parent {
		limit := budget.MaxBytes / bytesPerFoldedRune
		if budget.FoldedRuneCount += runeCount; budget.FoldedRuneCount > limit && err == nil {
			err = fmt.Errorf("the case-insensitive ranges in the regular expressions of %s span more than the "+
				"limit of %d characters; remove (?i), or use narrower ranges", budget.Scope, limit)
		}
	}
	return err
}
