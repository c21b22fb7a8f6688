package tracemetrics

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/rules/match"
)

// The key of a group of compare() is a side, an attribute and a value. One without the value has the spans whose
// values were not admitted. The empty key has all spans, which gives the dispersion.

// The sides of compare(), and the labels that Tempo's API defines for it.
const (
	SideBaseline               = "baseline"
	SideSelection              = "selection"
	typeLabel, errorLabel      = "__meta_type", "__meta_error"
	totalSuffix, tooManyValues = "_total", "__too_many_values__"
)

// maxValueCount is the most values of one side and attribute. Spans arrive in the order of their random trace IDs, so
// the frequent values are among the first.
const maxValueCount = 2000

// AppendValuePrefix appends the key of the group for a side and an attribute. codec.AppendBytes adds a value.
func AppendValuePrefix(key []byte, side, attribute string) []byte {
	return codec.AppendBytes(codec.AppendBytes(key, []byte(side)), []byte(attribute))
}

// comparisonState is the part of a Tally that only compare() uses.
type comparisonState struct {
	// attributes has one entry per prefix of a side and an attribute, and attributesByGroup that of each group.
	attributes        map[string]*comparedAttribute
	attributesByGroup []*comparedAttribute
	// valueSets has the sets by their groups. pendingSets have spans that the cells lack.
	valueSets     map[string]*ValueSet
	valueSetBytes int
	pendingSets   []*ValueSet
	// totalNumber is the group of the empty key plus 1, or 0.
	totalNumber Group
	// mark is the last value that a comparedAttribute.mark has taken.
	mark int
	key  []byte
}

type comparedAttribute struct {
	valueCount int
	// mark lets only the first value of the attribute count, in a span or in a ValueSet.
	mark int
}

// ValueSet holds the groups of some attributes that spans have together, such as those of a resource. It sums their
// weights, so that a span updates one set instead of each of its cells.
type ValueSet struct {
	step                int
	count, sampledCount float64
	// attribute is that of the only group, or else nil.
	attribute *comparedAttribute
	groups    []Group
}

// admitValue records a new group, if the tally has room for it. If not, it returns the key without the value.
func (tally *Tally) admitValue(key []byte) (prefix []byte, isAdmitted bool) {
	state, input := &tally.comparison, codec.NewDecoder(key)
	input.ReadBytes()
	input.ReadBytes()
	prefix = key[:len(key)-input.CountRemaining()]
	attribute := state.attributes[string(prefix)]
	if attribute == nil {
		attribute = new(comparedAttribute)
		state.attributes[string(prefix)] = attribute
	}
	if len(prefix) < len(key) {
		isLarge := max(len(tally.cells), len(tally.groupKeys)) > maxCellCount/2 || tally.groupKeyBytes > maxGroupKeyBytes/2
		if attribute.valueCount >= maxValueCount || isLarge && attribute.valueCount >= tally.aggregation.Comparison.TopCount {
			return prefix, false
		}
		attribute.valueCount++
	}
	state.attributesByGroup = append(state.attributesByGroup, attribute)
	tally.IsOverflowed = tally.IsOverflowed || len(tally.groupKeys) >= maxCellCount
	return nil, true
}

// InternValueSet returns the set with the first of groups for each attribute, or nil without any.
func (tally *Tally) InternValueSet(groups ...Group) *ValueSet {
	state := &tally.comparison
	state.key = state.key[:0]
	for _, group := range groups {
		state.key = binary.LittleEndian.AppendUint32(state.key, uint32(group))
	}
	set := state.valueSets[string(state.key)]
	if set != nil || len(groups) == 0 {
		return set
	}
	set, state.mark = new(ValueSet), state.mark+1
	for _, group := range groups {
		if attribute := state.attributesByGroup[group]; attribute.mark != state.mark {
			attribute.mark, set.groups = state.mark, append(set.groups, group)
		}
	}
	if len(set.groups) == 1 {
		set.attribute = state.attributesByGroup[groups[0]]
	}
	const setBytes = 128
	if state.valueSetBytes += setBytes + 2*len(state.key); state.valueSetBytes > maxGroupKeyBytes {
		tally.flushValueSets()
		clear(state.valueSets)
		state.valueSetBytes = 0
	}
	state.valueSets[string(state.key)] = set
	return set
}

// FindOmittedSet returns the set for the values of a prefix that are not admitted, or nil while all are.
func (tally *Tally) FindOmittedSet(prefix []byte) *ValueSet {
	if group, isKnown := tally.groups[string(prefix)]; isKnown && len(prefix) > 0 {
		return tally.InternValueSet(group)
	}
	return nil
}

