package state

import "github.com/spanfold/spanfold/internal/meta"

const coordinatorSummaryKey = RootPrefix + "coordinator-summary"

// CoordinatorSummary holds the fields of Coordinator that a collector reads. Its size does not depend on the number of
// streams. Each tick writes both records in one transaction.
type CoordinatorSummary struct {
	Cut            int64           `json:"cut"`
	Floor          int64           `json:"floor"`
	SettingsChange *SettingsChange `json:"settings_change,omitempty"`
}

func (coordinator *Coordinator) buildSummary() *CoordinatorSummary {
	return &CoordinatorSummary{Cut: coordinator.Latest.Cut, Floor: coordinator.Floor, SettingsChange: coordinator.SettingsChange}
}

// BuildWrites returns the writes of the record and its summary.
func (coordinator *Coordinator) BuildWrites() []meta.Write {
	return []meta.Write{
		{Key: CoordinatorRecord.Key(), Value: Encode(coordinator)},
		{Key: coordinatorSummaryKey, Value: Encode(coordinator.buildSummary())},
	}
}

// ReadCoordinatorSummary reads the whole record only before the first tick after an upgrade from release 0.4.0.
func ReadCoordinatorSummary(store meta.Store) (*CoordinatorSummary, error) {
	summaries, err := ReadRecords[CoordinatorSummary](store, meta.SelectKey(coordinatorSummaryKey))
	if err != nil {
		return nil, err
	}
	if len(summaries) > 0 {
		return summaries[0], nil
	}
	snapshot, err := NewReader(store, Settings{}).Read(CoordinatorRecord.Range())
	if err != nil {
		return nil, err
	}
	return snapshot.Coordinator.buildSummary(), nil
}
