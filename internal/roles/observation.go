package roles

import (
	"errors"
	"fmt"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/steptime"
	"github.com/spanfold/spanfold/internal/pipeline/ingest"
	"github.com/spanfold/spanfold/internal/pipeline/rawbudget"
	"github.com/spanfold/spanfold/internal/pipeline/reduce"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/teams/usage"
)

const maxListedSuspensions = 10

// ErrNotJoined reports a node that is still starting.
var ErrNotJoined = errors.New("this node has not joined the cluster yet")

// Observation is the in-memory state of a running node, for monitoring.
type Observation struct {
	Self              state.Node
	Uptime            time.Duration
	ReservedDiskBytes int64
	Disk              platform.Disk
	DiskIsFailing     bool
	LoopFailures      []platform.LoopFailure
	Ingest            *ingest.Statistics // Nil without the collector role.
	Reduced           state.Counts
	RawUsage          rawbudget.Usage
	Steps             map[steptime.Step]steptime.Totals
	// ExportLagSeconds holds the highest lag of this worker's partitions of each export.
	ExportLagSeconds map[state.Kind]int64
	Teams            []*rawbudget.TeamUsage
	// Snapshot and the fields below it are set on the coordinator only, so one node reports on the whole cluster.
	Snapshot       *state.Snapshot
	SuspendedRules []*rules.Rule
	ListedTeams    []api.Team
	TeamTotals     usage.ByTeam
}

// BuildObservation makes no call to another node. It returns nil until the node has joined the cluster.
func (node *Node) BuildObservation() *Observation {
	if !node.isRunning.Load() {
		return nil
	}
	observation := &Observation{
		Self: node.environment.Self, Uptime: node.environment.Scheduler.Uptime(), ReservedDiskBytes: node.holder.GetReservedBytes(),
		Disk: node.disk, LoopFailures: node.loops.ListFailures(problemDelay),
		RawUsage:         node.sumRawUsage((*reduce.Reducer).GetScrapedRawUsage),
		Steps:            node.environment.StepTimes.GetTotals(),
		ExportLagSeconds: map[state.Kind]int64{},
	}
	observation.DiskIsFailing = node.diskMonitor.checkNotFailing() != nil || node.holder.FindRecentIOError() != nil
	for _, reducer := range node.listReducers() {
		observation.Reduced.Add(new(reducer.GetSpanCounts()))
	}
	if node.collector != nil {
		observation.Ingest = &node.collector.ingester.Statistics
	}
	if worker := node.worker; worker != nil {
		for _, partition := range node.exports.listPartitions() {
			kind, lagSeconds := partition.GetLag()
			observation.ExportLagSeconds[kind] = max(observation.ExportLagSeconds[kind], lagSeconds)
		}
		observation.Teams = worker.budgets.ListTeams()
		if observation.Snapshot = worker.findCoordinatorSnapshot(); observation.Snapshot != nil {
			observation.SuspendedRules = worker.rules.ListSuspended(observation.Snapshot)
			observation.ListedTeams, observation.TeamTotals = node.environment.TeamUsage.GetTeams().List(), worker.coordinator.GetTeamTotals()
		}
	}
	return observation
}

// CheckReady returns the reason why the node cannot do the work of one of its roles now.
func (node *Node) CheckReady(role string) error {
	switch {
	case !node.isRunning.Load():
		return ErrNotJoined
	case node.isStopping.Load():
		return errors.New("this node is stopping")
	case role == state.RoleCollector && node.collector.isDraining():
		return errors.New("this collector is draining")
	case role == state.RoleCollector:
		return node.checkAccepting()
	case node.worker == nil:
		_, _, err := node.environment.Meta.Read(state.SettingsRecord.Range())
		return err
	case node.worker.findRecentSnapshot() == nil:
		return fmt.Errorf("this node has not read the metadata store in the last %s", maxSnapshotAge)
	default:
		return nil
	}
}

func (node *Node) listReducers() (reducers []*reduce.Reducer) {
	if node.collector != nil {
		reducers = append(reducers, node.collector.reducer)
	}
	if node.worker != nil {
		reducers = append(reducers, node.worker.reducer)
	}
	return reducers
}

func (node *Node) sumRawUsage(getUsage func(*reduce.Reducer) rawbudget.Usage) rawbudget.Usage {
	total := rawbudget.Usage{}
	for _, reducer := range node.listReducers() {
		for key, spanCount := range getUsage(reducer) {
			total[key] += spanCount
		}
	}
	return total
}

func (worker *worker) findRecentSnapshot() *state.Snapshot {
	if latest := worker.latest.Load(); latest != nil && worker.node.environment.Scheduler.Uptime()-latest.readAt < maxSnapshotAge {
		return latest.Snapshot
	}
	return nil
}

// findCoordinatorSnapshot returns nil unless this worker is the coordinator in a recent snapshot.
func (worker *worker) findCoordinatorSnapshot() *state.Snapshot {
	if snapshot := worker.findRecentSnapshot(); snapshot != nil && snapshot.Coordinator.Leader == worker.node.environment.Self.Process {
		return snapshot
	}
	return nil
}

func (worker *worker) listRuleProblems() []string {
	problems := api.AddRemedies(append(worker.reducer.ListProblems(), worker.budgets.ListProblems()...), ruleRemedy)
	if snapshot := worker.findCoordinatorSnapshot(); snapshot != nil {
		suspended := worker.rules.ListSuspended(snapshot)
		for _, rule := range suspended[:min(len(suspended), maxListedSuspensions)] {
			problem := fmt.Sprintf("rule %q of team %q is suspended: %s", rule.Name, rule.Team, rule.Suspension)
			problems = append(problems, api.AddRemedy(problem, suspensionRemedy))
		}
	}
	return problems
}
