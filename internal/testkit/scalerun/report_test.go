package scalerun

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestReportSumsMachinesWithinEachPeriod(t *testing.T) {
	var paths []string
	for _, contents := range []string{
		"110,spans_per_second,acknowledged,1e+06\n120,spans_per_second,acknowledged,1e+06\n130,spans_per_second,acknowledged,5e+05\n",
		"110,cores,collector,4\n120,cores,collector,6\n130,cores,collector,9\n115,flush_seconds,merge all,2.5\n",
		"110,cores,collector,5\n120,cores,collector,5\n120,cores,worker,4\n125,events,refusal,1\n130,cores,wor",
	} {
		paths = append(paths, filepath.Join(t.TempDir(), "machine.csv"))
		if err := os.WriteFile(paths[len(paths)-1], []byte(contents), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	actual, err := BuildReport(&ReportOptions{Start: 100, Periods: []string{"first=0s-20s", "second=20s-30s"}, Files: paths})
	if err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{
		"| Acknowledged spans/s | 1000000 | 500000 |", "| 12.0: collector 10.0, worker 2.0 | 18.0: collector 18.0 |",
		"| 0.0 / 0.0 / 2.5; 2.5 | 0.0 / 0.0 / 0.0; 0.0 |", "- 25s: refusal",
	} {
		if !strings.Contains(actual.String(), expected) {
			t.Errorf("the report lacks %q:\n%s", expected, actual)
		}
	}
}
