package ruleset

import (
	"slices"
	"sync"
	"testing"

	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
)

func TestRemoveOverlaps(t *testing.T) {
	minute, otherMinute := &rules.Rule{Version: 1, IntervalSeconds: 60}, &rules.Rule{Version: 2, IntervalSeconds: 60}
	twoMinutes, fiveMinutes := &rules.Rule{Version: 3, IntervalSeconds: 120}, &rules.Rule{Version: 4, IntervalSeconds: 300}
	for name, test := range map[string]struct{ active, expected []Period }{
		"same version":          {[]Period{{minute, 0, 240}, {minute, 120, NoEnd}}, []Period{{minute, 0, NoEnd}}},
		"deleted and restored":  {[]Period{{minute, 0, 60}, {minute, 120, NoEnd}}, []Period{{minute, 0, 60}, {minute, 120, NoEnd}}},
		"overlap":               {[]Period{{minute, 0, 600}, {otherMinute, 120, NoEnd}}, []Period{{minute, 0, 120}, {otherMinute, 120, NoEnd}}},
		"rollback in overlap":   {[]Period{{minute, 0, 600}, {otherMinute, 120, 180}, {minute, 180, NoEnd}}, []Period{{minute, 0, 120}, {otherMinute, 120, 180}, {minute, 180, NoEnd}}},
		"never active":          {[]Period{{minute, 0, 120}, {otherMinute, 120, 120}, {minute, 120, NoEnd}}, []Period{{minute, 0, NoEnd}}},
		"shorter interval":      {[]Period{{fiveMinutes, 0, 600}, {minute, 420, NoEnd}}, []Period{{fiveMinutes, 0, 600}, {minute, 600, NoEnd}}},
		"longer with overlap":   {[]Period{{minute, 0, 720}, {fiveMinutes, 600, NoEnd}}, []Period{{minute, 0, 600}, {fiveMinutes, 600, NoEnd}}},
		"no common boundary":    {[]Period{{twoMinutes, 0, 360}, {fiveMinutes, 300, NoEnd}}, []Period{{twoMinutes, 0, 240}, {fiveMinutes, 300, NoEnd}}},
		"later common boundary": {[]Period{{twoMinutes, 0, 720}, {fiveMinutes, 300, NoEnd}}, []Period{{twoMinutes, 0, 600}, {fiveMinutes, 600, NoEnd}}},
		"inside one window":     {[]Period{{fiveMinutes, 0, 600}, {minute, 360, 480}, {fiveMinutes, 600, NoEnd}}, []Period{{fiveMinutes, 0, NoEnd}}},
	} {
		if actual := removeOverlaps(test.active); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: periods are %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestWindowStartIncludesDeletedVersion(t *testing.T) {
	hourly, minute := &rules.Rule{Version: 1, IntervalSeconds: 3600}, &rules.Rule{Version: 2, IntervalSeconds: 60}
	timeline := &Timeline{
		Versions: map[string][]*rules.Rule{"a": {hourly, minute}}, sets: new(sync.Map),
		activations: []state.Activation{{Number: 0, From: 3600, Until: 7260}, {Number: 1, From: 7260, Until: 7320}, {Number: 2, From: 7320}},
	}
	for number, versions := range [][]rules.Version{{hourly.Version}, nil, {minute.Version}} {
		timeline.sets.Store(int64(number), &setContents{evaluated: newVersionSet(versions, nil)})
	}
	for time, expected := range map[int64]int64{3590: 3590, 3610: 3600, 7290: 7200, 10790: 7200, 10800: 10800, 10870: 10860} {
		if actual, err := timeline.FindWindowStart(t.Context(), "a", time); err != nil || actual != expected {
			t.Errorf("time=%d: the window start is %d with error %v, expected %d", time, actual, err, expected)
		}
	}
}

func TestExportedPeriodsFollowEachSet(t *testing.T) {
	rule := &rules.Rule{Version: 1, IntervalSeconds: 60}
	timeline := &Timeline{
		Versions: map[string][]*rules.Rule{"a": {rule}}, sets: new(sync.Map),
		activations: []state.Activation{{Number: 0, From: 60, Until: 120}, {Number: 1, From: 120, Until: 240}, {Number: 2, From: 240}},
	}
	for number := range int64(3) {
		timeline.sets.Store(number, &setContents{evaluated: newVersionSet([]rules.Version{1}, nil), unexported: map[string]bool{"a": number == 1}})
	}
	expected := []Period{{rule, 60, 120}, {rule, 240, alignUp(NoEnd, 60)}}
	if actual, err := timeline.ListExportedPeriods(t.Context(), "a", 0, 300); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("error=%v periods=%v, expected %v", err, actual, expected)
	}
}
