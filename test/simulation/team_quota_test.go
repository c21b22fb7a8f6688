package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// The services of testSpan that the teams own.
	noisyService, quietService, unownedService = 0, 1, 2

	quotaTeams = `teams:
  - {name: noisy, selector: '{ resource.service.name = "service-0" }', max_spans_per_second: 50}
  - {name: quiet, selector: '{ resource.service.name = "service-1" }', max_spans_per_second: 12}
`
	quotaRules = `groups:
  - name: platform
    team: platform
    rules:
      - {record: spans, expr: '{} | count_over_time() by (resource.service.name)'}
`
)

// quotaClients sends requests without retries, and records their outcomes by service.
type quotaClients struct {
	*cluster
	received, refused, rejected [3]int64
	// The ages of a service's spans in one request range from 0 to maxAge.
	maxAge time.Duration
}

func runQuotaScenario(t *testing.T, relaysPolls bool, scenario func(*quotaClients)) {
	t.Parallel()
	created := newClusterWithHold(1, state.DefaultHold, func(settings *state.Settings) {
		settings.Window, settings.Lateness, settings.FlushInterval = 10*time.Second, 20*time.Second, 2*time.Second
	})
	failures := created.runToCompletion(func(cluster *cluster) {
		if cluster.relaysAllPolls = relaysPolls; relaysPolls {
			for _, worker := range cluster.listMachines(state.RoleWorker) {
				worker.killNode()
				cluster.startNode(worker)
			}
		}
		for range 8 {
			cluster.addMachine(state.RoleCollector)
		}
		for _, request := range []api.ApplyRequest{{Files: []api.RuleFile{{Content: quotaRules}}}, {Teams: &api.RuleFile{Name: "teams.yaml", Content: quotaTeams}}} {
			cluster.waitUntil(recoveryTimeout, func() error {
				_, err := cluster.getQueryService().ApplyRules(context.Background(), request)
				return err
			})
		}
		cluster.sleep(time.Minute)
		scenario(&quotaClients{cluster: cluster})
	})
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
}

func (clients *quotaClients) expectCondition(isMet bool, format string, arguments ...any) {
	if !isMet {
		clients.failures = append(clients.failures, fmt.Errorf(format, arguments...))
	}
}

// sendRequest sends spanCounts[service] spans of each service in one request. Each tenth has an error.
func (clients *quotaClients) sendRequest(spanCounts [3]int64) {
	var spans []testSpan
	for service, spanCount := range spanCounts {
		for index := range spanCount {
			endTime := clients.Now().Add(-clients.maxAge * time.Duration(index) / time.Duration(spanCount))
			traceID := pcommon.TraceID(fmt.Appendf(nil, "%016x", clients.Random.Uint64()))
			spans = append(spans, testSpan{traceID: traceID, service: service, endTime: endTime, isError: clients.DrawChance(0.1)})
		}
	}
	isAlsoWorker := func(candidate *machine) bool { return len(candidate.roles) > 1 }
	target := drawElement(clients.cluster, slices.DeleteFunc(clients.listMachines(state.RoleCollector), isAlsoWorker)...)
	target.process.Go(func() {
		target.node.Sink().Submit(encodeRequest(spans), func(outcome otlp.Outcome, err error) {
			const cause = `team "noisy" exceeds its max_spans_per_second of 50`
			switch isMixed := int(spanCounts[noisyService]) < len(spans); {
			case errors.Is(err, otlp.ErrQuotaExceeded):
				clients.expectCondition(!isMixed && strings.Contains(err.Error(), cause), "a request of %v spans has the error %v", spanCounts, err)
				clients.refused[noisyService] += spanCounts[noisyService]
				return
			case err != nil:
				clients.expectCondition(false, "a request of %v spans has the error %v", spanCounts, err)
				return
			case outcome.RejectedSpanCount > 0:
				clients.expectCondition(outcome.RejectedSpanCount == spanCounts[noisyService] && strings.Contains(outcome.Message, cause),
					"a request of %v spans has the outcome %+v", spanCounts, outcome)
				clients.rejected[noisyService], spanCounts[noisyService] = clients.rejected[noisyService]+spanCounts[noisyService], 0
			}
			for service, spanCount := range spanCounts {
				clients.received[service] += spanCount
			}
		})
	})
}

// sendTraffic sends 4 times the quota of noisy, half of it together with 10 spans per second of each other service.
// It returns the rate at which the spans of noisy are received.
func (clients *quotaClients) sendTraffic(seconds int) float64 {
	before := clients.received[noisyService]
	for range 10 * seconds {
		clients.sendRequest([3]int64{noisyService: 10})
		clients.sendRequest([3]int64{10, 1, 1})
		clients.sleep(100 * time.Millisecond)
	}
	return float64(clients.received[noisyService]-before) / float64(seconds)
}

