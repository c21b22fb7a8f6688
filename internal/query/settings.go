package query

import (
	"bytes"
	"context"
	"errors"
	"math"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

// GetSettings returns the settings in effect, and those that await the next flush.
func (service *Service) GetSettings(context.Context) (api.Settings, error) {
	snapshot, err := service.readSnapshot()
	if err != nil {
		return api.Settings{}, err
	}
	return describeSettings(snapshot), nil
}

// GetWindow returns the length of a window, which is a placeholder until Start.
func (service *Service) GetWindow() time.Duration {
	if service.CheckStarted() != nil {
		return time.Minute
	}
	return service.environment.Settings.Window
}

func describeValues(values state.MutableSettings, partitionCount int) api.MutableSettings {
	return api.MutableSettings{
		SampleRatio: values.SampleRatio, LatenessSeconds: state.ToSeconds(values.Lateness), HoldSeconds: state.ToSeconds(values.Hold),
		PartitionCount: partitionCount,
	}
}

func describeSettings(snapshot *state.Snapshot) api.Settings {
	settings, change := snapshot.Settings, snapshot.Settings.GetChange()
	described := api.Settings{
		MutableSettings: describeValues(change.Values, snapshot.GetForkedLayout().CountPartitions()), EffectiveFrom: change.EffectiveFrom,
		WindowSeconds: settings.WindowSeconds(), MaxClockSkewSeconds: state.ToSeconds(settings.MaxClockSkew),
		FlushIntervalSeconds: state.ToSeconds(settings.FlushInterval), TraceMemorySeconds: state.ToSeconds(settings.TraceMemory),
		MergePartitionCount: settings.CountMergePartitions(), WorkerSettings: redactWorkerSettings(snapshot.WorkerSettings.WorkerSettings),
	}
	requestedCount := snapshot.FindRequestedSettings().PartitionCount
	if request := snapshot.SettingsRequest; request.Number > change.Number || requestedCount != described.PartitionCount {
		described.Pending = new(describeValues(request.Values, requestedCount))
	}
	return described
}

// ChangeSettings validates a change against all other settings, and records it. The caller must have validated the
// values of request.WorkerSettings by themselves.
func (service *Service) ChangeSettings(ctx context.Context, request api.SettingsRequest) (_ api.Settings, err error) {
	for range maxCommitAttempts {
		if err = service.attemptSettingsChange(request); !errors.Is(err, meta.ErrConflict) {
			break
		}
	}
	if err != nil {
		return api.Settings{}, err
	}
	return service.GetSettings(ctx)
}

// convertSeconds saturates, so that a validation refuses the result instead of its overflow.
func convertSeconds(seconds int64) time.Duration {
	const maxSeconds = math.MaxInt64 / int64(time.Second)
	return time.Duration(min(max(seconds, -maxSeconds), maxSeconds)) * time.Second
}

func (service *Service) attemptSettingsChange(request api.SettingsRequest) error {
	snapshot, err := service.readSnapshot()
	if err != nil {
		return err
	}
	previous := snapshot.FindRequestedSettings()
	values := previous.GetChange().Values
	if request.SampleRatio != nil {
		values.SampleRatio = *request.SampleRatio
	}
	if request.LatenessSeconds != nil {
		values.Lateness = convertSeconds(*request.LatenessSeconds)
	}
	if request.HoldSeconds != nil {
		values.Hold = convertSeconds(*request.HoldSeconds)
	}
	if request.PartitionCount != nil {
		if err := snapshot.Settings.GetLayout().CheckSplit(*request.PartitionCount); err != nil {
			return api.NewBadRequestError(err)
		}
		values.PartitionCount = *request.PartitionCount
	}
	settings := previous.WithValues(values)
	workers, err := mergeWorkerSettings(snapshot.WorkerSettings, request)
	if err := errors.Join(err, settings.Validate()); err != nil {
		return api.NewBadRequestError(err)
	}
	if state.GetOverride(request.RemoteWriteURL, "") != "" && state.GetOverride(snapshot.WorkerSettings.RemoteWriteURL, "") == "" {
		hasDefaults, err := state.HasExportDefaults(service.environment.Meta)
		if workers.HasDefaultCounters = hasDefaults && settings.AllowsCounters(); err != nil {
			return err
		}
	}
	if err := workers.CheckExports(settings, snapshot.Nodes); err != nil {
		return api.NewBadRequestError(err)
	}
	var writes []meta.Write
	if settings != previous {
		next := state.SettingsRequest{Number: snapshot.SettingsRequest.Number + 1, Values: values}
		writes = append(writes, meta.Write{Key: state.SettingsRequestRecord.Key(), Value: state.Encode(next)})
	}
	if encoded := state.Encode(workers); !bytes.Equal(encoded, state.Encode(snapshot.WorkerSettings)) {
		writes = append(writes, meta.Write{Key: state.WorkerSettingsRecord.Key(), Value: encoded})
	}
	if len(writes) > 0 {
		_, err = service.environment.Meta.Commit([]meta.Condition{
			{Key: state.SettingsRequestRecord.Key(), Revision: snapshot.SettingsRequest.Revision},
			{Key: state.WorkerSettingsRecord.Key(), Revision: snapshot.WorkerSettings.Revision},
		}, writes)
	}
	return err
}
