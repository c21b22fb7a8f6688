package state

import "time"

// retentionClock is the coordinator uptime plus Offset. A step of the cluster time cannot be told from downtime, and
// deletion is irreversible, so Offset follows a step only after it has lasted a whole period of one retention.
// Everything that was stored before the step is then due anyway.
type retentionClock struct {
	Offset int64 `json:"offset"`
	// PeriodStart is a coordinator uptime. Like all fields, it is in seconds.
	PeriodStart int64 `json:"start"`
	// MinOffset and MaxOffset bound the cluster time minus the uptime since PeriodStart.
	MinOffset int64 `json:"min"`
	MaxOffset int64 `json:"max"`
}

// RetentionClocks holds one clock for each field of Retention.
type RetentionClocks struct {
	Traces  retentionClock `json:"traces"`
	Spans   retentionClock `json:"spans"`
	Results retentionClock `json:"results"`
}

func (clock *retentionClock) observeTime(clusterTime, uptimeSeconds int64, retention time.Duration) {
	offset := clusterTime - uptimeSeconds
	if *clock == (retentionClock{}) {
		*clock = retentionClock{Offset: offset, PeriodStart: uptimeSeconds, MinOffset: offset, MaxOffset: offset}
	}
	clock.MinOffset, clock.MaxOffset = min(clock.MinOffset, offset), max(clock.MaxOffset, offset)
	if uptimeSeconds-clock.PeriodStart >= ToSeconds(retention) {
		*clock = retentionClock{Offset: min(max(clock.Offset, clock.MinOffset), clock.MaxOffset), PeriodStart: uptimeSeconds, MinOffset: offset, MaxOffset: offset}
	}
}

// AdvanceRetentionClocks records the ClusterTime and the uptime of a new tick.
func (coordinator *Coordinator) AdvanceRetentionClocks(retention Retention) {
	clocks, uptimeSeconds := &coordinator.RetentionClocks, ToSeconds(coordinator.Latest.Uptime)
	clocks.Traces.observeTime(coordinator.ClusterTime, uptimeSeconds, retention.TraceRetention)
	clocks.Spans.observeTime(coordinator.ClusterTime, uptimeSeconds, retention.SpanRetention)
	clocks.Results.observeTime(coordinator.ClusterTime, uptimeSeconds, retention.ResultRetention)
}

// RetentionTimes holds, for each field of Retention, the Unix time against which the age of an object's MaxTime is measured.
type RetentionTimes struct{ Traces, Spans, Results int64 }

// FindExpiryFloor returns the latest time against which any age is measured. It never decreases.
// Unlike the admission floor it advances during a refusal, because expiry may be what ends the refusal.
func (coordinator *Coordinator) FindExpiryFloor() int64 {
	return max(coordinator.Floor, coordinator.ExpiryFloor)
}

// FindRetentionTimes returns the expiry floor, or earlier times after downtime or a forward step of the cluster time.
func (coordinator *Coordinator) FindRetentionTimes() RetentionTimes {
	readClock := func(clock retentionClock) int64 {
		return min(coordinator.FindExpiryFloor(), ToSeconds(coordinator.Latest.Uptime)+clock.Offset)
	}
	clocks := &coordinator.RetentionClocks
	return RetentionTimes{Traces: readClock(clocks.Traces), Spans: readClock(clocks.Spans), Results: readClock(clocks.Results)}
}

// findSealTime is RetentionTimes.Results plus the downtime that its clock has yet to add, which must not count as
// the age of results that seal after it.
func (coordinator *Coordinator) findSealTime() int64 {
	clock := coordinator.RetentionClocks.Results
	return min(coordinator.FindExpiryFloor(), ToSeconds(coordinator.Latest.Uptime)+max(clock.Offset, clock.MaxOffset))
}

// FindStorageTime returns the MaxTime of a new trace block or archive object. A backward step of the cluster time does not lower it.
func (coordinator *Coordinator) FindStorageTime() int64 {
	clocks := &coordinator.RetentionClocks
	return max(coordinator.ClusterTime, ToSeconds(coordinator.Latest.Uptime)+max(clocks.Traces.Offset, clocks.Spans.Offset))
}
