package match

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
)

// rulePath is a rule as a path of predicates from the root of the trie.
type rulePath struct {
	predicates []*predicate
	output     output
	ownership  int32 // An index in Program.owners, or noOwnership.
}

// trieNode represents the conjunction of the predicates on its path.
type trieNode struct {
	classes classSet // The union of output.classes in this subtree.
	// condition is the last predicate of the path, or nil if the parent's index lookup proves it.
	condition *expression
	outputs   []output // The rules whose path ends here.
	children  []int32  // The children that are candidates unconditionally.
	index     *childIndex
	// guardConditions holds the condition of each of guardedChildren. It ascends, as do the IDs of guards.
	guardConditions, guardedChildren []int32
}

// guard is an edge of the span trie that exists only while the current resource satisfies a resource condition.
type guard struct{ parent, child int32 }

// childIndex finds the other candidate children of a node from field values.
type childIndex struct {
	fieldIndexes []*fieldIndex
	// attributeIndexes holds, by field, the indexes of span attributes if there are
	// so many that iterating over the span's attributes is cheaper. Otherwise it is nil.
	attributeIndexes []*fieldIndex
	attributeClasses classSet // The union of the classes of attributeIndexes.
}

const (
	// maxUnindexedTermCount is the number of terms up to which a node evaluates its children's predicates directly.
	maxUnindexedTermCount = 2
	// minAttributeIndexCount and maxAttributeIndexSparsity decide whether a node has attributeIndexes.
	minAttributeIndexCount    = 32
	maxAttributeIndexSparsity = 64
)

// buildTries replaces the resource predicates of each path with one guard, and builds both tries.
func (c *compiler) buildTries(paths []*rulePath) {
	var resourcePaths []*rulePath
	guardsByKey := map[string]*predicate{}
	for _, path := range paths {
		slices.SortFunc(path.predicates, c.comparePredicates)
		predicates := slices.Compact(path.predicates)
		path.predicates = predicates
		key := binary.AppendVarint(nil, int64(path.ownership))
		count := 0
		for ; count < len(predicates) && predicates[count].readsOnly(inputResource); count++ {
			key = binary.AppendVarint(key, int64(predicates[count].id))
		}
		if count == 0 && path.ownership == noOwnership {
			continue
		}
		if guardsByKey[string(key)] == nil {
			index := int32(len(resourcePaths))
			guardsByKey[string(key)] = &predicate{id: len(c.predicates) + int(index), isGuard: true, resourceCondition: index}
			c.program.conditionOwnerships = append(c.program.conditionOwnerships, path.ownership)
			resourcePaths = append(resourcePaths, &rulePath{
				predicates: predicates[:count],
				output:     output{ruleIndex: index, classes: allClasses, grouping: c.internGrouping(nil, false)},
			})
		}
		path.predicates = append([]*predicate{guardsByKey[string(key)]}, predicates[count:]...)
	}
	hoistSharedPredicates(paths)
	c.program.guards = make([][]guard, len(resourcePaths))
	c.program.resourceRoot, c.program.spanRoot = c.buildTrie(resourcePaths), c.buildTrie(paths)
}

// hoistSharedPredicates moves a rule's first span predicate before its guard if that
// adds no work at the root: a rule without a guard starts with the same predicate,
// or with an equality on the same field. One lookup then serves all active guards.
func hoistSharedPredicates(paths []*rulePath) {
	rootPredicates, rootFields := map[*predicate]bool{}, map[int32]bool{}
	for _, path := range paths {
		if len(path.predicates) > 0 {
			rootPredicates[path.predicates[0]] = true
			for _, term := range path.predicates[0].terms.list {
				rootFields[term.field] = rootFields[term.field] || term.kind == termEqual
			}
		}
	}
	needsLookup := func(term indexTerm) bool { return !rootFields[term.field] }
	for _, path := range paths {
		if len(path.predicates) < 2 || !path.predicates[0].isGuard {
			continue
		}
		first := path.predicates[1]
		if rootPredicates[first] || (first.terms.kind == termEqual && first.terms.isSufficient && !slices.ContainsFunc(first.terms.list, needsLookup)) {
			path.predicates[0], path.predicates[1] = first, path.predicates[0]
		}
	}
}

