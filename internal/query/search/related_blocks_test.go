package search

import (
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/state"
)

func TestBlocksAreRelatedAcrossASplit(t *testing.T) {
	parent, child, sibling, other := &state.Object{Name: "blocks.0.a"}, &state.Object{Name: "blocks.2.b"}, &state.Object{Name: "blocks.4.c"}, &state.Object{Name: "blocks.1.d"}
	narrowed := &state.Object{Name: "blocks.0.e", Contents: state.Contents{SplitCount: 1}}
	related := newRelatedBlocks([]*state.Object{parent, child, sibling, other, narrowed}, relatedSeconds)
	related.layout = state.Layout{2, 6}
	for block, expected := range map[*state.Object][]*state.Object{parent: {narrowed, child, sibling}, child: {parent}, narrowed: {parent}, other: nil} {
		if actual := related.listBlocks(block); !slices.Equal(actual, expected) {
			t.Errorf("the related blocks of %s are %v, expected %v", block.Name, actual, expected)
		}
	}
}
