package decide

import (
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
)

// SummaryReader returns the summary of a trace once the cut minCut is decided.
type SummaryReader func(id otlp.TraceID, minCut int64) (Summary, error)

// ReadSummary is FetchSummary, without a network call if the trace's partition is assigned to this worker.
func (service *Service) ReadSummary(id otlp.TraceID, minCut int64) (Summary, error) {
	environment := service.environment
	partition := digest.HashTrace(&id).SelectPartition(environment.GetLayout())
	if assignments := environment.View.Get().Assignments; partition >= len(assignments) || assignments[partition] != environment.Self.ID {
		return FetchSummary(environment, id, minCut)
	}
	return service.handleSummary(summaryRequest{TraceID: id, Partition: partition, MinCut: minCut})
}
