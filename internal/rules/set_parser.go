package rules

// SetParser parses the rules of several decoded sets, so that they share equal rules and the Query of each version.
type SetParser struct {
	parsedByVersion map[Version]*Rule
	parsedByDecoded map[*Rule]*Rule
}

// NewSetParser returns a parser that also shares the rules of parsedByVersion, to which it adds its own.
func NewSetParser(parsedByVersion map[Version]*Rule) *SetParser {
	return &SetParser{parsedByVersion: parsedByVersion, parsedByDecoded: map[*Rule]*Rule{}}
}

// ParseEvaluatedRules returns the rules of decoded that are not suspended, each with its Query. It modifies no rule.
func (parser *SetParser) ParseEvaluatedRules(decoded []*Rule) ([]*Rule, error) {
	evaluated := make([]*Rule, 0, len(decoded))
	for _, rule := range decoded {
		if rule.IsSuspended() {
			continue
		}
		parsed := parser.parsedByDecoded[rule]
		if parsed == nil {
			var err error
			if parsed, err = parser.parseRule(rule); err != nil {
				return nil, err
			}
			parser.parsedByDecoded[rule], parser.parsedByVersion[rule.Version] = parsed, parsed
		}
		evaluated = append(evaluated, parsed)
	}
	return evaluated, nil
}

func (parser *SetParser) parseRule(decoded *Rule) (*Rule, error) {
	same := parser.parsedByVersion[decoded.Version]
	if same != nil && isStoredEqually(same, decoded) {
		return same, nil
	}
	parsed := *decoded
	if same != nil && same.IsLegacy == decoded.IsLegacy {
		parsed.Query = same.Query
		return &parsed, nil
	}
	return &parsed, ParseQueries([]*Rule{&parsed})
}
