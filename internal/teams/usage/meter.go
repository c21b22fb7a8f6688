package usage

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/teams"
)

// maxPendingBatches bounds the report of a node whose answers do not reach the coordinator.
const maxPendingBatches = 32

// Meter collects the counts of one process. The zero value has no teams. It is safe for concurrent use.
//
// Each poll closes a batch of counts. Every report repeats a batch until a poll acknowledges its sequence number, so a
// lost or repeated answer changes no sum.
type Meter struct {
	teams atomic.Pointer[teams.Set]

	mutex sync.Mutex
	// open holds the counts since the uptime openedAt.
	open         ByTeam
	openedAt     time.Duration
	pending      []closedBatch // Oldest first.
	lastSequence int64
}

type closedBatch struct {
	sequence           int64
	openedAt, closedAt time.Duration
	entries            []byte
}

// SetTeams sets the result of GetTeams.
func (meter *Meter) SetTeams(set *teams.Set) { meter.teams.Store(set) }

// GetTeams returns the cluster's teams, as far as this process knows them. Without any, callers count nothing.
func (meter *Meter) GetTeams() *teams.Set { return meter.teams.Load() }

// Add counts activity of team.
func (meter *Meter) Add(team string, counts Counts) {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	if meter.open == nil {
		meter.open = ByTeam{}
	}
	meter.open.Add(team, counts)
}

// AddBlock counts a committed trace block, if the cluster has teams.
func (meter *Meter) AddBlock(byteCount int) {
	if byteCount > 0 && meter.GetTeams() != nil {
		meter.Add("", Counts{BlockBytes: int64(byteCount)})
	}
}

// BuildReport returns the batches after acknowledgedSequence for ReadReport, or nil if there are none.
func (meter *Meter) BuildReport(acknowledgedSequence int64, uptime time.Duration) (report []byte) {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	if len(meter.open) > 0 {
		meter.closeBatch(uptime)
	}
	meter.openedAt = uptime
	meter.pending = slices.DeleteFunc(meter.pending, func(batch closedBatch) bool {
		return batch.sequence <= max(acknowledgedSequence, meter.lastSequence-maxPendingBatches)
	})
	for _, batch := range meter.pending {
		report = codec.AppendVarints(report, batch.sequence, (uptime - batch.openedAt).Milliseconds(), (uptime - batch.closedAt).Milliseconds())
		report = codec.AppendBytes(report, batch.entries)
	}
	return report
}

// closeBatch requires mutex. An entry is a name, a uvarint with a bit for each nonzero count, and those counts.
func (meter *Meter) closeBatch(uptime time.Duration) {
	var entries []byte
	for _, team := range slices.Sorted(maps.Keys(meter.open)) {
		mask, values := uint64(0), make([]byte, 0, 64)
		for index, field := range meter.open[team].listFields() {
			if *field != 0 {
				mask, values = mask|1<<index, binary.AppendVarint(values, *field)
			}
		}
		entries = append(binary.AppendUvarint(codec.AppendBytes(entries, []byte(team)), mask), values...)
	}
	clear(meter.open)
	meter.lastSequence++
	meter.pending = append(meter.pending, closedBatch{meter.lastSequence, meter.openedAt, uptime, entries})
}

// Entry is one team's counts in one batch of a report.
type Entry struct {
	// Team aliases the report.
	Team []byte
	Counts
	// The batch covers the time from StartAge to EndAge before its report.
	StartAge, EndAge time.Duration
}

// ReadReport visits the entries of the batches after lastSequence, and returns the highest sequence number that it has
// read. It stops at malformed input.
func ReadReport(report []byte, lastSequence int64, visit func(*Entry)) int64 {
	var entry Entry
	for batches := codec.NewDecoder(report); batches.HasMore(); {
		sequence := batches.ReadVarint()
		entry.StartAge = time.Duration(batches.ReadVarint()) * time.Millisecond
		entry.EndAge = time.Duration(batches.ReadVarint()) * time.Millisecond
		entries := codec.NewDecoder(batches.ReadBytes())
		if batches.Err() != nil {
			break
		}
		for sequence > lastSequence && entries.HasMore() {
			entry.Team, entry.Counts = entries.ReadBytes(), Counts{}
			mask := entries.ReadUvarint()
			for index, field := range entry.listFields() {
				if mask&(1<<index) != 0 {
					*field = entries.ReadVarint()
				}
			}
			if entries.Err() != nil {
				break
			}
			visit(&entry)
		}
		lastSequence = max(lastSequence, sequence)
	}
	return lastSequence
}
