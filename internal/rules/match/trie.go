package match

import (
	"cmp"
	"maps"
	"slices"
)

// rulePath is a rule as a path of predicates from the root of the trie.
type rulePath struct {
	predicates []*predicate
	output     output
}

// trieNode represents the conjunction of the predicates on its path. Every path
// has resource predicates, then one span root, then span predicates.
type trieNode struct {
	classes    classSet // The union of output.classes in this subtree.
	isSpanRoot bool
	// condition is the last predicate of the path, or nil if the parent's index lookup proves it.
	condition *expression
	outputs   []output // The rules whose path ends here.
	children  []int32  // The children that are candidates unconditionally.
	index     *childIndex
}

// childIndex finds the other candidate children of a node from field values.
type childIndex struct {
	fieldIndexes []*fieldIndex
	// attributeIndexes holds, by field, the indexes of span attributes if there are
	// so many that iterating over the span's attributes is cheaper. Otherwise it is nil.
	attributeIndexes []*fieldIndex
	attributeClasses classSet // The union of the classes of attributeIndexes.
}

const (
	// maxUnindexedChildCount is the number of children up to which evaluating each replaces a lookup.
	maxUnindexedChildCount = 2
	// minAttributeIndexCount and maxAttributeIndexSparsity decide whether a node has attributeIndexes.
	minAttributeIndexCount    = 6
	maxAttributeIndexSparsity = 64
)

// buildTrie returns the index of the root in Program.nodes.
func (c *compiler) buildTrie(paths []*rulePath) int32 {
	for _, path := range paths {
		slices.SortFunc(path.predicates, c.comparePredicates)
		path.predicates = slices.Compact(path.predicates)
	}
	slices.SortFunc(paths, func(a, b *rulePath) int {
		return cmp.Or(slices.CompareFunc(a.predicates, b.predicates, func(a, b *predicate) int { return a.id - b.id }),
			cmp.Compare(a.output.ruleIndex, b.output.ruleIndex))
	})
	return c.buildResourceNode(paths, 0)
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

// buildResourceNode builds the subtree of the sorted paths, whose first depth
// predicates are equal and read only the resource.
func (c *compiler) buildResourceNode(paths []*rulePath, depth int) int32 {
	var resourcePaths, spanPaths []*rulePath
	for _, path := range paths {
		if depth < len(path.predicates) && path.predicates[depth].readsOnly(inputResource) {
			resourcePaths = append(resourcePaths, path)
		} else {
			spanPaths = append(spanPaths, path)
		}
	}
	var node trieNode
	if len(spanPaths) > 0 {
		spanRoot := c.buildSpanNode(spanPaths, depth)
		c.program.nodes[spanRoot].isSpanRoot = true
		node.classes, node.children = c.program.nodes[spanRoot].classes, []int32{spanRoot}
	}
	return c.addNode(node, resourcePaths, depth, c.buildResourceNode)
}

// buildSpanNode builds the subtree of the sorted paths, whose first depth predicates are equal.
func (c *compiler) buildSpanNode(paths []*rulePath, depth int) int32 {
	var node trieNode
	for ; len(paths) > 0 && len(paths[0].predicates) == depth; paths = paths[1:] {
		node.outputs = append(node.outputs, paths[0].output)
		node.classes |= paths[0].output.classes
	}
	return c.addNode(node, paths, depth, c.buildSpanNode)
}

// addNode gives node one child for each distinct predicate at depth in paths, and appends it to Program.nodes.
func (c *compiler) addNode(node trieNode, paths []*rulePath, depth int, buildChild func([]*rulePath, int) int32) int32 {
	var partitions [][]*rulePath
	for start, end := 0, 1; start < len(paths); end++ {
		if end == len(paths) || paths[end].predicates[depth] != paths[start].predicates[depth] {
			partitions, start = append(partitions, paths[start:end]), end
		}
	}
	var entries []indexEntry
	for _, partition := range partitions {
		edge, childID := partition[0].predicates[depth], buildChild(partition, depth+1)
		child := &c.program.nodes[childID]
		node.classes |= child.classes
		isIndexed := len(partitions)*len(edge.terms.list) > maxUnindexedChildCount
		if !isIndexed || !edge.terms.isSufficient {
			child.condition = edge.condition
		}
		if !isIndexed {
			node.children = append(node.children, childID)
			continue
		}
		for _, term := range edge.terms.list {
			entries = append(entries, indexEntry{indexTerm: term, child: childID})
		}
	}
	if len(entries) > 0 {
		node.index = c.buildChildIndex(entries)
	}
	c.program.nodes = append(c.program.nodes, node)
	return int32(len(c.program.nodes) - 1)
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
