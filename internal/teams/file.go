package teams

import (
	"errors"
	"strings"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules/yamlfile"
)

// Parse reads a teams file. Each error has its file name and line.
func Parse(fileName, content string) (*Set, error) {
	reader := yamlfile.Reader{FileName: fileName}
	root := reader.ReadSingleDocument(content)
	if root == nil {
		return nil, reader.Err()
	}
	rootValues := reader.ReadMapping(root, "a teams file", "teams")
	if rootValues == nil {
		return nil, reader.Err()
	}
	nodes := reader.ReadList(root, rootValues, "teams")
	if node := rootValues["teams"]; node != nil && yamlfile.IsNull(node) { // A truncated file must not remove all teams.
		reader.ReportErrorf(node.Line, "teams has no value, expected a list; `teams: []` removes all teams")
	}
	var teamList []api.Team
	for _, node := range nodes[:min(len(nodes), maxTeamCount+1)] {
		values := reader.ReadMapping(node, "a team", "name", "selector", "max_spans_per_second", "raw_budget")
		if values == nil {
			continue
		}
		team := api.Team{
			Name: reader.ReadString(node, values, "name"), Selector: strings.TrimSpace(reader.ReadString(node, values, "selector")),
			MaxSpansPerSecond: reader.ReadPositiveInteger(values, "max_spans_per_second", 0),
		}
		if values["raw_budget"] != nil {
			team.RawBudget = new(reader.ReadPositiveInteger(values, "raw_budget", 0))
		}
		teamList = append(teamList, team)
	}
	if err := reader.Err(); err != nil {
		return nil, err
	}
	set, err := NewSet(teamList)
	if invalid, hasIndex := errors.AsType[*teamError](err); hasIndex {
		reader.ReportErrorf(nodes[invalid.index].Line, "%v", invalid.cause)
		return nil, reader.Err()
	}
	return set, err
}

// ReadFile parses the teams file at path.
func ReadFile(path string) (*Set, error) {
	content, err := yamlfile.ReadText(path)
	if err != nil {
		return nil, err
	}
	return Parse(path, content)
}
