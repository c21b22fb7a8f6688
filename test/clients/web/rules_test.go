package web

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/api"
)

func (test *fixture) checkUsageEndpoint(t *testing.T, _ *browser) {
	for _, state := range []string{api.StateSealed, api.StatePartial} {
		usage, err := test.client.GetUsage(t.Context(), state)
		requireNoError(t, err)
		var actual []string
		bytesByTeam := map[string]int64{}
		for _, rule := range usage.Rules {
			actual = append(actual, fmt.Sprintf("%s team=%s groups=%d start=%d", rule.Rule, rule.Team, rule.GroupCount, rule.WindowStart))
			bytesByTeam[rule.Team] += rule.Bytes
		}
		for _, team := range usage.Teams {
			actual = append(actual, fmt.Sprintf("%s groups=%d", team.Team, team.GroupCount))
			if team.Bytes < team.GroupCount || team.Bytes != bytesByTeam[team.Team] {
				t.Errorf("state=%s: team usage is %+v, expected %d bytes and at least one per group", state, team, bytesByTeam[team.Team])
			}
		}
		expected := []string{
			fmt.Sprint("requests team=sales groups=1 start=", usage.End-5),
			fmt.Sprint("route:latency team=sales groups=12 start=", usage.End-5),
			fmt.Sprint("route:requests team=capacity groups=12 start=", usage.End/10*10-10),
			"capacity groups=12", "sales groups=13",
		}
		// Team markup has a result in the first window only.
		actual = slices.DeleteFunc(actual, func(line string) bool { return strings.Contains(line, "markup") })
		if !slices.Equal(actual, expected) {
			t.Errorf("state=%s: usage is %q, expected %q", state, actual, expected)
		}
	}
	if _, err := test.client.GetUsage(t.Context(), "final"); err == nil || !strings.Contains(err.Error(), `"final"`) {
		t.Errorf("state=final: error is %v, expected one that names the value", err)
	}
}

func (test *fixture) checkRules(_ *testing.T, page *browser) {
	page.openURL(test.url + "/#rules")
	page.waitForText("[aria-label='By team'] tbody", "sales 13 * B *capacity 12 * B")
	page.waitForText("[aria-label='By rule']", "1–25 of 1,404 * Bytes route:latency sales 12")
	page.saveScreenshot("rules")
	page.clickElement("[aria-label='Next page']")
	page.waitForText("[aria-label='By rule']", "26–50 of 1,404")
	page.clickElement("[aria-label='By team'] th button")
	page.waitForText("[aria-label='By team'] tbody", "capacity * sales")
	page.clickElement("[aria-label='By team'] a")
	page.waitForText("main", "Rules of capacity * route:requests capacity 12")
	page.checkElementCount("[aria-label='By rule'] tbody tr", 1, 1)
}

func (test *fixture) checkSuspension(t *testing.T, page *browser) {
	page.openURL(test.url + "/#rule?name=route:requests")
	page.waitForText(".definition", "team capacity")
	_, err := test.client.ApplyRules(t.Context(), api.ApplyRequest{Suspension: &api.Suspension{Rules: []string{"route:requests"}, Reason: "<b>over budget"}})
	requireNoError(t, err)
	page.waitForText(".definition", "suspended <b>over budget")
	page.openURL(test.url + "/#rules?team=capacity")
	page.waitForText("[aria-label='By rule'] tbody", "route:requests suspended <b>over budget")
}

// The results of a version have its own unit, not that of the newest version.
func (test *fixture) checkEarlierVersion(t *testing.T, page *browser) {
	const content = `groups: [{name: shop, team: sales, rules: [{record: 'route:latency', expr: '{ name = "absent" } | count_over_time()'}]}]`
	_, err := test.client.ApplyRules(t.Context(), api.ApplyRequest{Files: []api.RuleFile{{Name: "shop.yaml", Content: content}}, Team: "sales", Prune: true})
	requireNoError(t, err)
	page.openURL(test.url + "/#rule?name=route:latency")
	page.waitForText(".definition", "count_over_time")
	page.waitForText("tbody", "/route-12 120 ms")
}

func (test *fixture) checkChart(t *testing.T, page *browser) {
	page.openURL(test.url + "/#rules")
	page.waitForText("[aria-label='By team'] tr", "sales")
	page.clickElement("[aria-label='By rule'] td a")
	page.waitForText("tbody", "/route-12 120 ms * /route-3 30 ms")
	page.waitForText("[aria-current=true]", "p99")
	page.checkElementCount(".line:has(circle.sealed)", 10, 10)

	page.sendKeys("input[name='group.span.http.route']", "/route-1"+kb.Enter)
	page.waitForText("tbody tr:only-child", "/route-1 10 ms")
	page.checkElementCount("path.partial[d^=M], .partial-region", 2, 2)
	// A refresh fetches only unsealed windows. It must keep each earlier point exactly once.
	initial := page.readTexts("circle.sealed")
	waitUntil(t, func() error {
		actual := page.readTexts("circle.sealed")
		if len(actual) <= len(initial) || !slices.Equal(actual[:len(initial)], initial) || len(slices.Compact(slices.Clone(actual))) != len(actual) {
			return fmt.Errorf("the sealed points are %q, expected %q and distinct newer ones", actual, initial)
		}
		return nil
	})
	for _, state := range []string{api.StateSealed, api.StatePartial} {
		tooltips := page.readTexts("circle." + state)
		if len(tooltips) == 0 || slices.ContainsFunc(tooltips, func(tooltip string) bool { return !strings.Contains(tooltip, "("+state) }) {
			t.Errorf("the points drawn as %s have the tooltips %q, expected at least one and only that state", state, tooltips)
		}
	}
}

// BenchmarkGetUsage measures requests that miss the cache, for two rules with 100,000 groups each.
func BenchmarkGetUsage(b *testing.B) {
	const requestSpanCount, groupCount = 10000, 100000
	test, windowStart := startFixture(b), time.Now().Truncate(2*window).Add(3*window)
	for firstID := 1; firstID <= groupCount; firstID += requestSpanCount {
		test.sendSpans(b, "shop", func(spans ptrace.SpanSlice) {
			for id := firstID; id < firstID+requestSpanCount; id++ {
				appendServerSpan(spans, id, id, windowStart)
			}
		})
	}
	// The cache makes a request unrepeatable, so the one that first measures the window is reported.
	for _, state := range []string{api.StatePartial, api.StateSealed} {
		waitUntil(b, func() error {
			start := time.Now()
			usage, err := test.client.GetUsage(b.Context(), state)
			b.ReportMetric(time.Since(start).Seconds()*1000, state+"-ms")
			if err == nil && (len(usage.Rules) != 3 || usage.Rules[1].GroupCount != groupCount) {
				return fmt.Errorf("state=%s: usage is %+v, expected %d groups of route:latency", state, usage, groupCount)
			}
			return err
		})
	}
	b.ReportMetric(0, "ns/op")
}
