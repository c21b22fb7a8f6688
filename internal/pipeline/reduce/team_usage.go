package reduce

import (
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/teams"
	"github.com/spanfold/spanfold/internal/teams/usage"
)

// The weight of a stored span approximates its bytes in a trace block: its IDs and times, each value's code, and the
// compressed text of each value that no earlier span of its team in the batch has.
const (
	spanWeight, codeWeight = 24, 1
	textCompressionRatio   = 2
	// fixedSpanBytes is the size of the IDs and times of a span.
	fixedSpanBytes = 48
)

// attributeToTeams counts the rows of the batch, which are all stored, for their teams. A repeated flush counts them
// again, which hardly changes the teams' shares.
func (flush *flush) attributeToTeams() {
	set, batch := flush.environment.TeamUsage.GetTeams(), flush.spans.Batch
	if set == nil {
		return
	}
	// For a resource, teamsByCode holds its owner. For any other value it holds the team that has used it last.
	teamsByCode, countsByTeam := make([]*usage.Counts, batch.CodeCount()), usage.ByTeam{}
	shapeBytes := map[spanbatch.ShapeID]int{} // The size of a span without its values.
	for index := range batch.Rows {
		row := &batch.Rows[index]
		counts := teamsByCode[row.Resource]
		if counts == nil {
			resource, _ := spanbatch.SplitHeader(batch.GetValue(row.Resource))
			name := ""
			if owner := set.FindOwner(resource); owner != teams.NoOwner {
				name = set.List()[owner].Name
			}
			countsByTeam.Add(name, usage.Counts{})
			counts = countsByTeam[name]
			teamsByCode[row.Resource] = counts
		}
		spanBytes, isKnown := shapeBytes[row.Shape]
		if !isKnown {
			spanBytes = fixedSpanBytes
			for _, column := range batch.GetShape(row.Shape).Columns {
				spanBytes += len(batch.GetColumn(column).Key)
			}
			shapeBytes[row.Shape] = spanBytes
		}
		codes, textBytes := batch.GetCodes(row), 0
		for _, code := range codes {
			valueBytes := len(batch.GetValue(code))
			if spanBytes += valueBytes; teamsByCode[code] != counts {
				teamsByCode[code], textBytes = counts, textBytes+valueBytes
			}
		}
		counts.StoredSpans, counts.StoredBytes = counts.StoredSpans+1, counts.StoredBytes+int64(spanBytes)
		counts.StoredWeight += int64(spanWeight + codeWeight*len(codes) + textBytes/textCompressionRatio)
	}
	for name, counts := range countsByTeam {
		flush.environment.TeamUsage.Add(name, *counts)
	}
}
