package quota

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/teams"
	"github.com/spanfold/spanfold/internal/teams/usage"
)

const (
	stepDuration = 20 * time.Millisecond
	retrySteps   = int(2 * time.Second / stepDuration)
	tickSteps    = int(time.Second / stepDuration)
)

type simulatedCollector struct {
	id    string
	gate  Gate
	meter usage.Meter

	receivesDelayedSpans bool
}

// scenario is the traffic of one team. A zero field selects the default that its comment names.
type scenario struct {
	limit, spansPerRequest int64
	collectorCount         int
	// getLoad returns the rate of new spans at a time, as a multiple of limit. They arrive as a Poisson process.
	getLoad func(seconds float64) float64
	// selectCollector defaults to a uniform choice.
	selectCollector func(seconds float64, random *rand.Rand) int
	// maxRetries is the number of further attempts of a refused request, each after 2 s.
	maxRetries int
	// blockingClientCount clients replace getLoad. Each has one request in flight, and retries it without a limit.
	blockingClientCount int
	// The coordinator sends no poll from outageStart to outageEnd, and is then replaced if replacesCoordinator is true.
	outageStart, outageEnd int
	replacesCoordinator    bool
	// lossRatio is the share of the answers to polls that are lost.
	lossRatio float64
	// The requests from the second delayStart to delayEnd are delayed.
	delayStart, delayEnd int
}

// history has one element for each second.
type history struct {
	admitted, refused []int64
	directiveBytes    int
	ledger            *usage.Ledger
}

func sumSeconds(counts []int64) (sum int64) {
	for _, count := range counts {
		sum += count
	}
	return sum
}

func newTeamSet(t testing.TB, teamCount int, limit int64) *teams.Set {
	var teamList []api.Team
	for index := range teamCount {
		name := fmt.Sprint("team-", index)
		teamList = append(teamList, api.Team{Name: name, Selector: fmt.Sprintf("{ resource.team = %q }", name), MaxSpansPerSecond: limit})
	}
	set, err := teams.NewSet(teamList)
	if err != nil {
		t.Fatal(err)
	}
	return set
}

func newCollectors(count int) []simulatedCollector {
	collectors := make([]simulatedCollector, count)
	for index := range collectors {
		collectors[index].id = fmt.Sprint("collector-", index)
	}
	return collectors
}

func (collector *simulatedCollector) submitRequest(team *api.Team, spanCount int64, uptime time.Duration, random *rand.Rand) bool {
	if !collector.gate.AdmitSpans(team, spanCount, uptime, random.Uint64) {
		collector.meter.Add(team.Name, usage.Counts{RefusedSpans: spanCount, Requests: 1})
		return false
	}
	counts := usage.Counts{ReceivedSpans: spanCount, Requests: 1}
	if collector.receivesDelayedSpans {
		counts.DelayedSpans = spanCount
	}
	collector.gate.ChargeSpans(team, counts, uptime)
	collector.meter.Add(team.Name, counts)
	return true
}

// runTick polls all collectors, and returns the size of the ratios that it has sent.
func runTick(allocator *Allocator, collectors []simulatedCollector, uptime time.Duration, isLost func() bool) (directiveBytes int) {
	for index := range collectors {
		collector := &collectors[index]
		directive := allocator.BuildDirective(collector.id, 1)
		directiveBytes += len(directive.Ratios)
		collector.gate.ApplyDirective(directive, uptime)
		if report := collector.meter.BuildReport(directive.AcknowledgedSequence, uptime); !isLost() {
			allocator.AddReport(collector.id, 1, report)
		}
	}
	allocator.FinishTick(uptime, func(string) bool { return true })
	return directiveBytes
}

