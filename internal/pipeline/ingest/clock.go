package ingest

import (
	"fmt"
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/state"
)

// maxEstimateLagSeconds is the normal age of a poll's cluster time.
const maxEstimateLagSeconds = 3

// clusterClock holds what the collector and the coordinator exchange about the time.
type clusterClock struct {
	// voteSum adds the requests' votes on a clock step since the last poll.
	voteSum atomic.Int64
	// delayCounts is state.Report.RequestDelays.
	delayCounts [state.DelayBucketCount]atomic.Int64
	// polledView omits the views that a worker reads by itself, which it can still do after its removal.
	polledView state.LatestView
}

// countRequest records what a request whose newest span ends at endTime shows about the time.
func (clock *clusterClock) countRequest(endTime int64, view *state.View, settings state.Settings) {
	if settings = settings.WithChange(view.SettingsChange); view.ClockStep != nil {
		clock.voteSum.Add(view.ClockStep.ComputeVote(endTime, settings.Lateness))
	} else {
		clock.delayCounts[state.FindDelayBucket(view.ClusterTime-endTime, settings.Lateness)].Add(1)
	}
}

// checkWindow returns a retryable error unless window is within the admission bound of the latest poll, on which
// the end of every state.Loss relies. It is no rejection, because the next poll may admit the window.
func (clock *clusterClock) checkWindow(window int64, settings state.Settings) error {
	if polledTime := clock.polledView.Get().FindAdmissionTime(); window >= settings.ComputeAdmissionBound(polledTime) {
		return fmt.Errorf("window %d is %d s ahead of the cluster time in the latest poll: "+
			"this collector's clock is wrong, or no coordinator reaches it", window, window-polledTime)
	}
	return nil
}

// checkClockLead returns a retryable error if only a wrong clock of this collector admits window. The gap of a later
// restore ends --max-clock-skew after the true time, and so would not cover it.
func (ingester *Ingester) checkClockLead(window int64) error {
	environment, view := ingester.environment, ingester.clock.polledView.Get()
	now, isKnown := environment.Clock.EstimateTime(environment.Scheduler.Uptime())
	now += view.FindAdmissionTime() - view.ClusterTime
	// Until most nodes have started, the cluster time may lack downtime that is shorter than a step.
	maxLeadSeconds := max(state.ToSeconds(environment.Settings.MaxClockSkew), 2*state.MinStepSeconds)
	if isKnown && window > now+maxEstimateLagSeconds+maxLeadSeconds {
		return fmt.Errorf("window %d is %d s ahead of the cluster time: the clocks of the client and this collector "+
			"are wrong", window, window-now)
	}
	return nil
}

// CheckPollAge fails once the latest poll is too old to admit a span that ends now.
func (ingester *Ingester) CheckPollAge() error {
	environment := ingester.environment
	if now, isKnown := environment.Clock.EstimateTime(environment.Scheduler.Uptime()); isKnown {
		return ingester.clock.checkWindow(environment.Settings.AlignToWindow(now), environment.Settings)
	}
	return nil
}

// HandlePoll records the cluster time of a poll, and reports what the requests have shown about the time and the floor.
func (ingester *Ingester) HandlePoll(view *state.View, report *state.Report) {
	uptime := ingester.environment.Scheduler.Uptime()
	ingester.clock.polledView.Update(view)
	report.ClockVoteSum = ingester.clock.voteSum.Swap(0)
	for index := range report.RequestDelays {
		report.RequestDelays[index] = ingester.clock.delayCounts[index].Swap(0)
	}
	report.Refusals = ingester.refusals.listRecent(view.Floor, uptime)
	report.ActiveDuration = ingester.activity.measureDuration(uptime)
	var pollTime int64
	if previousTickTime, isKnown := ingester.environment.Clock.EstimateTime(uptime); isKnown {
		pollTime = previousTickTime + state.ToSeconds(state.Tick) + view.TimeLagSeconds
	}
	report.UnpolledReadiness = ingester.history.recordPoll(uptime, pollTime, view)
}
