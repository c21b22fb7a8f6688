package roles

import (
	"errors"
	"fmt"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

const probeTimeout = time.Second

var errNodeIsRunning = errors.New("a node with this --id is running")

// registerProcess writes the node's record, which makes this process its newest incarnation.
// The first node also records the cluster's settings.
func registerProcess(environment *state.Environment) error {
	stored, err := state.ReadRecords[state.Settings](environment.Meta, state.SettingsRecord.Range())
	if err != nil {
		return err
	}
	if len(stored) > 0 && *stored[0] != environment.Settings {
		return meta.ErrConflict // Another node has created the cluster since adoptSettings.
	}
	activeVersion, versionCondition, writes, err := planVersionGate(environment, len(stored) == 0)
	if err != nil {
		return err
	}
	if err := environment.Self.ResolveDefaultExports(environment.Meta, len(stored) == 0); err != nil {
		return err
	}
	guard := state.Guard{Record: state.KindNode.FormatName(environment.Self.ID)}
	previous, err := state.ReadRecords[state.Node](environment.Meta, guard.Record.Range())
	if err != nil {
		return err
	}
	if len(previous) > 0 {
		guard = previous[0].Guard() // A delayed registration cannot replace a later one.
		if address := previous[0].Address; address != environment.Self.Address {
			if running, err := transport.CallJSON[state.Process](environment.Network, previous[0].FormatTarget(), transport.MethodGetProcess, probeTimeout, struct{}{}); err == nil && running == previous[0].Process {
				return fmt.Errorf("%w: %s at %s", errNodeIsRunning, running.ID, address)
			}
		}
	}
	conditions := []meta.Condition{guard.Condition(), versionCondition}
	writes = append(writes, meta.Write{Key: guard.Record.Key(), Value: state.Encode(environment.Self)})
	if len(previous) > 0 && previous[0].HasRole(state.RoleWorker) && !environment.Self.HasRole(state.RoleWorker) {
		writes = append(writes, meta.Write{Key: state.RemovalRecord.Key(), Value: state.Encode(state.Versioned{})})
	}
	if len(stored) == 0 {
		conditions = append(conditions, meta.Condition{Key: state.SettingsRecord.Key()})
		writes = append(writes, meta.Write{Key: state.SettingsRecord.Key(), Value: state.Encode(environment.Settings)},
			meta.Write{Key: state.ExportDefaultsKey, Value: state.Encode(struct{}{})})
	}
	environment.Self.Incarnation, err = environment.Meta.Commit(conditions, writes)
	if err == nil {
		environment.RegisteredVersion = activeVersion
		transport.HandleJSON(environment.Network, transport.MethodGetProcess, func(struct{}) (state.Process, error) { return environment.Self.Process, nil })
	}
	return err
}
