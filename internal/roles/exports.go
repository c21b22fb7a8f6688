package roles

import (
	"github.com/spanfold/spanfold/internal/export"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/state"
)

func (worker *worker) startExports() {
	node, environment := worker.node, worker.node.environment
	for _, kind := range environment.Self.Exports {
		history := export.NewRuleHistory(environment, kind)
		for index := range worker.deciders {
			var partition *export.Partition
			if kind == state.KindForward {
				partition = export.NewTracePartition(
					environment, node.objects, index, node.destinations.Traces, node.queries, worker.newSummaryReader(index))
			} else {
				partition = export.NewResultPartition(environment, node.objects, kind, index, node.destinations, history)
			}
			worker.exports = append(worker.exports, partition)
			worker.startTask(partition.Name(), func(snapshot *state.Snapshot) error {
				self := environment.Self.Process
				isAssigned := snapshot.FindExportWorker(kind, index) == self.ID && snapshot.IsCurrent(self)
				return partition.Advance(snapshot, isAssigned)
			})
		}
	}
}

// newSummaryReader returns a reader that uses the network while another worker decides the partition.
func (worker *worker) newSummaryReader(partition int) decide.SummaryReader {
	readLocalSummary := decide.NewSummaryReader(worker.deciders, partition)
	return func(id otlp.TraceID, minCut int64) (decide.Summary, error) {
		if worker.isAssigned(worker.latest.Load().Snapshot, partition) {
			return readLocalSummary(id, minCut)
		}
		return decide.FetchSummary(worker.node.environment, id, minCut)
	}
}
