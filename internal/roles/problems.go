package roles

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/platform"
)

const (
	ruleRemedy       = "change the rule or its budget, and run `spanfold rules apply`"
	suspensionRemedy = "correct the rule if necessary, and run `spanfold rules resume`"
	exportRemedy     = "check the destination, and that all workers have the same export flags, or use `spanfold settings set`"
)

// describeLoopFailure returns the problem that status shows for a failing loop.
func (node *Node) describeLoopFailure(failure platform.LoopFailure) string {
	containsAny := func(words ...string) bool {
		return slices.ContainsFunc(words, func(word string) bool { return strings.Contains(failure.Name, word) })
	}
	remedy := "the step is retried; end the cause that it names, and any other problem in `spanfold status`"
	switch {
	case containsAny("disk"):
		remedy = node.formatDiskRemedy()
	case containsAny("remote write", "forwarding", "object storage"):
		remedy = "make the destination reachable, and the step continues by itself"
	}
	return api.AddRemedy(fmt.Sprintf("%s: %v", failure.Name, failure.Err), remedy)
}

func (node *Node) formatDiskRemedy() string {
	return fmt.Sprintf("free or repair the disk, or run `spanfold node drain %s`", node.environment.Self.ID)
}