func (traffic scenario) run(t *testing.T, seed uint64, secondCount int) history {
	random, set, collectors := rand.New(rand.NewPCG(seed, 1)), newTeamSet(t, 1, traffic.limit), newCollectors(traffic.collectorCount)
	allocator, result := NewAllocator(0), history{admitted: make([]int64, secondCount), refused: make([]int64, secondCount)}
	attemptsByStep, nextArrival := map[int][]int{}, random.ExpFloat64() // An attempt is its number of earlier ones.
	for range traffic.blockingClientCount {
		step := random.IntN(tickSteps)
		attemptsByStep[step] = append(attemptsByStep[step], 0)
	}
	for step := range secondCount * tickSteps {
		uptime, second := time.Duration(step)*stepDuration, step/tickSteps
		if step%tickSteps == 0 && (second < traffic.outageStart || second >= traffic.outageEnd) {
			if second == traffic.outageEnd && traffic.replacesCoordinator {
				allocator = NewAllocator(uptime)
			}
			allocator.SetTeams(set)
			result.directiveBytes += runTick(allocator, collectors, uptime, func() bool { return traffic.lossRatio > 0 && random.Float64() < traffic.lossRatio })
		}
		if traffic.getLoad != nil {
			nextArrival -= traffic.getLoad(uptime.Seconds()) * float64(traffic.limit) / float64(traffic.spansPerRequest) * stepDuration.Seconds()
			for ; nextArrival <= 0; nextArrival += random.ExpFloat64() {
				attemptsByStep[step] = append(attemptsByStep[step], 0)
			}
		}
		for _, attempt := range attemptsByStep[step] {
			index := random.IntN(len(collectors))
			if traffic.selectCollector != nil {
				index = traffic.selectCollector(uptime.Seconds(), random)
			}
			collectors[index].receivesDelayedSpans = second >= traffic.delayStart && second < traffic.delayEnd
			if collectors[index].submitRequest(&set.List()[0], traffic.spansPerRequest, uptime, random) {
				if result.admitted[second] += traffic.spansPerRequest; traffic.blockingClientCount > 0 {
					attemptsByStep[step+3] = append(attemptsByStep[step+3], 0)
				}
			} else if result.refused[second] += traffic.spansPerRequest; attempt < traffic.maxRetries || traffic.blockingClientCount > 0 {
				attemptsByStep[step+retrySteps] = append(attemptsByStep[step+retrySteps], attempt+1)
			}
		}
		delete(attemptsByStep, step)
	}
	result.ledger = allocator.Ledger
	return result
}

func setConstantLoad(load float64) func(float64) float64 {
	return func(float64) float64 { return load }
}

// setPeriodicLoad sends all spans of each period in its first second.
func setPeriodicLoad(meanLoad, periodSeconds float64) func(float64) float64 {
	return func(seconds float64) float64 {
		if math.Mod(seconds, periodSeconds) < 1 {
			return meanLoad * periodSeconds
		}
		return 0
	}
}

// selectMovingCollector sends 90% of the requests to one collector, which changes every 7 s.
func selectMovingCollector(seconds float64, random *rand.Rand) int {
	if random.IntN(10) == 0 {
		return random.IntN(3)
	}
	return 3 + int(seconds/7)
}

