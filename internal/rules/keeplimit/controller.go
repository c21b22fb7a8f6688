package keeplimit

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"
)

const (
	// StepInterval is the usual time between two steps.
	StepInterval = 5 * time.Second
	// maxStepGap is the longest time between two steps without a fault.
	maxStepGap = 3 * StepInterval
	// costHalfLife is that of the counts from which a rule's cost per match is estimated.
	costHalfLife = 5 * time.Minute
	// priorMatchCount is the weight of the initial cost in that estimate.
	priorMatchCount = 10
	// maxDebt is the time of budget that a burst can use in advance.
	maxDebt = 30 * time.Minute
	// minRefillShare of the budget stays usable during a debt, so that a broad rule does not stop a team's narrow ones.
	minRefillShare = 0.25
	// accountRetention is how long a rule without matches is remembered, beyond the delay of its stored spans.
	accountRetention = 10 * time.Minute
)

// Controller computes each rule's fraction from the nodes' reports. journal/teams.md explains its design.
// The zero value is usable.
//
// A team, and a rule with its own limit, has a token bucket. Reduce reports stored spans only after the hold, so until
// then the admitted matches reserve their expected cost.
type Controller struct {
	accounts     map[uint32]*ruleAccount // By rule tag.
	teamBalances map[string]*balance
	uptime       time.Duration // Of the previous step.
}

// Step is the input of one step.
type Step struct {
	Reports     []Report
	Uptime      time.Duration
	ClusterTime int64
	// A match's stored spans are reported between MinStoreDelay and StoreDelay after it.
	MinStoreDelay, StoreDelay time.Duration
	// HasBacklog says that any part of them may take longer. The matches then keep their reservations, and the stored
	// spans are charged afterwards.
	HasBacklog bool
	// TeamNames has each team with a rule under its budget.
	TeamNames []string
	GetBudget func(team string) int64
}

// balance is a token bucket. The zero value is full. usedSpans is negative only during a backlog, when the refill pays for
// the reservations.
type balance struct{ usedSpans float64 }

// advance charges storedSpans, and returns the spans that matches may add until the next step.
func (account *balance) advance(budget int64, storedSpans, reservedSpans float64, elapsed time.Duration, step Step) (allowance float64, isExhausted bool) {
	rate := float64(budget) / time.Minute.Seconds()
	capacity := rate * (time.Minute + step.StoreDelay).Seconds()
	minUsedSpans := 0.0
	if step.HasBacklog {
		minUsedSpans = -reservedSpans
	}
	account.usedSpans = min(max(account.usedSpans+storedSpans-rate*elapsed.Seconds(), minUsedSpans), capacity+rate*maxDebt.Seconds())
	available := capacity - account.usedSpans - reservedSpans
	return max(available, minRefillShare*rate*StepInterval.Seconds()), available <= 0
}

// admittedBatch is the matches that one step has reported.
type admittedBatch struct {
	uptime time.Duration
	count  float64
}

type ruleAccount struct {
	ruleLimits
	balance
	tag       uint32
	priorCost float64
	// Until the uptime inheritedUntil, stored spans may be those of matches that only a previous controller has counted.
	inheritedUntil time.Duration
	pending        []admittedBatch // Those whose stored spans may not be reported yet.
	// settledMatches and storedSpans decay with costHalfLife.
	settledMatches, storedSpans float64
	// dueMatches are the pending ones whose stored spans may have been reported.
	dueMatches     float64
	unchargedSpans float64 // Those that were stored during a backlog.
	matchedAt      time.Duration
	limitedAt      int64

	// These describe the current step.
	matchedCount, storedCount float64
	fraction                  float64
}

func (account *ruleAccount) estimateCost() float64 {
	if account.settledMatches == 0 {
		return account.priorCost
	}
	return max((account.storedSpans+priorMatchCount*account.priorCost)/(account.settledMatches+account.dueMatches+priorMatchCount), account.MinCost)
}

func (account *ruleAccount) countPendingMatches() (count float64) {
	for _, batch := range account.pending {
		count += batch.count
	}
	return count
}

// estimateDemand returns the spans that the rule would add until the next step, at its current fraction.
func (account *ruleAccount) estimateDemand(elapsed time.Duration) float64 {
	return account.fraction * account.estimateCost() * account.matchedCount * StepInterval.Seconds() / elapsed.Seconds()
}

