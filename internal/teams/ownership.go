package teams

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"
)

// Ownership defines the spans of one team, independently of the Set: those that its selector matches, and none of the
// earlier selectors that may overlap with it. It is immutable and safe for concurrent use.
type Ownership struct {
	Team string

	selector *selector
	excluded []*selector // Sorted by text.
	encoded  string
	hash     xxh3.Uint128
	resolver func() *Resolver
}

func deriveOwnership(team string, own *selector, earlier []*selector) *Ownership {
	excluded := slices.DeleteFunc(slices.Clone(earlier), func(other *selector) bool { return own.requirements.isDisjoint(other.requirements) })
	slices.SortFunc(excluded, func(left, right *selector) int { return strings.Compare(left.text, right.text) })
	parts := []string{team, own.text}
	for _, other := range excluded {
		parts = append(parts, other.text)
	}
	encoded, _ := json.Marshal(parts) // Strings always marshal.
	return newOwnership(team, own, excluded, string(encoded))
}

func newOwnership(team string, own *selector, excluded []*selector, encoded string) *Ownership {
	ownership := &Ownership{Team: team, selector: own, excluded: excluded, encoded: encoded, hash: xxh3.HashString128(encoded)}
	ownership.resolver = sync.OnceValue(func() *Resolver { return NewResolver([]*Ownership{ownership}) })
	return ownership
}

// Encode returns a JSON array of the team, its selector and the excluded selectors. It returns "" for nil.
func (ownership *Ownership) Encode() string {
	if ownership == nil {
		return ""
	}
	return ownership.encoded
}

// DecodeOwnership is the inverse of Encode.
func DecodeOwnership(encoded string) (*Ownership, error) {
	if encoded == "" {
		return nil, nil
	}
	var parts []string
	if err := json.Unmarshal([]byte(encoded), &parts); err != nil {
		return nil, fmt.Errorf("decode ownership: %w", err)
	}
	if len(parts) < 2 || len(parts) > 1+maxTeamCount {
		return nil, fmt.Errorf("decode ownership: found %d strings, expected 2 to %d", len(parts), 1+maxTeamCount)
	}
	selectors := make([]*selector, len(parts)-1)
	for index, text := range parts[1:] {
		var err error
		if selectors[index], err = findSelector(text); err != nil {
			return nil, fmt.Errorf("decode ownership of team %q: %w", parts[0], err)
		}
	}
	return newOwnership(parts[0], selectors[0], selectors[1:], encoded), nil
}

// GetHash returns the XXH3-128 hash of Encode, or zero for nil.
func (ownership *Ownership) GetHash() xxh3.Uint128 {
	if ownership == nil {
		return xxh3.Uint128{}
	}
	return ownership.hash
}

// GetSelector returns the team's selector in canonical form, and the number of selectors that may take spans from it.
func (ownership *Ownership) GetSelector() (text string, excludedCount int) {
	return ownership.selector.text, len(ownership.excluded)
}

// Owns reports whether the team owns the spans of a Resource message body. A nil Ownership owns all spans.
func (ownership *Ownership) Owns(resource []byte) bool {
	var buffer [1]int32
	return ownership == nil || len(ownership.resolver().AppendOwners(buffer[:0], resource)) > 0
}

// Resolver evaluates many ownerships at the cost of one. They may come from different sets, so several can own a span.
// It is immutable and safe for concurrent use.
type Resolver struct {
	index *selectorIndex
	// ownershipsBySelector and excludedByOwnership hold indexes. The latter are ascending.
	ownershipsBySelector, excludedByOwnership [][]int32
}

// NewResolver compiles ownerships, none of which may be nil.
func NewResolver(ownerships []*Ownership) *Resolver {
	resolver := &Resolver{excludedByOwnership: make([][]int32, len(ownerships))}
	var selectors []*selector
	indexesByText := map[string]int32{}
	internSelector := func(added *selector) int32 {
		if _, isKnown := indexesByText[added.text]; !isKnown {
			indexesByText[added.text], selectors = int32(len(selectors)), append(selectors, added)
			resolver.ownershipsBySelector = append(resolver.ownershipsBySelector, nil)
		}
		return indexesByText[added.text]
	}
	for index, ownership := range ownerships {
		own := internSelector(ownership.selector)
		resolver.ownershipsBySelector[own] = append(resolver.ownershipsBySelector[own], int32(index))
		for _, other := range ownership.excluded {
			resolver.excludedByOwnership[index] = append(resolver.excludedByOwnership[index], internSelector(other))
		}
		slices.Sort(resolver.excludedByOwnership[index])
	}
	resolver.index = newSelectorIndex(selectors)
	return resolver
}

// ListKeys returns the sorted keys of the resource attributes on which the result of AppendOwners depends.
func (resolver *Resolver) ListKeys() (keys []string) {
	for _, compiled := range resolver.index.selectors {
		keys = append(keys, compiled.keys...)
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// AppendOwners appends the index of each ownership that owns the spans of a Resource message body.
func (resolver *Resolver) AppendOwners(owners []int32, resource []byte) []int32 {
	var buffer [8]int32
	matching := resolver.index.appendMatches(buffer[:0], resource)
	for _, own := range matching {
		for _, candidate := range resolver.ownershipsBySelector[own] {
			isExcluded := slices.ContainsFunc(matching, func(other int32) bool {
				_, isFound := slices.BinarySearch(resolver.excludedByOwnership[candidate], other)
				return isFound
			})
			if !isExcluded {
				owners = append(owners, candidate)
			}
		}
	}
	return owners
}