func TestAdmittedRateIsWithinTenPercentOfTheQuota(t *testing.T) {
	const onsetSeconds, secondCount, seedCount = 20, 380, 3
	tests := []struct {
		name          string
		periodSeconds int
		scenario
	}{
		{"1 collector", 60, scenario{limit: 10_000, spansPerRequest: 100, collectorCount: 1, getLoad: setConstantLoad(3)}},
		{"3 collectors", 60, scenario{limit: 10_000, spansPerRequest: 100, collectorCount: 3, getLoad: setConstantLoad(3), maxRetries: 5}},
		{"slight excess", 60, scenario{limit: 10_000, spansPerRequest: 100, collectorCount: 3, getLoad: setConstantLoad(1.2), maxRetries: 5}},
		{"3,000 collectors", 60, scenario{limit: 200_000, spansPerRequest: 512, collectorCount: 3000, getLoad: setConstantLoad(2), maxRetries: 1}},
		{"30 times the quota", 60, scenario{limit: 5000, spansPerRequest: 200, collectorCount: 600, getLoad: setConstantLoad(30)}},
		{"unlimited retries", 60, scenario{limit: 5000, spansPerRequest: 200, collectorCount: 60, getLoad: setConstantLoad(2), maxRetries: math.MaxInt}},
		{"5 requests per second", 60, scenario{limit: 2560, spansPerRequest: 512, collectorCount: 600, getLoad: setConstantLoad(3), maxRetries: 5}},
		{"large requests", 180, scenario{limit: 1000, spansPerRequest: 512, collectorCount: 600, getLoad: setConstantLoad(3), maxRetries: 5}},
		{"large requests without retries", 180, scenario{limit: 1000, spansPerRequest: 512, collectorCount: 3000, getLoad: setConstantLoad(3)}},
		{"moving traffic", 60, scenario{limit: 10_000, spansPerRequest: 100, collectorCount: 60, getLoad: setConstantLoad(4), selectCollector: selectMovingCollector}},
		{"exports every 5 s", 60, scenario{limit: 10_000, spansPerRequest: 100, collectorCount: 60, getLoad: setPeriodicLoad(3, 5), maxRetries: 2}},
		{"4 blocking clients", 60, scenario{limit: 10_000, spansPerRequest: 512, collectorCount: 3, blockingClientCount: 4}},
		{"12 blocking clients", 60, scenario{limit: 10_000, spansPerRequest: 512, collectorCount: 12, blockingClientCount: 12}},
		{"30 blocking clients", 60, scenario{limit: 10_000, spansPerRequest: 512, collectorCount: 30, blockingClientCount: 30}},
		{"100 blocking clients", 60, scenario{limit: 10_000, spansPerRequest: 512, collectorCount: 30, blockingClientCount: 100}},
		{"lost answers", 60, scenario{limit: 10_000, spansPerRequest: 100, collectorCount: 30, getLoad: setConstantLoad(3), lossRatio: 0.2}},
		{"outage of 40 s", 60, scenario{limit: 10_000, spansPerRequest: 100, collectorCount: 30, getLoad: setConstantLoad(3), maxRetries: 5, outageStart: 100, outageEnd: 140}},
		{"new coordinator", 60, scenario{
			limit: 10_000, spansPerRequest: 100, collectorCount: 30, getLoad: setConstantLoad(3), maxRetries: 5, outageStart: 100, outageEnd: 108, replacesCoordinator: true,
		}},
		{"new coordinator, large requests", 180, scenario{
			limit: 1000, spansPerRequest: 512, collectorCount: 600, getLoad: setConstantLoad(3), maxRetries: 5, outageStart: 100, outageEnd: 108, replacesCoordinator: true,
		}},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			measureError := func(counts []int64) float64 {
				return float64(sumSeconds(counts))/float64(test.limit*int64(len(counts))) - 1
			}
			var lowest, highest, worstMinute float64
			for seed := range uint64(seedCount) {
				admitted := test.run(t, seed, secondCount).admitted
				for start := onsetSeconds; start+60 <= secondCount; start++ {
					if worstMinute = max(worstMinute, math.Abs(measureError(admitted[start:][:60]))); start+test.periodSeconds <= secondCount {
						actual := measureError(admitted[start:][:test.periodSeconds])
						lowest, highest = min(lowest, actual), max(highest, actual)
					}
				}
			}
			t.Logf("%d s: %+.1f%% to %+.1f%%; worst minute %.1f%%", test.periodSeconds, 100*lowest, 100*highest, 100*worstMinute)
			if lowest < -0.1 || highest > 0.1 {
				t.Errorf("the error of a period of %d s is %.3f to %.3f, expected -0.1 to 0.1", test.periodSeconds, lowest, highest)
			}
		})
	}
}

