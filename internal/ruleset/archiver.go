package ruleset

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/storage/task"
)

const (
	// maxArchiveInterval gives a few archives per day, or one per chain of deltas if that is fewer.
	maxArchiveInterval = 6 * time.Hour
	// An archive ends with the first chain that reaches maxArchiveBytes.
	maxArchiveBytes = 32 << 20
	// maxResultPeriod is the longest time that one results object covers, so an expired window may be stored that long.
	maxResultPeriod = 24 * time.Hour
)

// Archiver moves the rule sets whose results have all expired from the metadata to archives, and deletes the versions
// that only they have. The metadata then holds the changes of one retention.
//
// It commits an archive first, and then deletes its keys in several transactions. Any Archiver continues those.
type Archiver struct {
	environment   *state.Environment
	objects       *object.Client
	nextCheckTime time.Duration
	// cleanedBefore is the first set whose unused parts this process has not deleted.
	cleanedBefore int64
}

// NewArchiver returns an Archiver. Several may run at once: the schedule's revision admits one commit.
func NewArchiver(environment *state.Environment, objects *object.Client) *Archiver {
	return &Archiver{environment: environment, objects: objects}
}

// Advance commits at most one archive.
func (archiver *Archiver) Advance(snapshot *state.Snapshot) error {
	environment, newestNumber := archiver.environment, snapshot.Schedule.FindNewestNumber()
	if newestNumber == 0 || snapshot.IsRestoring() {
		return nil
	}
	if archiver.cleanedBefore <= newestNumber {
		start := cmp.Or(archiver.cleanedBefore, snapshot.Schedule.Activations[0].Number)
		if err := deleteUnusedParts(environment.Meta, start, newestNumber+1); err != nil {
			return err
		}
		archiver.cleanedBefore = newestNumber + 1
	}
	now, retention := environment.Scheduler.Uptime(), snapshot.FindRetention().ResultRetention
	if now < archiver.nextCheckTime || snapshot.FindLastExpiredWindowEnd() == 0 {
		return nil
	}
	interval := min(retention/4, maxArchiveInterval)
	archiver.nextCheckTime = now + min(interval, time.Minute) // For a failure, or a further archive.
	hasArchived, err := archiver.archiveSets(snapshot.FindLastExpiredWindowEnd() - state.ToSeconds(min(retention, maxResultPeriod)))
	if err == nil && !hasArchived {
		archiver.nextCheckTime = now + interval
	}
	if errors.Is(err, meta.ErrConflict) {
		return nil
	}
	return err
}

// archiveSets archives some of the sets whose windows have ended by expiredBefore.
func (archiver *Archiver) archiveSets(expiredBefore int64) (hasArchived bool, _ error) {
	store := archiver.environment.Meta
	// The schedule is read first, so its revision guards the list of archives.
	schedules, err := state.ReadRecords[state.Schedule](store, state.ScheduleRecord.Range())
	if len(schedules) == 0 {
		return false, err
	}
	archives, err := listArchives(store)
	if err == nil && len(archives) > 0 {
		err = archiver.deleteArchivedKeys(archives[len(archives)-1].end)
	}
	if err != nil {
		return false, err
	}
	history, err := ReadHistory(store)
	if err != nil {
		return false, err
	}
	expired := selectExpired(history, schedules[0], expiredBefore)
	if len(expired) == 0 {
		return false, nil
	}
	data, end, err := encodeArchive(store, expired, history[len(expired)].Number)
	if data == nil {
		return false, err
	}
	attempt := task.Begin(archiver.environment, archiver.objects, state.ScheduleRecord, schedules[0].Revision)
	defer attempt.Release()
	if _, err := attempt.AddObject(selectArchiveCollection(expired[0].Number, end), data, state.Contents{}); err != nil {
		return false, err
	}
	if _, err := attempt.Commit(schedules[0]); err != nil {
		return false, err
	}
	return true, archiver.deleteArchivedKeys(end)
}

// selectExpired returns the oldest consecutive activations that have left the schedule, and that no Timeline needs for
// a window after expiredBefore.
func selectExpired(history []state.Activation, schedule *state.Schedule, expiredBefore int64) []state.Activation {
	var maxInterval int64
	for _, activation := range history {
		maxInterval = max(maxInterval, slices.Max(append([]int64{0}, activation.Intervals...)))
	}
	for index, activation := range history {
		if activation.Number >= schedule.Activations[0].Number || activation.Number != history[0].Number+int64(index) ||
			!isObsolete(activation, expiredBefore-2*maxInterval) {
			return history[:index]
		}
	}
	return nil
}

