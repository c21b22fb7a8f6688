package roles

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/backup"
	"github.com/spanfold/spanfold/internal/compact"
	"github.com/spanfold/spanfold/internal/export"
	"github.com/spanfold/spanfold/internal/pipeline/combine"
	"github.com/spanfold/spanfold/internal/pipeline/cut"
	"github.com/spanfold/spanfold/internal/pipeline/cut/flushing"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/pipeline/discard"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/pipeline/rawbudget"
	"github.com/spanfold/spanfold/internal/pipeline/reduce"
	"github.com/spanfold/spanfold/internal/query/search"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/storage/task"
)

// maxSnapshotAge is the age of its newest snapshot at which a worker is not ready, and gets no further partition.
const maxSnapshotAge = 6 * time.Second

type timedSnapshot struct {
	*state.Snapshot
	readAt time.Duration
}

// worker runs the steps cut, decide, store and merge, and reduces the streams that no collector can. Each of its
// tasks takes its input from the latest snapshot.
type worker struct {
	node        *Node
	rules       *ruleset.Cache
	teams       ruleset.TeamsCache
	reducer     *reduce.Reducer
	objects     *object.Maintainer
	latest      atomic.Pointer[timedSnapshot]
	deciders    *decide.Service
	uploaders   sharedList[*compact.Uploader]
	tasks       []*workerTask
	trackers    sharedList[*progressTracker]
	budgets     *rawbudget.Checker
	coordinator *cut.Coordinator
	ruleSizes   *merge.BudgetChecker
	// checksBudgets is true once budgets has a task.
	checksBudgets bool
	// The first partitionCount partitions and scopeCount scopes have their tasks.
	partitionCount, scopeCount int
}

func startWorker(node *Node) *worker {
	environment := node.environment
	role := &worker{node: node, rules: ruleset.NewCache(environment.Meta), objects: object.NewMaintainer(node.objects)}
	role.objects.UploadAge = node.uploadAge
	role.reducer = reduce.NewReducer(environment, node.objects, node.streams, &node.digests.Chains, role.rules)
	role.deciders = decide.NewService(environment, node.objects, node.digests)
	role.startPartitionTasks(environment.Settings)
	role.startPartitionTask("check exports", 0, export.CheckWorkers)
	role.startLargeRuleTasks()
	role.startPartitionTask("delete records", 0, func(snapshot *state.Snapshot) error {
		return errors.Join(flushing.DeleteConsumedOutputs(environment.Meta, snapshot), export.DeleteUnusedCursors(environment, snapshot))
	})
	role.startPartitionTask("discard lost data", 0, func(snapshot *state.Snapshot) error {
		return errors.Join(discard.Advance(environment, snapshot), backup.AdvanceRestore(environment, snapshot))
	})
	role.startTask("load rules", role.loadRulesAndTeams)
	role.startPartitionTask("upgrade rules", 0, ruleset.NewUpgrader(environment).Advance)
	role.startPartitionTask("archive rules", 0, ruleset.NewArchiver(environment, node.objects).Advance)
	role.budgets = rawbudget.NewChecker(environment, role.rules, node.limits.RawBudget, node.queries.ApplyRules)
	if node.collector == nil {
		role.startTask("reduce", role.reduceAssignedStreams).hasNewInput = hasNewCut
	}
	role.objects.KnownWorkers = object.OpenKnownWorkers(environment.Network, node.disk)
	role.objects.KnownOrigins = object.OpenKnownOrigins(environment.Network, node.disk)
	role.objects.Start(node.loops)
	role.startTask("track workers", role.objects.TrackWorkers)
	role.startTask("remove departed collectors", (&departureTracker{worker: role}).removeDepartedCollector)

	node.objects.ServeUploadLookups()
	task.StartBatcher(environment, node.loops)
	node.serveDeregistrationPlans()
	combine.StartCombiner(environment, node.objects, node.loops)
	search.ServeJobs(environment, node.objects)
	role.startCoordinator()
	role.startDispatch()
	return role
}

