package reduce

import (
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/combine"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
)

// startCommit sends the flush to its combiner, if it has one. The result waits for the commit, or performs it, and
// updates record to match. It may be called after the flushes of other streams have begun.
func (flush *flush) startCommit(record *state.Stream) (finishCommit func() error) {
	residualBytes := flush.aggregator.Size()
	output := flush.finish()
	commit := func() (meta.Revision, error) { return flush.commitAlone(record, output) }
	if flush.isCombined {
		commit = flush.Combiner.Submit(&combine.Flush{Stream: record, Output: output, Kept: flush.undividedSpans}, residualBytes)
	}
	return func() (err error) {
		if record.Revision, err = commit(); err == nil {
			record.RemoveReducedParts()
			flush.countFlush(flush)
			flush.memory.isPending, flush.memory.committedAt = false, flush.environment.Scheduler.Uptime()
			flush.memory.overflows.addFlush(flush.previous.EvaluatedPosition, record, flush.overflows)
		}
		return err
	}
}

func (flush *flush) commitAlone(record *state.Stream, output *task.OutputBuilder) (meta.Revision, error) {
	attempt := task.Begin(flush.environment, flush.objects, state.KindStream.FormatName(record.ID), record.Revision)
	attempt.Step = "reduce"
	defer attempt.Release()
	attempt.DeleteReducedParts(record)
	if err := attempt.AddOutput(output); err != nil {
		return 0, err
	}
	return attempt.CommitStream(record)
}