// encodeArchive returns an archive of the first chains of expired, and the number after them, which is that of a whole
// set. data is nil if no chain has expired entirely. nextNumber is that of the set after expired. It leaves a gap in the
// restored history of a cluster that had lost an archive.
func encodeArchive(store meta.Store, expired []state.Activation, nextNumber int64) (data []byte, end int64, _ error) {
	var sets []meta.Entry
	start, count, byteCount := expired[0].Number, 0, 0
	for index := 0; index <= len(expired); index++ {
		number := start + int64(index)
		if index == len(expired) {
			number = nextNumber
		}
		encoded, err := readEncodedSet(store, number)
		if err != nil {
			return nil, 0, err
		}
		if rules.ParseDeltaChain(encoded).SetCount == 0 {
			if count = index; byteCount >= maxArchiveBytes {
				break
			}
		}
		sets, byteCount = append(sets, meta.Entry{Key: formatSetKey(number), Value: encoded}), byteCount+len(encoded)
	}
	writer := sortedtable.NewWriter(sortedtable.Options{Compression: codec.CompressionZstd})
	for _, activation := range expired[:count] { // Their keys precede those of the sets.
		writer.Add([]byte(formatHistoryKey(activation.Number)), state.Encode(activation))
	}
	for _, set := range sets[:count] {
		writer.Add([]byte(set.Key), set.Value)
	}
	return writer.Finish(), start + int64(count), nil
}

// deleteArchivedKeys deletes what the metadata still has of the sets before end. Each step needs what the next deletes.
func (archiver *Archiver) deleteArchivedKeys(end int64) error {
	store := archiver.environment.Meta
	deleteRange := func(keys meta.Range) error {
		entries, _, err := store.Read(keys)
		return cmp.Or(err, deleteEntries(store, entries))
	}
	sets, err := readSets(store, meta.Range{Start: formatSetKey(0), End: formatSetKey(end)})
	if err != nil {
		return err
	}
	if len(sets) > 0 {
		if err := archiver.deleteVersions(sets, end); err != nil {
			return err
		}
		if err := deleteRange(meta.Range{Start: formatHistoryKey(0), End: formatHistoryKey(end)}); err != nil {
			return err
		}
		// A new revision of the schedule makes every Timeline forget the activations, before their sets disappear.
		entries, _, err := store.Read(state.ScheduleRecord.Range())
		if len(entries) > 0 {
			_, err = store.Commit([]meta.Condition{{Key: entries[0].Key, Revision: entries[0].Revision}}, []meta.Write{{Key: entries[0].Key, Value: entries[0].Value}})
		}
		if err != nil {
			return err
		}
		if err := deleteEntries(store, sets); err != nil {
			return err
		}
	}
	return deleteRange(meta.Range{Start: formatPartsPrefix(0), End: formatPartsPrefix(end)})
}

// deleteVersions deletes the definitions of the rules of sets that no set from end on has.
//
// An apply writes the definition of each version that the newest set lacks, so a version that returns after the set end
// has a later revision than that set. An interim set or a suspension can take one from an older set without a write, but
// only before that set has ended.
func (archiver *Archiver) deleteVersions(sets []meta.Entry, end int64) error {
	store := archiver.environment.Meta
	history, err := ReadHistory(store)
	if err != nil || formatSetKey(history[0].Number) != sets[0].Key {
		return err // Without an error, this step is done and the next has begun.
	}
	if index := slices.IndexFunc(history, func(activation state.Activation) bool { return activation.Number >= end }); index >= 0 {
		end = history[index].Number // The history may have a gap.
	}
	keysByVersion := map[rules.Version]string{}
	for _, set := range sets {
		added, err := rules.DecodeAddedRules(set.Value)
		if err != nil {
			return fmt.Errorf("%s: %w", set.Key, err)
		}
		for _, rule := range added {
			keysByVersion[rule.Version] = formatVersionKey(rule)
		}
	}
	reader, lastEnd := NewSetReader(store), int64(0)
	for _, activation := range history {
		if activation.Number < end {
			lastEnd = max(lastEnd, activation.Until)
		} else if activation.Number == end || activation.AppliedAt <= lastEnd {
			ruleList, err := reader.ReadSet(activation.Number)
			if err != nil {
				return err
			}
			for _, rule := range ruleList {
				delete(keysByVersion, rule.Version)
			}
		}
	}
	first, revision, err := store.Read(meta.SelectKey(formatSetKey(end)))
	if len(first) == 0 {
		return cmp.Or(err, meta.ErrConflict)
	}
	var ranges []meta.Range
	for _, key := range slices.Sorted(maps.Values(keysByVersion)) {
		ranges = append(ranges, meta.SelectKey(key))
	}
	versions, err := store.ReadAt(revision, ranges...)
	if err != nil {
		return err
	}
	return deleteEntries(store, slices.DeleteFunc(versions, func(entry meta.Entry) bool { return entry.Revision >= first[0].Revision }))
}
