package sortedtable

import "bytes"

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

type mergeInput struct {
	key       []byte // Current key of iterator, cached to keep interface calls out of comparisons.
	exhausted bool
	iterator  Iterator
}

// mergeIterator is a loser tree, which needs one comparison per level and row; a binary heap needs
// two. With n inputs, input i is the leaf n+i, and node k has the children 2k and 2k+1.
type mergeIterator struct {
	inputs []mergeInput
	// losers[k] is the input that lost the comparison at node k, for 1 <= k < n. It is nil until the
	// first call of Next.
	losers []int
	winner int // The input that holds the current row.
	err    error
}

func (merge *mergeIterator) Key() []byte   { return merge.inputs[merge.winner].key }
func (merge *mergeIterator) Value() []byte { return merge.inputs[merge.winner].iterator.Value() }
func (merge *mergeIterator) Err() error    { return merge.err }

func (merge *mergeIterator) Next() bool {
	if merge.err != nil || merge.inputs[merge.winner].exhausted {
		return false
	}
	if merge.losers == nil {
		for index := 0; index < len(merge.inputs) && merge.err == nil; index++ {
			merge.advanceInput(index)
		}
		merge.losers = make([]int, len(merge.inputs))
		merge.winner = merge.buildSubtree(1)
	} else {
		winner := merge.winner
		merge.advanceInput(winner)
		for node := (len(merge.inputs) + winner) / 2; node > 0; node /= 2 {
			if loser := merge.losers[node]; merge.isBefore(loser, winner) {
				merge.losers[node], winner = winner, loser
			}
		}
		merge.winner = winner
	}
	return merge.err == nil && !merge.inputs[merge.winner].exhausted
}

func (merge *mergeIterator) advanceInput(index int) {
	input := &merge.inputs[index]
	if input.iterator.Next() {
		input.key = input.iterator.Key()
		return
	}
	input.key, input.exhausted = nil, true
	merge.err = input.iterator.Err()
}

// buildSubtree fills losers for the subtree at node and returns its winner.
func (merge *mergeIterator) buildSubtree(node int) int {
	if node >= len(merge.inputs) {
		return node - len(merge.inputs)
	}
	winner, loser := merge.buildSubtree(2*node), merge.buildSubtree(2*node+1)
	if merge.isBefore(loser, winner) {
		winner, loser = loser, winner
	}
	merge.losers[node] = loser
	return winner
}

// isBefore orders inputs by (current key, index), with exhausted inputs last.
func (merge *mergeIterator) isBefore(leftIndex, rightIndex int) bool {
	left, right := &merge.inputs[leftIndex], &merge.inputs[rightIndex]
	if left.exhausted || right.exhausted {
		return !left.exhausted
	}
	order := bytes.Compare(left.key, right.key)
	return order < 0 || order == 0 && leftIndex < rightIndex
}
