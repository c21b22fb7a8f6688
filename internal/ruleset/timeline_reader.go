package ruleset

import (
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/teams"
)

// Restrict returns a timeline with only the rule versions whose results reader may see. It must not be refreshed.
func (timeline *Timeline) Restrict(reader *teams.Reader) *Timeline {
	if reader == nil {
		return timeline
	}
	restricted := *timeline
	restricted.Names, restricted.Versions, restricted.rulesByVersion, restricted.reader = nil, map[string][]*rules.Rule{}, nil, reader
	for _, name := range timeline.Names {
		for _, rule := range timeline.Versions[name] {
			if reader.ReadsResultsOf(rule.Ownership) {
				restricted.Versions[name] = append(restricted.Versions[name], rule)
			}
		}
		if restricted.Versions[name] != nil {
			restricted.Names = append(restricted.Names, name)
		}
	}
	return &restricted
}