// limitDemand lowers the fraction so that the demand is at most allowance, and returns the demand.
func (account *ruleAccount) limitDemand(allowance float64, elapsed time.Duration) float64 {
	demand := account.estimateDemand(elapsed)
	if demand > allowance {
		account.fraction *= allowance / demand
	}
	return min(demand, allowance)
}

// addAdmittedMatches spreads count over the elapsed time before uptime.
func (account *ruleAccount) addAdmittedMatches(count float64, uptime, elapsed time.Duration) {
	if uptime < account.inheritedUntil && account.settledMatches == 0 { // The previous controller has measured priorCost.
		account.settledMatches = count * costHalfLife.Seconds() / elapsed.Seconds()
		account.storedSpans = account.settledMatches * account.priorCost
	}
	batchCount := min(max(elapsed, StepInterval), maxDebt) / StepInterval
	for index := batchCount - 1; index >= 0 && count > 0; index-- {
		account.pending = append(account.pending, admittedBatch{uptime - index*StepInterval, count / float64(batchCount)})
	}
}

// settleMatches replaces the reservations that have reached step.StoreDelay with the stored spans. Before inheritedUntil,
// it charges the reservations instead.
func (account *ruleAccount) settleMatches(step Step, elapsed time.Duration) {
	isInherited := step.Uptime < account.inheritedUntil
	account.storedCount, account.unchargedSpans = 0, account.unchargedSpans+account.storedCount
	if step.HasBacklog {
		if isInherited {
			account.inheritedUntil = step.Uptime + step.StoreDelay
		}
		return
	}
	var matchCount float64
	for ; len(account.pending) > 0 && account.pending[0].uptime+step.StoreDelay <= step.Uptime; account.pending = account.pending[1:] {
		matchCount += account.pending[0].count
	}
	if account.storedCount, account.unchargedSpans = account.unchargedSpans, 0; isInherited {
		account.storedCount = matchCount * account.priorCost
	}
	decay := math.Exp2(-elapsed.Seconds() / costHalfLife.Seconds())
	account.settledMatches, account.storedSpans = account.settledMatches*decay+matchCount, account.storedSpans*decay+account.storedCount
	account.dueMatches = 0
	for _, batch := range account.pending {
		if batch.uptime+step.MinStoreDelay <= step.Uptime {
			account.dueMatches += batch.count
		}
	}
}

// IsIdle reports whether the controller remembers no rule and no usage.
func (control *Controller) IsIdle() bool { return len(control.accounts)+len(control.teamBalances) == 0 }

// RunStep returns the directive until the next step.
func (control *Controller) RunStep(step Step) *Directive {
	elapsed, reportedDuration := max(step.Uptime-control.uptime, time.Second), StepInterval
	for _, report := range step.Reports {
		reportedDuration = max(reportedDuration, report.Duration)
	}
	if control.accounts == nil || elapsed > reportedDuration+maxStepGap { // Another worker has received the earlier reports.
		*control, elapsed = Controller{accounts: map[uint32]*ruleAccount{}, teamBalances: map[string]*balance{}}, reportedDuration
	}
	control.uptime = step.Uptime
	step.HasBacklog = step.HasBacklog || elapsed > maxStepGap // The snapshot may be from before a pause.
	accounts := control.addReports(step, elapsed)
	accountsByTeam := map[string][]*ruleAccount{}
	for _, account := range accounts {
		account.settleMatches(step, elapsed)
		if account.fraction = 1; account.MaxSpansPerMinute > 0 {
			reserved := account.countPendingMatches() * account.estimateCost()
			allowance, _ := account.advance(account.MaxSpansPerMinute, account.storedCount, reserved, elapsed, step)
			account.limitDemand(allowance, elapsed)
		}
		if account.HasTeamBudget {
			accountsByTeam[account.Team] = append(accountsByTeam[account.Team], account)
		}
	}
	directive := &Directive{Rules: map[uint32]RuleDirective{}, Teams: map[string]TeamDirective{}}
	for _, team := range slices.Concat(step.TeamNames, slices.Collect(maps.Keys(accountsByTeam)), slices.Collect(maps.Keys(control.teamBalances))) {
		if _, isDone := directive.Teams[team]; !isDone {
			directive.Teams[team] = control.limitTeam(team, accountsByTeam[team], step, elapsed)
		}
	}
	for _, account := range accounts {
		if len(account.pending) == 0 && step.Uptime-account.matchedAt > step.StoreDelay+accountRetention {
			delete(control.accounts, account.tag)
			continue
		}
		directive.Rules[account.tag] = RuleDirective{
			Name: account.Name, Team: account.Team, Fraction: account.fraction, Cost: account.estimateCost(), LimitedAt: account.limitedAt,
		}
	}
	return directive
}

