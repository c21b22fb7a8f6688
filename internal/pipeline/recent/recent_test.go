package recent

import (
	"maps"
	"testing"
	"time"
)

func TestCountsExpireAndStayBounded(t *testing.T) {
	counts := Counts[string]{MaxKeyCount: 2, OverflowKey: "other"}
	checkSums := func(uptime time.Duration, expected map[string]int64) {
		t.Helper()
		if actual := counts.SumByKey(uptime); !maps.Equal(actual, expected) {
			t.Errorf("uptime=%s: sums are %v, expected %v", uptime, actual, expected)
		}
	}
	for _, key := range []string{"a", "other", "b", "c", "a"} {
		counts.Add(time.Second, key, 1)
	}
	counts.Add(30*time.Second, "a", 10)
	checkSums(Period, map[string]int64{"a": 12, "b": 1, "other": 2})
	counts.Add(Period+time.Second, "c", 5)
	checkSums(Period+time.Second, map[string]int64{"a": 10, "c": 5})
	checkSums(3*Period, nil)
}

func TestEventJustAfterOneScrapeIsInTheNext(t *testing.T) {
	var counts Counts[string]
	const scrapeTime = 5500 * time.Millisecond
	counts.Add(scrapeTime+time.Millisecond, "a", 1)
	for index, expected := range []int64{1, 0} {
		uptime := scrapeTime + time.Duration(index+1)*Period + time.Second
		if actual := counts.SumForScrape(uptime)["a"]; actual != expected {
			t.Errorf("uptime=%s: sum is %d, expected %d", uptime, actual, expected)
		}
	}
}
