package demo

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/api"
)

const (
	serviceGraphRuleName = "service_graph"
	// The demo's traces last far less than a window, so one neighbor on each side suffices.
	serviceGraphRules = `groups:
  - name: service_graph
    rules:
      - record: ` + serviceGraphRuleName + `
        expr: '{ kind = server } | count_over_time() by (coalesce(parent.resource.service.name, "user") as client, resource.service.name as server)'
        join_windows: 1
`
	printedEdgeCount = 10
)

type edge struct{ client, server string }

type edgeCounts struct{ actual, expected uint64 }

// serviceGraph sums the sealed rows of serviceGraphRuleName over all windows.
type serviceGraph map[edge]edgeCounts

func (graph serviceGraph) addRow(actual, expected api.Result) {
	key := edge{actual.Group["client"], actual.Group["server"]}
	graph[key] = edgeCounts{graph[key].actual + actual.Count, graph[key].expected + expected.Count}
}

func (graph serviceGraph) formatEdges() string {
	edges := slices.SortedFunc(maps.Keys(graph), func(left, right edge) int {
		return cmp.Or(cmp.Compare(graph[right].actual, graph[left].actual), cmp.Compare(left.client, right.client), cmp.Compare(left.server, right.server))
	})
	lines := "CLIENT\tSERVER\tCALLS (SEALED)\tREFERENCE\n"
	for _, key := range edges[:min(len(edges), printedEdgeCount)] {
		lines += fmt.Sprintf("%s\t%s\t%d\t%d\n", key.client, key.server, graph[key].actual, graph[key].expected)
	}
	return fmt.Sprintf("The service graph has %d edges. The busiest are:\n%s", len(edges), alignColumns(lines))
}
