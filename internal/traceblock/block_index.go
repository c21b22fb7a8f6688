package traceblock

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/postings"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
)

// A block can also hold a block index, which maps the terms of other blocks to those blocks. A search then reads one
// page per term instead of opening each of them. Blocks are immutable, so it never becomes wrong.

const (
	// blockIndexPageBytes keeps the page index short.
	blockIndexPageBytes = 32 << 10
	blockEntryBytes     = 8 + extremesBytes
)

// BlockID is the hash of a block's name.
type BlockID uint64

// OwnBlockID stands for the block that holds a block index, which is written before it has a name.
const OwnBlockID BlockID = 0

// ComputeBlockID returns the ID of the block that has the given name.
func ComputeBlockID(name string) BlockID { return BlockID(xxh3.HashString(name)) }

// NamedBlock is an input of AddBlockIndex.
type NamedBlock struct {
	ID    BlockID
	Table *sortedtable.Reader
}

// termIterator yields the terms of one section.
type termIterator struct {
	postings.Decoder
	rows   sortedtable.Iterator
	target uint32
	isOpen bool
	err    error
}

func (terms *termIterator) advance() bool {
	for !terms.isOpen || !terms.Next() {
		if terms.err = wrapCorruption(terms.Err()); terms.err != nil {
			return false
		}
		if !terms.rows.Next() {
			terms.err = terms.rows.Err()
			return false
		}
		input := codec.NewDecoder(terms.rows.Value())
		input.ExpectVersion(indexVersion)
		terms.Reset(input.ReadRemaining(), allTargets)
		terms.isOpen = true
	}
	return true
}

// AddBlockIndex returns block, a result of Merge, with a block index of those of others that have an attribute index.
// It reads only their indexes. It also covers block itself, as OwnBlockID.
func AddBlockIndex(block []byte, others []NamedBlock) ([]byte, error) {
	own, err := sortedtable.OpenBytes(block)
	if err != nil || len(others) == 0 {
		return block, err
	}
	var entries []byte
	var targetCount int
	var inputs []*termIterator
	var omissionMask uint64
	for _, other := range append(slices.Clip(others), NamedBlock{ID: OwnBlockID, Table: own}) {
		header, hasIndex := readIndexHeader(other.Table)
		if !hasIndex {
			continue
		}
		entries = header.appendEncoded(binary.BigEndian.AppendUint64(entries, uint64(other.ID)))
		for _, section := range [...]byte{sectionResourceTerms, sectionGroupTerms} {
			rows := other.Table.Scan([]byte{indexKeyPrefix, section}, []byte{indexKeyPrefix, section + 1})
			if input := (&termIterator{rows: rows, target: uint32(targetCount)}); input.advance() {
				inputs = append(inputs, input)
			} else if input.err != nil {
				return nil, input.err
			}
		}
		targetCount, omissionMask = targetCount+1, omissionMask|header.omissionMask
	}
	if targetCount == 0 {
		return block, nil
	}
	table := sortedtable.NewWriter(sortedtable.Options{PageBytes: 1})
	key := binary.BigEndian.AppendUint64([]byte{indexKeyPrefix, sectionBlocks}, omissionMask)
	table.Add(append(key, entries...), []byte{indexVersion}) // The page index has the key, which saves a read.
	encoder := postings.Encoder{
		Layout:    postings.Layout{TargetCount: targetCount, MaxListLength: max(targetCount/2, 1)},
		PageBytes: blockIndexPageBytes, AddPage: newPageAdder(table, sectionBlockTerms),
	}
	if err := mergeTerms(inputs, &encoder); err != nil {
		return nil, err
	}
	return sortedtable.InsertTable(block, table.Finish())
}

// mergeTerms overwrites inputs, which are at their first terms and in the order of their targets.
func mergeTerms(inputs []*termIterator, encoder *postings.Encoder) error {
	// The first terms are buffered, because their density gives the number of all.
	const sampleCount = 1024
	type sampledTerm struct {
		term    uint32
		targets []uint32
	}
	var sample []sampledTerm
	var targets []uint32
	for len(inputs) > 0 {
		term, hasEnded := uint32(math.MaxUint32), false
		for _, input := range inputs {
			term = min(term, input.Term)
		}
		targets = targets[:0]
		for index, input := range inputs {
			if input.Term != term {
				continue
			}
			if targets = append(targets, input.target); !input.advance() {
				if inputs[index], hasEnded = nil, true; input.err != nil {
					return input.err
				}
			}
		}
		if targets = slices.Compact(targets); hasEnded {
			inputs = slices.DeleteFunc(inputs, func(input *termIterator) bool { return input == nil })
		}
		if encoder.TermCount != 0 {
			encoder.AddTerm(term, targets)
		} else if sample = append(sample, sampledTerm{term, slices.Clone(targets)}); len(sample) == sampleCount || len(inputs) == 0 {
			encoder.TermCount = len(sample) << 32 / (int(term) + 1)
			for _, sampled := range sample {
				encoder.AddTerm(sampled.term, sampled.targets)
			}
		}
	}
	encoder.FinishPage()
	return nil
}

// blockSelector evaluates a condition on a block index.
type blockSelector struct {
	indexReader
	entries []byte
}

// ExcludeBlocks returns those blocks of the block index in block, if it has one, in which no span satisfies condition.
func ExcludeBlocks(block *sortedtable.Reader, condition *Condition, runParallel sortedtable.ParallelRunner) (excluded []BlockID, err error) {
	selector := blockSelector{indexReader: indexReader{block: block, runParallel: runParallel}}
	pageIndex, hasIndex := selector.findRow(sectionBlocks)
	key := block.GetPageKey(pageIndex)
	if !hasIndex || len(key) < 2+8 || condition.Operator == OperatorTrue {
		return nil, nil
	}
	selector.omissionMask, selector.entries = binary.BigEndian.Uint64(key[2:]), key[2+8:]
	selector.targetCounts[sectionBlockTerms] = len(selector.entries) / blockEntryBytes
	selector.evaluateCondition(condition, false) // This requests the terms.
	if err := selector.readRequestedTerms(); err != nil {
		return nil, err
	}
	selected := selector.evaluateCondition(condition, false)
	for target := range selector.targetCounts[sectionBlockTerms] {
		if !selected.contains(uint32(target)) {
			excluded = append(excluded, BlockID(binary.BigEndian.Uint64(selector.entries[target*blockEntryBytes:])))
		}
	}
	return excluded, nil
}

// evaluateCondition may assume that the span has the error status if isError is set.
func (selector *blockSelector) evaluateCondition(condition *Condition, isError bool) (blocks targetSet) {
	switch condition.Operator {
	case OperatorAnd:
		blocks, isError = allTargetSet, isError || condition.requiresError()
		for index := range condition.Operands {
			blocks = blocks.intersect(selector.evaluateCondition(&condition.Operands[index], isError))
		}
	case OperatorOr:
		for index := range condition.Operands {
			blocks = blocks.unite(selector.evaluateCondition(&condition.Operands[index], isError))
		}
	case OperatorEqual, OperatorPresent:
		return selector.getKeyTargets(sectionBlockTerms, condition.selectGroupKey(isError), condition)
	case OperatorDuration:
		return selectLongTargets(len(selector.entries)/blockEntryBytes, condition.MinDurationNanos, func(target int) extremes {
			return decodeExtremes(selector.entries[target*blockEntryBytes+8:])
		})
	default:
		return allTargetSet
	}
	return blocks
}
