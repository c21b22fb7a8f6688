package traceblock

import (
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
)

// maxResourceLookupCount is the most resources of one condition whose row groups are looked up.
const maxResourceLookupCount = 64

// Selection holds the row groups of one block that may have a span that satisfies a Condition. It serves one scan.
type Selection struct {
	indexReader
	header   indexHeader
	hasIndex bool
	root     conditionNode
	// groupExtremes is the value of sectionExtremes, once it is read.
	groupExtremes []byte
	// needsExtremes says that root was computed without groupExtremes, and depends on them.
	needsExtremes bool
}

// conditionNode is what an index says about a condition: each span that satisfies it is in one of groups, and has one
// of resources.
type conditionNode struct {
	*Condition
	groups, resources targetSet
	operands          []conditionNode
	values            *valueTest // Nil until a row group is tested.
}

// SelectGroups reads the index of block. Without one it selects all row groups. It may omit spans that end before
// minEndUnixNanos. runParallel, unless nil, runs concurrent reads, which helps at a high latency.
func SelectGroups(
	block *sortedtable.Reader, condition *Condition, minEndUnixNanos uint64, runParallel sortedtable.ParallelRunner,
) (*Selection, error) {
	selection := &Selection{indexReader: indexReader{block: block, runParallel: runParallel}}
	selection.header, selection.hasIndex = readIndexHeader(block)
	if selection.hasIndex && selection.header.lastEndUnixNanos < minEndUnixNanos {
		return selection, nil
	}
	selection.omissionMask = selection.header.omissionMask
	selection.targetCounts[sectionGroupTerms] = selection.header.groupCount
	selection.targetCounts[sectionResourceTerms] = min(selection.header.resourceCount, allTargets)
	// Each evaluation narrows the result, and requests what the next one needs.
	for {
		selection.needsExtremes = false
		selection.root = selection.evaluateCondition(condition, false)
		var err error
		switch {
		case selection.IsEmpty():
			return selection, nil
		case len(selection.requested) > 0:
			err = selection.readRequestedTerms()
		case selection.needsExtremes:
			err = selection.readExtremes()
		default:
			return selection, nil
		}
		if err != nil {
			return nil, err
		}
	}
}

// IsEmpty reports whether no span of the block satisfies the condition.
func (selection *Selection) IsEmpty() bool { return selection.root.groups.isEmpty() }

// RestrictsResources reports whether the index has excluded some of the block's resources.
func (selection *Selection) RestrictsResources() bool { return !selection.root.resources.isAll }

// CountGroups returns the number of selected row groups.
func (selection *Selection) CountGroups() int { return len(selection.listGroups()) }

// ThinGroups leaves every stride-th selected row group, from that at the position first. It has no effect on a
// version 1 block, which has no row groups.
func (selection *Selection) ThinGroups(first, stride int) {
	var groups []uint32
	selected := selection.listGroups()
	for position := first; position < len(selected); position += stride {
		groups = append(groups, uint32(selected[position]))
	}
	if len(selected) > 0 {
		selection.root.groups = newTargetSet(groups)
	}
}

// GetReadBytes returns the size of the index rows and row groups that have been read.
func (selection *Selection) GetReadBytes() int64 { return selection.readBytes }

func (selection *Selection) listGroups() (groups []int) {
	for group := range selection.header.groupCount {
		if selection.root.groups.contains(uint32(group)) {
			groups = append(groups, group)
		}
	}
	return groups
}

func (selection *Selection) readExtremes() error {
	if selection.groupExtremes != nil || !selection.hasIndex {
		return nil
	}
	err := selection.visitPages([]int{selection.header.pageIndex}, func(_, value []byte) error {
		selection.groupExtremes = slices.Clone(value)
		return nil
	})
	if err == nil && (len(selection.groupExtremes) != extremesBytes*selection.header.groupCount || selection.groupExtremes == nil) {
		return wrapCorruption(errInvalidReference)
	}
	return err
}

