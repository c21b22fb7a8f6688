package traceql

import (
	"runtime"
	"testing"
	"time"
)

func TestEqualPatternsAreSharedUntilUnused(t *testing.T) {
	const text, anchored = "shared.*", "^(?:shared.*)$"
	if expected, actual := internPattern(text, anchored), internPattern(text, anchored); actual != expected {
		t.Errorf("second pattern is %p, expected %p", actual, expected)
	}
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); runtime.GC() {
		if _, isRetained := patternsByText.Load(anchored); !isRetained {
			return
		}
	}
	t.Error("patternsByText retains an unused pattern")
}