// buildTrie returns the index of the root in Program.nodes.
func (c *compiler) buildTrie(paths []*rulePath) int32 {
	slices.SortFunc(paths, func(a, b *rulePath) int {
		return cmp.Or(slices.CompareFunc(a.predicates, b.predicates, func(a, b *predicate) int { return a.id - b.id }),
			cmp.Compare(a.output.ruleIndex, b.output.ruleIndex))
	})
	return c.buildNode(paths, 0)
}

// comparePredicates orders a path: resource predicates first, then by estimated
// selectivity. A field that rules compare with more constants probably has more values.
func (c *compiler) comparePredicates(a, b *predicate) int {
	order := cmp.Or(cmp.Compare(toTruth(b.readsOnly(inputResource)), toTruth(a.readsOnly(inputResource))), cmp.Compare(a.terms.kind, b.terms.kind))
	if order == 0 && a.terms.kind != termNone {
		order = c.termCounts[b.terms.list[0].field] - c.termCounts[a.terms.list[0].field]
	}
	return cmp.Or(order, a.id-b.id)
}

// buildNode builds the subtree of the sorted paths, whose first depth predicates are equal, and returns its index in Program.nodes.
func (c *compiler) buildNode(paths []*rulePath, depth int) int32 {
	var node trieNode
	nodeID := int32(len(c.program.nodes))
	c.program.nodes = append(c.program.nodes, node)
	for ; len(paths) > 0 && len(paths[0].predicates) == depth; paths = paths[1:] {
		node.outputs = append(node.outputs, paths[0].output)
		node.classes |= paths[0].output.classes
	}
	partitions, termCount := partitionPaths(paths, depth)
	var entries []indexEntry
	for _, partition := range partitions {
		edge, childID := partition[0].predicates[depth], c.buildNode(partition, depth+1)
		child := &c.program.nodes[childID]
		node.classes |= child.classes
		switch {
		case edge.isGuard:
			c.program.guards[edge.resourceCondition] = append(c.program.guards[edge.resourceCondition], guard{parent: nodeID, child: childID})
			node.guardedChildren = append(node.guardedChildren, childID)
			node.guardConditions = append(node.guardConditions, edge.resourceCondition)
		case termCount <= maxUnindexedTermCount || edge.terms.kind == termNone:
			child.condition = edge.condition
			node.children = append(node.children, childID)
		default:
			if !edge.terms.isSufficient {
				child.condition = edge.condition
			}
			for _, term := range edge.terms.list {
				entries = append(entries, indexEntry{indexTerm: term, child: childID})
			}
		}
	}
	if len(entries) > 0 {
		node.index = c.buildChildIndex(entries)
	}
	c.program.nodes[nodeID] = node
	return nodeID
}

// partitionPaths groups the sorted paths by their predicate at depth, and counts the terms of those predicates.
func partitionPaths(paths []*rulePath, depth int) (partitions [][]*rulePath, termCount int) {
	for start, end := 0, 1; start < len(paths); end++ {
		if edge := paths[start].predicates[depth]; end == len(paths) || paths[end].predicates[depth] != edge {
			partitions, start = append(partitions, paths[start:end]), end
			termCount += len(edge.terms.list)
		}
	}
	return partitions, termCount
}

func (c *compiler) buildChildIndex(entries []indexEntry) *childIndex {
	entriesByField := map[int32][]indexEntry{}
	for _, entry := range entries {
		entriesByField[entry.field] = append(entriesByField[entry.field], entry)
	}
	index := &childIndex{}
	var attributeIndexes []*fieldIndex
	for _, field := range slices.Sorted(maps.Keys(entriesByField)) {
		if built := c.buildFieldIndex(field, entriesByField[field]); c.program.fields[field].isSpanAttribute() {
			attributeIndexes = append(attributeIndexes, built)
			index.attributeClasses |= built.classes
		} else {
			index.fieldIndexes = append(index.fieldIndexes, built)
		}
	}
	if len(attributeIndexes) < max(minAttributeIndexCount, len(c.program.fields)/maxAttributeIndexSparsity) {
		index.fieldIndexes, index.attributeClasses = append(index.fieldIndexes, attributeIndexes...), 0
		return index
	}
	index.attributeIndexes = make([]*fieldIndex, len(c.program.fields))
	for _, built := range attributeIndexes {
		index.attributeIndexes[built.field] = built
	}
	return index
}
