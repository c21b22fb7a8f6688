package cli

import (
	"strings"
	"testing"
	"time"
)

func TestRulesCheck(t *testing.T) {
	for window, expected := range map[time.Duration]string{
		0:                "No errors. Files: 1, recording rules: 2, keep rules: 1.\n",
		2 * time.Minute:  "error: invalid rules:\n../rules/testdata/quoting.yaml:4: interval 5m must be a multiple of the cluster's window, 120s",
		time.Millisecond: "error: --window=1ms: expected a positive whole number of seconds",
	} {
		var actual strings.Builder
		command := RulesCheckCommand{Path: "../rules/testdata/quoting.yaml", Window: window, stdout: &actual}
		if err := command.Run(t.Context()); err != nil {
			actual.WriteString("error: " + err.Error())
		}
		if actual.String() != expected {
			t.Errorf("window=%s: output is %q, expected %q", window, actual.String(), expected)
		}
	}
}
