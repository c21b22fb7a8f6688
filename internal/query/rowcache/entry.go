package rowcache

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/rules"
)

const (
	// maxGroupCount bounds the groups of one entry, including those that have no rows any more.
	maxGroupCount = 1 << 18
	// These are the approximate fixed sizes of an entry, of a group, of a window and of each of its parts.
	entryOverheadBytes, groupOverheadBytes, windowOverheadBytes, partOverheadBytes = 512, 64, 96, 32
)

// ErrTooLarge says that a rule has too many rows to be cached.
var ErrTooLarge = errors.New("the rule has too many rows to be cached")

// part is the rows of one window of one partition. Its source is nil if they are unknown.
type part struct {
	source *source
	rows   *Rows
}

// partHistory also keeps the previous part, for the queries whose snapshots precede the latest commit.
type partHistory struct{ latest, previous part }

func (history partHistory) measureBytes() int64 {
	if history.previous.rows == history.latest.rows {
		return history.latest.rows.measureBytes()
	}
	return history.latest.rows.measureBytes() + history.previous.rows.measureBytes()
}

// selectBase returns the part from which that of current follows most easily.
func (history partHistory) selectBase(current *source) part {
	if history.latest.source.isPrefixOf(current) {
		return history.latest
	}
	return history.previous
}

// cachedWindow is one rule window.
type cachedWindow struct {
	// parts has an element for each partition. Once all are sealed, it is nil, and sealedRows holds their union.
	parts      []partHistory
	sealedRows *Rows
	usedAt     time.Duration
}

func (window *cachedWindow) measureBytes() int64 {
	byteCount := windowOverheadBytes + window.sealedRows.measureBytes()
	for _, cached := range window.parts {
		byteCount += partOverheadBytes + cached.measureBytes()
	}
	return byteCount
}

// joinSealedParts makes a lookup cost the same for any number of partitions.
func (window *cachedWindow) joinSealedParts() {
	if slices.ContainsFunc(window.parts, func(cached partHistory) bool { return cached.latest.source != sealedSource }) {
		return
	}
	var builder rowsBuilder
	for _, cached := range window.parts {
		builder.addRows(cached.latest.rows)
	}
	window.parts, window.sealedRows = nil, builder.buildRows()
}

// entry holds the windows of one rule version.
type entry struct {
	rule  *rules.Rule
	cache *Cache

	mutex sync.Mutex
	// groupKeys only grows, so a reader may use a prefix of it without the mutex.
	groupKeys []string
	groupIDs  map[string]GroupID
	postings  []postings              // By field.
	windows   map[int64]*cachedWindow // By end.
	byteCount int64
	// followedAt is the uptime of the latest read that included one of the newest settled windows, or 0.
	followedAt time.Duration
	// nextFillAt is the uptime before which View.fillInBackground does nothing.
	nextFillAt time.Duration
	// isRemoved is true once byteCount is no longer part of the cache's size.
	isRemoved bool
}

// addBytes needs the mutex.
func (rule *entry) addBytes(byteCount int64) {
	if rule.byteCount += byteCount; !rule.isRemoved {
		rule.cache.byteCount.Add(byteCount)
	}
}

// getOrAddWindow needs the mutex.
func (rule *entry) getOrAddWindow(windowEnd int64, partitionCount int, usedAt time.Duration) *cachedWindow {
	window := rule.windows[windowEnd]
	if window == nil {
		window = &cachedWindow{parts: make([]partHistory, partitionCount), usedAt: usedAt}
		rule.windows[windowEnd] = window
		rule.addBytes(window.measureBytes())
	}
	return window
}

// encodeRows replaces the group keys of loaded by IDs.
func (rule *entry) encodeRows(loaded *LoadedRows) (*Rows, error) {
	if loaded.IsTooLarge {
		return nil, ErrTooLarge
	}
	if loaded.isRefused {
		return nil, errLoadLimit
	}
	builder := rowsBuilder{loaded.values}
	rule.mutex.Lock()
	for index := range builder.ids {
		key := loaded.keys.GetValue(index)
		id, exists := rule.groupIDs[string(key)]
		if !exists {
			id, rule.groupKeys = GroupID(len(rule.groupKeys)), append(rule.groupKeys, string(key))
			rule.groupIDs[rule.groupKeys[id]] = id
			rule.addBytes(int64(groupOverheadBytes + len(key)))
		}
		builder.ids[index] = id
	}
	isTooLarge := len(rule.groupKeys) > maxGroupCount
	rule.mutex.Unlock()
	if isTooLarge {
		return nil, ErrTooLarge
	}
	return builder.buildRows(), nil
}

// storePart does nothing if the window has been evicted, or has a newer part.
func (rule *entry) storePart(windowEnd int64, partition int, loaded part) {
	rule.mutex.Lock()
	defer rule.mutex.Unlock()
	window := rule.windows[windowEnd]
	if window == nil || window.parts == nil {
		return
	}
	history := window.parts[partition]
	latest := history.latest.source
	if latest == sealedSource || latest.isEqualTo(loaded.source) || latest != nil && loaded.source != sealedSource && latest.revision > loaded.source.revision {
		return
	}
	window.parts[partition] = partHistory{latest: loaded, previous: history.latest}
	if rule.addBytes(window.parts[partition].measureBytes() - history.measureBytes()); loaded.source != sealedSource {
		return
	}
	previousBytes := window.measureBytes()
	window.joinSealedParts()
	rule.addBytes(window.measureBytes() - previousBytes)
}
