package ruleset

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	maxDelaySeconds = 7 * 24 * 3600
	// maxEncodedSetBytes bounds what every collector reads from the metadata store when it starts.
	maxEncodedSetBytes = 16 << 20
	// propagationSeconds is the time for a collector to learn of a rule set and load it.
	propagationSeconds = 2
	// maxRolloutLagSeconds is how long after its activation a team's rule set may reach a collector, which stores all spans
	// raw if it lacks the set at the end of the hold.
	maxRolloutLagSeconds = 20
	maxApplyAttempts     = 50
	maxConflictDelay     = 100 * time.Millisecond
)

// Apply creates a rule set from the newest one and the request. Concurrent calls take effect in some order,
// by compare-and-swap. The calls of one node share lock, so that they do not repeat their work after conflicts.
// store is environment.Meta, or IncludeArchives of it.
func Apply(ctx context.Context, environment *state.Environment, store meta.Store, lock platform.Lock, request api.ApplyRequest) (api.ApplyResponse, error) {
	if request.ActivateAfterSeconds == nil {
		request.ActivateAfterSeconds = new(request.RolloutSeconds + propagationSeconds)
	}
	for _, seconds := range []int64{request.RolloutSeconds, request.OverlapSeconds, *request.ActivateAfterSeconds} {
		if seconds < 0 || seconds > maxDelaySeconds+propagationSeconds {
			return api.ApplyResponse{}, api.NewBadRequestError(fmt.Errorf("a rollout, overlap or activation delay is %d s, expected 0 to %d s", seconds, maxDelaySeconds))
		}
	}
	if request.IsTeamScoped {
		request.RolloutSeconds = min(request.RolloutSeconds, *request.ActivateAfterSeconds+maxRolloutLagSeconds)
	}
	proposed, err := newProposal(environment, store, request)
	if err != nil {
		return api.ApplyResponse{}, err
	}
	lock.Acquire()
	defer lock.Release()
	return commitProposal(ctx, proposed)
}

// commitProposal repeats the compare-and-swap after each conflict.
func commitProposal(ctx context.Context, proposed *proposal) (api.ApplyResponse, error) {
	environment, update := proposed.environment, &setUpdate{proposal: proposed, baseNumber: -1, writtenParts: map[string]bool{}}
	var err error
	for ; update.attemptCount < maxApplyAttempts; update.attemptCount++ {
		if ctx.Err() != nil {
			return api.ApplyResponse{}, ctx.Err()
		}
		var response api.ApplyResponse
		if response, err = update.tryCommit(); !errors.Is(err, meta.ErrConflict) {
			return response, err
		}
		platform.Sleep(environment.Scheduler, time.Duration(environment.Scheduler.GenerateRandom()%uint64(maxConflictDelay)))
	}
	return api.ApplyResponse{}, fmt.Errorf("apply rules: %d attempts failed: %w", maxApplyAttempts, err)
}

type setUpdate struct {
	*proposal

	// combined is the proposal on top of the rule set baseNumber.
	baseNumber int64
	base       precedingSet
	combined   []*rules.Rule
	encoded    []byte
	changes    []rules.Change
	// deltaOfBase, unless nil, replaces encoded if no interim set precedes combined.
	deltaOfBase []byte
	// interimSets holds, by the number of its original, each result of applyToEarlierSet, or nil if it is invalid.
	interimSets map[int64]*interimSet
	// parts are those of the latest attempt's sets, and writtenParts the keys of those that any attempt has written.
	parts        []meta.Write
	writtenParts map[string]bool
	// delayed is the api.ApplyResponse.Delayed of the latest attempt.
	delayed map[string]int64
	// timeline is that of the rule set baseNumber. It is read on first use.
	timeline *Timeline
	// attemptCount restarts with each baseNumber, so a burst of applies on other nodes causes no failure.
	attemptCount int
}

func (update *setUpdate) combineWith(baseNumber int64, clusterRatio float64) (err error) {
	if update.combined, update.changes, err = update.computeChanges(baseNumber); err != nil {
		return err
	}
	if err := update.scope.CheckRemovals(update.changes); err != nil {
		return api.NewBadRequestError(err)
	}
	if err := update.authorizeSampleRatios(clusterRatio); err != nil {
		return err
	}
	if update.upgradedNumber != 0 {
		// A set at the size limit must be upgraded too, and grows by only one key per revised rule.
		update.encoded = rules.EncodeSet(update.listEntries(update.combined))
	} else if update.encoded, err = encodeWithinLimit(update.listEntries(update.combined)); err != nil {
		return err
	}
	if update.base, err = update.readPrecedingSet(baseNumber); err != nil {
		return err
	}
	update.deltaOfBase, update.interimSets = selectDelta(update.base, update.listEntries(update.combined), len(update.encoded), maxInlineBytes), map[int64]*interimSet{}
	update.baseNumber, update.attemptCount, update.timeline = baseNumber, 0, nil
	return writeVersions(update.environment.Meta, update.changes)
}

