package clustertime

import (
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

func TestRefusalsDelayTheFloorWithinBounds(t *testing.T) {
	const start, duration = 6000, 3 * time.Hour
	for name, test := range map[string]struct {
		hasAcceptingCollector bool
		spansPerWindow        uint64
		expectedFloor         int64
	}{
		"no collector accepts":           {false, 0, 5400},
		"the other collector is idle":    {true, 0, 16800 - 45*60},
		"the other admits a few spans":   {true, 1, 16800 - 45*60},
		"the other fills each partition": {true, 3_600_000, 16800 - (13+10)*60},
	} {
		counts := state.WindowCounts{}
		snapshot := &state.Snapshot{Settings: testSettings, Cursors: state.Cursors{
			Decide: []state.DecideCursor{{StepCursor: state.StepCursor{Counts: counts}}}, Merge: []state.MergeCursor{{}},
		}}
		poll := &polling.Result{LastReports: map[string]*state.Report{
			"refusing": {Refusals: []state.WindowRefusal{{Cause: state.CauseRefused, Window: start}}},
			"other":    {Accepting: test.hasAcceptingCollector},
		}}
		poll.Reports = poll.LastReports
		for id := range poll.LastReports {
			snapshot.Nodes = append(snapshot.Nodes, &state.Node{Process: state.Process{ID: id}, Roles: []string{state.RoleCollector}})
		}
		record := CreateRecord(testSettings, start)
		for record.Latest.Uptime < duration {
			record.ClusterTime, record.Latest.Uptime = record.ClusterTime+1, record.Latest.Uptime+time.Second
			if test.spansPerWindow > 0 {
				counts.GetOrCreate(testSettings.AlignToWindow(record.ClusterTime)).Unique = test.spansPerWindow
			}
			recordInterruptions(&record, snapshot, poll, record.ClusterTime-1)
			updateFloor(&record, snapshot, record.Latest.Uptime-time.Second)
			pruneInterruptions(&record, snapshot)
		}
		if record.Floor != test.expectedFloor || record.FindExpiryFloor() < 16140 || len(record.Crossings) > 12 {
			t.Errorf("%s: floor=%d expiry_floor=%d with %d crossings, expected %d, at least 16140, and at most 12",
				name, record.Floor, record.FindExpiryFloor(), len(record.Crossings), test.expectedFloor)
		}
	}
}

func TestOverloadStopsTheFloorForOneMinute(t *testing.T) {
	const overloadTime = 6050
	snapshot, record := &state.Snapshot{Settings: testSettings}, CreateRecord(testSettings, overloadTime)
	record.Interruptions.Add(state.Interruption{
		Cause: state.CauseOverloaded, Collectors: []string{"a"}, Start: record.Floor, End: overloadTime,
	})
	for _, step := range []struct{ now, expected int64 }{{overloadTime + 59, 5400}, {overloadTime + 60, 5460}} {
		for record.ClusterTime < step.now {
			record.ClusterTime, record.Latest.Uptime = record.ClusterTime+1, record.Latest.Uptime+time.Second
			updateFloor(&record, snapshot, record.Latest.Uptime-time.Second)
		}
		if record.Floor != step.expected {
			t.Errorf("now=%d: the floor is %d, expected %d", step.now, record.Floor, step.expected)
		}
	}
}

func TestRecurringOutagesDelayTheFloorByAtMostOneMinuteOfService(t *testing.T) {
	const start, outageSeconds, cycleCount = 6000, 14, 8
	for _, serviceSeconds := range []int64{20, 45, 59, 60, 61, 62, 70} {
		snapshot := &state.Snapshot{
			Settings: testSettings, Cursors: state.Cursors{Merge: []state.MergeCursor{{}}},
			Nodes: []*state.Node{{Process: state.Process{ID: "a"}, Roles: []string{state.RoleCollector}}},
		}
		record := CreateRecord(testSettings, start)
		record.IsNew = false
		minFloor := record.Floor - state.ToSeconds(maxOverloadDelay+testSettings.Window) - cycleCount
		for second := range cycleCount * (outageSeconds + serviceSeconds) {
			report := &state.Report{Accepting: second%(outageSeconds+serviceSeconds) >= outageSeconds}
			poll := &polling.Result{Reports: map[string]*state.Report{"a": report}}
			poll.LastReports = poll.Reports
			record.ClusterTime, record.Latest.Uptime = record.ClusterTime+1, record.Latest.Uptime+time.Second
			recordInterruptions(&record, snapshot, poll, record.ClusterTime-1)
			updateFloor(&record, snapshot, record.Latest.Uptime-time.Second)
			if report.Accepting {
				minFloor++
			}
		}
		if record.Floor < minFloor {
			t.Errorf("serviceSeconds=%d: the floor is %d, expected at least %d", serviceSeconds, record.Floor, minFloor)
		}
	}
}

// The settings are those of test/faults. Without ticks, as after a loss of the quorum, the outage is found at its end.
func TestShortWindowsCloseAtTheirUsualRateAfterAnOutage(t *testing.T) {
	const start, outageStart, outageEnd = 6000, 6101, 6121
	settings := testSettings
	settings.Window, settings.Lateness = 5*time.Second, 40*time.Second
	snapshot := &state.Snapshot{
		Settings: settings,
		Nodes:    []*state.Node{{Process: state.Process{ID: "a"}, Roles: []string{state.RoleCollector}}},
	}
	for _, hasTicks := range []bool{true, false} {
		record, closeTime, closedCount := CreateRecord(settings, start), int64(outageEnd), int64(0)
		for now := int64(start + 1); now < outageEnd+100; now++ {
			isOutage := outageStart < now && now < outageEnd
			if isOutage && !hasTicks {
				continue
			}
			reports, previous := map[string]*state.Report{"a": {Accepting: !isOutage}}, record
			record.ClusterTime, record.Latest.Uptime = now, time.Duration(now-start)*time.Second
			recordInterruptions(&record, snapshot, &polling.Result{Reports: reports, LastReports: reports}, previous.ClusterTime)
			updateFloor(&record, snapshot, previous.Latest.Uptime)
			if now <= outageStart || record.Floor == previous.Floor {
				continue
			}
			closedCount += (record.Floor - previous.Floor) / settings.WindowSeconds()
			minWait := min(time.Duration(closedCount)*settings.Window, settings.Lateness)
			if record.Floor > outageStart-state.SettleDelaySeconds {
				minWait = settings.Lateness
			}
			minTime, maxTime := outageEnd+state.ToSeconds(minWait), closeTime+settings.WindowSeconds()+state.SettleDelaySeconds
			if now < minTime || now > maxTime {
				t.Errorf("hasTicks=%t: the floor is %d at %d, expected that from %d to %d",
					hasTicks, record.Floor, now, minTime, maxTime)
			}
			closeTime = now
		}
	}
}

func TestOutagesOnlyPauseTheLatenessOfARefusal(t *testing.T) {
	const start, serviceSeconds = 6059, 22
	snapshot := &state.Snapshot{
		Settings: testSettings,
		Nodes:    []*state.Node{{Process: state.Process{ID: "a"}, Roles: []string{state.RoleCollector}}},
	}
	for _, outageSeconds := range []int64{5, 12, 100} {
		record := CreateRecord(testSettings, start)
		refusedWindow, minSeconds := record.Floor, state.ToSeconds(testSettings.Lateness)
		record.IsNew = false
		record.Interruptions.Add(state.Interruption{
			Cause: state.CauseRefused, Collectors: []string{"a"}, Start: refusedWindow, End: start,
		})
		actualSeconds, maxSeconds := int64(0), minSeconds+state.ToSeconds(maxOverloadDelay)
		for second := int64(0); record.Floor == refusedWindow && actualSeconds <= maxSeconds; second++ {
			reports := map[string]*state.Report{"a": {Accepting: second%(serviceSeconds+outageSeconds) < serviceSeconds}}
			record.ClusterTime, record.Latest.Uptime = record.ClusterTime+1, record.Latest.Uptime+time.Second
			recordInterruptions(&record, snapshot, &polling.Result{Reports: reports, LastReports: reports}, record.ClusterTime-1)
			updateFloor(&record, snapshot, record.Latest.Uptime-time.Second)
			if reports["a"].Accepting {
				actualSeconds++
			}
		}
		if actualSeconds < minSeconds || actualSeconds > maxSeconds {
			t.Errorf("outageSeconds=%d: the refused window is open for %d s of service, expected %d to %d",
				outageSeconds, actualSeconds, minSeconds, maxSeconds)
		}
	}
}

// One collector refuses an old window throughout. The other accepts spans, except for outageSeconds in each cycle.
func TestRecurringOutagesDoNotLiftTheBoundOnRefusals(t *testing.T) {
	const start, durationSeconds = 6000, 2 * 3600
	snapshot := &state.Snapshot{
		Settings: testSettings, Cursors: state.Cursors{Merge: []state.MergeCursor{{}}},
		Nodes: []*state.Node{{Process: state.Process{ID: "a"}, Roles: []string{state.RoleCollector}}},
	}
	for _, test := range []struct{ cycleSeconds, outageSeconds, maxAgeMinutes int64 }{
		{300, 3, 47}, {300, 20, 51}, {60, 14, 62}, {36, 14, 80},
	} {
		record, cursor := CreateRecord(testSettings, start), &snapshot.Cursors.Merge[0]
		record.IsNew = false
		for second := range int64(durationSeconds) {
			reports := map[string]*state.Report{
				"a": {Accepting: second%test.cycleSeconds >= test.outageSeconds},
				"b": {Refusals: []state.WindowRefusal{{Cause: state.CauseRefused, Window: max(start, record.Floor)}}},
			}
			record.ClusterTime, record.Latest.Uptime = record.ClusterTime+1, record.Latest.Uptime+time.Second
			cursor.CoveredTime, cursor.SealedBefore = record.ClusterTime-20, record.Floor
			recordInterruptions(&record, snapshot, &polling.Result{Reports: reports, LastReports: reports}, record.ClusterTime-1)
			updateFloor(&record, snapshot, record.Latest.Uptime-time.Second)
			pruneInterruptions(&record, snapshot)
		}
		if actual := (record.ClusterTime - record.Floor) / 60; actual < 44 || actual > test.maxAgeMinutes {
			t.Errorf("%+v: the floor is %d minutes old, expected 44 to maxAgeMinutes", test, actual)
		}
	}
}

var testSettings = state.Settings{
	Window: time.Minute, Lateness: 10 * time.Minute, Hold: state.DefaultHold,
	FlushInterval: 10 * time.Second, PartitionCount: 1,
}

func TestFloorTrailsByWallClockAndUptime(t *testing.T) {
	record := CreateRecord(testSettings, 6000)
	for _, step := range []struct {
		name                                 string
		clusterTime, uptimeSeconds, expected int64
	}{
		{"a new cluster", 6000, 0, 5400},
		{"one window later", 6060, 60, 5460},
		{"a clock step forward", 90000, 61, 5460},
		{"the step back", 6120, 120, 5520},
		{"the lateness after the step", 6720, 720, 6120},
		{"an hour of downtime", 10320, 721, 6120},
		{"just under the lateness after the downtime", 10919, 1320, 6720},
		{"the lateness after the downtime", 10920, 1321, 10320},
		{"a clock step back", 600, 1322, 10320},
	} {
		previousUptime := record.Latest.Uptime
		record.ClusterTime, record.Latest.Uptime = step.clusterTime, time.Duration(step.uptimeSeconds)*time.Second
		if advanceFloor(&record, testSettings, previousUptime); record.Floor != step.expected {
			t.Fatalf("%s: floor is %d, expected %d", step.name, record.Floor, step.expected)
		}
	}
}
