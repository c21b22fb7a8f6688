package roles

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

func TestNodeAdoptsSettingsUnlessAFlagContradictsThem(t *testing.T) {
	initial := state.Settings{Window: 10 * time.Second, Hold: time.Minute, SampleRatio: 0.5, PartitionCount: 2}
	change := initial.GetChange()
	change.Number, change.Values.SampleRatio, change.Lowest.SampleRatio = 1, 0.1, 0.1
	store := &simulation.MetaStore{}
	_, err := store.Commit(nil, []meta.Write{
		{Key: state.SettingsRecord.Key(), Value: state.Encode(initial)},
		{Key: state.CoordinatorRecord.Key(), Value: state.Encode(state.Coordinator{SettingsChange: &change})},
	})
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		setFlags  func(*state.Settings)
		defaulted []string
		expected  error
	}{
		"no flags":          {func(flags *state.Settings) { *flags = state.Settings{} }, slices.Collect(maps.Keys(initial.ListFlags())), nil},
		"the initial flags": {func(*state.Settings) {}, nil, nil},
		"the current ratio": {func(flags *state.Settings) { flags.SampleRatio = 0.1 }, nil, nil},
		"an outdated ratio": {func(flags *state.Settings) { flags.SampleRatio = 0.2 }, nil, nil},
		"another hold":      {func(flags *state.Settings) { flags.Hold = time.Hour }, nil, errSettingsDiffer},
		"another window":    {func(flags *state.Settings) { flags.Window = time.Hour }, []string{"hold"}, errSettingsDiffer},
	} {
		options := Options{Scheduler: platform.NewSystemScheduler(), Settings: initial, DefaultedSettings: test.defaulted, Meta: store, Logger: slog.New(slog.DiscardHandler)}
		test.setFlags(&options.Settings)
		node := NewNode(options)
		current, err := node.adoptSettings()
		if !errors.Is(err, test.expected) || err == nil && (node.environment.Settings != initial || current != initial.WithValues(change.Values)) {
			t.Errorf("%s: adopted %+v and %+v with error %v, expected error %v", name, node.environment.Settings, current, err, test.expected)
		}
	}
}
