package demo

import (
	"io"
	"strings"
	"testing"
)

func TestRunScenarioExplainsWhyItCannotStart(t *testing.T) {
	t.Chdir(t.TempDir())
	for name, expected := range map[string]string{
		"restart": `unknown scenario "restart", expected one of ["rollout" "crash" "cardinality"]`,
		"crash":   "run it inside Spanfold's source tree, with the go command in PATH",
	} {
		actual := RunScenario(t.Context(), name, Options{Output: io.Discard})
		if actual == nil || !strings.Contains(actual.Error(), expected) {
			t.Errorf("RunScenario(%q) returned %v, expected an error with %q", name, actual, expected)
		}
	}
}
