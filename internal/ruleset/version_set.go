package ruleset

import (
	"slices"

	"github.com/spanfold/spanfold/internal/rules"
)

// versionSet holds the versions that are in exactly one of two sorted lists. Similar sets share base, so one of 50,000
// versions takes about 4 KB instead of 400.
type versionSet struct {
	base       *[]rules.Version
	difference []rules.Version
}

// newVersionSet sorts the distinct versions, and may retain them. base is that of a similar set, or nil.
func newVersionSet(versions []rules.Version, base *[]rules.Version) versionSet {
	slices.Sort(versions)
	if base == nil {
		return versionSet{base: &versions}
	}
	var difference []rules.Version
	// A limit of twice the square root minimizes the memory of many sets with one change each.
	for left, right := versions, *base; len(difference)*len(difference) <= 4*len(versions); {
		switch {
		case len(left) == 0 && len(right) == 0:
			return versionSet{base: base, difference: slices.Clone(difference)}
		case len(right) == 0 || len(left) > 0 && left[0] < right[0]:
			difference, left = append(difference, left[0]), left[1:]
		case len(left) == 0 || right[0] < left[0]:
			difference, right = append(difference, right[0]), right[1:]
		default:
			left, right = left[1:], right[1:]
		}
	}
	return versionSet{base: &versions}
}

func (set versionSet) contains(version rules.Version) bool {
	_, isInBase := slices.BinarySearch(*set.base, version)
	_, isDifferent := slices.BinarySearch(set.difference, version)
	return isInBase != isDifferent
}
