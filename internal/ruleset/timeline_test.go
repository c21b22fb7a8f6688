package ruleset

import (
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/rules"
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
