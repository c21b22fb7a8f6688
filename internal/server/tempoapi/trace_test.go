package tempoapi

import (
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/query/search"
)

func TestLimitedPeriodHasWarning(t *testing.T) {
	for name, testCase := range map[string]struct {
		status   api.Trace
		expected bool
	}{
		"unlimited":                {api.Trace{Status: api.TraceComplete}, false},
		"after a loss":             {api.Trace{Status: api.TraceComplete, VerifiedSince: 1}, true},
		"before a gap":             {api.Trace{Status: api.TraceComplete, PrecedesGap: true}, true},
		"incomplete, before a gap": {api.Trace{Status: api.TraceIncomplete, PrecedesGap: true}, false},
	} {
		if actual := hasUnverifiedPeriod(search.TraceSummary{Status: testCase.status}); actual != testCase.expected {
			t.Errorf("%s: hasUnverifiedPeriod is %v, expected %v", name, actual, testCase.expected)
		}
	}
}
