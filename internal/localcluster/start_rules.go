package localcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/rules"
)

// groupsFileName holds a JSON array with the names of the groups that the last start with rules applied.
const groupsFileName = "rule-groups.v1.json"

// startRules are the rule files that a cluster applies at its start. They replace those of the previous
// start, so groups that were applied through the API stay.
type startRules struct {
	request    api.ApplyRequest
	groupNames []string
	groupsPath string
}

// readStartRules returns nil if rulesPath is empty.
func readStartRules(rulesPath, dataDirectory string) (loaded *startRules, err error) {
	if rulesPath == "" {
		return loaded, nil
	}
	loaded = &startRules{groupsPath: filepath.Join(dataDirectory, groupsFileName)}
	if loaded.request.Files, err = rules.ReadFiles(rulesPath); err != nil {
		return nil, err
	}
	definitions, err := rules.ParseDefinitions(loaded.request.Files, 0)
	if err != nil {
		return nil, err
	}
	loaded.groupNames = slices.AppendSeq([]string{}, maps.Keys(definitions.TeamsByGroup))
	encoded, err := os.ReadFile(loaded.groupsPath)
	if err == nil {
		err = json.Unmarshal(encoded, &loaded.request.PruneGroups)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read %s: %w", loaded.groupsPath, err)
	}
	return loaded, nil
}

func (loaded *startRules) applyFiles(ctx context.Context, client *api.Client) (api.ApplyResponse, error) {
	response, err := client.ApplyRules(ctx, loaded.request)
	if err != nil {
		return response, fmt.Errorf("apply --rules (without that flag, the cluster starts with its current rules): %w", err)
	}
	encoded, err := json.Marshal(loaded.groupNames)
	if err != nil {
		return response, err
	}
	return response, platform.ReplaceFile(loaded.groupsPath, encoded)
}
