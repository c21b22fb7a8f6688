// Package postings encodes an inverted index: for each term, which is a 32-bit hash, the targets that have it.
// Targets are numbered from 0. docs/formats/trace-block.md gives the layout of a page.
package postings

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"

	"github.com/spanfold/spanfold/internal/base/codec"
)

// ErrCorrupt is the error of an invalid page.
var ErrCorrupt = errors.New("a page of postings is truncated or has a value out of range")

// A term's list begins with the gamma code of codeSingle, of codeFrequent, or of its length plus 1.
const (
	codeSingle = 1 + iota
	codeFrequent
)

// computeRiceWidth returns the best parameter for count values that are uniform in [0, size).
func computeRiceWidth(size uint64, count int) uint {
	return uint(max(bits.Len64(size/uint64(max(count, 1)))-1, 0))
}

// Layout describes one index.
type Layout struct {
	TargetCount int
	// TermCount may be an estimate, which affects only the size.
	TermCount int
	// A term with more than MaxListLength targets is frequent: it is stored as if all targets had it.
	MaxListLength int
}

// EstimateBits returns the approximate size of a term with listLength targets.
func (layout Layout) EstimateBits(listLength int) int {
	termBits := int(computeRiceWidth(math.MaxUint32, layout.TermCount)) + 3
	switch {
	case listLength > layout.MaxListLength:
		return termBits + 2
	case listLength == 1:
		return termBits + bits.Len(uint(layout.TargetCount-1))
	}
	targetBits := int(computeRiceWidth(uint64(layout.TargetCount), listLength)) + 2
	return termBits + 2*bits.Len(uint(listLength)) + listLength*targetBits
}

// Encoder writes terms to pages.
type Encoder struct {
	Layout
	// PageBytes is the size at which a page ends.
	PageBytes int
	// AddPage receives each page, which is valid until it returns, with its highest term.
	AddPage func(lastTerm uint32, page []byte)

	bits                bitWriter
	page                []byte
	pageTermCount       int
	termWidth           uint
	firstTerm, lastTerm uint32
}

// AddTerm adds a term above all earlier ones, with its ascending targets. Without targets it is frequent.
func (encoder *Encoder) AddTerm(term uint32, targets []uint32) {
	if encoder.pageTermCount == 0 {
		encoder.firstTerm, encoder.lastTerm = term, term
		encoder.termWidth = computeRiceWidth(math.MaxUint32, encoder.TermCount)
	}
	encoder.bits.writeRice(uint64(term-encoder.lastTerm), encoder.termWidth)
	encoder.lastTerm = term
	encoder.pageTermCount++
	switch {
	case len(targets) == 0 || len(targets) > encoder.MaxListLength:
		encoder.bits.writeGamma(codeFrequent)
	case len(targets) == 1:
		encoder.bits.writeGamma(codeSingle)
		encoder.bits.writeBits(uint64(targets[0]), uint(bits.Len(uint(encoder.TargetCount-1))))
	default:
		encoder.bits.writeGamma(uint32(len(targets) + 1))
		width, next := computeRiceWidth(uint64(encoder.TargetCount), len(targets)), uint32(0)
		for _, target := range targets {
			encoder.bits.writeRice(uint64(target-next), width)
			next = target + 1
		}
	}
	if len(encoder.bits.data) >= encoder.PageBytes {
		encoder.FinishPage()
	}
}

// FinishPage must follow the last term.
func (encoder *Encoder) FinishPage() {
	if encoder.pageTermCount == 0 {
		return
	}
	page := encoder.page[:0]
	for _, field := range [...]uint64{
		uint64(encoder.TargetCount), uint64(encoder.pageTermCount), uint64(encoder.termWidth), uint64(encoder.firstTerm),
	} {
		page = binary.AppendUvarint(page, field)
	}
	page = append(page, encoder.bits.finishData()...)
	encoder.page, encoder.pageTermCount = page, 0
	encoder.AddPage(encoder.lastTerm, encoder.page)
}

// Decoder iterates over the terms of one page.
type Decoder struct {
	Term uint32
	// Targets is empty for a frequent term. It is valid until the next call of Next.
	Targets []uint32

	bits                        bitReader
	targetCount, remainingCount uint64
	termWidth                   uint
	isCorrupt                   bool
}

// Reset begins a page, which the decoder then aliases. It is corrupt if its index has over maxTargetCount targets.
func (decoder *Decoder) Reset(page []byte, maxTargetCount int) {
	input := codec.NewDecoder(page)
	decoder.targetCount, decoder.remainingCount = input.ReadUvarint(), input.ReadUvarint()
	decoder.termWidth, decoder.Term = uint(input.ReadUvarint()), uint32(input.ReadUvarint())
	decoder.bits = bitReader{data: input.ReadRemaining()}
	decoder.isCorrupt = input.Err() != nil || decoder.termWidth > 32 || decoder.targetCount-1 >= uint64(maxTargetCount)
}

// Next advances to the next term. It returns false at the end of the page, or if it is corrupt.
func (decoder *Decoder) Next() bool {
	if decoder.remainingCount == 0 || decoder.isCorrupt {
		return false
	}
	input := &decoder.bits
	term := uint64(decoder.Term) + input.readRice(decoder.termWidth)
	targets, next := decoder.Targets[:0], uint64(0)
	code := uint64(codeSingle)
	if input.peekBits()&1 != 0 { // The gamma code of codeSingle.
		input.position++
	} else {
		code = input.readGamma()
	}
	switch code {
	case codeSingle:
		next = input.readBits(uint(bits.Len64(decoder.targetCount-1))) + 1
		targets = append(targets, uint32(next-1))
	case codeFrequent:
	default:
		width := computeRiceWidth(decoder.targetCount, int(code-1))
		for ; code > 1 && !input.isPastEnd(); code-- {
			next += input.readRice(width) + 1
			targets = append(targets, uint32(next-1))
		}
	}
	decoder.Term, decoder.Targets = uint32(term), targets
	decoder.remainingCount--
	decoder.isCorrupt = input.isPastEnd() || next > decoder.targetCount || term > math.MaxUint32
	return !decoder.isCorrupt
}

// Err returns ErrCorrupt if that ended the iteration.
func (decoder *Decoder) Err() error {
	if decoder.isCorrupt {
		return ErrCorrupt
	}
	return nil
}
