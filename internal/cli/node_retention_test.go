package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/spanfold/spanfold/internal/roles"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func TestExplicitRetentionIsDistinguishedFromEqualDefault(t *testing.T) {
	checkDefaulted := func(expected roles.DefaultedRetention, arguments ...string) {
		t.Helper()
		var root rootCommand
		_, err := newParser(t.Context(), &root).Parse(append([]string{"node", "--data-dir=" + t.TempDir()}, arguments...))
		otlptest.CheckNoError(t, err)
		if actual := root.Node.Start.Config.Limits.DefaultedRetention; actual != expected {
			t.Errorf("%q leaves the defaults %+v, expected %+v", arguments, actual, expected)
		}
	}
	configPath := filepath.Join(t.TempDir(), "config.yaml")
	otlptest.CheckNoError(t, os.WriteFile(configPath, []byte("span_retention: 24h"), 0o600))
	checkDefaulted(roles.DefaultedRetention{Traces: true, Spans: true, Results: true})
	checkDefaulted(roles.DefaultedRetention{Spans: true, Results: true}, "--trace-retention=336h")
	checkDefaulted(roles.DefaultedRetention{Traces: true, Results: true}, "--config="+configPath)
	t.Setenv("SPANFOLD_RESULT_RETENTION", "9600h")
	checkDefaulted(roles.DefaultedRetention{Traces: true, Spans: true})
}
