package state

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

const (
	maxRejectedWindows  = 2048
	maxFutureWindows    = 1024
	maxServiceNameBytes = 128
	// serviceTTLSeconds is the time without a rejection after which a new service may replace a named one.
	serviceTTLSeconds = 600
	// MaxRejectedServices is the number of named services.
	MaxRejectedServices = 256
	// OtherServices is the name under which the remaining services count.
	OtherServices = "(other)"
)

// Rejections counts out-of-window spans. The zero value is empty.
type Rejections struct {
	// ByWindow holds at least the newest maxRejectedWindows past windows that have rejections, and the
	// nearest maxFutureWindows future ones. The bounds are separate, so one wrong clock cannot displace the past.
	ByWindow map[int64]uint64 `json:"by_window"`
	// ByService names up to MaxRejectedServices services, and sums the others.
	ByService map[string]uint64 `json:"by_service"`
	// LastAddedAt holds the cluster time at which Add last counted each named service.
	LastAddedAt map[string]int64 `json:"last_added_at,omitempty"`
}

func (rejections *Rejections) addToWindow(window int64, count uint64, now int64) {
	if rejections.ByWindow == nil {
		rejections.ByWindow, rejections.ByService = map[int64]uint64{}, map[string]uint64{}
	}
	rejections.ByWindow[window] += count
	if len(rejections.ByWindow) <= 2*maxRejectedWindows {
		return
	}
	windows := slices.Sorted(maps.Keys(rejections.ByWindow))
	pastCount, _ := slices.BinarySearch(windows, now)
	for index, window := range windows {
		if index < pastCount-maxRejectedWindows-1 || index >= pastCount+maxFutureWindows {
			delete(rejections.ByWindow, window)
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
	return &snapshot.rejections
}

// ListWindows returns the sorted keys of ByWindow. mayLackOlder is true if older windows may have been removed by now.
func (rejections *Rejections) ListWindows(now int64) (windows []int64, mayLackOlder bool) {
	windows = slices.Sorted(maps.Keys(rejections.ByWindow))
	pastCount, _ := slices.BinarySearch(windows, now)
	return windows, pastCount > maxRejectedWindows
}

// AddSpan counts one span at the cluster time now.
func (rejections *Rejections) AddSpan(window int64, service []byte, now int64) {
	rejections.addToWindow(window, 1, now)
	rejections.addToService(FormatServiceName(service), 1)
}

// FormatServiceName returns a client's service name as valid UTF-8 of bounded length.
func FormatServiceName(service []byte) string {
	return strings.ToValidUTF8(string(service[:min(len(service), maxServiceNameBytes)]), "\uFFFD")
}

// Add adds the counts of other at the cluster time now.
func (rejections *Rejections) Add(other Rejections, now int64) {
	for _, window := range slices.Sorted(maps.Keys(other.ByWindow)) {
		rejections.addToWindow(window, other.ByWindow[window], now)
	}
	for _, service := range slices.Sorted(maps.Keys(other.ByService)) {
		rejections.reserveName(service, now)
		rejections.addToService(service, other.ByService[service])
	}
}

// reserveName lets service be named. At the limit, it moves the count of the least recent service to OtherServices,
// if that is idle for serviceTTLSeconds.
func (rejections *Rejections) reserveName(service string, now int64) {
	if rejections.LastAddedAt == nil {
		rejections.LastAddedAt = map[string]int64{}
	}
	counts, times := rejections.ByService, rejections.LastAddedAt
	times[OtherServices] = now
	for service != OtherServices && counts[service] == 0 && len(counts) >= MaxRejectedServices {
		oldest := slices.MinFunc(slices.Collect(maps.Keys(counts)), func(left, right string) int {
			return cmp.Or(cmp.Compare(times[left], times[right]), cmp.Compare(left, right))
		})
		if now-times[oldest] < serviceTTLSeconds {
			return
		}
		counts[OtherServices] += counts[oldest]
		delete(counts, oldest)
		delete(times, oldest)
	}
	times[service] = now
}