// authorizeSampleRatios lets only an admin introduce a ratio that stores fewer traces, which other teams share.
func (update *setUpdate) authorizeSampleRatios(clusterRatio float64) error {
	for _, change := range update.changes {
		rule := change.After
		isLowering := rule != nil && rule.IsSample() && *rule.SampleRatio < clusterRatio
		if update.request.IsTeamScoped && isLowering && (change.Before == nil || change.Before.Version != rule.Version) {
			return newForbiddenError(
				"sample rule %q has the ratio %v, below the cluster's %v, which needs the admin scope", rule.Name, *rule.SampleRatio, clusterRatio)
		}
	}
	return nil
}

func (update *setUpdate) tryCommit() (api.ApplyResponse, error) {
	snapshot, err := update.environment.NewReader().Read(
		state.CoordinatorRecord.Range(), state.ScheduleRecord.Range(), state.KindMerge.Range(), state.KindLarge.Range(),
		state.KindJoinMerge.Range())
	if err != nil {
		return api.ApplyResponse{}, err
	}
	if snapshot.Coordinator.Revision == 0 {
		return api.ApplyResponse{}, state.ErrNoCoordinator
	}
	if baseNumber := snapshot.Schedule.FindNewestNumber(); baseNumber != update.baseNumber {
		if err := update.combineWith(baseNumber, snapshot.Settings.SampleRatio); err != nil {
			return api.ApplyResponse{}, err
		}
	}
	update.delayed = nil
	activations, writes, err := update.extendSchedule(snapshot)
	if err != nil {
		return api.ApplyResponse{}, err
	}
	if err := update.authorizeTeamChanges(); err != nil {
		return api.ApplyResponse{}, err
	}
	isUnchanged := update.isUnchanged()
	if !isUnchanged {
		if err := writeVersions(update.environment.Meta, update.revisions); err != nil {
			return api.ApplyResponse{}, err
		}
		update.revisions = nil
		if update.isAbandoning() {
			if err := update.abandonOpenWindows(activations, snapshot.Coordinator.Latest.ClosedBefore); err != nil {
				return api.ApplyResponse{}, err
			}
		}
		// An abandonment must stay in the schedule for as long as its windows have shards.
		for ; len(writes) < meta.MaxTransactionWrites/2 && isObsolete(activations[0], snapshot.FindFinalizedBoundary()); activations = activations[1:] {
			writes = append(writes, meta.Write{Key: formatHistoryKey(activations[0].Number), Value: state.Encode(activations[0])})
		}
		// A suspension protects the cluster, so it is never refused for this limit.
		err = checkListedEnds(activations, snapshot.Schedule.Activations)
		if err != nil && update.request.Suspension == nil {
			return api.ApplyResponse{}, err
		}
		writes = append(writes, meta.Write{Key: state.ScheduleRecord.Key(), Value: state.Encode(snapshot.Schedule.BuildSuccessor(activations, snapshot.Coordinator.Latest.Cut))})
		schedule := meta.Condition{Key: state.ScheduleRecord.Key(), Revision: snapshot.Schedule.Revision}
		if err := update.writeParts(schedule); err != nil {
			return api.ApplyResponse{}, err
		}
		failpoint.Reach(failpoint.RulesBeforeCommit)
		// Comparing the coordinator's record ensures that no cut has fixed the activation window meanwhile.
		_, err = update.environment.Meta.Commit([]meta.Condition{
			schedule,
			{Key: state.CoordinatorRecord.Key(), Revision: snapshot.Coordinator.Revision},
		}, writes)
		failpoint.Reach(failpoint.RulesAfterCommit)
	}
	newest := activations[len(activations)-1]
	response := api.ApplyResponse{RuleSet: newest.Number, ActiveFrom: cmp.Or(newest.ChangesFrom, newest.From), Unchanged: isUnchanged}
	response.Suspended = update.listStillSuspended(update.combined)
	response.Delayed = update.delayed
	response.Added, response.Changed, response.Removed = rules.ListNames(update.changes)
	return response, err
}
