package query

import (
	"fmt"
	"strings"

	"github.com/spanfold/spanfold/internal/api"
)

const (
	// A problem that more than maxNamedNodes nodes share is listed once, with that many of their IDs.
	maxNamedNodes      = 3
	unreachableProblem = "does not answer the coordinator's polls"
	pausedProblem      = "is paused for most of the time, which delays the steps that it runs"
	legacyProblem      = unreachableProblem + ", and last started with release 0.4.0 or earlier, whose version is too old for this cluster"
)

// nodeProblems groups the nodes by the text of their problem.
type nodeProblems struct {
	texts   []string // In the order of their first occurrence.
	nodeIDs map[string][]string
}

func (problems *nodeProblems) add(id string, texts ...string) {
	if problems.nodeIDs == nil {
		problems.nodeIDs = map[string][]string{}
	}
	for _, text := range texts {
		if problems.nodeIDs[text] == nil {
			problems.texts = append(problems.texts, text)
		}
		problems.nodeIDs[text] = append(problems.nodeIDs[text], id)
	}
}

func formatNodeProblem(subject, id, text string) string {
	switch text {
	case unreachableProblem:
		return api.AddRemedy(subject+": "+text, formatRestartRemedy(id))
	case pausedProblem:
		return api.AddRemedy(subject+": "+text, "check its CPU quota, and whether its host swaps or is overloaded; or replace it")
	case legacyProblem:
		return api.AddRemedy(subject+": "+text, "stop it, replace its executable, and "+formatRestartRemedy(id))
	}
	return subject + ": " + text
}

// formatEntries returns the entries of api.Status.Problems.
func (problems *nodeProblems) formatEntries() (entries []string) {
	for _, text := range problems.texts {
		ids := problems.nodeIDs[text]
		if len(ids) > maxNamedNodes {
			subject := fmt.Sprintf("each of %d nodes (%s, ...)", len(ids), strings.Join(ids[:maxNamedNodes], ", "))
			entries = append(entries, formatNodeProblem(subject, "NODE", text))
			continue
		}
		for _, id := range ids {
			entries = append(entries, formatNodeProblem(id, id, text))
		}
	}
	return entries
}