func TestTeamWithinItsQuotaIsNotRefused(t *testing.T) {
	tests := map[string]scenario{
		"97% on 1 collector":  {limit: 50_000, spansPerRequest: 100, collectorCount: 1, getLoad: setConstantLoad(0.97)},
		"97% on 3,000":        {limit: 50_000, spansPerRequest: 100, collectorCount: 3000, getLoad: setConstantLoad(0.97)},
		"large requests":      {limit: 1000, spansPerRequest: 512, collectorCount: 600, getLoad: setConstantLoad(0.85)},
		"moving traffic":      {limit: 10_000, spansPerRequest: 100, collectorCount: 60, getLoad: setConstantLoad(0.95), selectCollector: selectMovingCollector},
		"exports every 5 s":   {limit: 50_000, spansPerRequest: 100, collectorCount: 3, getLoad: setPeriodicLoad(0.95, 5)},
		"lost answers":        {limit: 10_000, spansPerRequest: 100, collectorCount: 1, getLoad: setConstantLoad(0.95), lossRatio: 0.5},
		"outage of 2 minutes": {limit: 10_000, spansPerRequest: 100, collectorCount: 3, getLoad: setConstantLoad(0.95), outageStart: 30, outageEnd: 150},
		"new coordinator":     {limit: 10_000, spansPerRequest: 100, collectorCount: 3, getLoad: setConstantLoad(0.95), outageStart: 30, outageEnd: 50, replacesCoordinator: true},
	}
	for name, traffic := range tests {
		for seed := range uint64(2) {
			if result := traffic.run(t, seed, 300); sumSeconds(result.refused) > 0 || result.directiveBytes > 0 {
				t.Errorf("%s, seed %d: %d spans are refused, with %d bytes of ratios, expected none", name, seed, sumSeconds(result.refused), result.directiveBytes)
			}
		}
	}
}

func TestQueueOfGatewayIsAdmittedAfterOutage(t *testing.T) {
	getLoad := func(seconds float64) float64 { // The spans of 100 s to 220 s arrive within 4 s.
		switch {
		case seconds >= 100 && seconds < 220:
			return 0
		case seconds >= 220 && seconds < 224:
			return 0.8 * 31
		}
		return 0.8
	}
	for _, coordinatorOutageEnd := range []int{0, 220} {
		traffic := scenario{
			limit: 10_000, spansPerRequest: 100, collectorCount: 3, getLoad: getLoad, delayStart: 220, delayEnd: 224,
			outageStart: 100, outageEnd: coordinatorOutageEnd, replacesCoordinator: true,
		}
		if actual := sumSeconds(traffic.run(t, 1, 300).refused); actual > 0 {
			t.Errorf("outageEnd=%d: %d spans are refused, expected 0", coordinatorOutageEnd, actual)
		}
	}
}

func TestDelayedSpansExceedTheQuotaOnlyByTheCredit(t *testing.T) {
	const limit, secondCount = 1000, 900
	traffic := scenario{
		limit: limit, spansPerRequest: 50, collectorCount: 30, getLoad: setConstantLoad(4), delayEnd: secondCount,
		outageStart: 400, outageEnd: 408, replacesCoordinator: true,
	}
	admitted := traffic.run(t, 1, secondCount).admitted
	if actual, maxCount := sumSeconds(admitted), int64(limit*(secondCount+maxCreditSeconds+20)); actual > maxCount {
		t.Errorf("%d spans are admitted, expected at most %d", actual, maxCount)
	}
	if ratio := float64(sumSeconds(admitted[390:450])) / (60 * limit); math.Abs(ratio-1) > 0.1 {
		t.Errorf("the minute of the failover admits %.2f of the quota, expected 0.9 to 1.1", ratio)
	}
}

func TestRefusalsEndSoonAfterTheExcess(t *testing.T) {
	for _, laterLoad := range []float64{0.01, 0.5, 0.9} {
		traffic := scenario{limit: 10_000, spansPerRequest: 100, collectorCount: 30, getLoad: func(seconds float64) float64 {
			if seconds < 60 {
				return 10
			}
			return laterLoad
		}}
		if actual := sumSeconds(traffic.run(t, 1, 150).refused[75:]); actual > 0 {
			t.Errorf("load %g: %d spans are refused over 15 s after the excess, expected 0", laterLoad, actual)
		}
	}
}

func TestRepeatedBurstsDoNotEvadeTheQuota(t *testing.T) {
	const secondCount = 3600
	traffic := scenario{limit: 1000, spansPerRequest: 100, collectorCount: 100, getLoad: setPeriodicLoad(3, 30)}
	if actual := float64(sumSeconds(traffic.run(t, 1, secondCount).admitted)) / secondCount; actual < 900 || actual > 1100 {
		t.Errorf("%.0f spans per second are admitted, expected 900 to 1100", actual)
	}
}

