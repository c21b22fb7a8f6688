package query

import (
	"testing"

	"github.com/spanfold/spanfold/internal/rules/traceql"
)

func TestRankedQuantileIsNearestToTarget(t *testing.T) {
	query, err := traceql.Parse("{} | quantile_over_time(duration, 0.25, 0.99, 0.75, 0.1)")
	if err != nil {
		t.Fatal(err)
	}
	for expected, target := range []*float64{new(0.25), new(1.0), new(0.5), nil} {
		if actual := findRankedQuantile(query.Quantiles, target); actual != expected {
			t.Errorf("the quantile index is %d, expected %d", actual, expected)
		}
	}
}
