package clustertime

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

func TestInterruptionsFollowThePolls(t *testing.T) {
	snapshot := &state.Snapshot{
		Settings: testSettings, Cursors: state.Cursors{Merge: []state.MergeCursor{{}}},
		Nodes: []*state.Node{{Process: state.Process{ID: "a"}, Roles: []string{state.RoleCollector}}},
	}
	accepting := state.Report{Accepting: true}
	refusals := []state.WindowRefusal{{Cause: state.CauseRefused, Window: 1560}}
	record, cursor := state.Coordinator{ClusterTime: 900, IsNew: true}, &snapshot.Cursors.Merge[0]
	for _, tick := range []struct {
		name                          string
		now, mergedTime, sealedBefore int64
		report                        state.Report
		expected                      string
	}{
		{"a new cluster", 901, 0, 0, state.Report{}, "[{no_collector [] 900 901 true []}]"},
		{"its first collector", 1000, 0, 0, accepting, "[]"},
		{"a brief outage", 1002, 0, 0, state.Report{}, "[{no_collector [] 1000 1002 true []}]"},
		{"its end", 1004, 0, 0, accepting, "[]"},
		{"downtime", 1300, 0, 0, accepting, "[{downtime [] 1004 1300 false []}]"},
		{"merged but unsealed", 1301, 1400, 1260, accepting, "[{downtime [] 1004 1300 false []}]"},
		{"sealed", 1302, 1400, 1320, accepting, "[]"},
		{"missed ticks only", 1600, 1400, 1320, state.Report{Accepting: true, ActiveDuration: time.Hour}, "[]"},
		{"a refusal", 1601, 1400, 1320, state.Report{Accepting: true, Refusals: refusals},
			"[{refused [a] 1560 1601 false []}]"},
		{"unmerged retries", 1602, 1630, 1320, accepting, "[{refused [a] 1560 1601 false []}]"},
		{"merged retries", 1603, 1631, 1320, accepting, "[]"},
	} {
		previousTime, reports := record.ClusterTime, map[string]*state.Report{"a": &tick.report}
		record.ClusterTime, cursor.CoveredTime, cursor.SealedBefore = tick.now, tick.mergedTime, tick.sealedBefore
		recordInterruptions(&record, snapshot, &polling.Result{Reports: reports, LastReports: reports}, previousTime)
		pruneInterruptions(&record, snapshot)
		if actual := fmt.Sprint(record.Interruptions); actual != tick.expected {
			t.Fatalf("%s: the interruptions are %s, expected %s", tick.name, actual, tick.expected)
		}
	}
}

func TestBoundedInterruptionsCoverEveryOutage(t *testing.T) {
	snapshot := &state.Snapshot{Settings: testSettings, Cursors: state.Cursors{Merge: []state.MergeCursor{{}}}}
	var record state.Coordinator
	var outages []state.Interruption
	for index := range int64(500) {
		cause := []state.InterruptionCause{state.CauseDowntime, state.CauseWorkersFull}[index%2]
		outages = append(outages, state.Interruption{Cause: cause, Start: 100 * index, End: 100*index + 20 + index%7})
		record.Interruptions.Add(outages[index])
		pruneInterruptions(&record, snapshot)
	}
	for _, outage := range outages {
		isCovered := slices.ContainsFunc(record.Interruptions, func(entry state.Interruption) bool {
			return entry.Cause == outage.Cause && entry.Start <= outage.Start && outage.End <= entry.End
		})
		if !isCovered || len(record.Interruptions) != maxInterruptionCount {
			t.Fatalf("the list is %v, expected %d entries that cover %v",
				record.Interruptions, maxInterruptionCount, outage)
		}
	}
}

func TestOutageBeginsAtTheLastAnswerAndOmitsReadyTimes(t *testing.T) {
	snapshot := &state.Snapshot{
		Settings: testSettings,
		Nodes:    []*state.Node{{Process: state.Process{ID: "a"}, Roles: []string{state.RoleCollector}}},
	}
	accepting := map[string]*state.Report{"a": {Accepting: true}}
	ready := map[string]*state.Report{"a": {Accepting: true, UnpolledReadiness: []state.TimeRange{
		{Start: 913, End: 950}, {Start: 980, End: 1000}, {Start: 1005, End: 1080},
	}}}
	record := state.Coordinator{ClusterTime: 900}
	const first = "{no_collector [] 900 912 false []}"
	for _, tick := range []struct {
		now      int64
		poll     polling.Result
		expected string
	}{
		{902, polling.Result{LastReports: accepting}, "[]"},
		{904, polling.Result{LastReports: accepting}, "[]"},
		{906, polling.Result{}, "[{no_collector [] 900 906 true []}]"},
		{912, polling.Result{Reports: accepting, LastReports: accepting}, "[" + first + "]"},
		{1100, polling.Result{Reports: accepting, LastReports: accepting}, "[{downtime [] 912 1100 false []} " + first + "]"},
		{1101, polling.Result{Reports: ready, LastReports: ready},
			"[{downtime [] 950 980 false []} {downtime [] 1080 1100 false []} " + first + "]"},
	} {
		previousTime := record.ClusterTime
		record.ClusterTime = tick.now
		recordInterruptions(&record, snapshot, &tick.poll, previousTime)
		if actual := fmt.Sprint(record.Interruptions); actual != tick.expected {
			t.Fatalf("now=%d: the interruptions are %s, expected %s", tick.now, actual, tick.expected)
		}
	}
}