// addReports returns all accounts in the order of their tags, with the counts of the step.
func (control *Controller) addReports(step Step, elapsed time.Duration) (accounts []*ruleAccount) {
	for _, account := range control.accounts {
		account.matchedCount, account.storedCount = 0, 0
	}
	admittedCounts, storedCounts, sampledCounts := map[uint32]int64{}, map[uint32]int64{}, map[uint32]int64{}
	for _, report := range step.Reports {
		for tag, counts := range report.Matches {
			if control.accounts[tag] == nil {
				control.accounts[tag] = &ruleAccount{tag: tag, priorCost: counts.Cost}
				if counts.IsListed {
					control.accounts[tag].inheritedUntil = step.Uptime + step.StoreDelay
				}
			}
			account := control.accounts[tag]
			account.ruleLimits, account.matchedAt = counts.ruleLimits, step.Uptime
			account.matchedCount, admittedCounts[tag] = account.matchedCount+float64(counts.MatchedCount), admittedCounts[tag]+counts.AdmittedCount
			if counts.AdmittedCount < counts.MatchedCount {
				account.limitedAt = step.ClusterTime
			}
		}
		for tag, spanCount := range report.StoredCounts {
			storedCounts[tag] += spanCount
		}
		for ratioBits, spanCount := range report.SampledCounts {
			sampledCounts[ratioBits] += spanCount
		}
	}
	// A stored span has the ratio of its sample rule, and not the rule. Rules with one ratio share it by their matches.
	weights, totalWeights := map[uint32]float64{}, map[float32]float64{}
	for _, tag := range slices.Sorted(maps.Keys(control.accounts)) {
		account := control.accounts[tag]
		account.addAdmittedMatches(float64(admittedCounts[tag]), step.Uptime, elapsed)
		weights[tag] = account.settledMatches + account.countPendingMatches()
		totalWeights[account.SampleRatio] += weights[tag]
		accounts = append(accounts, account)
	}
	for _, account := range accounts {
		account.storedCount = float64(storedCounts[account.tag])
		if spanCount := sampledCounts[math.Float32bits(account.SampleRatio)]; spanCount > 0 && weights[account.tag] > 0 {
			account.storedCount += float64(spanCount) * weights[account.tag] / totalWeights[account.SampleRatio]
		}
	}
	return accounts
}

// limitTeam divides the team's allowance among its rules by max-min fairness.
func (control *Controller) limitTeam(team string, accounts []*ruleAccount, step Step, elapsed time.Duration) TeamDirective {
	budget := step.GetBudget(team)
	if budget == 0 {
		delete(control.teamBalances, team)
		return TeamDirective{}
	}
	var storedSpans, reservedSpans float64
	for _, account := range accounts {
		storedSpans, reservedSpans = storedSpans+account.storedCount, reservedSpans+account.countPendingMatches()*account.estimateCost()
	}
	teamBalance := cmp.Or(control.teamBalances[team], &balance{})
	allowance, isExhausted := teamBalance.advance(budget, storedSpans, reservedSpans, elapsed, step)
	if control.teamBalances[team] = teamBalance; teamBalance.usedSpans == 0 {
		delete(control.teamBalances, team)
	}
	slices.SortStableFunc(accounts, func(left, right *ruleAccount) int {
		return cmp.Compare(left.estimateDemand(elapsed), right.estimateDemand(elapsed))
	})
	for index, account := range accounts {
		if account.matchedCount == 0 && isExhausted && account.limitedAt != 0 { // Its next burst is not known in advance.
			account.fraction = 0
		}
		allowance -= account.limitDemand(allowance/float64(len(accounts)-index), elapsed)
	}
	return TeamDirective{Budget: budget, IsExhausted: isExhausted}
}
