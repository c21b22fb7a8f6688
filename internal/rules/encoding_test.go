package rules

import (
	"bytes"
	"fmt"
	"math"
	"runtime"
	"testing"
)

// An apply encodes each of up to 100,000 versions as a set. The race detector drops some entries of a pool.
func TestEncodingOfOneRuleAllocatesNoCompressor(t *testing.T) {
	ruleList := make([]*Rule, 100)
	for index := range ruleList {
		ruleList[index] = &Rule{Name: fmt.Sprint("rule", index), Expression: "{} | count_over_time()"}
	}
	expected, minBytes := EncodeSet(ruleList[:1]), uint64(math.MaxUint64)
	for range 30 {
		EncodeSet(ruleList)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		actual := EncodeSet(ruleList[:1])
		runtime.ReadMemStats(&after)
		minBytes = min(minBytes, after.TotalAlloc-before.TotalAlloc)
		if !bytes.Equal(actual, expected) {
			t.Fatalf("the encoding is %x after another set, expected %x", actual, expected)
		}
	}
	if minBytes > 64<<10 {
		t.Errorf("each call allocates at least %d bytes, expected at most 64 KiB", minBytes)
	}
}
