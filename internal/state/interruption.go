package state

import (
	"cmp"
	"encoding/json"
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/meta"
)

// InterruptionCause says why spans have not reached the results.
type InterruptionCause string

// The causes that affect single collectors.
const (
	// CauseRefused is a retryable error for a request whose end times the collector has read.
	CauseRefused InterruptionCause = "refused"
	// CauseOverloaded is a retryable error for an unread request, which may hold spans of any open window.
	CauseOverloaded InterruptionCause = "overloaded"
	// CauseMissing means that windows have settled without a stream of the collectors. No span is refused or lost.
	CauseMissing InterruptionCause = "missing"
)

// The causes of an outage, which is an interruption of all collectors.
const (
	// CauseWorkersFull means that Coordinator.Refusal was set.
	CauseWorkersFull InterruptionCause = "workers_full"
	// CauseNoCollector means that each collector was unreachable or refusing.
	CauseNoCollector InterruptionCause = "no_collector"
	// CauseDowntime means that no coordinator was running either.
	CauseDowntime InterruptionCause = "downtime"
)

const (
	// MaxRetryDelaySeconds is the default max_interval between two attempts of the OpenTelemetry Collector.
	MaxRetryDelaySeconds = 30
	// MaxSealedOutageCount bounds the value of OutagesKey, which every query of results reads.
	MaxSealedOutageCount = 512
	maxListedCollectors  = 8
	// InterruptedShareDivisor says that a window is interrupted if outages cover at least a fifth of it.
	InterruptedShareDivisor = 5
)

// TimeRange is the cluster times [Start, End).
type TimeRange struct {
	Start int64 `json:"start"`
	End   int64 `json:"end"`
}

// Interruption says that results may lack spans that end in [Start, End]. Unless Cause is CauseMissing, clients
// hold those spans, or have dropped them.
type Interruption struct {
	Cause InterruptionCause `json:"cause"`
	// Collectors holds the sorted IDs of the first few affected collectors. It is empty for an outage.
	Collectors []string `json:"collectors,omitempty"`
	// Start lies in the first affected window. End is the latest cluster time at which a delivery may have failed.
	Start int64 `json:"start"`
	End   int64 `json:"end"`
	// IsOngoing is true for an outage after which no collector has accepted spans yet.
	IsOngoing bool `json:"is_ongoing,omitempty"`
	// Shortfalls estimates what the results lack. It is set only with CauseMissing.
	Shortfalls []Shortfall `json:"shortfalls,omitempty"`
}

// IsOutage reports whether the interruption affects all collectors.
func (interruption Interruption) IsOutage() bool { return len(interruption.Collectors) == 0 }

// IsOpen reports whether results that hold the spans acknowledged before mergedTime may still lack clients' retries.
func (interruption Interruption) IsOpen(mergedTime int64) bool {
	if interruption.Cause == CauseMissing { // Only a cut after the last one with a missing stream covers a later time.
		return mergedTime <= interruption.End
	}
	if interruption.IsOutage() { // Its windows keep their warning, so it need not wait for the slowest retry.
		return interruption.IsOngoing || mergedTime < interruption.End+SettleDelaySeconds
	}
	return mergedTime < interruption.End+MaxRetryDelaySeconds
}

// FindOngoingOutage returns the element of Interruptions that is ongoing, or nil.
func (coordinator *Coordinator) FindOngoingOutage() *Interruption {
	index := slices.IndexFunc(coordinator.Interruptions, func(entry Interruption) bool { return entry.IsOngoing })
	if index < 0 {
		return nil
	}
	return &coordinator.Interruptions[index]
}

// FindOpenOutage returns the earliest outage that is ongoing, or whose retries are not merged yet, or nil.
func (snapshot *Snapshot) FindOpenOutage() (earliest *Interruption) {
	mergedTime := snapshot.FindProgress(KindMerge).CoveredTime
	for _, entry := range snapshot.Coordinator.Interruptions {
		if entry.IsOutage() && entry.IsOpen(mergedTime) && (earliest == nil || entry.Start < earliest.Start) {
			earliest = &entry
		}
	}
	return earliest
}

// FindMissingEntry returns the one element of Interruptions with CauseMissing, or nil.
func (coordinator *Coordinator) FindMissingEntry() *Interruption {
	for index, entry := range coordinator.Interruptions {
		if entry.Cause == CauseMissing {
			return &coordinator.Interruptions[index]
		}
	}
	return nil
}

// ListMissingCollectors returns the collectors whose spans the unsealed windows within [start, end) may lack even if
// they are settled. The caller must not modify the slice.
func (snapshot *Snapshot) ListMissingCollectors(start, end int64) []string {
	entry := snapshot.Coordinator.FindMissingEntry()
	if entry == nil || end <= max(entry.Start, snapshot.FindSealedBoundary()) || entry.End < start {
		return nil
	}
	return entry.Collectors
}

