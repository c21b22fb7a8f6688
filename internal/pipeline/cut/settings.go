package cut

import (
	"slices"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// effectiveDelaySeconds covers the rounding of the cluster time, and the time from a tick's poll to its commit.
	effectiveDelaySeconds = 2
	// maxReleaseSpeed is a multiple of real time. Without it, one flush would release the difference of two holds.
	maxReleaseSpeed = 2
)

// assignCutSettings gives next's latest cut the settings in effect. The hold begins to shorten once the announced time
// has certainly passed, and then only so fast that cuts are released at maxReleaseSpeed.
func assignCutSettings(next *state.Coordinator, snapshot *state.Snapshot) {
	if next.SettingsChange == nil {
		return
	}
	change, latest, previous := *next.SettingsChange, &next.Latest, &snapshot.Coordinator.Latest
	minAdvance := max(latest.Uptime-previous.Uptime, 0)
	if next.ClusterTime >= change.EffectiveFrom+effectiveDelaySeconds {
		minAdvance /= maxReleaseSpeed
	}
	holdEnd := max(latest.Uptime+change.Values.Hold, previous.GetCutSettings(snapshot.Settings).HoldEnd+minAdvance)
	latest.Settings = &state.CutSettings{SampleRatio: change.Values.SampleRatio, HoldEnd: holdEnd}
	if holdEnd > latest.Uptime+change.Values.Hold {
		change.DrainingCut = latest.Cut
	} else if snapshot.FindWatermark(state.KindStore).Cut > change.DrainingCut {
		change.DrainingCut, change.DrainingHold = 0, 0
	}
	next.SettingsChange = &change
}

// applySettingsRequest applies a request after the first recorded cut that holds all spans acknowledged before it.
// Decide stops at each recorded cut, so those spans have the old ratio, however late it is. writes are the tick's.
func applySettingsRequest(next *state.Coordinator, snapshot *state.Snapshot, poll *polling.Result, writes []meta.Write) {
	request, change := snapshot.SettingsRequest, snapshot.Settings.GetChange()
	if request.Number <= change.Number {
		return
	}
	if next.PendingSettings.Number != request.Number {
		next.PendingSettings = state.PendingSettings{Number: request.Number, Uptime: poll.StartUptime}
	}
	isRecorded := slices.ContainsFunc(writes, func(write meta.Write) bool { return write.Key == next.Latest.Name().Key() })
	if !isRecorded || next.Latest.ResponsiveUptime < next.PendingSettings.Uptime {
		return
	}
	values, lowest, highest := request.Values, change.Lowest, change.Highest
	change.LastCut, change.EffectiveFrom = next.Latest.Cut, next.ClusterTime+effectiveDelaySeconds
	if values.SampleRatio != change.Values.SampleRatio {
		change.SampleRatioSince = change.EffectiveFrom
	}
	if values.SampleRatio < lowest.SampleRatio {
		change.SampleMinima = state.AppendSampleMinimum(change.SampleMinima, state.SampleMinimum{LastCut: change.LastCut, Ratio: values.SampleRatio})
	}
	change.Number, change.Values = request.Number, values
	change.DrainingCut, change.DrainingHold = next.Latest.Cut, snapshot.Settings.Hold
	change.Lowest = state.MutableSettings{
		SampleRatio: min(lowest.SampleRatio, values.SampleRatio), Lateness: min(lowest.Lateness, values.Lateness), Hold: min(lowest.Hold, values.Hold),
		PartitionCount: lowest.PartitionCount,
	}
	change.Highest = state.MutableSettings{
		SampleRatio: max(highest.SampleRatio, values.SampleRatio), Lateness: max(highest.Lateness, values.Lateness), Hold: max(highest.Hold, values.Hold),
		PartitionCount: max(highest.PartitionCount, values.PartitionCount),
	}
	next.SettingsChange, next.PendingSettings = &change, state.PendingSettings{}
}
