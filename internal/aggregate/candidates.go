package aggregate

import (
	"encoding/binary"
	"math"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// A score orders the candidates for an exemplar coarsely, so that only those with equal scores are compared. Its top
// bits are a rank, and the others a prefix of the value, or of the inverted trace ID if the function has no value.
const (
	rankBits  = 2
	rankMask  = (1<<rankBits - 1) << (32 - rankBits)
	rankKept  = 1 << (32 - rankBits) // The rank is 0 if the span's trace is not kept.
	rankError = 2 << (32 - rankBits)
)

// computeValueScore returns a score of rank 0. Rounding is monotonic, so a greater value never has a lower score.
func computeValueScore(value float64) uint32 {
	encoded := math.Float32bits(float32(value))
	magnitude, sign := encoded<<1>>(1+rankBits), uint32(int32(encoded)>>31)
	return rankKept/2 + ((magnitude ^ sign) - sign) // -0 and 0 have the same score.
}

// Candidates says, for each match.Position, whether its span can be an exemplar. The zero value is empty.
type Candidates struct {
	scores   []uint32 // For a function without a value.
	traceIDs []otlp.TraceID
}

// Reset empties the list.
func (candidates *Candidates) Reset() {
	candidates.scores, candidates.traceIDs = candidates.scores[:0], candidates.traceIDs[:0]
}

// AddSpan describes the next position. traceID is nil unless the trace is kept.
func (candidates *Candidates) AddSpan(traceID *otlp.TraceID, isError bool) {
	rank := uint32(rankKept)
	if traceID == nil {
		rank, traceID = 0, &otlp.TraceID{}
	} else if isError {
		rank = rankError
	}
	candidates.scores = append(candidates.scores, rank|^binary.BigEndian.Uint32(traceID[:])>>rankBits)
	candidates.traceIDs = append(candidates.traceIDs, *traceID)
}

// bestCandidates describes the spans of a group that have its highest score.
type bestCandidates struct {
	// Each has the score in its high half. The low half of last is the index of the last such span in the group, and
	// that of first is the inverted index of the first.
	first, last uint64
}

// addScore has no branch, because the position of a maximum is unpredictable.
func (best bestCandidates) addScore(score uint32, index int) bestCandidates {
	packed := uint64(score)<<32 | uint64(index)
	return bestCandidates{first: max(best.first, packed^math.MaxUint32), last: max(best.last, packed)}
}

func (best bestCandidates) getScore() uint32 { return uint32(best.last >> 32) }

// findBest scores the spans of input.
func (candidates *Candidates) findBest(input *groupInput, hasValues bool) (best bestCandidates) {
	positions, scores := input.matches.GetPositions(input.group), candidates.scores
	if !hasValues {
		for index, position := range positions {
			best = best.addScore(scores[position], index)
		}
		return best
	}
	input.gatherArguments()
	for index, integer := range input.integers {
		best = best.addScore(scores[positions[index]]&rankMask|computeValueScore(float64(integer)), index)
	}
	for index := range input.numbers {
		best = best.addScore(scores[positions[index]]&rankMask|computeValueScore(input.numbers[index].ToFloat()), index)
	}
	return best
}

// selectExemplar sets the exemplar of the summary of input, whose best candidates must be spans of kept traces.
func (candidates *Candidates) selectExemplar(input *groupInput, hasValues bool) {
	summary, positions := input.summary, input.matches.GetPositions(input.group)
	bestScore, firstIndex := summary.best.getScore(), ^uint32(summary.best.first)
	if hasValues {
		input.gatherArguments()
	}
	for index := firstIndex; index <= uint32(summary.best.last); index++ {
		score, value := candidates.scores[positions[index]], traceql.Number{}
		if hasValues {
			if input.integers != nil {
				value.Int = input.integers[index]
			} else {
				value = input.numbers[index].Normalize()
			}
			score = score&rankMask | computeValueScore(value.ToFloat())
		}
		if score != bestScore {
			continue
		}
		candidate := Exemplar{TraceID: candidates.traceIDs[positions[index]], Value: value, IsError: score >= rankError}
		if index == firstIndex || candidate.isPreferredTo(&summary.exemplar) {
			summary.exemplar = candidate
		}
	}
}

// updateExemplar offers the spans of the table's input to a row.
func (table *Table) updateExemplar(rowIndex uint32, candidates *Candidates, hasValues bool) {
	input, summary, row := &table.input, table.input.summary, &table.rows.entries[rowIndex]
	if summary.claimPart(partBestCandidates) {
		summary.best = candidates.findBest(input, hasValues)
	}
	score := summary.best.getScore()
	if score < max(row.exemplarScore, rankKept) {
		return
	}
	if summary.claimPart(partExemplar) {
		candidates.selectExemplar(input, hasValues)
	}
	if row.exemplarScore == 0 {
		row.exemplarIndex = pushElement(&table.exemplars.exemplars, storedExemplar{})
	} else if score == row.exemplarScore {
		if current := table.exemplars.getExemplar(row.exemplarIndex); !summary.exemplar.isPreferredTo(&current) {
			return
		}
	}
	row.exemplarScore = score
	table.exemplars.setExemplar(row.exemplarIndex, &summary.exemplar)
}
