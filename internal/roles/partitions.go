package roles

import (
	"cmp"
	"fmt"
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/compact"
	"github.com/spanfold/spanfold/internal/pipeline/join"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/pipeline/store"
	"github.com/spanfold/spanfold/internal/state"
)

// startPartitionTasks starts the tasks of the partitions and scopes that have none yet, including those of a split that
// is being prepared. Like startTask, it must precede startDispatch, or be called by its loop.
func (worker *worker) startPartitionTasks(settings state.Settings) {
	for ; worker.partitionCount < settings.GetNextLayout().CountPartitions(); worker.partitionCount++ {
		worker.startTraceTasks(worker.partitionCount)
		if worker.partitionCount < settings.CountMergePartitions() {
			worker.startMergeTasks(worker.partitionCount)
		}
	}
	for _, auditor := range worker.objects.ListAuditors()[worker.scopeCount:] {
		worker.startTask(fmt.Sprint("audit ", state.Scope(worker.scopeCount)), auditor.Advance)
		worker.scopeCount++
	}
}

func (worker *worker) startTraceTasks(index int) {
	node, environment := worker.node, worker.node.environment
	worker.startDecideTask(index)
	worker.startConsumerTask("store", index, store.NewPartition(environment, node.objects, worker.rules, index))
	compactor := compact.NewPartition(environment, node.objects, index, worker.deciders.NewSummaryReader, node.uploadAge)
	worker.startPartitionTask("compact", index, compactor.Advance)
	uploader := compact.NewUploader(environment, node.objects, index, node.uploadAge)
	worker.uploaders.appendElement(uploader)
	if node.bucket != nil {
		worker.startPartitionTask("object storage", index, uploader.Advance)
	}
}

func (worker *worker) startMergeTasks(index int) {
	node, environment := worker.node, worker.node.environment
	worker.startConsumerTask("merge", index, merge.NewPartition(environment, node.objects, worker.rules, node.limits.LargeRules, index))
	worker.startPartitionTask("join", index, join.NewJoiner(environment, node.objects, worker.rules, index).Advance)
	worker.startPartitionTask("merge joins", index, join.NewMerger(environment, node.objects, worker.rules, index).Advance)
}

// sharedList has one writer, and any number of readers.
type sharedList[Element any] struct{ elements atomic.Pointer[[]Element] }

func (list *sharedList[Element]) listElements() []Element {
	return *cmp.Or(list.elements.Load(), new([]Element))
}

func (list *sharedList[Element]) appendElement(element Element) {
	list.elements.Store(new(append(list.listElements(), element)))
}
