package teams

import (
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/otlp"
)

// selectorIndex finds the selectors that match a resource, without testing those whose requirements it fails.
type selectorIndex struct {
	selectors []*selector
	byKey     map[string]*valueIndex
	unindexed []int32
}

// valueIndex lists the candidates for the values of one attribute.
type valueIndex struct {
	byTerm        map[string][]int32
	prefixLengths []int // Those of the terms that are not exact.
}

func newSelectorIndex(selectors []*selector) *selectorIndex {
	index := &selectorIndex{selectors: selectors, byKey: map[string]*valueIndex{}}
	distinctTerms := map[string]map[term]bool{}
	for _, added := range selectors {
		for key, terms := range added.requirements {
			if distinctTerms[key] == nil {
				distinctTerms[key] = map[term]bool{}
			}
			for _, required := range terms {
				distinctTerms[key][required] = true
			}
		}
	}
	for selectorIndex, added := range selectors {
		if len(added.requirements) == 0 {
			index.unindexed = append(index.unindexed, int32(selectorIndex))
			continue
		}
		key := slices.MaxFunc(slices.Sorted(maps.Keys(added.requirements)), func(left, right string) int {
			return len(distinctTerms[left]) - len(distinctTerms[right])
		})
		if index.byKey[key] == nil {
			index.byKey[key] = &valueIndex{byTerm: map[string][]int32{}}
		}
		values := index.byKey[key]
		for _, required := range added.requirements[key] {
			values.byTerm[required.text] = append(values.byTerm[required.text], int32(selectorIndex))
			if !required.isExact && !slices.Contains(values.prefixLengths, len(required.text)) {
				values.prefixLengths = append(values.prefixLengths, len(required.text))
			}
		}
	}
	return index
}

// appendMatches fills the empty slice candidates with the ascending indexes of the selectors that match resource.
func (index *selectorIndex) appendMatches(candidates []int32, resource []byte) []int32 {
	candidates = append(candidates, index.unindexed...)
	var seenBuffer [8]*valueIndex
	seen := seenBuffer[:0]
	for attribute := range otlp.IterateField(resource, resourceAttributesField) {
		key, anyValue := otlp.SplitAttribute(attribute)
		values := index.byKey[string(key)]
		if values == nil || slices.Contains(seen, values) {
			continue
		}
		text := otlp.DecodeValue(anyValue).Bytes
		candidates = append(candidates, values.byTerm[string(text)]...)
		for _, length := range values.prefixLengths {
			if length < len(text) {
				candidates = append(candidates, values.byTerm[string(text[:length])]...)
			}
		}
		if seen = append(seen, values); len(seen) == len(index.byKey) {
			break
		}
	}
	slices.Sort(candidates)
	return slices.DeleteFunc(slices.Compact(candidates), func(candidate int32) bool { return !index.selectors[candidate].condition(resource) })
}
