package query

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestProblemOfManyNodesIsListedOnce(t *testing.T) {
	var problems nodeProblems
	for index := range 200 {
		problems.add(fmt.Sprint("c", index), unreachableProblem)
	}
	problems.add("a", "full")
	problems.add("b", "full")
	actual := problems.formatEntries()
	if !strings.HasPrefix(actual[0], "each of 200 nodes (c0, c1, c2, ...): does not answer") || !slices.Equal(actual[1:], []string{"a: full", "b: full"}) {
		t.Errorf("the problems are %q, expected one for the 200 nodes, and one each for a and b", actual)
	}
}
