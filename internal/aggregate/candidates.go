package aggregate

import (
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// candidateRank is the most significant part of the order of exemplars.
type candidateRank uint8

const (
	rankNone candidateRank = iota // The span's trace is not kept.
	rankKept
	rankError
)

// Candidates says, for each match.Position, whether its span can be an exemplar. The zero value is empty.
type Candidates struct {
	ranks    []candidateRank
	traceIDs []otlp.TraceID
}

// Reset empties the list.
func (candidates *Candidates) Reset() {
	candidates.ranks, candidates.traceIDs = candidates.ranks[:0], candidates.traceIDs[:0]
}

// AddSpan describes the next position. traceID is nil unless the trace is kept.
func (candidates *Candidates) AddSpan(traceID *otlp.TraceID, isError bool) {
	rank := rankKept
	if traceID == nil {
		rank, traceID = rankNone, &otlp.TraceID{}
	} else if isError {
		rank = rankError
	}
	candidates.ranks, candidates.traceIDs = append(candidates.ranks, rank), append(candidates.traceIDs, *traceID)
}

// updateExemplar offers the spans at positions to a row. numbers holds their values, or is nil.
func (table *Table) updateExemplar(
	rowIndex uint32, candidates *Candidates, positions []match.Position, numbers []traceql.Number,
) {
	var best, candidate Exemplar
	ranks, bestRank, minRank := candidates.ranks, rankNone, rankKept
	for index, position := range positions {
		rank := ranks[position]
		if rank < minRank {
			continue
		}
		candidate.TraceID, candidate.IsError = candidates.traceIDs[position], rank == rankError
		if numbers != nil {
			candidate.Value = numbers[index].Normalize()
		}
		if bestRank == rankNone || candidate.isPreferredTo(&best) {
			best, bestRank, minRank = candidate, rank, rank
		}
	}
	if bestRank == rankNone {
		return
	}
	if index := &table.rows.entries[rowIndex].exemplarIndex; *index == noIndex {
		*index = pushElement(&table.exemplars, best)
	} else if best.isPreferredTo(&table.exemplars[*index]) {
		table.exemplars[*index] = best
	}
}
