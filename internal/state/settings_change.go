package state

import (
	"cmp"
	"time"
)

const (
	// KindSettingsRequest is the kind of SettingsRequestRecord.
	KindSettingsRequest Kind = "settings_request"
	// SettingsRequestRecord holds the latest SettingsRequest.
	SettingsRequestRecord = RecordName(KindSettingsRequest)
)

// MutableSettings holds the Settings that can change while the cluster runs.
type MutableSettings struct {
	SampleRatio float64       `json:"sample_ratio"`
	Lateness    time.Duration `json:"lateness"`
	Hold        time.Duration `json:"hold"`
	// PartitionCount is the requested one, which Settings.GetNextLayout turns into a split. 0 requests none.
	PartitionCount int `json:"partitions,omitempty"`
}

// SettingsRequest asks the coordinator for other settings. Number rises with each request.
type SettingsRequest struct {
	Versioned
	Number int64           `json:"number"`
	Values MutableSettings `json:"values"`
}

// SettingsChange is the latest SettingsRequest that the coordinator has applied. It is immutable.
type SettingsChange struct {
	Number int64           `json:"number"`
	Values MutableSettings `json:"values"`
	// Values applies to the cuts after LastCut, which hold every span acknowledged from the cluster time EffectiveFrom on.
	LastCut       int64 `json:"last_cut"`
	EffectiveFrom int64 `json:"effective_from"`
	// SampleRatioSince is the EffectiveFrom of the latest change of the ratio, or 0.
	SampleRatioSince int64 `json:"sample_ratio_since,omitempty"`
	// Initial is the value at the cluster's creation. Lowest and Highest bound each field over all values since then.
	Initial MutableSettings `json:"initial"`
	Lowest  MutableSettings `json:"lowest"`
	Highest MutableSettings `json:"highest"`
	// SampleMinima holds the changes that set a new lowest ratio, oldest first.
	SampleMinima []SampleMinimum `json:"sample_minima,omitempty"`
	// Layout is nil before the first split. Read it through Settings.GetLayout.
	Layout Layout `json:"layout,omitempty"`
	// The cuts up to DrainingCut may have a hold of up to DrainingHold. Both are 0 once those are stored.
	DrainingCut  int64         `json:"draining_cut,omitempty"`
	DrainingHold time.Duration `json:"draining_hold,omitempty"`
}

// PendingSettings records the coordinator uptime of the first poll after the request Number.
type PendingSettings struct {
	Number int64         `json:"number"`
	Uptime time.Duration `json:"uptime"`
}

// CutSettings is what a cut keeps of the settings, so that no later change affects it.
type CutSettings struct {
	// SampleRatio applies to the traces that decide first sees in the cut.
	SampleRatio float64 `json:"sample_ratio"`
	// HoldEnd is a coordinator uptime. It never precedes that of an earlier cut, so cuts are released in order.
	HoldEnd time.Duration `json:"hold_end"`
}

// WithValues returns the settings with other mutable ones.
func (settings Settings) WithValues(values MutableSettings) Settings {
	settings.SampleRatio, settings.Lateness, settings.Hold = values.SampleRatio, values.Lateness, values.Hold
	settings.PartitionCount = cmp.Or(values.PartitionCount, settings.PartitionCount)
	return settings
}

// WithChange returns the settings after change, which may be nil. Their Hold is the longest of any unstored cut, which
// is what deadlines need. GetChange has the configured one, and likewise the PartitionCount of an unfinished split.
func (settings Settings) WithChange(change *SettingsChange) Settings {
	if change == nil {
		return settings
	}
	settings.change = change
	partitionCount := settings.GetLayout().CountPartitions()
	settings = settings.WithValues(change.Values)
	settings.Hold, settings.PartitionCount = max(settings.Hold, change.DrainingHold), partitionCount
	return settings
}

// GetChange returns the latest change. Without one, its Number is 0, and all its values are the initial ones.
func (settings Settings) GetChange() SettingsChange {
	if settings.change != nil {
		return *settings.change
	}
	values := MutableSettings{SampleRatio: settings.SampleRatio, Lateness: settings.Lateness, Hold: settings.Hold, PartitionCount: settings.PartitionCount}
	return SettingsChange{Values: values, Initial: values, Lowest: values, Highest: values}
}

// GetConfigured returns the settings that an operator has chosen, with the present PartitionCount, and without their history.
func (settings Settings) GetConfigured() Settings {
	partitionCount := settings.PartitionCount
	settings = settings.WithValues(settings.GetChange().Values)
	settings.PartitionCount, settings.change = partitionCount, nil
	return settings
}

// FindSealingDelay returns the lateness plus the hold of the windows that seal at clusterTime.
func (settings Settings) FindSealingDelay(clusterTime int64) time.Duration {
	if change := settings.GetChange(); clusterTime < change.EffectiveFrom+ToSeconds(settings.Hold) {
		return change.Highest.Lateness + settings.Hold
	}
	return settings.Lateness + settings.Hold
}

// GetCutSettings returns the settings of a cut. One from before the first change has the initial ones.
func (cut *Cut) GetCutSettings(settings Settings) CutSettings {
	initial := settings.GetChange().Initial
	return *cmp.Or(cut.Settings, &CutSettings{SampleRatio: initial.SampleRatio, HoldEnd: cut.Uptime + initial.Hold})
}

// FindCreationTime returns the start of the window in which the cluster was created, or a time within the one before.
func (snapshot *Snapshot) FindCreationTime() int64 {
	return cmp.Or(snapshot.FirstWindowRequest.Original, snapshot.Coordinator.FirstWindow) + ToSeconds(snapshot.Settings.GetChange().Initial.Lateness)
}

// FindRequestedSettings returns the settings that apply once the coordinator has seen the latest request.
func (snapshot *Snapshot) FindRequestedSettings() Settings {
	settings := snapshot.Settings.GetConfigured()
	if request := snapshot.SettingsRequest; request.Number > 0 {
		settings = settings.WithValues(request.Values)
		settings.PartitionCount = snapshot.Settings.GetLayout().AddSplit(settings.PartitionCount).CountPartitions()
	}
	return settings
}
