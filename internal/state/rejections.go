package state

import (
	"maps"
	"slices"
	"strings"
)

const (
	maxRejectedWindows  = 2048
	maxServiceNameBytes = 128
	// MaxRejectedServices is the number of named services.
	MaxRejectedServices = 256
	// OtherServices is the name under which the remaining services count.
	OtherServices = "(other)"
)

// Rejections counts out-of-window spans. Every received copy counts. The zero value is empty.
type Rejections struct {
	// ByWindow holds the newest maxRejectedWindows windows that have rejections.
	ByWindow map[int64]uint64 `json:"by_window"`
	// ByService names the first MaxRejectedServices services, and sums the others.
	ByService map[string]uint64 `json:"by_service"`
}

func (rejections *Rejections) addToWindow(window int64, count uint64) {
	if rejections.ByWindow == nil {
		rejections.ByWindow, rejections.ByService = map[int64]uint64{}, map[string]uint64{}
	}
	if rejections.ByWindow[window] += count; len(rejections.ByWindow) > 2*maxRejectedWindows {
		for _, oldWindow := range slices.Sorted(maps.Keys(rejections.ByWindow))[:maxRejectedWindows] {
			delete(rejections.ByWindow, oldWindow)
		}
	}
}

func (rejections *Rejections) addToService(service string, count uint64) {
	if rejections.ByService[service] == 0 && len(rejections.ByService) >= MaxRejectedServices {
		service = OtherServices
	}
	rejections.ByService[service] += count
}

// FindRejections returns the cluster's counts. They are empty unless the snapshot's read included RejectionsKey.
func (snapshot *Snapshot) FindRejections() *Rejections {
	if rejections, isRead := snapshot.records[RejectionsKey].record.(*Rejections); isRead {
		return rejections
	}
	return &Rejections{}
}

// MayLackWindows reports whether older windows than those in ByWindow may have been removed from it.
func (rejections *Rejections) MayLackWindows() bool {
	return len(rejections.ByWindow) > maxRejectedWindows
}

// AddSpan counts one span.
func (rejections *Rejections) AddSpan(window int64, service []byte) {
	rejections.addToWindow(window, 1)
	rejections.addToService(FormatServiceName(service), 1)
}

// FormatServiceName returns a client's service name as valid UTF-8 of bounded length.
func FormatServiceName(service []byte) string {
	return strings.ToValidUTF8(string(service[:min(len(service), maxServiceNameBytes)]), "\uFFFD")
}

// Add adds the counts of other.
func (rejections *Rejections) Add(other Rejections) {
	for _, window := range slices.Sorted(maps.Keys(other.ByWindow)) {
		rejections.addToWindow(window, other.ByWindow[window])
	}
	for _, service := range slices.Sorted(maps.Keys(other.ByService)) {
		rejections.addToService(service, other.ByService[service])
	}
}
