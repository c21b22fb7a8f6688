package demo

import (
	"io"
	"testing"
)

func TestRunScenarioListsValidNames(t *testing.T) {
	const expected = `unknown scenario "restart", expected one of ["rollout" "crash" "cardinality"]`
	actual := RunScenario(t.Context(), "restart", Options{Output: io.Discard})
	if actual == nil || actual.Error() != expected {
		t.Errorf("RunScenario returned %v, expected the error %q", actual, expected)
	}
}
