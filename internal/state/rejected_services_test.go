package state

import (
	"fmt"
	"testing"
)

func TestNewServiceReplacesIdleOne(t *testing.T) {
	var total Rejections
	addSpan := func(service string, now int64) {
		var output Rejections
		output.AddSpan(0, []byte(service), now)
		total.Add(output, now)
	}
	for index := range 2 * MaxRejectedServices {
		addSpan(fmt.Sprint(index), 1000)
	}
	addSpan("early", 999+serviceTTLSeconds)
	addSpan("late", 1000+serviceTTLSeconds)
	var spanCount uint64
	for _, count := range total.ByService {
		spanCount += count
	}
	actual := fmt.Sprint(total.ByService["early"], total.ByService["late"], spanCount, len(total.ByService))
	if expected := fmt.Sprint(0, 1, 2*MaxRejectedServices+2, MaxRejectedServices); actual != expected {
		t.Errorf("the counts of early, late, all spans and names are %s, expected %s", actual, expected)
	}
}
