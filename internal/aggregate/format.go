// Package aggregate folds rule matches into residuals, merges them and computes final results.
//
// Every residual is exact and has one canonical encoding, so the merged bytes depend only on the
// multiset of inputs, not on how they were split or in which order they were merged.
// docs/formats/residual.md gives the layout, and journal/exact-aggregates.md the design.
package aggregate

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// ErrCorrupt is wrapped by every error that an invalid row causes.
var ErrCorrupt = errors.New("corrupt residual")

const keyPrefixBytes = 8

// AppendKeyPrefix appends the prefix of the keys of all rows of version.
func AppendKeyPrefix(dst []byte, version rules.Version) []byte {
	return binary.BigEndian.AppendUint64(dst, uint64(version))
}

// SplitKey returns the parts of a row key, or zero values if key is shorter than its prefix.
// groupKey aliases key.
func SplitKey(key []byte) (version rules.Version, groupKey []byte) {
	if len(key) < keyPrefixBytes {
		return 0, nil
	}
	return rules.Version(binary.BigEndian.Uint64(key)), key[keyPrefixBytes:]
}

func wrapCorruption(key []byte, cause error) error {
	version, groupKey := SplitKey(key)
	return fmt.Errorf("%w: rule_version=%s group_key=%.200q: %w", ErrCorrupt, version, groupKey, cause)
}

// valueKind identifies the encoding of a row value's body. The numbers are stored.
type valueKind uint8

const (
	kindCount valueKind = iota + 1
	kindSum
	kindMin
	kindMax
	kindHistogramWithoutSum // Written by releases up to 0.4.0, and by a merge that has such an input.
	kindMultiset
	kindDistinctSet
	kindQuantiles     // The final form of kindMultiset.
	kindDistinctCount // The final form of kindDistinctSet.
	kindHistogram
)

var kindsByFunction = [...]struct{ residual, final valueKind }{
	traceql.FunctionCount:           {kindCount, kindCount},
	traceql.FunctionRate:            {kindCount, kindCount},
	traceql.FunctionSum:             {kindSum, kindSum},
	traceql.FunctionAverage:         {kindSum, kindSum},
	traceql.FunctionMin:             {kindMin, kindMin},
	traceql.FunctionMax:             {kindMax, kindMax},
	traceql.FunctionNativeHistogram: {kindHistogram, kindHistogram},
	traceql.FunctionHistogram:       {kindHistogram, kindHistogram},
	traceql.FunctionQuantile:        {kindMultiset, kindQuantiles},
	traceql.FunctionCountDistinct:   {kindDistinctSet, kindDistinctCount},
}

// Fields of the first byte of a row value.
const (
	formatVersion       = 1
	formatVersionShift  = 6
	flagExemplarIsError = 1 << 5
	flagHasExemplar     = 1 << 4
	kindMask            = 1<<4 - 1
)

// Exemplar identifies a stored trace with a span that contributed Value to a row.
type Exemplar struct {
	TraceID otlp.TraceID
	Value   traceql.Number // Normalized. 0 for a function without a numeric argument.
	IsError bool
}

// isPreferredTo is a total order: errors first, then greater values, then lower trace IDs.
func (exemplar *Exemplar) isPreferredTo(other *Exemplar) bool {
	if exemplar.IsError != other.IsError {
		return exemplar.IsError
	}
	if order := compareStoredNumbers(exemplar.Value, other.Value); order != 0 {
		return order > 0
	}
	return bytes.Compare(exemplar.TraceID[:], other.TraceID[:]) < 0
}

// header is the part of a row value that all kinds share.
type header struct {
	kind        valueKind
	hasExemplar bool
	count       uint64 // Number of spans; at least 1.
	exemplar    Exemplar
}

func (h *header) appendEncoded(dst []byte) []byte {
	tag := formatVersion<<formatVersionShift | byte(h.kind)
	if !h.hasExemplar {
		return binary.AppendUvarint(append(dst, tag), h.count)
	}
	if h.exemplar.IsError {
		tag |= flagExemplarIsError
	}
	dst = binary.AppendUvarint(append(dst, tag|flagHasExemplar), h.count)
	return appendNumber(append(dst, h.exemplar.TraceID[:]...), h.exemplar.Value)
}

