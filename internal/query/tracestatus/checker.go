package tracestatus

import (
	"cmp"
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// Checker computes the statuses of traces. It is safe for concurrent use.
type Checker struct {
	environment *state.Environment
	objects     *object.Client
	// indexReaders read the catalog entries of the folded index, by the partition that a trace had before any split.
	indexReaders []*state.Reader
}

// NewChecker returns a checker that reads the folded index with objects.
func NewChecker(environment *state.Environment, objects *object.Client) *Checker {
	checker := &Checker{environment: environment, objects: objects}
	for range environment.Settings.PartitionCount {
		checker.indexReaders = append(checker.indexReaders, environment.NewReader())
	}
	return checker
}

// DescribeTraces is ComputeStatuses for a query, which returns the stored spans even if the index is unreadable.
func (checker *Checker) DescribeTraces(snapshot *state.Snapshot, traces ...Evidence) []api.Trace {
	statuses, err := checker.ComputeStatuses(snapshot, traces)
	if err != nil {
		checker.environment.Logger.Warn("the status of a trace is unverified", "error", err)
	}
	return statuses
}

// ComputeStatuses returns the status of each trace, without its spans. snapshot lists the blocks that were read, and
// holds the coordinator, the schedule, the store cursors, the losses and the gaps. A larger batch shares more reads of the index.
//
// The statuses are valid even with an error: the traces that depend on an unreadable index are incomplete.
func (checker *Checker) ComputeStatuses(snapshot *state.Snapshot, traces []Evidence) ([]api.Trace, error) {
	view := checker.environment.View.Get()
	retentionSeconds := view.TraceRetentionSeconds
	// A forward step of the cluster time can raise a trace's FirstSeen, but not retentionTime.
	retentionTime := snapshot.Coordinator.FindRetentionTimes().Traces
	statuses, probes := make([]api.Trace, len(traces)), make([]*probe, len(traces))
	var searches []*probe
	for index := range traces {
		trace := &traces[index]
		statuses[index] = trace.compareCounts(snapshot, view)
		hash := digest.HashTrace(&trace.id)
		isComplete, isAlwaysSampled := statuses[index].Status == api.TraceComplete, hash.IsSampled(trace.findLowestRatio(snapshot))
		if isComplete && isAlwaysSampled { // None of its spans is ever folded, but a gap or a loss may have had some.
			statuses[index].VerifiedSince = findPreviousGapEnd(snapshot, trace.summary, retentionSeconds)
		}
		needsCounts := statuses[index].Status != api.TracePending && trace.summary != nil && !trace.IsTooLarge &&
			trace.reason != traceblock.ReasonNone && !trace.SkipsForgottenCounts
		if isAlwaysSampled || (!isComplete && !needsCounts) {
			continue
		}
		probes[index] = &probe{
			hash: hash, fingerprint: decide.ComputeFingerprint(hash), needsCounts: needsCounts,
			lastCut: cmp.Or(trace.summary.LastCut, math.MaxInt64),
			minTime: min(trace.summary.FirstSeen, trace.firstSingleWindow, retentionTime) - retentionSeconds,
		}
		searches = append(searches, probes[index])
	}
	err := checker.searchPartitions(snapshot.Settings.GetLayout(), searches)
	for index, searched := range probes {
		if searched == nil {
			continue
		}
		if traces[index].addForgottenCounts(snapshot, view, searched.counts) {
			statuses[index] = traces[index].compareCounts(snapshot, view)
		}
		if statuses[index].Status != api.TraceComplete {
			discardPartialCount(&statuses[index], searched)
			continue
		}
		verifiedSince := findVerifiedSince(snapshot, traces[index].summary, retentionSeconds)
		// For the time before verifiedSince, the only evidence is the root's start, which needs a correct clock.
		dependsOnRejectedRoot := verifiedSince != 0 && !traces[index].hasAdmittedRoot
		switch {
		case searched.isFound.Load():
			markIncomplete(&statuses[index], api.ReasonFoldedEarlier)
		case searched.hasFailed.Load() || dependsOnRejectedRoot:
			markIncomplete(&statuses[index], api.ReasonUnverified)
		default:
			statuses[index].VerifiedSince = verifiedSince
		}
	}
	for index := range statuses { // This follows the search, whose reasons are more specific.
		if status := &statuses[index]; status.Status == api.TraceComplete && traces[index].mayLackLaterSpans(snapshot) {
			markIncomplete(status, api.ReasonUnverified)
			status.VerifiedSince = 0
		}
	}
	return statuses, err
}

// discardPartialCount replaces a count of folded spans, and the reasons that refer to it, if it may omit earlier ones.
func discardPartialCount(trace *api.Trace, searched *probe) {
	reason := api.ReasonUnverified
	if searched.isFound.Load() {
		reason = api.ReasonFoldedEarlier
	} else if !searched.hasFailed.Load() {
		return
	}
	if trace.FoldedSpanCount > 0 {
		trace.FoldedSpanCount = 0
		trace.Reasons = slices.DeleteFunc(trace.Reasons, func(counted string) bool {
			return counted == api.ReasonLateError || counted == api.ReasonLateKeep || counted == api.ReasonFoldedEarlier
		})
		markIncomplete(trace, reason)
	}
}