func TestLongOutageLeavesTheWholeQuotaToEachCollector(t *testing.T) {
	traffic := scenario{limit: 10_000, spansPerRequest: 100, collectorCount: 2, getLoad: setConstantLoad(10), outageStart: 30, outageEnd: 300}
	if actual := sumSeconds(traffic.run(t, 1, 200).admitted[100:]) / 100; actual < 19_000 || actual > 21_000 {
		t.Errorf("%d spans per second are admitted, expected about 20000", actual)
	}
}

func TestOnlyCollectorsOfATeamGetItsRatio(t *testing.T) {
	const secondCount, entryBytes = 100, 10
	traffic := scenario{
		limit: 10_000, spansPerRequest: 100, collectorCount: 600, getLoad: setConstantLoad(2),
		selectCollector: func(_ float64, random *rand.Rand) int { return random.IntN(4) },
	}
	if actual := traffic.run(t, 1, secondCount).directiveBytes; actual == 0 || actual > 4*secondCount*entryBytes {
		t.Errorf("the polls have %d bytes of ratios, expected 1 to %d", actual, 4*secondCount*entryBytes)
	}
}

func TestLedgerCountsEachSpanOnceDespiteLostAnswers(t *testing.T) {
	traffic := scenario{limit: 10_000, spansPerRequest: 100, collectorCount: 30, lossRatio: 0.3, getLoad: func(seconds float64) float64 {
		return max(3-seconds/20, 0)
	}}
	result := traffic.run(t, 1, 90)
	actual, received, refused := result.ledger.Summarize(time.Hour).Counts["team-0"], sumSeconds(result.admitted), sumSeconds(result.refused)
	if actual.ReceivedSpans != received || actual.RefusedSpans != refused || refused == 0 {
		t.Errorf("the counts are %+v, expected %d received and %d refused spans", actual, received, refused)
	}
	if summary := result.ledger.Summarize(15 * time.Second); len(summary.Counts) > 0 || summary.Period != 19*time.Second {
		t.Errorf("the idle period has the summary %+v, expected 19 s without counts", summary)
	}
}

func TestChangeOfTheQuotaEndsRefusals(t *testing.T) {
	random, collectors, allocator := rand.New(rand.NewPCG(1, 1)), newCollectors(20), NewAllocator(0)
	countRefusals := func(set *teams.Set, start, end int) (refusedCount int) {
		allocator.SetTeams(set)
		for second := start; second < end; second++ {
			uptime := time.Duration(second) * time.Second
			runTick(allocator, collectors, uptime, func() bool { return false })
			for index := range collectors {
				if !collectors[index].submitRequest(&set.List()[0], 500, uptime, random) {
					refusedCount++
				}
			}
		}
		return refusedCount
	}
	raised := newTeamSet(t, 1, 11_000)
	before, _, after := countRefusals(newTeamSet(t, 1, 100), 0, 20), countRefusals(raised, 20, 21), countRefusals(raised, 21, 60)
	if before == 0 || after > 0 {
		t.Errorf("%d requests are refused before the change and %d after it, expected some and none", before, after)
	}
}

// BenchmarkTick measures the coordinator's part of a tick of 600 collectors that each see 50 of 250 teams.
func BenchmarkTick(b *testing.B) {
	random, set, collectors, allocator := rand.New(rand.NewPCG(1, 1)), newTeamSet(b, 250, 10_000), newCollectors(600), NewAllocator(0)
	allocator.SetTeams(set)
	reports, reportBytes := make([][]byte, len(collectors)), 0
	for uptime := time.Second; b.Loop(); uptime += time.Second {
		b.StopTimer()
		reportBytes = 0
		for index := range collectors {
			collector := &collectors[index]
			for offset := range 50 {
				collector.submitRequest(&set.List()[(index+offset)%250], 66, uptime, random)
			}
			reports[index] = collector.meter.BuildReport(allocator.BuildDirective(collector.id, 1).AcknowledgedSequence, uptime)
			reportBytes += len(reports[index])
		}
		b.StartTimer()
		for index := range collectors {
			allocator.BuildDirective(collectors[index].id, 1)
			allocator.AddReport(collectors[index].id, 1, reports[index])
		}
		allocator.FinishTick(uptime, func(string) bool { return true })
	}
	b.ReportMetric(float64(reportBytes)/float64(len(collectors)), "bytes/report")
}
