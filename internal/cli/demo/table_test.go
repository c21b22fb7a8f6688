package demo

import (
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/testkit/verify"
)

func TestTableShowsLargestRowOfEachFunction(t *testing.T) {
	var table comparisonTable
	for _, result := range []api.Result{
		{Rule: "a:sum", Count: 1, Value: "5"},
		{Rule: "b:quantile", Count: 2, Group: map[string]string{"kind": "server"}, Quantiles: map[string]string{"0.99": "9", "0.5": "4"}},
		{Rule: "c:histogram", Count: 3, Buckets: []uint64{1, 2}},
	} {
		table.addRow(result, result)
	}
	table.addRow(api.Result{Rule: "d:sum", Count: 9, Value: "70"}, api.Result{Rule: "d:sum", Count: 9, Value: "71"})
	actual := strings.Join(strings.Fields(table.formatRows()), " ")
	expected := strings.ReplaceAll("RULE WINDOW GROUP SPANFOLD (SEALED) REFERENCE c:histogram TIME [1 2] [1 2] "+
		"b:quantile TIME kind=server 0.5=4 0.99=9 0.5=4 0.99=9 d:sum TIME 70 71", "TIME", time.Unix(0, 0).Format(time.TimeOnly))
	if actual != expected {
		t.Errorf("table is %q, expected %q", actual, expected)
	}
}

func TestFormatRawShare(t *testing.T) {
	actual := formatRawShare(&verify.Report{RawSpanCount: 25, FoldedSpanCount: 75, RawSpanCountByReason: map[string]uint64{"sample": 3, "error": 22}})
	if expected := "25.0% of 100 spans (error=22 sample=3)"; !strings.Contains(actual, expected) {
		t.Errorf("text is %q, expected it to contain %q", actual, expected)
	}
}
