package keeplimit

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/tracepolicy"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

const (
	testBudget, testSecondCount = 6000, 3600
	holdSeconds, flushSeconds   = 30, 10
	faultStart                  = 1200
)

// fault begins at the second faultStart.
type fault struct {
	seconds int
	// delayedShare of the stored spans is reported only when it ends.
	delayedShare float64
	// stopsController omits the steps. replacesController then starts a new one.
	stopsController, replacesController bool
}

// runRule runs a Limiter and a Controller for an hour. Each admitted match stores one span.
func runRule(matchesPerSecond int, fault fault) (admittedCount int) {
	rule := &rules.Rule{Name: "all", Team: "sales", Keep: true, IsAppliedByTeam: true, Query: &traceql.Query{}}
	var limiter Limiter
	var controller Controller
	var traceID otlp.TraceID
	var dueSpans, delayedSpans float64
	admittedCounts := make([]int, testSecondCount)
	limiter.ExchangeReport(&Directive{Teams: map[string]TeamDirective{"sales": {Budget: testBudget}}}, 0)
	for second := range testSecondCount {
		uptime, isFaulty := time.Duration(second)*time.Second, second >= faultStart && second < faultStart+fault.seconds
		for index := range matchesPerSecond {
			binary.BigEndian.PutUint64(traceID[:], uint64(second*matchesPerSecond+index))
			if limiter.AdmitMatch(Match{Rule: rule, TraceID: &traceID, Uptime: uptime}) {
				admittedCounts[second]++
			}
		}
		if admittedCount += admittedCounts[second]; second >= holdSeconds {
			dueSpans += float64(admittedCounts[second-holdSeconds])
		}
		if second%flushSeconds == 3 {
			storedSpans := dueSpans + delayedSpans
			if isFaulty {
				storedSpans = (1 - fault.delayedShare) * dueSpans
			}
			dueSpans, delayedSpans = 0, dueSpans+delayedSpans-storedSpans
			for range int(storedSpans) {
				limiter.CountStored(tracepolicy.ComputeRuleTag(rule))
			}
		}
		if second == faultStart+fault.seconds && fault.replacesController {
			controller = Controller{}
		}
		if uptime%StepInterval == 0 && (!isFaulty || !fault.stopsController) {
			hasStaleSnapshot := fault.stopsController && second == faultStart+fault.seconds
			directive := controller.RunStep(Step{
				Reports: []Report{limiter.ExchangeReport(nil, uptime)}, Uptime: uptime, TeamNames: []string{"sales"},
				MinStoreDelay: holdSeconds * time.Second, StoreDelay: (holdSeconds+flushSeconds)*time.Second + StepInterval,
				HasBacklog: delayedSpans > 0 && second > faultStart+25 && !hasStaleSnapshot, GetBudget: func(string) int64 { return testBudget },
			})
			limiter.directive = *directive
		}
	}
	return admittedCount
}

func TestFaultsDoNotChangeBudget(t *testing.T) {
	faults := []fault{{}, {replacesController: true}, {seconds: 20, delayedShare: 1, stopsController: true, replacesController: true}}
	for _, seconds := range []int{60, 180, 1800} {
		faults = append(faults, fault{seconds: seconds, delayedShare: 0.01}, fault{seconds: seconds, delayedShare: 1},
			fault{seconds: seconds, delayedShare: 1, stopsController: true},
			fault{seconds: seconds, delayedShare: 1, stopsController: true, replacesController: true})
	}
	for _, fault := range faults {
		const matchesPerSecond = testBudget / 60 * 9 / 10
		if actual, expected := runRule(matchesPerSecond, fault), matchesPerSecond*testSecondCount; actual != expected {
			t.Errorf("%+v: at 90%% of the budget, %d matches are admitted, expected %d", fault, actual, expected)
		}
		// Without a controller, the last fraction stays, which can be below the mean.
		if actual := runRule(3*testBudget/60, fault); actual < 57*testBudget && !fault.stopsController || actual > 66*testBudget {
			t.Errorf("%+v: at 3 times the budget, %d matches are admitted, expected about %d", fault, actual, 62*testBudget)
		}
	}
}
