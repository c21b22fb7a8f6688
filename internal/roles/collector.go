package roles

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/ingest"
	"github.com/spanfold/spanfold/internal/pipeline/overload"
	"github.com/spanfold/spanfold/internal/pipeline/reduce"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/stream"
)

// ruleLoadTimeout is how long after its first poll, which starts the load, a collector without rules remains the reducer
// of its streams. Otherwise every restart would move them.
const ruleLoadTimeout = 5 * time.Second

// collector runs the steps ingest and reduce.
type collector struct {
	node          *Node
	appender      *stream.Appender
	rollout       *ruleset.Rollout
	ingester      *ingest.Ingester
	reducer       *reduce.Reducer
	streamLoop    *platform.Loop
	reduceLoop    *platform.Loop
	readinessPoll *state.Poll // Only recordReadiness uses it.
	lastPoll      atomic.Pointer[state.Poll]

	hasLoadedRules atomic.Bool
	// ruleLoadDeadline is an uptime in nanoseconds, or 0 before the first poll.
	ruleLoadDeadline atomic.Int64

	limiter            *overload.Limiter
	isReducing         atomic.Bool
	reduceFailureCount atomic.Int64
}

func startCollector(node *Node) *collector {
	environment := node.environment
	role := &collector{node: node, rollout: ruleset.NewRollout(environment, node.limits.MaxRuleSet), appender: stream.NewAppender(node.streams, node.closeLoop.Wake)}
	role.ingester = ingest.NewIngester(environment, role.appender, &node.digests.Chains, role.rollout)
	role.ingester.LoadReadiness(node.disk)
	role.reducer = reduce.NewReducer(environment, node.objects, node.streams, &node.digests.Chains, role.rollout.Cache)
	role.reducer.Rollout = role.rollout
	role.limiter = overload.NewLimiter(environment.Settings.FlushInterval, role.getReduceState)
	role.streamLoop = node.loops.Start("load rules and register streams", fallbackInterval, role.prepareIngest)
	role.reduceLoop = node.loops.Start("reduce", platform.NoTimeout, role.runReduce)
	node.loops.Start("record readiness", 2*state.Tick, role.recordReadiness)
	return role
}

// runReduce is reduceAssignedStreams, as getReduceState observes it.
func (collector *collector) runReduce() error {
	collector.isReducing.Store(true)
	defer collector.isReducing.Store(false)
	err := collector.reduceAssignedStreams()
	if err != nil {
		collector.reduceFailureCount.Add(1)
	}
	return err
}

func (collector *collector) getReduceState() overload.ReduceState {
	return overload.ReduceState{
		IsRunning: collector.isReducing.Load(), FailureCount: collector.reduceFailureCount.Load(),
		ProgressCount: collector.reducer.Progress.Observe(),
	}
}

func (collector *collector) submitRequest(request []byte, complete otlp.Completion) {
	node := collector.node
	refusal := node.checkAccepting()
	if refusal == nil {
		collector.ingester.Submit(request, complete)
		return
	}
	node.environment.Scheduler.Go(func() {
		if poll := collector.lastPoll.Load(); poll != nil && !poll.Draining && !node.isStopping.Load() {
			collector.appender.WaitForReplacement()
			refusal = node.checkAccepting()
		}
		if refusal == nil {
			collector.ingester.Submit(request, complete)
			return
		}
		collector.ingester.RecordRefusal(request)
		complete(otlp.Outcome{}, refusal)
	})
}

// isDraining reports whether an operator has asked to drain the node.
func (collector *collector) isDraining() bool {
	poll := collector.lastPoll.Load()
	return poll != nil && poll.DrainIsPermanent
}

// recordReadiness needs a new poll or a peer's response, because a collector whose network is down sees no failing
// request. The coordinator calls its own downtime an outage unless some collector was ready throughout.
func (collector *collector) recordReadiness() error {
	previousPoll, poll := collector.readinessPoll, collector.lastPoll.Load()
	collector.readinessPoll = poll
	isConnected := poll != nil && !poll.Draining && (poll != previousPoll || collector.appender.IsPeerReachable())
	if isConnected && collector.node.checkAccepting() == nil {
		collector.ingester.RecordReadiness()
	}
	return collector.ingester.SaveReadiness()
}

// prepareIngest loads the rules before it registers the first stream, so a restart keeps no span raw, and misses no
// keep rule. A later failure of the load leaves the previous keep rules in effect.
func (collector *collector) prepareIngest() error {
	poll := collector.lastPoll.Load()
	if poll == nil || poll.Draining {
		return nil
	}
	err := collector.rollout.LoadDueSets()
	if err != nil && !collector.hasLoadedRules.Load() {
		return fmt.Errorf("this collector refuses spans until it has loaded its keep rules: %w", err)
	}
	if environment := collector.node.environment; !environment.Self.HasRole(state.RoleWorker) { // A worker's task does that.
		environment.TeamUsage.SetTeams(collector.rollout.Current().Teams)
	}
	collector.hasLoadedRules.Store(true)
	return errors.Join(err, collector.appender.MaintainStreams(poll.PeerOffer), collector.appender.ReleaseIdleChains())
}

func (collector *collector) reduceAssignedStreams() error {
	if !collector.hasLoadedRules.Load() {
		return nil // The stream of an earlier process would be kept raw.
	}
	poll := collector.lastPoll.Load()
	collector.reducer.Combiner.CombinerID = poll.Combiner
	return collector.reducer.FlushStreams(poll.Flushes, poll.View.Release)
}

func (collector *collector) handlePoll(poll *state.Poll, report *state.Report) {
	collector.ingester.HandlePoll(poll.View, report)
	uptime := collector.node.environment.Scheduler.Uptime()
	collector.ingester.Quotas.ApplyDirective(poll.Teams, uptime)
	collector.limiter.ObserveBacklogAge(poll.BacklogAge, uptime)
	collector.ruleLoadDeadline.CompareAndSwap(0, int64(uptime+ruleLoadTimeout))
	isWithinDeadline := int64(uptime) < collector.ruleLoadDeadline.Load()
	report.CanReduce = (collector.hasLoadedRules.Load() || isWithinDeadline) && !collector.node.isStopping.Load()
	report.Problems = append(report.Problems, collector.limiter.ListProblems(uptime)...)
	report.Streams = collector.appender.BuildReports(poll.View.Floor)
	report.Accepting, report.RuleSet = collector.node.checkAccepting() == nil, collector.rollout.Current().Number
	report.Problems = append(report.Problems, api.AddRemedies(collector.reducer.ListProblems(), ruleRemedy)...)
	collector.node.environment.View.SetCombiner(poll.Combiner)
	collector.lastPoll.Store(poll)
	collector.streamLoop.Wake()
	collector.reduceLoop.Wake()
}