func (worker *worker) loadRulesAndTeams(snapshot *state.Snapshot) error {
	environment := worker.node.environment
	set, err := worker.teams.Read(environment.Meta, snapshot.Schedule)
	if err == nil {
		environment.TeamUsage.SetTeams(set)
	}
	return errors.Join(err, worker.rules.Load(snapshot.Schedule.Activations))
}

func (worker *worker) startLargeRuleTasks() {
	node, options := worker.node, worker.node.limits.LargeRules
	options.MemoryBytes = node.limits.MemoryBytes
	merger := merge.NewLargeMerger(node.environment, node.objects, options, func(partition int) *state.Snapshot {
		if snapshot := worker.latest.Load().Snapshot; worker.runsStep(snapshot, state.KindMerge, partition) && !node.isStopping.Load() {
			return snapshot
		}
		return nil
	})
	for range merge.LargeMergerConcurrency {
		worker.startTask("merge large windows", merger.Advance)
	}
	worker.ruleSizes = merge.NewBudgetChecker(node.environment, options)
	worker.startTask("check rule sizes", func(snapshot *state.Snapshot) error {
		return worker.ruleSizes.Advance(snapshot, worker.isAssigned(snapshot, 0))
	})
}

func (worker *worker) reduceAssignedStreams(snapshot *state.Snapshot) error {
	directives := snapshot.ListNodeFlushes(worker.node.environment.Self.ID)
	if len(directives) > 0 {
		if err := worker.rules.Load(snapshot.Schedule.Activations); err != nil {
			return err
		}
	}
	return worker.reducer.FlushStreams(directives, snapshot.Coordinator.GetRelease())
}

func (worker *worker) reportObjects(report *state.Report) {
	summary := worker.objects.GetSummary()
	report.HasUnverifiedCopies, report.Growths = !summary.IsVerified, summary.Growths
	report.HasSameHostCopies = summary.HasSameHostCopies
	report.VerificationAgeSeconds = state.ToSeconds(worker.node.environment.Scheduler.Uptime() - summary.VerifiedAt)
	for index, uploader := range worker.uploaders.listElements() {
		if latest := worker.latest.Load(); latest != nil && worker.isAssigned(latest.Snapshot, index) {
			report.MissingUploadCount += uploader.CountMissingObjects()
		}
	}
	if worker.findCoordinatorSnapshot() == nil {
		return
	}
	report.HeldObjectCounts, report.ObjectCount = worker.objects.CountHeldObjects(), summary.ObjectCount
	if summary.BlockedObjectCount > 0 {
		report.Problems = append(report.Problems, fmt.Sprintf(
			"%d objects need a new copy, and no other live worker has disk space for it. "+
				"To resolve: add a worker, or free space",
			summary.BlockedObjectCount))
	}
}

func (worker *worker) fillReport(report *state.Report) {
	latest := worker.latest.Load()
	report.CutAge = worker.coordinator.GetCutAge()
	report.CanRunTasks = worker.findRecentSnapshot() != nil && !worker.node.isStopping.Load()
	if worker.node.collector == nil {
		report.CanReduce = report.CanRunTasks
	}
	report.Problems = append(report.Problems, worker.ruleSizes.ListProblems()...)
	worker.reportObjects(report)
	worker.reportPartitions(report)
	var exportProblems []string
	for _, partition := range worker.node.exports.listPartitions() {
		exportProblems = append(exportProblems, partition.ListProblems()...)
	}
	environment := worker.node.environment
	for index := range environment.GetLayout().CountPartitions() {
		if latest != nil && worker.isAssigned(latest.Snapshot, index) {
			cursorProblems := export.ListCursorProblems(latest.Snapshot, &environment.Self, index)
			exportProblems = append(exportProblems, cursorProblems...)
		}
	}
	report.Problems = slices.Concat(report.Problems,
		worker.listRuleProblems(), api.AddRemedies(exportProblems, exportRemedy))
}
