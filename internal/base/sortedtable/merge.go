package sortedtable

import (
	"encoding/binary"
	"math"

	"github.com/spanfold/spanfold/internal/base/codec"
)

// Merge returns the rows of all iterators in ascending key order. Rows with equal keys appear in
// the order of their iterators. The first error of any input ends the merge.
func Merge(iterators []Iterator) Iterator {
	switch len(iterators) {
	case 0:
		return &tableIterator{}
	case 1:
		return iterators[0]
	}
	merge := &mergeIterator{inputs: make([]mergeInput, len(iterators))}
	for index, iterator := range iterators {
		merge.inputs[index].iterator = iterator
	}
	return merge
}

// keyCode is the offset-value code of a key, relative to a base key that is not greater. It holds the index of the first
// column in which the two differ, and that column's bytes and length. Of two keys with the same base, the one with the
// lower code is less, and the other has the same code relative to it. Only equal codes need a comparison of the keys.
type keyCode uint64

const (
	columnBytes      = 4
	columnIndexShift = 8*columnBytes + 3
	maxColumnIndex   = math.MaxUint64>>columnIndexShift - 1

	codeEqual     keyCode = 0
	codeExhausted keyCode = math.MaxUint64
)

// computeKeyCode returns the code of a key that has sharedBytes in common with its base.
func computeKeyCode(key []byte, sharedBytes int) keyCode {
	if sharedBytes == len(key) {
		return codeEqual
	}
	columnIndex := uint(sharedBytes) / columnBytes
	column := key[columnIndex*columnBytes:]
	code := keyCode(maxColumnIndex-columnIndex)<<columnIndexShift | keyCode(min(len(column), columnBytes))
	if len(column) >= columnBytes {
		return code | keyCode(binary.BigEndian.Uint32(column))<<3
	}
	for index, value := range column {
		code |= keyCode(value) << (columnIndexShift - 8 - 8*index)
	}
	return code
}

// getOffset returns the start of the column. code is neither codeEqual nor codeExhausted.
func (code keyCode) getOffset() int { return int(maxColumnIndex-code>>columnIndexShift) * columnBytes }

type mergeInput struct {
	key      []byte // Current key of iterator, cached to keep interface calls out of comparisons.
	iterator Iterator
}

// treeEntry is the current row of one input.
type treeEntry struct {
	code       keyCode
	inputIndex int
}

// mergeIterator is a loser tree, which needs one comparison per level and row; a binary heap needs
// two. With n inputs, input i is the leaf n+i, and node k has the children 2k and 2k+1.
type mergeIterator struct {
	inputs []mergeInput
	// losers[k] has lost the comparison at node k, for 1 <= k < n, and its base is the winner of that comparison.
	// It is nil until the first call of Next.
	losers []treeEntry
	// winner is the current row. Its base is previousKey.
	winner      treeEntry
	previousKey []byte
	err         error
}

func (merge *mergeIterator) Key() []byte { return merge.inputs[merge.winner.inputIndex].key }
func (merge *mergeIterator) Err() error  { return merge.err }

func (merge *mergeIterator) Value() []byte {
	return merge.inputs[merge.winner.inputIndex].iterator.Value()
}

func (merge *mergeIterator) Next() bool {
	if merge.err != nil || merge.winner.code == codeExhausted {
		return false
	}
	if merge.losers == nil {
		merge.buildTree()
	} else {
		merge.replaceWinner()
	}
	return merge.err == nil && merge.winner.code != codeExhausted
}

func (merge *mergeIterator) buildTree() {
	inputCount := len(merge.inputs)
	winners := make([]treeEntry, 2*inputCount)
	for index := range inputCount {
		if winners[inputCount+index] = merge.advanceInput(index); merge.err != nil {
			return
		}
	}
	merge.losers = make([]treeEntry, inputCount)
	for node := inputCount - 1; node > 0; node-- {
		winner, loser := winners[2*node], winners[2*node+1]
		if loser.code == winner.code {
			winner, loser = merge.compareKeys(winner, loser)
		} else if loser.code < winner.code {
			winner, loser = loser, winner
		}
		winners[node], merge.losers[node] = winner, loser
	}
	merge.winner = winners[1]
}

// replaceWinner advances the winner's input. The previous winner is the base of all losers between that leaf and the root.
func (merge *mergeIterator) replaceWinner() {
	if code := merge.winner.code; code != codeEqual {
		offset := min(code.getOffset(), len(merge.previousKey))
		merge.previousKey = append(merge.previousKey[:offset], merge.Key()[offset:]...)
	}
	winner, losers := merge.advanceInput(merge.winner.inputIndex), merge.losers
	for node := uint(len(losers)+winner.inputIndex) / 2; node > 0; node /= 2 {
		loser := losers[node]
		if loser.code == winner.code {
			winner, loser = merge.compareKeys(winner, loser)
		} else if loser.code < winner.code {
			winner, loser = loser, winner
		}
		losers[node] = loser
	}
	merge.winner = winner
}

// advanceInput returns the input's next row, with previousKey as its base.
func (merge *mergeIterator) advanceInput(index int) treeEntry {
	input := &merge.inputs[index]
	if !input.iterator.Next() {
		input.key, merge.err = nil, input.iterator.Err()
		return treeEntry{code: codeExhausted, inputIndex: index}
	}
	input.key = input.iterator.Key()
	return treeEntry{code: computeKeyCode(input.key, codec.MeasureSharedPrefix(input.key, merge.previousKey)), inputIndex: index}
}

// compareKeys orders two entries with equal codes by (key, input index). It makes winner the base of loser.
func (merge *mergeIterator) compareKeys(left, right treeEntry) (winner, loser treeEntry) {
	if right.inputIndex < left.inputIndex {
		left, right = right, left
	}
	if left.code == codeEqual || left.code == codeExhausted {
		return left, right
	}
	leftKey, rightKey, sharedBytes := merge.inputs[left.inputIndex].key, merge.inputs[right.inputIndex].key, left.code.getOffset()
	sharedBytes += codec.MeasureSharedPrefix(leftKey[sharedBytes:], rightKey[sharedBytes:])
	if sharedBytes < len(leftKey) && (sharedBytes == len(rightKey) || rightKey[sharedBytes] < leftKey[sharedBytes]) {
		left, right, rightKey = right, left, leftKey
	}
	right.code = computeKeyCode(rightKey, sharedBytes)
	return left, right
}
