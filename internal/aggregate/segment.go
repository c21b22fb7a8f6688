package aggregate

import (
	"math/bits"
	"slices"

	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// segment describes the rows of one rule version and rule window. It copies what Fold needs from
// the rule, which saves two dependent loads per match.
type segment struct {
	segmentKey
	kind             valueKind
	isDuration       bool // Of a native histogram.
	hasIntegerBounds bool
	usageIndex       uint32
	bounds           []traceql.Number // Empty for a native histogram.
}

type segmentKey struct {
	version   rules.Version
	windowEnd int64
}

// computeBucketCode returns the histogram bucket of number.
func (segment *segment) computeBucketCode(number traceql.Number) int32 {
	if len(segment.bounds) > 0 {
		return computeExplicitCode(number, segment.bounds)
	}
	return computeNativeCode(number.ToFloat(), segment.isDuration)
}

// computeIntegerCodes is computeBucketCode for each of integers.
func (segment *segment) computeIntegerCodes(codes []int32, integers []int64) {
	bounds := segment.bounds
	switch {
	case len(bounds) == 0:
		for index, integer := range integers {
			codes[index] = computeNativeCode(float64(integer), segment.isDuration)
		}
	case segment.hasIntegerBounds:
		for index, integer := range integers {
			code := 0
			for length := len(bounds); length > 0; length /= 2 { // A binary search without unpredictable branches.
				_, isBelow := bits.Sub64(encodeIntegerKey(bounds[code+length/2].Int), encodeIntegerKey(integer), 0)
				code += (length + 1) / 2 & -int(isBelow)
			}
			codes[index] = int32(code)
		}
	default:
		for index, integer := range integers {
			codes[index] = computeExplicitCode(traceql.Number{Int: integer}, bounds)
		}
	}
}

// hasBucketsOf reports whether both segments give a number the same bucket.
func (segment *segment) hasBucketsOf(other *segment) bool {
	return segment.isDuration == other.isDuration && slices.Equal(segment.bounds, other.bounds)
}

type programWindow struct {
	program     *match.Program
	windowStart int64
}

// segmentSet resolves (program, window, rule index) to a segment. Programs that share a rule version
// share its segments and its budget usage.
type segmentSet struct {
	segments       []segment
	usages         []budgetUsage
	segmentIndexes map[segmentKey]uint32
	usageIndexes   map[rules.Version]uint32
	// A binding maps a rule index to its segment index + 1, or to 0 before the rule's first match.
	bindings        map[programWindow][]uint32
	selected        programWindow
	selectedBinding []uint32
}

func newSegmentSet() segmentSet {
	return segmentSet{
		segmentIndexes: map[segmentKey]uint32{},
		usageIndexes:   map[rules.Version]uint32{},
		bindings:       map[programWindow][]uint32{},
	}
}

// selectWindow sets the program and window to which resolveSegment refers.
func (set *segmentSet) selectWindow(window programWindow) {
	if window == set.selected {
		return
	}
	binding, exists := set.bindings[window]
	if !exists {
		binding = make([]uint32, len(window.program.Rules()))
		set.bindings[window] = binding
	}
	set.selected, set.selectedBinding = window, binding
}

func (set *segmentSet) resolveSegment(ruleIndex int) uint32 {
	if number := set.selectedBinding[ruleIndex]; number != 0 {
		return number - 1
	}
	return set.bindRule(ruleIndex)
}

func (set *segmentSet) getUsage(segmentIndex uint32) *budgetUsage {
	return &set.usages[set.segments[segmentIndex].usageIndex]
}

func (set *segmentSet) bindRule(ruleIndex int) uint32 {
	rule, windowStart := set.selected.program.Rules()[ruleIndex], set.selected.windowStart
	interval := rule.IntervalSeconds
	key := segmentKey{version: rule.Version, windowEnd: windowStart - (windowStart%interval+interval)%interval + interval}
	segmentIndex, exists := set.segmentIndexes[key]
	if !exists {
		usageIndex, hasUsage := set.usageIndexes[rule.Version]
		if !hasUsage {
			usageIndex = pushElement(&set.usages, budgetUsage{maxGroups: rule.MaxGroups, maxBytes: rule.MaxBytes})
			set.usageIndexes[rule.Version] = usageIndex
		}
		segmentIndex = pushElement(&set.segments, segment{
			segmentKey:       key,
			kind:             kindsByFunction[rule.Query.Function].residual,
			isDuration:       rule.Query.Function == traceql.FunctionNativeHistogram && rule.Query.IsDuration(),
			usageIndex:       usageIndex,
			bounds:           rule.Query.Bounds,
			hasIntegerBounds: !slices.ContainsFunc(rule.Query.Bounds, func(bound traceql.Number) bool { return bound.IsFloat }),
		})
		set.segmentIndexes[key] = segmentIndex
	}
	usage := set.getUsage(segmentIndex)
	usage.maxGroups, usage.maxBytes = min(usage.maxGroups, rule.MaxGroups), min(usage.maxBytes, rule.MaxBytes)
	set.selectedBinding[ruleIndex] = segmentIndex + 1
	return segmentIndex
}

// reset also drops every reference to a program or rule.
func (set *segmentSet) reset() {
	clear(set.segments)
	if set.segments = recycleBuffer(set.segments); set.segments == nil {
		*set = newSegmentSet() // A map does not shrink when it is cleared.
		return
	}
	clear(set.segmentIndexes)
	clear(set.usageIndexes)
	clear(set.bindings)
	set.usages, set.selected, set.selectedBinding = set.usages[:0], programWindow{}, nil
}
