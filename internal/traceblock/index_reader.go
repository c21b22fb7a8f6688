package traceblock

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/postings"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
)

// termReference names a term of one section.
type termReference struct {
	section byte
	term    uint32
}

// indexReader reads the rows of one block's indexes.
type indexReader struct {
	block *sortedtable.Reader
	// runParallel, unless nil, overlaps the reads of a block that has a high latency.
	runParallel sortedtable.ParallelRunner
	readBytes   int64
	// targetCounts bounds the targets of each section.
	targetCounts [sectionBlockTerms + 1]int
	omissionMask uint64
	// terms holds the results of readRequestedTerms.
	terms     map[termReference]targetSet
	requested []termReference
}

// findRow returns the first page whose key is in a section and not below suffix. It reads nothing.
func (reader *indexReader) findRow(section byte, suffix ...byte) (pageIndex int, isFound bool) {
	key := append([]byte{indexKeyPrefix, section}, suffix...)
	pageIndex = reader.block.FindPage(key)
	return pageIndex, bytes.HasPrefix(reader.block.GetPageKey(pageIndex), key[:2])
}

// visitPages passes the values of rows to visit, without their version.
func (reader *indexReader) visitPages(pageIndexes []int, visit func(key, value []byte) error) error {
	block, err := reader.block.Preload(pageIndexes, reader.runParallel)
	if err != nil {
		return err
	}
	return block.VisitPages(pageIndexes, func(key, value []byte) error {
		reader.readBytes += int64(len(value))
		input := codec.NewDecoder(value)
		if input.ExpectVersion(indexVersion); input.Err() != nil {
			return fmt.Errorf("index row %x: %w", key, wrapCorruption(input.Err()))
		}
		return visit(key, input.ReadRemaining())
	})
}

// getTargets returns the targets of a term. Before readRequestedTerms has read it, it requests it and returns all.
func (reader *indexReader) getTargets(section byte, term uint32) targetSet {
	reference := termReference{section: section, term: term}
	targets, isRead := reader.terms[reference]
	if !isRead {
		reader.requested = append(reader.requested, reference)
		return allTargetSet
	}
	return targets
}

// getKeyTargets returns the targets that may satisfy a condition with OperatorEqual or OperatorPresent, for key.
func (reader *indexReader) getKeyTargets(section byte, key Key, condition *Condition) targetSet {
	hash := key.computeHash()
	if condition.Operator == OperatorPresent {
		return reader.getTargets(section, hash.getPresenceTerm())
	}
	targets := reader.getTargets(section, hash.computeValueTerm(condition.Value))
	if reader.omissionMask&hash.getOmissionBit() == 0 {
		return targets
	}
	return reader.getTargets(section, hash.getOmissionTerm()).intersect(reader.getTargets(section, hash.getPresenceTerm())).unite(targets)
}

// readRequestedTerms reads each page once.
func (reader *indexReader) readRequestedTerms() error {
	slices.SortFunc(reader.requested, func(left, right termReference) int {
		return cmp.Or(cmp.Compare(left.section, right.section), cmp.Compare(left.term, right.term))
	})
	if reader.terms == nil {
		reader.terms = make(map[termReference]targetSet, len(reader.requested))
	}
	var pageIndexes []int
	unread := reader.requested[:0]
	for _, reference := range slices.Compact(reader.requested) {
		reader.terms[reference] = targetSet{}
		if pageIndex, isFound := reader.findRow(reference.section, formatTermKey(0, reference.term)[2:]...); isFound {
			unread, pageIndexes = append(unread, reference), append(pageIndexes, pageIndex)
		}
	}
	reader.requested = nil
	var decoder postings.Decoder
	return reader.visitPages(slices.Compact(pageIndexes), func(key, page []byte) error {
		count := 0
		for count < len(unread) && bytes.Compare(formatTermKey(unread[count].section, unread[count].term), key) <= 0 {
			count++
		}
		references := unread[:count]
		if unread = unread[count:]; count == 0 {
			return wrapCorruption(errInvalidReference)
		}
		for decoder.Reset(page, reader.targetCounts[references[0].section]); len(references) > 0 && decoder.Next(); {
			for ; len(references) > 0 && references[0].term <= decoder.Term; references = references[1:] {
				if references[0].term == decoder.Term {
					targets := newTargetSet(decoder.Targets)
					targets.isAll = len(decoder.Targets) == 0
					reader.terms[references[0]] = targets
				}
			}
		}
		return wrapCorruption(decoder.Err())
	})
}

// indexHeader is what the page index of a block says about its attribute index.
type indexHeader struct {
	extremes
	omissionMask              uint64
	groupCount, resourceCount int
	pageIndex                 int // Of sectionExtremes.
}

// readIndexHeader reads no page. It sets groupCount even if the block has no index.
func readIndexHeader(block *sortedtable.Reader) (header indexHeader, hasIndex bool) {
	reader := indexReader{block: block}
	header.groupCount = block.FindPage([]byte{dictionaryKeyPrefix})
	header.pageIndex, hasIndex = reader.findRow(sectionExtremes)
	key := block.GetPageKey(header.pageIndex)
	if !hasIndex || len(key) != 2+extremesBytes+8+4 {
		return header, false
	}
	header.extremes, header.resourceCount = decodeExtremes(key[2:]), int(binary.BigEndian.Uint32(key[2+extremesBytes+8:]))
	header.omissionMask = binary.BigEndian.Uint64(key[2+extremesBytes:])
	return header, true
}

// Names lists what a block's spans have, including those with ReasonOutOfWindow.
type Names struct {
	AttributeKeys []Key
	// Services holds the values of KeyServiceName. It is empty if one is no short string.
	Services []string
}

// ReadNames returns nil if the block has no such list.
func ReadNames(block *sortedtable.Reader) (names *Names, err error) {
	reader := indexReader{block: block}
	pageIndex, isFound := reader.findRow(sectionNames)
	if _, hasIndex := readIndexHeader(block); !isFound || !hasIndex {
		return nil, nil
	}
	names = new(Names)
	return names, reader.visitPages([]int{pageIndex}, func(_, value []byte) error {
		section := codec.NewDecoder(value)
		input := codec.NewDecoder(section.ReadSection(new([]byte)))
		for input.HasMore() {
			if key := (Key{Namespace(input.ReadUint8()), string(input.ReadBytes())}); key.Namespace == namespaceIntrinsic {
				names.Services = append(names.Services, key.Name)
			} else {
				names.AttributeKeys = append(names.AttributeKeys, key)
			}
		}
		return wrapCorruption(cmp.Or(section.Err(), input.Err()))
	})
}
