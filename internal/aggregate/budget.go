package aggregate

import (
	"slices"

	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
)

// Charges against Rule.MaxBytes. They are fixed, so a budget does not depend on struct layouts.
const (
	groupChargeBytes         = 32 // Plus the length of the group key.
	memberChargeBytes        = 16 // Plus the length of the distinct text.
	quantileValueChargeBytes = 8
	bucketChargeBytes        = 20
)

// maxValueChargeBytes is the most that a match adds to an existing row, without its text.
var maxValueChargeBytes = [...]int{
	kindMultiset:    quantileValueChargeBytes,
	kindHistogram:   bucketChargeBytes,
	kindDistinctSet: memberChargeBytes,
}

// budgetUsage is what one rule version has consumed since the last flush, over all windows.
type budgetUsage struct {
	groupCount int
	byteCount  int64
	// The lowest limits that any program has given to the version.
	maxGroups int
	maxBytes  int64
}

// computeMaxCharge returns an upper bound of the bytes that input consumes, for any kind and table contents.
func computeMaxCharge(input *match.Match) int64 {
	return int64(groupChargeBytes + len(input.GroupKey) + bucketChargeBytes + len(input.Text))
}

// findGroupsAtRisk looks up rows only if the rule would exceed a limit with all groups and members being new.
func (table *Table) findGroupsAtRisk(matches *match.RuleMatches) []match.Group {
	segmentIndex := table.segmentSet.resolveSegment(matches.RuleIndex)
	usage := table.segmentSet.getUsage(segmentIndex)
	valueBytes := maxValueChargeBytes[table.segmentSet.segments[segmentIndex].kind]*matches.RowCount + matches.MeasureTexts()
	checkLimits := func(newGroups []match.Group) (groupsFit, bytesFit bool) {
		chargeBytes := valueBytes
		for _, group := range newGroups {
			chargeBytes += groupChargeBytes + len(group.Key)
		}
		return usage.groupCount+len(newGroups) <= usage.maxGroups, usage.byteCount+int64(chargeBytes) <= usage.maxBytes
	}
	if groupsFit, bytesFit := checkLimits(matches.Groups); groupsFit && bytesFit {
		return nil
	}
	newGroups := slices.DeleteFunc(slices.Clone(matches.Groups), func(group match.Group) bool {
		table.yielder.AddWork(rowNanos)
		return table.rows.findEntry(segmentIndex, group.Key) != noIndex
	})
	switch groupsFit, bytesFit := checkLimits(newGroups); {
	case groupsFit && bytesFit:
		return nil
	case bytesFit || valueBytes == 0: // No match of an existing group can be rejected.
		return newGroups
	default:
		return matches.Groups
	}
}

// findExceededRule returns the first rule whose budget a match would exceed, or nil. It looks up
// rows only for a rule whose upper bounds reach a limit.
func (table *Table) findExceededRule(program *match.Program, windowStart int64, matches []match.Match) *rules.Rule {
	table.segmentSet.selectWindow(programWindow{program: program, windowStart: windowStart})
	for index := range matches {
		input := &matches[index]
		usage := table.segmentSet.getUsage(table.segmentSet.resolveSegment(input.RuleIndex))
		if usage.groupCount < usage.maxGroups && usage.byteCount+computeMaxCharge(input) <= usage.maxBytes {
			continue
		}
		if rule := program.Rules()[input.RuleIndex]; table.exceedsBudget(rule, input) {
			return rule
		}
	}
	return nil
}

// exceedsBudget reports whether input would take rule past MaxGroups or MaxBytes.
func (table *Table) exceedsBudget(rule *rules.Rule, input *match.Match) bool {
	segmentIndex := table.segmentSet.resolveSegment(input.RuleIndex)
	segment, usage := &table.segmentSet.segments[segmentIndex], table.segmentSet.getUsage(segmentIndex)
	rowIndex := table.rows.findEntry(segmentIndex, input.GroupKey)
	chargeBytes := 0
	if rowIndex == noIndex {
		if usage.groupCount >= rule.MaxGroups {
			return true
		}
		chargeBytes = groupChargeBytes + len(input.GroupKey)
	}
	switch segment.kind {
	case kindMultiset:
		chargeBytes += quantileValueChargeBytes
	case kindDistinctSet:
		chargeBytes += table.computeMemberCharge(rowIndex, input.Text)
	case kindHistogram:
		var buckets []bucketCount
		if rowIndex != noIndex {
			buckets = table.histograms.getBuckets(&table.histograms.rows[table.rows.entries[rowIndex].stateIndex])
		}
		if _, isFound := searchBucket(buckets, segment.computeBucketCode(input.Number)); !isFound {
			chargeBytes += bucketChargeBytes
		}
	default: // The state has a fixed size.
	}
	return chargeBytes > 0 && usage.byteCount+int64(chargeBytes) > rule.MaxBytes
}

func (table *Table) computeMemberCharge(rowIndex uint32, key []byte) int {
	if rowIndex != noIndex && table.members.findEntry(rowIndex, key) != noIndex {
		return 0
	}
	return memberChargeBytes + len(key)
}
