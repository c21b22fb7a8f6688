package monitoring

import (
	"slices"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/testkit/doctest"
)

func TestGeneratedMetricReference(t *testing.T) {
	var rows []string
	for _, defined := range allMetrics {
		rows = append(rows, doctest.FormatRow(doctest.FormatCode(defined.name), strings.Join(defined.labelNames, ", "), defined.help))
	}
	slices.Sort(rows)
	doctest.CheckGeneratedText(t, "../../../docs/reference/metrics.md", "\n| Metric | Labels | Meaning |\n|---|---|---|\n"+strings.Join(rows, ""))
}
