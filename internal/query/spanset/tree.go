package spanset

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/spanfold/spanfold/internal/otlp"
)

const (
	kindServer, kindClient = 2, 3
	noSpan                 = -1
)

// Node is what an Evaluator retains of a span.
type Node struct {
	ID, ParentID                 otlp.SpanID
	StartUnixNanos, EndUnixNanos uint64
	Kind, StatusCode             int32
	// Filters has a bit for each of Plan.OwnConditions that the span satisfies.
	Filters uint64
}

func (node *Node) isRoot() bool { return node.ParentID == otlp.SpanID{} }

// compareNodes is the order of siblings.
func compareNodes(left, right *Node) int {
	return cmp.Or(cmp.Compare(left.StartUnixNanos, right.StartUnixNanos), bytes.Compare(left.ID[:], right.ID[:]),
		cmp.Compare(left.EndUnixNanos, right.EndUnixNanos), cmp.Compare(left.Kind, right.Kind),
		cmp.Compare(toInteger(right.StatusCode == otlp.StatusCodeError), toInteger(left.StatusCode == otlp.StatusCodeError)))
}

func toInteger(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// tree holds the spans of one trace, and computes their relations on demand. Its int32 values are indexes in nodes.
type tree struct {
	nodes []Node
	// namedParents has the span whose ID is each span's parent ID. parents differs for a server span that shares its ID
	// with a client span, which is then its parent. Both are empty until linkParents, and may have cycles.
	namedParents, parents []int32
	slots                 []idSlot
	seed                  maphash.Seed
	// positions is empty until numberSpans.
	positions []position
}

// idSlot holds the preferred spans with one ID. Its values are indexes plus 1.
type idSlot struct{ first, second, client int32 }

// position has the nested set numbers of a span. They are 0 if it is not below a root.
type position struct{ left, right, childCount int32 }

func resetTable[Element any](table []Element, length int) []Element {
	return append(table[:0], make([]Element, length)...)
}

// isPreferred reports whether a span is a better parent or root than other, which may be noSpan.
func (spans *tree) isPreferred(index, other int32) bool {
	return other == noSpan || spans.nodes[index].IsPreferredTo(&spans.nodes[other])
}

// IsPreferredTo reports whether node is a better parent or root than other.
func (node *Node) IsPreferredTo(other *Node) bool {
	return cmp.Or(toInteger(other.Kind == kindServer)-toInteger(node.Kind == kindServer), compareNodes(node, other)) < 0
}

// findSlot returns the slot of id, or an empty one.
func (spans *tree) findSlot(id otlp.SpanID) *idSlot {
	for hash := maphash.Comparable(spans.seed, id); ; hash++ {
		if slot := &spans.slots[hash&uint64(len(spans.slots)-1)]; slot.first == 0 || spans.nodes[slot.first-1].ID == id {
			return slot
		}
	}
}

func (spans *tree) linkParents() {
	if len(spans.parents) > 0 {
		return
	}
	spans.slots = resetTable(spans.slots, 2<<bits.Len(uint(len(spans.nodes))))
	hasSharedID := false
	for index := range int32(len(spans.nodes)) {
		slot := spans.findSlot(spans.nodes[index].ID)
		hasSharedID = hasSharedID || slot.first != 0
		if spans.isPreferred(index, slot.first-1) {
			slot.first, slot.second = index+1, slot.first
		} else if spans.isPreferred(index, slot.second-1) {
			slot.second = index + 1
		}
		if spans.nodes[index].Kind == kindClient && spans.isPreferred(index, slot.client-1) {
			slot.client = index + 1
		}
	}
	for index := range int32(len(spans.nodes)) {
		node, parent := &spans.nodes[index], int32(noSpan)
		if !node.isRoot() {
			slot := spans.findSlot(node.ParentID)
			if parent = slot.first - 1; parent == index {
				parent = slot.second - 1
			}
		}
		spans.namedParents = append(spans.namedParents, parent)
		if hasSharedID && node.Kind == kindServer {
			parent = cmp.Or(spans.findSlot(node.ID).client, parent+1) - 1
		}
		spans.parents = append(spans.parents, parent)
	}
}

// numberSpans numbers the entries into and exits from the spans of a depth-first traversal, from 1.
func (spans *tree) numberSpans() {
	if len(spans.positions) > 0 {
		return
	}
	spans.linkParents()
	spanCount := len(spans.nodes)
	spans.positions = resetTable(spans.positions, spanCount)
	descending, nextSiblings := make([]int32, spanCount), make([]int32, spanCount)
	for index := range descending {
		descending[index] = int32(index)
	}
	slices.SortFunc(descending, func(left, right int32) int { return compareNodes(&spans.nodes[right], &spans.nodes[left]) })
	firstChildren, firstRoot := slices.Repeat([]int32{noSpan}, spanCount), int32(noSpan)
	for _, index := range descending {
		if parent := spans.parents[index]; parent != noSpan {
			nextSiblings[index], firstChildren[parent] = firstChildren[parent], index
			spans.positions[parent].childCount++
		} else if spans.nodes[index].isRoot() {
			nextSiblings[index], firstRoot = firstRoot, index
		}
	}
	for index, number := firstRoot, int32(1); index != noSpan; number++ {
		if current := &spans.positions[index]; current.left == 0 {
			if current.left = number; firstChildren[index] != noSpan {
				index = firstChildren[index]
			}
		} else if current.right = number; nextSiblings[index] != noSpan {
			index = nextSiblings[index]
		} else {
			index = spans.parents[index]
		}
	}
}

// findParentNumber returns nestedSetParent. It requires numberSpans.
func (spans *tree) findParentNumber(index int32) int32 {
	switch parent := spans.parents[index]; {
	case spans.nodes[index].isRoot():
		return -1
	case parent == noSpan:
		return 0
	default:
		return spans.positions[parent].left
	}
}
