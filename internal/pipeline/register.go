package pipeline

import (
	"errors"
	"fmt"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/state"
)

var errSettingsDiffer = errors.New("this node's settings differ from the cluster's")

// registerProcess writes the node's record, which makes this process its newest incarnation.
// The first node also records the cluster's settings.
func registerProcess(environment *state.Environment) error {
	stored, err := state.ReadRecords[state.Settings](environment.Meta, state.SettingsRecord.Range())
	if err != nil {
		return err
	}
	if len(stored) > 0 && *stored[0] != environment.Settings {
		return fmt.Errorf("%w: it has %s, and the cluster was created with %s", errSettingsDiffer, environment.Settings.FormatFlags(), stored[0].FormatFlags())
	}
	guard := state.Guard{Record: state.KindNode.FormatName(environment.Self.ID)}
	previous, err := state.ReadRecords[state.Node](environment.Meta, guard.Record.Range())
	if err != nil {
		return err
	}
	if len(previous) > 0 {
		guard = previous[0].Guard() // A delayed registration cannot replace a later one.
	}
	conditions := []meta.Condition{guard.Condition()}
	writes := []meta.Write{{Key: guard.Record.Key(), Value: state.Encode(environment.Self)}}
	if len(stored) == 0 {
		conditions = append(conditions, meta.Condition{Key: state.SettingsRecord.Key()})
		writes = append(writes, meta.Write{Key: state.SettingsRecord.Key(), Value: state.Encode(environment.Settings)})
	}
	environment.Self.Incarnation, err = environment.Meta.Commit(conditions, writes)
	return err
}
