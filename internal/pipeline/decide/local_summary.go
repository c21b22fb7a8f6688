package decide

import (
	"bytes"
	"slices"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// summaryBatchCount traces of a block share one search of the archive.
const summaryBatchCount = 1 << 16

// SummaryReader returns the summary of a trace once the cut minCut is decided.
type SummaryReader func(id otlp.TraceID, minCut int64) (Summary, error)

// SummaryReaderFactory returns a reader for one pass over the traces of a block, in ascending order.
type SummaryReaderFactory func(block *state.Object) SummaryReader

// blockSummaries reads the summaries of a block's traces. Once one needs the archive, it reads the following ones with it.
type blockSummaries struct {
	service *Service
	// listTraceIDs returns the block's trace IDs in ascending order. traceIDs is its result, or nil.
	listTraceIDs func() ([]otlp.TraceID, error)
	traceIDs     []otlp.TraceID
	// batch holds summaries that cover batchCut.
	batch    map[otlp.TraceID]Summary
	batchCut int64
}

// NewSummaryReader is a SummaryReaderFactory. The reader calls the partitions that are not assigned to this worker.
func (service *Service) NewSummaryReader(block *state.Object) SummaryReader {
	summaries := &blockSummaries{service: service, listTraceIDs: func() ([]otlp.TraceID, error) { return service.listTraceIDs(block) }}
	return summaries.readSummary
}

func (service *Service) listTraceIDs(block *state.Object) (ids []otlp.TraceID, _ error) {
	table, err := service.objects.OpenTableForScan(block, block.SelectWhole())
	if err != nil {
		return nil, err
	}
	_, err = traceblock.Merge([]*sortedtable.Reader{table}, func(id otlp.TraceID, _ traceblock.Reason, _ int64) bool {
		if len(ids) == 0 || id != ids[len(ids)-1] {
			ids = append(ids, id)
		}
		return false
	})
	return ids, err
}

func (summaries *blockSummaries) readSummary(id otlp.TraceID, minCut int64) (Summary, error) {
	if summary, exists := summaries.batch[id]; exists && minCut <= summaries.batchCut {
		return summary, nil
	}
	service, environment := summaries.service, summaries.service.environment
	layout := environment.GetLayout()
	partition := digest.HashTrace(&id).SelectPartition(layout)
	if assignments := environment.View.Get().Assignments; partition >= len(assignments) || assignments[partition] != environment.Self.ID {
		return FetchSummary(environment, id, minCut)
	}
	view, err := service.copyTraces(partition, minCut, []otlp.TraceID{id})
	if err != nil {
		return Summary{}, err
	}
	if view.archive == nil || !view.needsArchive(&view.traces[0]) {
		return view.buildSummary(&view.traces[0]), nil
	}
	ids, err := summaries.selectBatch(id, layout.GetHashRange(partition))
	if err != nil {
		return Summary{}, err
	}
	batch, err := service.readSummaries(partition, minCut, ids)
	if err != nil {
		return Summary{}, err
	}
	summaries.batch, summaries.batchCut = make(map[otlp.TraceID]Summary, len(ids)), minCut
	for index, summary := range batch {
		summaries.batch[ids[index]] = summary
	}
	return batch[0], nil
}

// selectBatch returns firstID, and the block's next trace IDs in hashes.
func (summaries *blockSummaries) selectBatch(firstID otlp.TraceID, hashes state.HashRange) ([]otlp.TraceID, error) {
	if summaries.traceIDs == nil {
		ids, err := summaries.listTraceIDs()
		if err != nil {
			return nil, err
		}
		summaries.traceIDs = ids
	}
	index, _ := slices.BinarySearchFunc(summaries.traceIDs, firstID, func(left, right otlp.TraceID) int { return bytes.Compare(left[:], right[:]) })
	ids := []otlp.TraceID{firstID}
	for ; index < len(summaries.traceIDs) && len(ids) < summaryBatchCount; index++ {
		if id := &summaries.traceIDs[index]; *id != firstID && digest.HashTrace(id).IsInRange(hashes) {
			ids = append(ids, *id)
		}
	}
	return ids, nil
}
