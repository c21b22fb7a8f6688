package state

import "time"

// catchUpLag exceeds the time from a cut to its last merge in a cluster that keeps pace.
const catchUpLag = 25 * time.Second

// IsCatchingUp reports whether the readable streams have a backlog. Work that can wait then yields to the pipeline.
func (snapshot *Snapshot) IsCatchingUp() bool {
	lagSeconds := snapshot.Coordinator.Latest.GetProgress().CoveredTime - snapshot.FindProgress(KindMerge).CoveredTime
	return lagSeconds > ToSeconds(snapshot.Settings.FlushInterval+catchUpLag)
}

// IsStoreCatchingUp reports whether a partition of store has a backlog, which outlasts that of IsCatchingUp.
func (snapshot *Snapshot) IsStoreCatchingUp(partition int) bool {
	lagSeconds := snapshot.Coordinator.Latest.GetProgress().CoveredTime - snapshot.Cursors.Store[partition].GetProgress().CoveredTime
	return lagSeconds > ToSeconds(snapshot.Settings.Hold+snapshot.Settings.FlushInterval+catchUpLag)
}
