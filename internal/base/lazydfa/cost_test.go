package lazydfa

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/testkit/knownbug"
)

// Reduce matches without a deadline. A rule may have 20 times this pattern, and a span 100 times this text.
func TestCostlyPatternMatchesWithinOneWindow(t *testing.T) {
	const maxDuration = time.Minute / (20 * 100)
	pattern, text := MustCompile(`^(?s:(?:.*x){1000})$`), bytes.Repeat([]byte("x"), 10_000)
	startTime := time.Now()
	if !new(Matcher).Match(pattern, text) {
		t.Error("the pattern does not match")
	}
	var violation error
	if elapsed := time.Since(startTime); elapsed > maxDuration {
		violation = fmt.Errorf("the match took %s, expected at most %s", elapsed, maxDuration)
	}
	knownbug.ExpectFailure(t, violation)
}
