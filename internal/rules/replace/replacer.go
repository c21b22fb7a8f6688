// Package replace has the results of regexp.Regexp.ReplaceAll, in time that is linear in the length of the text.
// The standard library starts each search afresh, so `a.*b|a` takes quadratic time on a run of "a".
// journal/computed-labels.md has the measurements.
package replace

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// MaxInstructionCount limits the patterns that callers may pass, and so the memory of a Matcher per byte of text.
const MaxInstructionCount = 1000

// Replacer is a pattern and its replacement. It is safe for concurrent use.
type Replacer struct {
	// StepsPerByte bounds the work of a replacement, per byte of its text.
	StepsPerByte int
	template     []templatePart
	// getProgram compiles at its first call, so validating a rule set does not take the memory of evaluating it.
	getProgram func() *program
}

// templatePart is a literal text, followed by the first of groups that took part in the match.
type templatePart struct {
	literal string
	groups  []int
}

// NewReplacer takes the syntax of the package regexp, in which `.` also matches a line break. It fails if replacement
// refers to a group that pattern lacks.
func NewReplacer(pattern, replacement string) (*Replacer, error) {
	const flags = syntax.Perl | syntax.DotNL
	tree, err := syntax.Parse(pattern, flags)
	if err != nil {
		return nil, err
	}
	template, err := parseTemplate(strings.ToValidUTF8(replacement, "\uFFFD"), tree.CapNames())
	replacer := &Replacer{template: template, getProgram: sync.OnceValue(func() *program { return compileProgram(tree) })}
	replacer.StepsPerByte = compileProgram(tree).countStepsPerByte()
	for _, part := range template { // A reference to an empty group is work that the length of the result does not bound.
		replacer.StepsPerByte += len(part.groups)
	}
	return replacer, err
}

var referencePattern = regexp.MustCompile(`\$(?:\$|[\pL\p{Nd}_]+|\{[\pL\p{Nd}_]+\})`)

func parseTemplate(replacement string, groupNames []string) (template []templatePart, err error) {
	var literalStart int
	for _, bounds := range referencePattern.FindAllStringIndex(replacement, -1) {
		reference, part := replacement[bounds[0]:bounds[1]], templatePart{literal: replacement[literalStart:bounds[0]]}
		name := strings.Trim(reference, "${}")
		if number, err := strconv.Atoi(name); err == nil && strconv.Itoa(number) == name {
			if number < len(groupNames) {
				part.groups = []int{number}
			}
		} else if name != "" {
			for group, groupName := range groupNames {
				if groupName == name {
					part.groups = append(part.groups, group)
				}
			}
		}
		if name == "" {
			part.literal += "$"
		} else if part.groups == nil {
			return nil, fmt.Errorf("the replacement refers to `%s`, but the pattern has no such group; "+
				"write `${1}x` for a group before a letter, and `$$` for a dollar sign", reference)
		}
		template, literalStart = append(template, part), bounds[1]
	}
	return slices.Clip(append(template, templatePart{literal: replacement[literalStart:]})), nil
}
