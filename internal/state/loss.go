package state

import (
	"cmp"
	"encoding/json"
	"fmt"
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/spanfold/spanfold/internal/meta"
)

// LossCause says what was lost.
type LossCause string

// The causes of a Loss.
const (
	// LossOfStream means that no copy of a stream is left in the cluster.
	LossOfStream LossCause = "stream"
	// LossOfObjects means that no copy of some objects is left. In a record of release 0.2.0 it may mean LossOfMetadata.
	LossOfObjects LossCause = "objects"
	// LossOfMetadata means that the metadata has continued from a state that may lack writes.
	LossOfMetadata LossCause = "metadata"
	// LossDuringRestore means that a backup's objects are not all restored yet. The restore deletes the record.
	LossDuringRestore LossCause = "restore"
	// LossOfBlocks means that a trace first seen before End may lack stored spans. It affects no window.
	LossOfBlocks LossCause = "blocks"
)

// OpenEnd is the End of a Loss whose last window is not known yet.
const OpenEnd = math.MaxInt64

// Loss says that acknowledged spans of the windows in [Start, End) may be missing.
//
// Nothing records what a lost stream or metadata log has admitted, and its collectors may be unreachable and still
// acknowledging. Such a loss is therefore committed with OpenEnd, no later than the change that lets its windows close.
// The coordinator sets End once it knows the latest time that a poll can have given them; see ComputeAdmissionBound.
type Loss struct {
	// Key is the record's key in the metadata store, if it was read from there.
	Key   string    `json:"-"`
	Cause LossCause `json:"cause"`
	Start int64     `json:"start"`
	End   int64     `json:"end"`
	// JoinStart, unless 0, is an earlier start for the rules across spans, whose unsealed state is lost too.
	JoinStart int64 `json:"join_start,omitempty"`
	// HasArchive is true in a LossDuringRestore once the catalog has all of the backup's archive objects.
	HasArchive bool `json:"has_archive,omitempty"`
	// PrecedingCut is, in a LossOfBlocks, a cut that covers no span of the lost blocks.
	PrecedingCut int64 `json:"preceding_cut,omitempty"`
	// IntactRanges holds the start and end of each range within [Start, End) that the loss does not affect.
	// They are in time order, and do not touch each other.
	IntactRanges [][2]int64 `json:"intact,omitempty"`
}

// ScanRanges yields, in time order, each contiguous part of the loss that affects a window in [start, end).
func (loss *Loss) ScanRanges(start, end int64) iter.Seq[Loss] {
	return func(yield func(Loss) bool) {
		intact := loss.IntactRanges
		first := sort.Search(len(intact), func(index int) bool { return intact[index][0] > start })
		for index := first; index <= len(intact); index++ {
			part := Loss{Cause: loss.Cause, Start: loss.Start, End: loss.End}
			if index > 0 {
				part.Start = intact[index-1][1]
			}
			if index < len(intact) {
				part.End = intact[index][0]
			}
			if part.Start >= end || (start < part.End && !yield(part)) {
				return
			}
		}
	}
}

// MayAffectTrace reports whether the blocks of a LossOfBlocks may have had spans of a trace. lastCut covers all of its
// spans, or is 0 if that is unknown.
func (loss *Loss) MayAffectTrace(firstSeen, lastCut int64) bool {
	return firstSeen < loss.End && (lastCut == 0 || lastCut > loss.PrecedingCut)
}

// UnmarshalJSON also reads the records of releases up to 0.2.0, which encode the cause in a stream ID.
func (loss *Loss) UnmarshalJSON(encoded []byte) error {
	type fields Loss
	stored := struct {
		*fields
		Stream StreamID `json:"stream"`
	}{fields: (*fields)(loss)}
	err := json.Unmarshal(encoded, &stored)
	causesByStream := map[StreamID]LossCause{0: LossDuringRestore, -1: LossOfObjects}
	loss.Cause = cmp.Or(loss.Cause, causesByStream[stored.Stream], LossOfStream)
	return err
}

// BuildWrite returns the write that stores the record.
func (loss *Loss) BuildWrite() meta.Write { return meta.Write{Key: loss.Key, Value: Encode(loss)} }

// BuildOpenLoss returns a new loss of every window that the snapshot has not sealed.
func (snapshot *Snapshot) BuildOpenLoss(cause LossCause) *Loss {
	name := KindLoss.FormatName(fmt.Sprintf("%s-%d", cause, snapshot.Revision))
	return &Loss{Key: name.Key(), Cause: cause, Start: snapshot.FindSealedBoundary(), End: OpenEnd}
}

// AddLoss appends loss to Losses or to BlockLosses, depending on its cause.
func (snapshot *Snapshot) AddLoss(loss *Loss) {
	if loss.Cause == LossOfBlocks {
		snapshot.BlockLosses = append(snapshot.BlockLosses, loss)
	} else {
		snapshot.Losses = append(snapshot.Losses, loss)
	}
}

// HasStreamLoss reports whether a Loss of any cause affects a window in [start, end).
func (snapshot *Snapshot) HasStreamLoss(start, end int64) bool {
	for _, loss := range snapshot.Losses {
		for range loss.ScanRanges(start, end) {
			return true
		}
	}
	return false
}

// HasLoss reports whether a window in [start, end) may lack acknowledged spans. It is then never called sealed.
func (snapshot *Snapshot) HasLoss(start, end int64) bool {
	return snapshot.HasStreamLoss(start, end) || snapshot.HasGap(start, end)
}

// IsRestoring reports whether a restore has begun and not finished.
func (snapshot *Snapshot) IsRestoring() bool {
	return slices.ContainsFunc(snapshot.Losses, func(loss *Loss) bool { return loss.Cause == LossDuringRestore })
}

// IsRestoringArchive reports whether a restore may still add archive objects, whose rows keep traces.
func (snapshot *Snapshot) IsRestoringArchive() bool {
	return slices.ContainsFunc(snapshot.Losses, func(loss *Loss) bool {
		return loss.Cause == LossDuringRestore && !loss.HasArchive
	})
}

// MayLackWritesAfter reports whether the metadata has continued from an old state since revision.
func (snapshot *Snapshot) MayLackWritesAfter(revision meta.Revision) bool {
	return revision != 0 && snapshot.Revision-revision >= meta.LossRevisionStep
}

// BuildDiscardWrite returns the write by which an operator accepts the loss of all data that no node has.
func BuildDiscardWrite() meta.Write {
	return meta.Write{Key: DiscardRecord.Key(), Value: Encode(Versioned{})}
}
