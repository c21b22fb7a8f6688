package roles

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/state"
)

var errSettingsDiffer = errors.New("this node's settings differ from the cluster's")

// adoptSettings gives the node the cluster's initial settings, and returns the current ones. In a new cluster, both are
// the node's own.
func (node *Node) adoptSettings() (state.Settings, error) {
	environment := node.environment
	stored, err := state.ReadRecords[state.Settings](environment.Meta, state.SettingsRecord.Range())
	if err != nil || len(stored) == 0 {
		return environment.Settings, err
	}
	snapshot, err := state.NewReader(environment.Meta, *stored[0]).Read(state.SettingsRequestRecord.Range())
	if err != nil {
		return state.Settings{}, err
	}
	summary, err := state.ReadCoordinatorSummary(environment.Meta)
	if err != nil {
		return state.Settings{}, err
	}
	snapshot.Settings = snapshot.Settings.WithChange(summary.SettingsChange)
	if err := node.checkSettingFlags(snapshot); err != nil {
		return state.Settings{}, err
	}
	if environment.Settings != *stored[0] {
		environment.Settings = *stored[0]
	}
	return snapshot.FindRequestedSettings(), nil
}

// checkSettingFlags refuses a flag that contradicts the cluster. It ignores that of a setting that has been changed,
// because such a flag is outdated, and not a mistake.
func (node *Node) checkSettingFlags(snapshot *state.Snapshot) error {
	current, change := snapshot.FindRequestedSettings(), snapshot.Settings.GetChange()
	ownFlags, currentFlags := node.flagSettings.ListFlags(), current.ListFlags()
	lowestFlags, highestFlags := current.WithValues(change.Lowest).ListFlags(), current.WithValues(change.Highest).ListFlags()
	for _, name := range slices.Sorted(maps.Keys(ownFlags)) {
		switch {
		case slices.Contains(node.defaultedSettings, name) || ownFlags[name] == currentFlags[name]:
		case lowestFlags[name] == currentFlags[name] && highestFlags[name] == currentFlags[name]:
			return fmt.Errorf("%w: it has --%s=%s, and the cluster has %s. Omit the flag. `spanfold settings set` changes "+
				"--sample-ratio, --lateness, --hold and --partitions", errSettingsDiffer, name, ownFlags[name], current.FormatFlags())
		default:
			node.environment.Logger.Info("ignoring a flag, because the cluster's setting has been changed",
				"flag", name, "flag_value", ownFlags[name], "cluster_value", currentFlags[name])
		}
	}
	return nil
}