// decode fills h from a row value and returns the body, which aliases value.
func (h *header) decode(value []byte) (body []byte, err error) {
	decoder := codec.NewDecoder(value)
	tag := decoder.ReadUint8()
	if version := tag >> formatVersionShift; version != formatVersion && decoder.Err() == nil {
		return nil, fmt.Errorf("format version is %d, expected %d", version, formatVersion)
	}
	h.kind, h.hasExemplar, h.count = valueKind(tag&kindMask), tag&flagHasExemplar != 0, decoder.ReadUvarint()
	if h.hasExemplar {
		copy(h.exemplar.TraceID[:], decoder.ReadFixed(uint64(len(h.exemplar.TraceID))))
		h.exemplar.Value, h.exemplar.IsError = readNumber(&decoder), tag&flagExemplarIsError != 0
	}
	if h.count == 0 && decoder.Err() == nil {
		return nil, errors.New("span count is 0")
	}
	return decoder.ReadRemaining(), decoder.Err()
}

func (kind valueKind) isHistogram() bool {
	return kind == kindHistogram || kind == kindHistogramWithoutSum
}

// decodeKind is decode for a value whose kind is known. Either kind of histogram stands for both.
func (h *header) decodeKind(value []byte, expected valueKind) (body []byte, err error) {
	if body, err = h.decode(value); err == nil && h.kind != expected && (!h.kind.isHistogram() || !expected.isHistogram()) {
		return nil, fmt.Errorf("value kind is %d, expected %d", h.kind, expected)
	}
	return body, err
}

func appendNumber(dst []byte, number traceql.Number) []byte {
	if number.Wide != nil {
		return codec.AppendBytes(append(dst, 2), appendNumberKey(nil, number))
	}
	if number = number.Normalize(); number.IsFloat {
		return binary.LittleEndian.AppendUint64(append(dst, 1), math.Float64bits(number.Float))
	}
	return binary.AppendVarint(append(dst, 0), number.Int)
}

func readNumber(decoder *codec.Decoder) traceql.Number {
	switch decoder.ReadUint8() {
	case 0:
		return traceql.Number{Int: decoder.ReadVarint()}
	case 2:
		if key := decoder.ReadBytes(); len(key) > numberKeyBytes {
			return decodeNumberKey(key)
		}
		decoder.ReadFixed(math.MaxUint64) // Fails the decoder, because the key is truncated.
		return traceql.Number{}
	default:
		return makeFloat(math.Float64frombits(decoder.ReadUint64()))
	}
}

// compareStoredNumbers is traceql.CompareNumbers, except that a wide integer follows the equal float64. Their encodings
// differ, so a tie would make a residual depend on the order of its inputs.
func compareStoredNumbers(left, right traceql.Number) int {
	switch order := traceql.CompareNumbers(left, right); {
	case order != 0 || (left.Wide == nil) == (right.Wide == nil):
		return order
	case left.Wide == nil:
		return -1
	default:
		return 1
	}
}

func makeFloat(value float64) traceql.Number { return traceql.Number{IsFloat: true, Float: value} }

// decodeNumber decodes a body that consists of one number.
func decodeNumber(body []byte) (traceql.Number, error) {
	decoder := codec.NewDecoder(body)
	number := readNumber(&decoder)
	return number, cmp.Or(decoder.Err(), checkEmpty(decoder.ReadRemaining()))
}

func checkEmpty(remainder []byte) error {
	if len(remainder) > 0 {
		return fmt.Errorf("value has %d trailing bytes", len(remainder))
	}
	return nil
}

// selectExtremum returns the lesser number for kindMin and the greater for kindMax.
func selectExtremum(kind valueKind, left, right traceql.Number) traceql.Number {
	if (compareStoredNumbers(left, right) < 0) == (kind == kindMin) {
		return left
	}
	return right
}
