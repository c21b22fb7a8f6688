package object

import (
	"sync"
	"time"
)

// copyIndex is what this process knows about its copies. It is safe for concurrent use.
type copyIndex struct {
	mutex   sync.Mutex
	entries map[string]copyEntry // By object name.
	// totalBytes is the sum of the entries' sizes.
	totalBytes int64
	// sameHostCount is the number of entries with sharesHost.
	sameHostCount int
}

// copyEntry describes one copy. The zero value stands for an absent one.
type copyEntry struct {
	size int64
	// isVerified is true if this process wrote or wholly read the copy at the uptime verifiedAt,
	// and no read has failed since.
	isVerified bool
	verifiedAt time.Duration
	// receivedAt is the uptime at which this process last wrote the copy, or learned the outcome of its takeover.
	receivedAt time.Duration
	// isDamaged is true from a verification that has found invalid contents until the repair.
	isDamaged bool
	// sharesHost is true if both holders of the object are on one host.
	sharesHost bool
}

func (entry copyEntry) hasFailedRead() bool { return !entry.isVerified && entry.verifiedAt != 0 }

func (index *copyIndex) getEntry(name string) copyEntry {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	return index.entries[name]
}

// updateEntry applies update to an entry, and returns the previous value.
func (index *copyIndex) updateEntry(name string, update func(*copyEntry)) copyEntry {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	previous := index.entries[name]
	entry := previous
	update(&entry)
	index.totalBytes += entry.size - previous.size
	if previous.sharesHost {
		index.sameHostCount--
	}
	if entry.sharesHost {
		index.sameHostCount++
	}
	if entry == (copyEntry{}) {
		delete(index.entries, name)
	} else {
		index.entries[name] = entry
	}
	return previous
}

func (index *copyIndex) setEntry(name string, replacement copyEntry) {
	index.updateEntry(name, func(entry *copyEntry) { *entry = replacement })
}

func (index *copyIndex) hasSameHostCopies() bool {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	return index.sameHostCount > 0
}

func (index *copyIndex) selectEntries(isSelected func(copyEntry) bool) map[string]copyEntry {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	selected := map[string]copyEntry{}
	for name, entry := range index.entries {
		if isSelected(entry) {
			selected[name] = entry
		}
	}
	return selected
}

func (index *copyIndex) getTotalBytes() int64 {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	return index.totalBytes
}
