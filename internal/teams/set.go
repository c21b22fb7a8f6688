// Package teams decides which team owns a span, and what other teams see of it.
// docs/teams.md defines the file format and the selectors.
package teams

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"unicode"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/api"
)

// NoOwner is the team index of a span that no selector matches.
const NoOwner = -1

const (
	maxTeamCount = 1000
	maxNameBytes = 128
	// maxSelectorBytes limits all selectors together, because each team's rule versions may repeat the earlier ones.
	maxSelectorBytes = 128 << 10
)

// Set is an ordered list of teams. It is immutable and safe for concurrent use. A nil Set has no teams.
type Set struct {
	teams         []api.Team
	indexesByName map[string]int
	index         *selectorIndex // Has the selector of each team.
	ownerships    []func() *Ownership
	hash          string
}

// teamError is an error in the team at index.
type teamError struct {
	index int
	cause error
}

func (e *teamError) Error() string { return fmt.Sprintf("team %d: %v", e.index+1, e.cause) }

// NewSet validates and retains teamList. It returns nil for an empty list.
func NewSet(teamList []api.Team) (*Set, error) {
	if len(teamList) == 0 {
		return nil, nil
	}
	set := &Set{teams: teamList, indexesByName: map[string]int{}}
	var selectors []*selector
	selectorBytes := 0
	for index, team := range teamList {
		if selectorBytes += len(team.Selector); selectorBytes > maxSelectorBytes {
			return nil, &teamError{index, fmt.Errorf("the selectors have more than %d bytes together", maxSelectorBytes)}
		}
		compiled, err := set.validateTeam(team, selectors)
		if err != nil {
			return nil, &teamError{index, err}
		}
		set.indexesByName[team.Name], selectors = index, append(selectors, compiled)
		earlier := selectors[:index]
		set.ownerships = append(set.ownerships, sync.OnceValue(func() *Ownership { return deriveOwnership(team.Name, compiled, earlier) }))
	}
	encoded, err := json.Marshal(teamList)
	set.index, set.hash = newSelectorIndex(selectors), fmt.Sprintf("%x", xxh3.Hash128(encoded).Bytes())
	return set, err
}

// validateTeam returns the selector of a team that follows those with the selectors earlier.
func (set *Set) validateTeam(team api.Team, earlier []*selector) (*selector, error) {
	_, isDuplicate := set.indexesByName[team.Name]
	switch {
	case len(earlier) == maxTeamCount:
		return nil, fmt.Errorf("there are more than %d teams", maxTeamCount)
	case len(team.Name) == 0 || len(team.Name) > maxNameBytes:
		return nil, fmt.Errorf("name has %d bytes, expected 1 to %d", len(team.Name), maxNameBytes)
	case strings.TrimSpace(team.Name) != team.Name || strings.ContainsFunc(team.Name, unicode.IsControl):
		return nil, fmt.Errorf("name %q has a control character, or starts or ends with a space", team.Name)
	case isDuplicate:
		return nil, fmt.Errorf("duplicate team name %q", team.Name)
	case team.MaxSpansPerSecond < 0 || team.RawBudget != nil && *team.RawBudget <= 0:
		return nil, fmt.Errorf("max_spans_per_second and raw_budget of %q must be positive", team.Name)
	}
	compiled, err := findSelector(team.Selector)
	if err != nil {
		return nil, fmt.Errorf("selector of %q: %w", team.Name, err)
	}
	coversAll := func(other *selector) bool { return other.text == compiled.text || other.text == matchAllText }
	if index := slices.IndexFunc(earlier, coversAll); index >= 0 {
		return nil, fmt.Errorf("%q would own no span, because the earlier team %q matches all of its spans", team.Name, set.teams[index].Name)
	}
	patternBytes := compiled.patternBytes
	for _, other := range earlier {
		patternBytes += other.patternBytes
	}
	if patternBytes > maxPatternBytes {
		return nil, fmt.Errorf("the regular expressions of the selectors need more than %d bytes of memory", maxPatternBytes)
	}
	return compiled, nil
}

// List returns the read-only teams, in the order of their file.
func (set *Set) List() []api.Team {
	if set == nil {
		return nil
	}
	return set.teams
}

// GetHash identifies the content of the set. It is empty without teams.
func (set *Set) GetHash() string {
	if set == nil {
		return ""
	}
	return set.hash
}

// FindIndex returns the index of a team in List, or NoOwner.
func (set *Set) FindIndex(name string) int {
	if set != nil {
		if index, isListed := set.indexesByName[name]; isListed {
			return index
		}
	}
	return NoOwner
}

// FindOwner returns the index in List of the team that owns the spans of a Resource message body, or NoOwner.
func (set *Set) FindOwner(resource []byte) int {
	if set == nil {
		return NoOwner
	}
	var buffer [8]int32
	if matching := set.index.appendMatches(buffer[:0], resource); len(matching) > 0 {
		return int(matching[0])
	}
	return NoOwner
}

// GetOwnership returns nil for a team that is not listed.
func (set *Set) GetOwnership(name string) *Ownership {
	if index := set.FindIndex(name); index != NoOwner {
		return set.ownerships[index]()
	}
	return nil
}
