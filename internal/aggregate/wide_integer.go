package aggregate

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"math/big"
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// widePrefix starts a quantile body that has wide integers. No other body does: it is an overlong uvarint.
const widePrefix = "\x80\x00"

// appendWideSuffix completes the appendNumberKey of a wide integer. An offset that no int64 has puts it before or after
// its nearest float64. The magnitude follows, with a length that depends only on that float, and inverted if negative.
func appendWideSuffix(dst []byte, number traceql.Number) []byte {
	offset := uint16(math.MaxUint16)
	if traceql.CompareNumbers(number, number.RoundWide()) < 0 {
		offset = 0
	}
	magnitude := number.Wide.FillBytes(make([]byte, math.Ilogb(number.Float)/8+1))
	if number.Float < 0 {
		invertBytes(magnitude)
	}
	return append(binary.BigEndian.AppendUint16(dst, offset), magnitude...)
}

func decodeWideMagnitude(encoded []byte, isNegative bool) traceql.Number {
	if !isNegative {
		return traceql.MakeInteger(new(big.Int).SetBytes(encoded))
	}
	magnitude := bytes.Clone(encoded)
	invertBytes(magnitude)
	integer := new(big.Int).SetBytes(magnitude)
	return traceql.MakeInteger(integer.Neg(integer))
}

func invertBytes(data []byte) {
	for index := range data {
		data[index] = ^data[index]
	}
}

// wideEntry is a distinct wide integer of a quantile residual.
type wideEntry struct {
	key   []byte // See appendNumberKey.
	count uint64
}

// appendWideMultiset appends nothing if entries is empty. It reorders entries, whose keys may repeat.
func appendWideMultiset(dst []byte, entries []wideEntry) []byte {
	if len(entries) == 0 {
		return dst
	}
	slices.SortFunc(entries, func(left, right wideEntry) int { return bytes.Compare(left.key, right.key) })
	dst = append(dst, widePrefix...)
	start, count := len(dst), uint64(0)
	for index, entry := range entries {
		if count += entry.count; index+1 == len(entries) || !bytes.Equal(entries[index+1].key, entry.key) {
			dst, count = binary.AppendUvarint(codec.AppendBytes(dst, entry.key), count), 0
		}
	}
	return insertLengthPrefix(dst, start)
}

// wideReader reads the entries of appendWideMultiset.
type wideReader struct {
	decoder    codec.Decoder
	entry      wideEntry
	totalCount uint64
	err        error
}

func (reader *wideReader) readEntry() bool {
	if reader.err != nil || !reader.decoder.HasMore() {
		return false
	}
	next := wideEntry{key: reader.decoder.ReadBytes(), count: reader.decoder.ReadUvarint()}
	if next.count == 0 || len(next.key) <= numberKeyBytes || bytes.Compare(reader.entry.key, next.key) >= 0 {
		reader.err = errors.New("multiset of wide integers is truncated or not in ascending order")
		return false
	}
	reader.entry = next
	reader.totalCount += next.count
	return true
}

// addWide adds integer one 64-bit word at a time.
func (store *sumStore) addWide(sum *exactSum, integer *big.Int) {
	magnitude := integer.FillBytes(make([]byte, (integer.BitLen()+63)/64*8))
	for ; len(magnitude) > 0; magnitude = magnitude[8:] {
		term := narrowSum{low: binary.BigEndian.Uint64(magnitude), exponent: 8 * (len(magnitude) - 8)}
		if integer.Sign() < 0 && term.low != 0 {
			term.low, term.high = -term.low, math.MaxUint64
		}
		store.addTerm(sum, term)
	}
}
