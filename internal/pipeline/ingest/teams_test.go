package ingest

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/teams"
	"github.com/spanfold/spanfold/internal/teams/usage"
)

// newExhaustedIngester returns the teams team-0 to team-249, of which the first five have used their quotas.
func newExhaustedIngester(t testing.TB) (*Ingester, *teams.Set) {
	var teamList []api.Team
	for index := range 250 {
		name := fmt.Sprint("team-", index)
		teamList = append(teamList, api.Team{Name: name, Selector: fmt.Sprintf("{ resource.service.namespace = %q }", name), MaxSpansPerSecond: 1e9})
	}
	set, err := teams.NewSet(teamList)
	if err != nil {
		t.Fatal(err)
	}
	ingester := &Ingester{environment: &state.Environment{Scheduler: platform.NewSystemScheduler()}}
	for index := range 5 {
		ingester.Quotas.ChargeSpans(&set.List()[index], usage.Counts{ReceivedSpans: 1e15}, 0)
	}
	return ingester, set
}

func encodeTeamSpans(t testing.TB, teamIndex, spanCount int) []byte {
	traces := ptrace.NewTraces()
	resource := traces.ResourceSpans().AppendEmpty()
	for index := range 14 {
		resource.Resource().Attributes().PutStr(fmt.Sprint("resource.key.", index), "a value of a typical length")
	}
	resource.Resource().Attributes().PutStr("service.namespace", fmt.Sprint("team-", teamIndex))
	spans := resource.ScopeSpans().AppendEmpty().Spans()
	for range spanCount {
		spans.AppendEmpty().SetName(string(make([]byte, 500)))
	}
	request, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	if err != nil {
		t.Fatal(err)
	}
	return request
}

func TestQuotasRemoveOnlyTheResourcesOfTheirTeams(t *testing.T) {
	exhausted, other, unowned, empty := encodeTeamSpans(t, 0, 3), encodeTeamSpans(t, 9, 2), encodeTeamSpans(t, 999, 1), encodeTeamSpans(t, 1, 0)
	truncated := slices.Concat(exhausted, other, unowned[:len(unowned)-1])
	for name, test := range map[string]struct {
		request, expected     []byte
		expectedRejectedCount int64
	}{
		"within the quotas": {slices.Concat(other, unowned, empty), slices.Concat(other, unowned, empty), 0},
		"mixed":             {slices.Concat(exhausted, other, exhausted, empty, unowned), slices.Concat(other, empty, unowned), 6},
		"truncated":         {truncated, truncated, 0},
		"no span":           {empty, empty, 0},
	} {
		ingester, set := newExhaustedIngester(t)
		actual, shares, err := ingester.applyQuotas(set, test.request)
		var result admission
		if ingester.chargeTeams(shares, &result); err != nil || !bytes.Equal(actual, test.expected) || result.overQuotaCount != test.expectedRejectedCount {
			t.Errorf("%s: %d bytes remain and %d spans are rejected, with the error %v, expected %d bytes and %d spans",
				name, len(actual), result.overQuotaCount, err, len(test.expected), test.expectedRejectedCount)
		}
	}
}

func TestRequestWithoutAdmittedSpanIsRefused(t *testing.T) {
	ingester, set := newExhaustedIngester(t)
	request := encodeTeamSpans(t, 9, 0)
	for index := range 5 {
		request = append(request, encodeTeamSpans(t, index, 1)...)
	}
	const limit = "exceeds its max_spans_per_second of 1000000000, "
	const expected = `ingest quota exceeded: team "team-0" ` + limit + `team "team-1" ` + limit + `team "team-2" ` + limit + "so do other teams"
	if _, _, err := ingester.applyQuotas(set, request); !errors.Is(err, otlp.ErrQuotaExceeded) || err.Error() != expected {
		t.Errorf("the error is %v, expected %s", err, expected)
	}
}

func TestOnlyDelayedRequestsOfSeveralTeamsExceedTheBurst(t *testing.T) {
	for _, test := range []struct {
		teamCount    int
		delayedCount int64 // Of 100 spans.
		expected     bool
	}{{2, 100, true}, {2, 40, true}, {1, 100, false}, {2, 25, false}, {2, 0, false}} {
		ingester, set := newExhaustedIngester(t)
		team := &set.List()[9]
		shares := teamShares{{team, 200 * team.MaxSpansPerSecond, true}, {&noTeam, 1, true}}[:test.teamCount]
		ingester.chargeTeams(shares, &admission{admittedCount: 100, delayedCount: test.delayedCount})
		if actual := ingester.Quotas.AdmitSpans(team, 1, 0, nil); actual != test.expected {
			t.Errorf("with %d teams and %d delayed spans, AdmitSpans returned %t, expected %t", test.teamCount, test.delayedCount, actual, test.expected)
		}
	}
}

// A request reaches applyQuotas before its validation.
func TestQuotasHideNoCorruptionOfAnAdmittedResource(t *testing.T) {
	ingester, set := newExhaustedIngester(t)
	exhausted, other := encodeTeamSpans(t, 0, 1), encodeTeamSpans(t, 9, 1)
	for index := range other {
		for _, value := range []byte{0, 7, 0x7f, 0xff} {
			corrupt := slices.Clone(other)
			corrupt[index] = value
			actual, _, err := ingester.applyQuotas(set, slices.Concat(exhausted, corrupt))
			if err == nil && !bytes.HasSuffix(actual, corrupt) && otlp.CountSpans(corrupt) > 0 {
				t.Fatalf("with the byte %d at index %d, the resource of team-9 is removed", value, index)
			}
		}
	}
}

func BenchmarkApplyQuotas(b *testing.B) {
	for _, shape := range []struct{ resourceCount, spansPerResource int }{{1, 1}, {1, 50}, {1, 512}, {1000, 8}} {
		b.Run(fmt.Sprintf("%d resources of %d spans", shape.resourceCount, shape.spansPerResource), func(b *testing.B) {
			ingester, set := newExhaustedIngester(b)
			var request []byte
			for index := range shape.resourceCount {
				request = append(request, encodeTeamSpans(b, 5+index%245, shape.spansPerResource)...)
			}
			for b.Loop() {
				_, shares, _ := ingester.applyQuotas(set, request)
				ingester.chargeTeams(shares, &admission{})
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*shape.resourceCount*shape.spansPerResource), "ns/span")
		})
	}
}