// IsBrief reports whether an outage is too short to delay spans until after their windows have settled.
func (interruption Interruption) IsBrief() bool {
	return interruption.End-interruption.Start <= SettleDelaySeconds
}

// FindFirstInterruptedWindow returns the start of the first window that an outage interrupts if it lasts long enough.
func (interruption Interruption) FindFirstInterruptedWindow(settings Settings) int64 {
	return settings.AlignToWindow(interruption.Start + (settings.WindowSeconds()-1)/InterruptedShareDivisor)
}

// extend makes the interruption cover other, which must not start earlier.
func (interruption *Interruption) extend(other Interruption) {
	collectors := slices.Compact(slices.Sorted(slices.Values(slices.Concat(interruption.Collectors, other.Collectors))))
	interruption.Collectors = collectors[:min(len(collectors), maxListedCollectors)]
	interruption.End = max(interruption.End, other.End)
	interruption.IsOngoing = interruption.IsOngoing || other.IsOngoing
}

// Interruptions is sorted by Cause and Start, and has one entry for each such pair.
type Interruptions []Interruption

// Add inserts entry, or extends the entry with its Cause and Start.
func (entries *Interruptions) Add(entry Interruption) {
	index, exists := slices.BinarySearchFunc(*entries, entry, func(left, right Interruption) int {
		return cmp.Or(cmp.Compare(left.Cause, right.Cause), cmp.Compare(left.Start, right.Start))
	})
	if exists {
		(*entries)[index].extend(entry)
	} else {
		*entries = slices.Insert(*entries, index, entry)
	}
}

// LimitCount joins the entries of one cause whose ends are closest, until maxCount remain. Every affected
// window stays covered. maxCount must be at least the number of causes.
func (entries *Interruptions) LimitCount(maxCount int) {
	for list := *entries; len(list) > maxCount; list = *entries {
		closestIndex, minDistance := 0, int64(math.MaxInt64)
		for index := range len(list) - 1 {
			distance := list[index+1].End - list[index].End
			if list[index].Cause == list[index+1].Cause && distance < minDistance {
				closestIndex, minDistance = index, distance
			}
		}
		list[closestIndex].extend(list[closestIndex+1])
		*entries = slices.Delete(list, closestIndex+1, closestIndex+2)
	}
}

// ListOutagesBefore returns the part before the time end of each outage.
func (entries *Interruptions) ListOutagesBefore(end int64) (outages Interruptions) {
	for _, entry := range *entries {
		if entry.IsOutage() && entry.Start < end {
			outages.Add(Interruption{Cause: entry.Cause, Start: entry.Start, End: min(entry.End, end-1)})
		}
	}
	return outages
}

// ListSealedOutages returns the outages of sealed windows, if the snapshot's read included OutagesKey.
func (snapshot *Snapshot) ListSealedOutages() Interruptions {
	return snapshot.sealedOutages
}

// ReadSealedOutages returns the current value of OutagesKey.
func ReadSealedOutages(store meta.Store) (Interruptions, error) {
	records, err := ReadRecords[Interruptions](store, meta.SelectKey(OutagesKey))
	if len(records) == 0 {
		return nil, err
	}
	return *records[0], nil
}

// UnmarshalJSON also converts the five fields that release 0.2.0 wrote in place of Interruptions.
func (coordinator *Coordinator) UnmarshalJSON(data []byte) error {
	type currentFields Coordinator
	record := struct {
		*currentFields
		IngestIsUnavailable bool  `json:"ingest_is_unavailable"`
		OutageWindow        int64 `json:"outage_window"`
		RefusedFrom         int64 `json:"refused_from"`
		InterruptedFrom     int64 `json:"interrupted_from"`
		InterruptedUntil    int64 `json:"interrupted_until"`
	}{currentFields: (*currentFields)(coordinator)}
	if err := json.Unmarshal(data, &record); err != nil {
		return err
	}
	if record.InterruptedUntil != 0 {
		coordinator.Interruptions.Add(Interruption{
			Cause: CauseNoCollector, Start: record.InterruptedFrom, End: record.InterruptedUntil,
			IsOngoing: record.IngestIsUnavailable,
		})
	}
	if window := cmp.Or(record.RefusedFrom, record.OutageWindow); window != 0 {
		coordinator.Interruptions.Add(Interruption{
			Cause: CauseRefused, Collectors: []string{"(unknown)"}, Start: window,
			End: max(window, coordinator.ClusterTime),
		})
	}
	return nil
}