func (selection *Selection) getExtremes(group int) extremes {
	if selection.groupExtremes == nil {
		return extremes{lastEndUnixNanos: math.MaxUint64, maxDurationNanos: math.MaxUint64}
	}
	return decodeExtremes(selection.groupExtremes[group*extremesBytes:])
}

// evaluateCondition may assume that the span has the error status if isError is set.
func (selection *Selection) evaluateCondition(condition *Condition, isError bool) conditionNode {
	node := conditionNode{Condition: condition, groups: allTargetSet, resources: allTargetSet}
	switch operator := condition.Operator; {
	case operator == OperatorAnd:
		isError = isError || condition.requiresError()
		for index := 0; index < len(condition.Operands) && !node.groups.isEmpty(); index++ {
			operand := selection.evaluateCondition(&condition.Operands[index], isError)
			node.groups, node.resources = node.groups.intersect(operand.groups), node.resources.intersect(operand.resources)
			node.operands = append(node.operands, operand)
		}
	case operator == OperatorOr:
		node.groups, node.resources = targetSet{}, targetSet{}
		for index := range condition.Operands {
			operand := selection.evaluateCondition(&condition.Operands[index], isError)
			node.groups, node.resources = node.groups.unite(operand.groups), node.resources.unite(operand.resources)
			node.operands = append(node.operands, operand)
		}
	case operator == OperatorTraceID && !isLegacyBlock(selection.block):
		node.groups = selection.findTraceGroups(condition.TraceID)
	case !selection.hasIndex || operator == OperatorTrue:
	case operator == OperatorDuration:
		node.groups = selection.findLongGroups(condition.MinDurationNanos)
	case condition.Key.Namespace == NamespaceResource:
		node.resources = selection.getKeyTargets(sectionResourceTerms, condition.Key, condition)
		node.groups = selection.findResourceGroups(condition, node.resources, isError)
	default:
		node.groups = selection.getKeyTargets(sectionGroupTerms, condition.Key, condition)
	}
	if node.groups.isEmpty() || node.resources.isEmpty() {
		return conditionNode{Condition: condition}
	}
	return node
}

func (selection *Selection) findTraceGroups(id otlp.TraceID) targetSet {
	if !MayContainTrace(selection.block, id) {
		return targetSet{}
	}
	var groups []uint32
	for pageIndex := range iterateTraceGroups(selection.block, id) {
		groups = append(groups, uint32(pageIndex))
	}
	return newTargetSet(groups)
}

func (selection *Selection) findLongGroups(minDurationNanos uint64) targetSet {
	if selection.header.maxDurationNanos < minDurationNanos {
		return targetSet{}
	}
	if selection.groupExtremes == nil {
		selection.needsExtremes = true
		return allTargetSet
	}
	return selectLongTargets(selection.header.groupCount, minDurationNanos, selection.getExtremes)
}

func selectLongTargets(targetCount int, minDurationNanos uint64, getExtremes func(target int) extremes) targetSet {
	var targets []uint32
	for target := range targetCount {
		if getExtremes(target).maxDurationNanos >= minDurationNanos {
			targets = append(targets, uint32(target))
		}
	}
	return newTargetSet(targets)
}

// findResourceGroups returns the row groups for a condition on a resource attribute, which only resources satisfy.
func (selection *Selection) findResourceGroups(condition *Condition, resources targetSet, isError bool) (groups targetSet) {
	if key := condition.selectGroupKey(isError); key != condition.Key {
		return selection.getKeyTargets(sectionGroupTerms, key, condition)
	}
	indexes := slices.Collect(resources.iterateTargets())
	if resources.isAll || len(indexes) > maxResourceLookupCount {
		return allTargetSet
	}
	for _, index := range indexes {
		equality := Condition{Operator: OperatorEqual, Value: ValueHash(index)}
		groups = groups.unite(selection.getKeyTargets(sectionGroupTerms, keyResourceIndex, &equality))
	}
	return groups
}