func (clients *quotaClients) checkRate(phase string, actual float64) {
	clients.expectCondition(math.Abs(actual-50) <= 5, "%s: %.1f spans per second are received, expected 45 to 55", phase, actual)
}

func (clients *quotaClients) readUsage() (usage api.Usage) {
	clients.waitUntil(recoveryTimeout, func() (err error) {
		usage, err = query.NewUsageMeter(clients.getQueryService()).GetUsage(context.Background(), api.StatePartial, time.Hour)
		return err
	})
	return usage
}

func TestQuotaRefusesOnlyItsTeamAndUsageCountsEachSpan(t *testing.T) {
	runQuotaScenario(t, false, func(clients *quotaClients) {
		clients.sendTraffic(15)
		clients.checkRate("steady", clients.sendTraffic(60))
		coordinator := clients.readSnapshot().Coordinator
		clients.expectCondition(coordinator.ClusterTime-coordinator.Floor <= 32, "the floor is %d s old, expected at most 32", coordinator.ClusterTime-coordinator.Floor)
		during := clients.readUsage()
		clients.expectCondition(len(during.Teams) == 4 && during.Teams[1].IsLimited && !during.Teams[3].IsLimited &&
			during.Teams[2].GroupCount == 3 && math.Abs(during.Teams[2].RuleCost-70) < 25 && during.Teams[2].Shares.RuleCost == 1,
			"the usage is %+v, expected a limited team noisy, and 3 groups of about 70 spans per second", during)

		clients.sleep(2 * time.Minute)
		clients.checkAdmittedSpanCount(uint64(clients.received[noisyService] + clients.received[quietService] + clients.received[unownedService]))
		windows, err := clients.getQueryService().ListWindows(context.Background(), nil, nil)
		var unreportedRawCount int64
		for _, window := range windows {
			unreportedRawCount += int64(window.Audit.Raw)
		}
		usage := clients.readUsage()
		for name, service := range map[string]int{"noisy": noisyService, "quiet": quietService, "": unownedService} {
			row := usage.Teams[slices.IndexFunc(usage.Teams, func(row api.TeamUsage) bool { return row.Team == name })]
			unreportedRawCount -= row.StoredSpans
			clients.expectCondition(row.ReceivedSpans == clients.received[service] && row.RejectedSpans == clients.rejected[service] &&
				row.RefusedSpans == clients.refused[service]+clients.rejected[service] && row.StoredBytes > 50*row.StoredSpans && row.BlockBytes > 0 &&
				row.StoredSpans > 0 && !row.IsLimited,
				"the usage is %+v, expected %d received, %d refused and %d rejected spans", row, clients.received[service], clients.refused[service], clients.rejected[service])
		}
		clients.expectCondition(err == nil && unreportedRawCount == 0, "the windows have %d more raw spans than the teams, and the error %v", unreportedRawCount, err)
		clients.expectCondition(clients.refused[noisyService] > 0 && clients.rejected[noisyService] > 0 && clients.received[quietService] == 750,
			"received %v, refused %v and rejected %v spans, expected refusals and rejections of noisy only", clients.received, clients.refused, clients.rejected)
	})
}

func TestQuotaHoldsWithRelaysAndANewCoordinator(t *testing.T) {
	runQuotaScenario(t, true, func(clients *quotaClients) {
		clients.sendTraffic(20)
		leaderID := clients.readSnapshot().Coordinator.Leader.ID
		clients.startActivity(10*time.Second, clients.machines[slices.IndexFunc(clients.machines, func(other *machine) bool { return other.id == leaderID })].killNode)
		clients.checkRate("takeover", clients.sendTraffic(60))
		clients.expectCondition(clients.readSnapshot().Coordinator.Leader.ID != leaderID, "the coordinator is still %s", leaderID)
	})
}

// A Collector that batches in its exporter merges its queue with the newest spans.
func TestMergedQueueOfGatewayCausesNoRefusal(t *testing.T) {
	runQuotaScenario(t, false, func(clients *quotaClients) {
		clients.maxAge = 15 * time.Second
		clients.sendRequest([3]int64{quietService: 150, unownedService: 150})
		clients.maxAge = 0
		for range 200 {
			clients.sleep(100 * time.Millisecond)
			clients.sendRequest([3]int64{quietService: 1, unownedService: 1})
		}
		clients.sleep(5 * time.Second)
		clients.expectCondition(clients.received[quietService] == 350, "%d spans of quiet are received, expected 350", clients.received[quietService])
	})
}