// AddValues is AddSpan for compare(). sets have the attributes of the span, and may be nil.
func (tally *Tally) AddValues(sets []*ValueSet, span *Span) {
	state, sampledWeight := &tally.comparison, span.getSampledWeight()
	if state.totalNumber == 0 {
		state.totalNumber = tally.InternGroup(nil) + 1
	}
	tally.addValue(makeCellKey(state.totalNumber-1, span.Step, 0), 0, span)
	state.mark++
	for _, set := range sets {
		if set == nil || set.attribute != nil && set.attribute.mark == state.mark {
			continue
		}
		if set.attribute != nil {
			set.attribute.mark = state.mark
		}
		if set.count == 0 {
			state.pendingSets = append(state.pendingSets, set)
		} else if set.step != span.Step {
			tally.flushValueSet(set)
		}
		set.step, set.count, set.sampledCount = span.Step, set.count+span.Weight, set.sampledCount+sampledWeight
	}
}

func (tally *Tally) flushValueSet(set *ValueSet) {
	for _, group := range set.groups {
		index := tally.findCell(makeCellKey(group, set.step, 0))
		target := &tally.cells[index]
		target.Count, target.SampledCount = target.Count+set.count, target.SampledCount+set.sampledCount
	}
	set.count, set.sampledCount = 0, 0
}

func (tally *Tally) flushValueSets() {
	for _, set := range tally.comparison.pendingSets {
		tally.flushValueSet(set)
	}
	tally.comparison.pendingSets = nil
}

// comparedValue is one group.
type comparedValue struct {
	text      string
	isOmitted bool // The group has the values that were not admitted.
	count     float64
	cells     []*cell
}

// addComparison reports whether the listed values have all their spans.
func (builder *seriesBuilder) addComparison() (isComplete bool, err error) {
	values := make([]comparedValue, len(builder.groupKeys))
	for index := range builder.cells {
		group, _, _ := builder.cells[index].Key.split()
		values[group].count, values[group].cells = values[group].count+builder.cells[index].Count, append(values[group].cells, &builder.cells[index])
	}
	valuesByPrefix := map[[2]string][]comparedValue{}
	for group, key := range builder.groupKeys {
		if texts, value := match.DecodeGroupKey([]byte(key)), values[group]; len(texts) >= 2 && value.count > 0 {
			value.text, value.isOmitted = texts[len(texts)-1], len(texts) == 2
			valuesByPrefix[[2]string(texts)] = append(valuesByPrefix[[2]string(texts)], value)
		}
	}
	isComplete, isMarked := true, map[string]bool{}
	for _, prefix := range slices.SortedFunc(maps.Keys(valuesByPrefix), func(left, right [2]string) int { return slices.Compare(left[:], right[:]) }) {
		side, attribute, values := prefix[0], prefix[1], valuesByPrefix[prefix]
		hasOmitted := slices.ContainsFunc(values, func(value comparedValue) bool { return value.isOmitted })
		isComplete = isComplete && !hasOmitted
		if err := builder.addAttribute(side, attribute, values, hasOmitted); err != nil {
			return false, err
		}
		if (hasOmitted || len(values) > builder.aggregation.Comparison.TopCount) && !isMarked[attribute] {
			labels := []Label{{Key: errorLabel, Text: tooManyValues}, newTextLabel(attribute, "")}
			isMarked[attribute] = true
			builder.series = append(builder.series, Series{Labels: labels, Points: slices.Repeat([]Point{absentPoint}, builder.grid.CountSteps())})
		}
	}
	return isComplete, nil
}

// addAttribute adds the total of one side and attribute, and its most frequent values.
func (builder *seriesBuilder) addAttribute(side, attribute string, values []comparedValue, hasOmitted bool) error {
	if err := builder.addValues([]Label{{Key: typeLabel, Text: side + totalSuffix}, newTextLabel(attribute, "")}, values, true); err != nil {
		return err
	}
	values = slices.DeleteFunc(slices.Clone(values), func(value comparedValue) bool { return value.isOmitted })
	slices.SortFunc(values, func(left, right comparedValue) int {
		return cmp.Or(cmp.Compare(right.count, left.count), cmp.Compare(left.text, right.text))
	})
	for index, value := range values[:min(len(values), builder.aggregation.Comparison.TopCount)] {
		if err := builder.addValues([]Label{{Key: typeLabel, Text: side}, {Key: attribute, Text: value.text}}, values[index:index+1], !hasOmitted); err != nil {
			return err
		}
	}
	return nil
}

// addValues adds one series with the sum of values.
func (builder *seriesBuilder) addValues(labels []Label, values []comparedValue, hasMargin bool) error {
	least := builder.dispersions[builder.groups[""]]
	if err := builder.addSeries(labels, least); err != nil {
		return err
	}
	points := builder.series[len(builder.series)-1].Points
	totals := make([]Moments, len(points))
	for _, value := range values {
		for _, source := range value.cells {
			_, step, _ := source.Key.split()
			totals[step].addMoments(&source.Moments)
		}
	}
	for step := range points {
		if points[step] = totals[step].estimateCount(least); !hasMargin {
			points[step].Margin = math.NaN()
		}
	}
	return nil
}
