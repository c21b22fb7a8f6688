package extraction

import (
	"encoding/binary"
	"math"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// The low bits of a match's tag give the encoding of its value. The other bits are the rule index.
const (
	valueNone = iota + 1
	valueText
	valuePrevious // Equal to the span's previous number, which is usually its duration.
	valueFloat
	valueInteger
	valueBits = 3
)

// MatchExtractor evaluates the rules at ingest and stores the matches.
type MatchExtractor struct {
	evaluator *match.Evaluator
	matches   []match.Match
}

// NewMatchExtractor returns an extractor for program.
func NewMatchExtractor(program *match.Program) *MatchExtractor {
	return &MatchExtractor{evaluator: match.NewEvaluator(program)}
}

// AppendSpan implements Extractor.
func (extractor *MatchExtractor) AppendSpan(extract []byte, span *otlp.Span) []byte {
	matches := extractor.evaluator.Evaluate(span)
	extract = binary.AppendUvarint(extract, uint64(len(matches)))
	var previous traceql.Number
	for index := range matches {
		input := &matches[index]
		switch tag := uint64(input.RuleIndex) << valueBits; {
		case len(input.Text) > 0:
			extract = codec.AppendBytes(binary.AppendUvarint(extract, tag|valueText), input.Text)
		case input.Number == traceql.Number{}:
			extract = binary.AppendUvarint(extract, tag|valueNone)
		case input.Number == previous:
			extract = binary.AppendUvarint(extract, tag|valuePrevious)
		case input.Number.IsFloat:
			extract = binary.LittleEndian.AppendUint64(binary.AppendUvarint(extract, tag|valueFloat), math.Float64bits(input.Number.Float))
		default:
			extract, previous = binary.AppendVarint(binary.AppendUvarint(extract, tag|valueInteger), input.Number.Int), input.Number
		}
		extract = codec.AppendBytes(extract, input.GroupKey)
	}
	return extract
}

// ReadMatches implements Extractor.
func (extractor *MatchExtractor) ReadMatches(extract *codec.Decoder, _ otlp.TraceID) []match.Match {
	extractor.matches = extractor.matches[:0]
	var previous int64
	for index := range extract.ReadUvarint() {
		tag := extract.ReadUvarint()
		extractor.matches = append(extractor.matches, match.Match{RuleIndex: int(tag >> valueBits)})
		output := &extractor.matches[index]
		switch tag & (1<<valueBits - 1) {
		case valueText:
			output.Text = extract.ReadBytes()
		case valuePrevious:
			output.Number.Int = previous
		case valueFloat:
			output.Number.IsFloat, output.Number.Float = true, math.Float64frombits(extract.ReadUint64())
		case valueInteger:
			previous = extract.ReadVarint()
			output.Number.Int = previous
		}
		output.GroupKey = extract.ReadBytes()
	}
	return extractor.matches
}
