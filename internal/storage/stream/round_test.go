package stream

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// Each step "a100:8" is an append of stream a at 100 ms, after which the commit is expected to wait for 8 ms.
func TestCommitWaitsOnlyForStreamsOfThePreviousRound(t *testing.T) {
	for name, script := range map[string]string{
		"one stream":           "a100:0 a150:0 a200:0",
		"aligned":              "a100:0 b102:0 a150:8 b153:0 b200:8 a201:0",
		"three streams":        "a100:0 b101:0 c102:0 c150:8 a152:6 b155:0",
		"unaligned":            "a100:0 b125:0 a150:0 b175:0 a200:0",
		"one of three skewed":  "a100:0 b101:0 c125:0 a150:8 b151:0 c175:0",
		"dead neighbor":        "a100:0 b102:0 a150:8 a200:0 a250:0",
		"late neighbor":        "a100:0 b102:0 a150:8 b170:0 a200:0 b201:0 a250:8 b251:0",
		"sequential requests":  "a100:0 b102:0 a104:0 b106:0 a108:0 b110:0 a116:0",
		"unexpected third one": "a100:0 b102:0 a150:8 c151:7 b152:0",
	} {
		var tracker roundTracker
		rounds := map[rune]*round{}
		for step := range strings.FieldsSeq(script) {
			var stream rune
			var nowMillis, expectedMillis int64
			mustSucceed(fmt.Sscanf(step, "%c%d:%d", &stream, &nowMillis, &expectedMillis))
			now := time.Duration(nowMillis) * time.Millisecond
			rounds[stream] = tracker.addAppend(rounds[stream], now)
			if actual := tracker.computeDelay(now); actual.Milliseconds() != expectedMillis {
				t.Errorf("%s: the delay is %s, expected %s", name, actual, step)
			}
		}
	}
}
