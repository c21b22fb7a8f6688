package state

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spanfold/spanfold/internal/meta"
)

// The catalog key of a trace block or results object sorts by time, so a query reads only the entries near its range:
//
//	ObjectPrefix COLLECTION.PARTITION.<scope><duration class>-<last time>@NAME
//
// An object that overlaps [first, last] has its last time in [first, last + its duration], which is one key
// range per scope and duration class. Every other key is ObjectPrefix NAME. It has a letter in place of the
// scope, and every time range includes it.
const (
	// scopeSingleSpans marks the trace blocks without HasOnlyKeptTraces.
	scopeDefault, scopeSingleSpans = 0, 1
	nameSeparator                  = "@"
	// MaxCatalogTime is above the last time in any key.
	MaxCatalogTime = 999_999_999_999
)

// classSeconds holds the longest duration of each class. They exceed compaction's periods plus the default lateness.
var classSeconds = []int64{30 * 60, 4 * 3600, 32 * 3600}

func (collection Collection) isPartitionOf(whole Collection) bool {
	return strings.HasPrefix(string(collection), string(whole)+".")
}

func (collection Collection) formatTimeKey(scope, class int, lastTime int64) string {
	return fmt.Sprintf("%s%s.%d%d-%012d", ObjectPrefix, collection, scope, class, min(lastTime, MaxCatalogTime))
}

// FormatObjectKey returns the catalog key of a new object of one partition's collection.
func (collection Collection) FormatObjectKey(name string, contents *Contents) string {
	var firstTime, lastTime int64
	scope := scopeDefault
	switch {
	case collection.isPartitionOf(CollectionResults):
		firstTime, lastTime = contents.MinTime, contents.MaxTime
	case collection.isPartitionOf(CollectionBlocks):
		firstTime, lastTime = min(contents.FirstWindow, contents.MinTime), contents.FindMaxFirstSeen()
		if !contents.HasOnlyKeptTraces {
			scope = scopeSingleSpans
		}
	}
	class, _ := slices.BinarySearch(classSeconds, lastTime-firstTime)
	if lastTime <= 0 || lastTime >= MaxCatalogTime || class == len(classSeconds) {
		return ObjectPrefix + name
	}
	return collection.formatTimeKey(scope, class, lastTime) + nameSeparator + name
}

func parseObjectName(key string) string {
	suffix := strings.TrimPrefix(key, ObjectPrefix)
	return suffix[strings.Index(suffix, nameSeparator)+1:]
}

// parseLastTime returns MaxCatalogTime for a key without a time.
func parseLastTime(key string) int64 {
	prefix, _, hasTime := strings.Cut(key, nameSeparator)
	if lastTime, err := strconv.ParseInt(prefix[strings.LastIndexByte(prefix, '-')+1:], 10, 64); hasTime && err == nil {
		return lastTime
	}
	return MaxCatalogTime
}

// selectScopesFrom returns the keys of scope and all later scopes, and the keys without a time.
func (collection Collection) selectScopesFrom(scope int) meta.Range {
	keys := collection.Range()
	return meta.Range{Start: fmt.Sprint(keys.Start, scope), End: keys.End}
}

// SelectSingleSpanBlocks returns a range that includes each block of one partition that lacks HasOnlyKeptTraces.
func (collection Collection) SelectSingleSpanBlocks() meta.Range {
	return collection.selectScopesFrom(scopeSingleSpans)
}

// SelectTimes returns ranges that include each object of one partition's collection that overlaps [firstTime, lastTime],
// and some others. A trace block lasts from FirstWindow to FindMaxFirstSeen, and any other object from MinTime to MaxTime.
func (collection Collection) SelectTimes(firstTime, lastTime int64) []meta.Range {
	firstTime = min(max(firstTime, 0), MaxCatalogTime)
	lastTime = min(max(lastTime, firstTime), MaxCatalogTime)
	lastScope := scopeDefault
	if collection.isPartitionOf(CollectionBlocks) {
		lastScope = scopeSingleSpans
	}
	var ranges []meta.Range
	for scope := range lastScope + 1 {
		for class, seconds := range classSeconds {
			ranges = append(ranges, meta.Range{Start: collection.formatTimeKey(scope, class, firstTime), End: collection.formatTimeKey(scope, class, lastTime+seconds+1)})
		}
	}
	return append(ranges, collection.selectScopesFrom(lastScope+1))
}

// ReadObjects returns a copy of snapshot that also holds the catalog entries in ranges, which may overlap.
// It fails once the store has compacted the snapshot's revision.
func (snapshot *Snapshot) ReadObjects(store meta.Store, ranges ...meta.Range) (*Snapshot, error) {
	entries, err := store.ReadAt(snapshot.Revision, ranges...)
	if err != nil {
		return nil, fmt.Errorf("read the catalog at revision %d: %w", snapshot.Revision, err)
	}
	objects, err := decodeRecords[Object](entries)
	if err != nil {
		return nil, err
	}
	extended := *snapshot
	extended.Objects = sortObjects(append(objects, snapshot.Objects...))
	return &extended, nil
}

// ReadObjectsByTime is ReadObjects for SelectTimes of collection, which is one partition or all.
func (snapshot *Snapshot) ReadObjectsByTime(store meta.Store, collection Collection, firstTime, lastTime int64) (*Snapshot, error) {
	isResults := collection == CollectionResults || collection.isPartitionOf(CollectionResults)
	if isResults && snapshot.listsResults && firstTime >= snapshot.resultsSince {
		return snapshot, nil
	}
	if strings.Contains(string(collection), ".") {
		return snapshot.ReadObjects(store, collection.SelectTimes(firstTime, lastTime)...)
	}
	return snapshot.ReadObjects(store, collection.selectTimesOfAll(snapshot.Settings, firstTime, lastTime)...)
}

// selectTimesOfAll is SelectTimes for every partition.
func (collection Collection) selectTimesOfAll(settings Settings, firstTime, lastTime int64) (ranges []meta.Range) {
	partitionCount := settings.PartitionCount
	if collection == CollectionResults {
		partitionCount = settings.CountMergePartitions()
	}
	for partition := range partitionCount {
		ranges = append(ranges, collection.SelectPartition(partition).SelectTimes(firstTime, lastTime)...)
	}
	return ranges
}

// sortObjects sorts objects by name, and removes the duplicates of overlapping ranges.
func sortObjects(objects []*Object) []*Object {
	slices.SortFunc(objects, compareObjects)
	return removeDuplicateObjects(objects)
}

// removeDuplicateObjects needs objects sorted by name.
func removeDuplicateObjects(objects []*Object) []*Object {
	return slices.CompactFunc(objects, func(left, right *Object) bool { return left.Name == right.Name })
}
