package ingest

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	readinessFileName          = "readiness-v1"
	temporaryReadinessFileName = readinessFileName + ".tmp"
	// minUnpolledDuration exceeds the time between two polls. A shorter gap is too brief to be recorded as an outage.
	minUnpolledDuration = 5 * time.Second
	maxReadyRangeCount  = 32
	maxReadinessBytes   = maxReadyRangeCount*2*binary.MaxVarintLen64 + crc32.Size
)

// readinessHistory holds Report.UnpolledReadiness. The coordinator takes a time without polls for an outage,
// and only a collector can refute that, so the history is kept in a file. While polls arrive, nothing is written.
type readinessHistory struct {
	disk platform.Disk
	// hasFile is true if the file or its temporary copy may exist.
	hasFile bool

	mutex sync.Mutex
	// ranges is in time order. The slice is replaced, never modified.
	ranges []state.TimeRange
	// The latest poll arrived at the process uptime pollUptime, and at the cluster time pollTime, which is 0 if unknown.
	pollUptime time.Duration
	pollTime   int64
}

// recordPoll drops the ranges of closed windows, and those that wrong clocks have dated ahead. It returns the others.
func (history *readinessHistory) recordPoll(uptime time.Duration, pollTime int64, view *state.View) []state.TimeRange {
	history.mutex.Lock()
	defer history.mutex.Unlock()
	history.pollUptime, history.pollTime = uptime, pollTime
	history.ranges = slices.DeleteFunc(slices.Clone(history.ranges), func(ready state.TimeRange) bool {
		isFuture := pollTime != 0 && ready.Start > max(pollTime, view.FindAdmissionTime())+state.MinStepSeconds
		return ready.End <= view.Floor || isFuture
	})
	return history.ranges
}

// addReadiness adds the part after the latest poll of a period of readiness. It returns all ranges.
func (history *readinessHistory) addReadiness(
	firstUptime, lastUptime time.Duration,
) (ranges []state.TimeRange, hasChanged bool) {
	history.mutex.Lock()
	defer history.mutex.Unlock()
	if history.pollTime == 0 || lastUptime-history.pollUptime < minUnpolledDuration {
		return history.ranges, false
	}
	ranges, added := history.ranges, state.TimeRange{
		Start: history.pollTime + state.ToSeconds(max(firstUptime-history.pollUptime, 0)),
		End:   history.pollTime + state.ToSeconds(lastUptime-history.pollUptime) + 1,
	}
	if last := len(ranges) - 1; last >= 0 && ranges[last] == added {
		return ranges, false
	} else if last >= 0 && ranges[last].Start == added.Start {
		ranges = ranges[:last]
	}
	history.ranges = append(slices.Clone(ranges[max(len(ranges)+1-maxReadyRangeCount, 0):]), added)
	return history.ranges, true
}

func readReadinessFile(disk platform.Disk) (ranges []state.TimeRange, _ error) {
	file, err := disk.OpenReadOnly(readinessFileName)
	if err != nil {
		return nil, err
	}
	stored, err := io.ReadAll(io.NewSectionReader(file, 0, maxReadinessBytes))
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	size := len(stored) - crc32.Size
	if size < 0 || crc32.Checksum(stored[:size], codec.CRCTable) != binary.LittleEndian.Uint32(stored[size:]) {
		return nil, fmt.Errorf("file %s fails its checksum", readinessFileName)
	}
	decoder := codec.NewDecoder(stored[:size])
	for decoder.HasMore() {
		ranges = append(ranges, state.TimeRange{Start: decoder.ReadVarint(), End: decoder.ReadVarint()})
	}
	return ranges, decoder.Err()
}

func removeIfExists(disk platform.Disk, name string) error {
	if err := disk.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func writeReadinessFile(disk platform.Disk, ranges []state.TimeRange) error {
	var encoded []byte
	for _, ready := range ranges {
		encoded = codec.AppendVarints(encoded, ready.Start, ready.End)
	}
	if err := removeIfExists(disk, temporaryReadinessFileName); err != nil {
		return err
	}
	file, err := disk.Create(temporaryReadinessFileName)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(binary.LittleEndian.AppendUint32(encoded, crc32.Checksum(encoded, codec.CRCTable)), 0)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return cmp.Or(disk.Rename(temporaryReadinessFileName, readinessFileName), disk.Sync())
}

// LoadReadiness reads what earlier processes have saved on disk. It must be called before the first poll.
func (ingester *Ingester) LoadReadiness(disk platform.Disk) {
	ranges, err := readReadinessFile(disk)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		ingester.environment.Logger.Warn("a past time without a coordinator may be reported as an outage", "error", err)
	}
	ingester.history.disk, ingester.history.ranges, ingester.history.hasFile = disk, ranges, true
}

// SaveReadiness writes to disk for how long this collector has been ready without a poll, or deletes an outdated file.
func (ingester *Ingester) SaveReadiness() error {
	// In this order, an acknowledgment after an idle time cannot extend the period before that time.
	lastUptime := time.Duration(ingester.activity.lastUptime.Load())
	firstUptime := min(time.Duration(ingester.activity.firstUptime.Load()), lastUptime)
	history := &ingester.history
	switch ranges, hasChanged := history.addReadiness(firstUptime, lastUptime); {
	case hasChanged:
		history.hasFile = true
		return writeReadinessFile(history.disk, ranges)
	case history.hasFile && len(ranges) == 0:
		err := errors.Join(
			removeIfExists(history.disk, readinessFileName), removeIfExists(history.disk, temporaryReadinessFileName))
		history.hasFile = err != nil
		return err
	}
	return nil
}
