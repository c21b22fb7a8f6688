package promapi

import (
	"net/http"
	"runtime"
	"testing"
	"weak"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

func TestHooksAllocateNothingForEmptySteps(t *testing.T) {
	handler := newTestHandler(makeResults(t, 1, selectAllWindows), defaultLimits)
	measureOperator := func(operator string) uint64 {
		query := formatRangeQuery("max_over_time((none "+operator+" none)[200s:1ms])", 60, 60)
		return measureAllocation(func() { checkResponse(t, handler, query, http.StatusOK, "success") })
	}
	// A set operator has no hook.
	if expected, actual := measureOperator("or")+1<<20, measureOperator("+"); actual > expected {
		t.Errorf("the query allocated %d bytes, expected at most %d", actual, expected)
	}
}

func TestJoinKeepsSparseSamplesAtTheirSteps(t *testing.T) {
	source := makeResults(t, 1, selectAllWindows)
	const minute = "vector(time() % 3600 / 60)"
	checkRangeQuery(t, source, "("+minute+" > 1 != 4 < 7) + ("+minute+" != 3)", 60, "_ 4 _ _ 10 12 _ _")
}

// Each of 1,000 nested calls of label_replace would otherwise retain its own copy of all labels.
func TestStateOfFinishedHookIsReleased(t *testing.T) {
	call, state := &request{}, new([1024]int)
	defer call.removeHooks()
	reference := weak.Make(state)
	call.wrapInHook(&parser.VectorSelector{}, func(promql.Vector) error {
		state[0]++
		return nil
	})
	for _, argument := range call.hookArguments {
		promql.FunctionCalls[hookFunctionName]([]promql.Vector{{{}}}, nil, parser.Expressions{argument}, &promql.EvalNodeHelper{})
	}
	if runtime.GC(); reference.Value() != nil {
		t.Error("the hook's state is reachable after its last step")
	}
}
