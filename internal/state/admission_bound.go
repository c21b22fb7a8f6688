package state

import "time"

// maxAdmissionLead is how far a collector's own clock may extend admission beyond the time in its latest poll.
// It keeps ingest running without a coordinator. Each loss of a stream is longer by as much, and decide holds the
// identities of a span's window for as much longer (journal/loss-bound.md).
const maxAdmissionLead = 10 * time.Minute

// ComputeAdmissionBound returns the time before which every window starts that a collector admits while polledTime is
// the admission time of its latest poll. It depends on no clock of the collector, so it holds for an unreachable one.
func (settings Settings) ComputeAdmissionBound(polledTime int64) int64 {
	return polledTime + ToSeconds(settings.MaxClockSkew+maxAdmissionLead) + 1
}

// AdmissionPeak is the highest admission time before the clocks stepped back.
type AdmissionPeak struct {
	Time int64 `json:"time"`
	// Cut holds every span that was admitted by Time. It rises while a stream does not answer.
	Cut int64 `json:"cut"`
}

// FindMaxPolledTime returns the highest admission time by which a collector can have admitted an undecided span.
func (coordinator *Coordinator) FindMaxPolledTime() int64 {
	return max(coordinator.ClusterTime, coordinator.FindClockTime(), coordinator.AdmissionPeak.Time)
}

// FindAdmissionBound returns the time before which every window starts that the polls up to this snapshot admit.
func (snapshot *Snapshot) FindAdmissionBound() int64 {
	undecidedBound := snapshot.Settings.ComputeAdmissionBound(snapshot.Coordinator.FindMaxPolledTime())
	return max(undecidedBound, snapshot.FindLastDecidedWindow()+1)
}
