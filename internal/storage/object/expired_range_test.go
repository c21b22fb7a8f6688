package object

import (
	"slices"
	"testing"
)

func TestExpiredRangesExcludeRetainedObjects(t *testing.T) {
	actual := buildExpiredRanges([]int64{10, 5, 20, 30, 40}, []int64{20, 25, 50})
	if expected := []expiredRange{{0, 10}, {26, 40}}; !slices.Equal(actual, expected) {
		t.Errorf("the ranges are %v, expected %v", actual, expected)
	}
}

func TestExpiredRangeReplacesThoseThatItContains(t *testing.T) {
	holder, _ := openFaultyHolder(t, fixedNetwork{})
	client := NewClient(holder.environment, holder)
	client.SetBucket(&keyBucket{keys: map[string]bool{}})
	for _, added := range []expiredRange{{0, 10}, {26, 40}, {0, 20}, {0, 15}} {
		if err := client.putExpiredRanges("expired/", []expiredRange{added}); err != nil {
			t.Fatal(err)
		}
	}
	actual, err := client.listExpiredRanges("expired/")
	if expected := []expiredRange{{0, 20}, {26, 40}}; err != nil || !slices.Equal(actual, expected) {
		t.Errorf("the ranges are %v with error %v, expected %v", actual, err, expected)
	}
}
