package roles

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/export/destination"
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

func TestWorkerStartsWithAnExportFlagThatTheClusterOverrides(t *testing.T) {
	settings := state.Settings{Window: time.Minute, Lateness: time.Hour, Hold: state.DefaultHold}
	config := destination.Config{RemoteWriteURL: "http://127.0.0.1:1/write", RemoteWritePartial: true, RemoteWriteMaxAge: 30 * time.Minute}
	for name, test := range map[string]struct {
		overrides api.ExportSettings
		expected  error
	}{
		"no override":  {api.ExportSettings{}, errExportsInvalid},
		"one flag":     {api.ExportSettings{RemoteWritePartial: new(false)}, errExportsInvalid},
		"both flags":   {api.ExportSettings{RemoteWritePartial: new(false), RemoteWriteMaxAgeSeconds: new(int64(0))}, nil},
		"an empty URL": {api.ExportSettings{RemoteWriteURL: new("")}, nil},
	} {
		store, record := &simulation.MetaStore{}, state.WorkerSettings{ExportsNumber: 1}
		record.ExportSettings = test.overrides
		if _, err := store.Commit(nil, []meta.Write{{Key: state.WorkerSettingsRecord.Key(), Value: state.Encode(record)}}); err != nil {
			t.Fatal(err)
		}
		node := NewNode(Options{
			Roles: []string{state.RoleWorker}, Scheduler: platform.NewSystemScheduler(), Settings: settings, Destinations: config,
			Meta: store, Logger: slog.New(slog.DiscardHandler),
		})
		if err := node.prepareExports(settings); !errors.Is(err, test.expected) {
			t.Errorf("%s: the error is %v, expected %v", name, err, test.expected)
		}
		node.exports.closeDestinations()
	}
}
