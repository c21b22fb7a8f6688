package aggregate

import (
	"encoding/binary"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// A score orders the candidates for an exemplar coarsely, so that most are rejected by one predictable branch. Its top
// bits are a rank, and the others a prefix of the value, or of the inverted trace ID if the function has no value.
const (
	rankBits  = 2
	rankMask  = (1<<rankBits - 1) << (64 - rankBits)
	rankKept  = 1 << (64 - rankBits) // The rank is 0 if the span's trace is not kept.
	rankError = 2 << (64 - rankBits)
)

// Candidates says, for each match.Position, whether its span can be an exemplar. The zero value is empty.
type Candidates struct {
	scores   []uint64 // For a function without a value.
	traceIDs []otlp.TraceID
}

// Reset empties the list.
func (candidates *Candidates) Reset() {
	candidates.scores, candidates.traceIDs = candidates.scores[:0], candidates.traceIDs[:0]
}

// AddSpan describes the next position. traceID is nil unless the trace is kept.
func (candidates *Candidates) AddSpan(traceID *otlp.TraceID, isError bool) {
	rank := uint64(rankKept)
	if traceID == nil {
		rank, traceID = 0, &otlp.TraceID{}
	} else if isError {
		rank = rankError
	}
	candidates.scores = append(candidates.scores, rank|^binary.BigEndian.Uint64(traceID[:])>>rankBits)
	candidates.traceIDs = append(candidates.traceIDs, *traceID)
}

// findExemplar sets the exemplar of the summary of input.
func (candidates *Candidates) findExemplar(input *groupInput, hasValues bool) {
	summary, positions, scores := input.summary, input.matches.GetPositions(input.group), candidates.scores
	summary.hasExemplar = false
	bestScore := uint64(rankKept)
	offerSpan := func(position match.Position, score uint64, value traceql.Number) {
		candidate := Exemplar{TraceID: candidates.traceIDs[position], Value: value, IsError: score >= rankError}
		if !summary.hasExemplar || score > bestScore || candidate.isPreferredTo(&summary.exemplar) {
			summary.hasExemplar, summary.exemplar, bestScore = true, candidate, score
		}
	}
	if !hasValues {
		for _, position := range positions {
			if score := scores[position]; score >= bestScore {
				offerSpan(position, score, traceql.Number{})
			}
		}
		return
	}
	input.gatherArguments()
	for index, integer := range input.integers {
		if score := scores[positions[index]]&rankMask | encodeIntegerKey(integer)>>rankBits; score >= bestScore {
			offerSpan(positions[index], score, traceql.Number{Int: integer})
		}
	}
	for index := range input.numbers {
		rounded := input.numbers[index].ToFloat() // Rounding is monotonic.
		if rounded == 0 {
			rounded = 0 // The key of -0 is lower.
		}
		if score := scores[positions[index]]&rankMask | encodeFloatKey(rounded)>>rankBits; score >= bestScore {
			offerSpan(positions[index], score, input.numbers[index].Normalize())
		}
	}
}

// updateExemplar offers the spans of the table's input to a row.
func (table *Table) updateExemplar(rowIndex uint32, candidates *Candidates, hasValues bool) {
	summary := table.input.summary
	if summary.claimPart(partExemplar) {
		candidates.findExemplar(&table.input, hasValues)
	}
	switch index := &table.rows.entries[rowIndex].exemplarIndex; {
	case !summary.hasExemplar:
	case *index == noIndex:
		*index = pushElement(&table.exemplars, summary.exemplar)
	case summary.exemplar.isPreferredTo(&table.exemplars[*index]):
		table.exemplars[*index] = summary.exemplar
	}
}
