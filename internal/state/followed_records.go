package state

import (
	"fmt"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
)

// recentResultsAge covers a dashboard of one day, with about 100 catalog entries per partition.
const recentResultsAge = 25 * time.Hour

var (
	// watchedKeys omits the keys that sort before the catalog, above all the disk epochs, which each node rewrites.
	watchedKeys      = meta.Range{Start: ObjectPrefix, End: meta.SelectPrefix(RootPrefix).End}
	outputObjectKeys = CollectionOutputs.Range()
	runKeys          = CollectionRuns.Range()
	resultKeys       = CollectionResults.Range()
)

// addFollowed appends the entries that a Follower keeps. Like a listing, it omits the results that end before
// resultsSince, of which a restore writes the whole retention.
func (groups recordGroups) addFollowed(entries []meta.Entry, resultsSince int64) {
	for _, entry := range entries {
		kind := findKind(entry.Key)
		switch {
		case outputObjectKeys.Contains(entry.Key):
			kind = kindOutputObjects
		case resultKeys.Contains(entry.Key) && parseLastTime(entry.Key) < resultsSince:
			continue
		case runKeys.Contains(entry.Key), resultKeys.Contains(entry.Key), IsJoinObject(strings.TrimPrefix(entry.Key, ObjectPrefix)):
			kind = kindResultObjects
		case kind == kindObjects:
			continue
		}
		groups[kind] = append(groups[kind], &cachedRecord{Entry: entry})
	}
}

// listFollowedRecords reads the snapshot from which a Follower starts.
func listFollowedRecords(environment *Environment) (*Snapshot, error) {
	entries, revision, err := environment.Meta.Read(meta.SelectPrefix(statePrefix), outputObjectKeys, runKeys,
		CollectionTuples.Range(), CollectionJoined.Range(), CollectionJoinRuns.Range(), CollectionProvisional.Range(),
		meta.SelectKey(RejectionsKey), meta.SelectKey(OutagesKey))
	if err != nil {
		return nil, fmt.Errorf("read metadata: %w", err)
	}
	empty := newSnapshot(environment.Settings)
	empty.resultsSince = environment.Scheduler.Now().Add(-recentResultsAge).Unix()
	ranges := CollectionResults.selectTimesOfAll(environment.Settings, empty.resultsSince, MaxCatalogTime)
	results, err := environment.Meta.ReadAt(revision, ranges...)
	if err != nil {
		return nil, fmt.Errorf("read the catalog at revision %d: %w", revision, err)
	}
	groups := recordGroups{}
	groups.addFollowed(entries, empty.resultsSince)
	groups.addFollowed(results, empty.resultsSince)
	return empty.applyChanges(revision, groups)
}
