package decide

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/stream"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// verdictTable is the part of a memory that verdicts need, at one time. Handlers read it without a lock.
type verdictTable struct {
	releasableCut, progressCut int64
	splitCount                 int
	defaultReason              traceblock.Reason
	streams                    map[state.StreamID]committedStream
	// verdictWords shares its array with the memory, which may still add keep reasons. All else is immutable.
	verdictWords []uint64
}

type committedStream struct {
	position int64
	held     []heldRange
}

// A verdict word holds, from its lowest bit on: a trace's keep reason, its committed keep reason, its tag, and the
// VerdictDetail of the first reason.
const (
	reasonShift          = 0
	committedReasonShift = verdictBits
	traceTagShift        = 32 - traceTagBits
	detailShift          = 32
)

// updateVerdictWord must follow each change of a trace's ID, sample decision, sample flags, flags or committed flags.
func (memory *memory) updateVerdictWord(index uint32) {
	trace := &memory.traces[index]
	hash := digest.HashTrace(&trace.id)
	reason := findKeepReason(trace.flags, trace.sample)
	var detail uint32
	switch reason {
	case traceblock.ReasonSample:
		detail = math.Float32bits(float32(trace.sample))
	case traceblock.ReasonRule:
		detail = memory.findRuleTag(index)
	default:
	}
	word := uint32(reason)<<reasonShift |
		uint32(findKeepReason(trace.committedFlags, trace.getCommittedSample()))<<committedReasonShift |
		computeTraceTag(hash)<<traceTagShift
	atomic.StoreUint64(&memory.verdictWords[index], uint64(word)|uint64(detail)<<detailShift)
}

func (memory *memory) buildVerdictTable() *verdictTable {
	table := &verdictTable{
		releasableCut: memory.findReleasableCut(), progressCut: memory.progress.Cut, defaultReason: memory.findDefaultReason(),
		streams: make(map[state.StreamID]committedStream, len(memory.streams)), verdictWords: memory.verdictWords,
		splitCount: memory.splitCount,
	}
	for id, progress := range memory.streams {
		position := progress.committedPosition
		if failpoint.HasDefect(failpoint.EvaluateUncommittedRange) {
			position = progress.decidedPosition
		}
		table.streams[id] = committedStream{position: position, held: progress.held}
	}
	return table
}

// hasDecided requires every stream of the releasing cut, unless nothing will be folded.
func (table *verdictTable) hasDecided(release state.Release) bool {
	if release.IsUnconfirmed {
		return table.progressCut >= release.Cut
	}
	return table.releasableCut >= release.Cut
}

// hasFinalAnswer reports whether the table has all verdicts of request, or lacks only a release that waits for a
// missing stream.
func (table *verdictTable) hasFinalAnswer(request VerdictRequest) bool {
	if request.splitCount != table.splitCount || table.streams[request.Evaluated.ID].position < request.Evaluated.End {
		return false
	}
	isReleaseBlocked := request.needsEvaluation() && table.progressCut >= request.Release.Cut
	return !request.needsRelease() || table.hasDecided(request.Release) || isReleaseBlocked
}

// hasPartialAnswer reports whether the table lets reduce advance the evaluation or, if none is requested, the release.
func (table *verdictTable) hasPartialAnswer(request VerdictRequest) bool {
	if request.splitCount != table.splitCount {
		return false
	}
	position := table.streams[request.Evaluated.ID].position
	if request.needsEvaluation() {
		return position > request.Evaluated.Start
	}
	return position > request.Released.Start && table.hasDecided(request.Release)
}

func (table *verdictTable) listVerdicts(request VerdictRequest) Verdicts {
	end := table.streams[request.Evaluated.ID].position
	request.Evaluated.End, request.Released.End = min(request.Evaluated.End, end), min(request.Released.End, end)
	verdicts := Verdicts{CommittedPosition: end, IsReleased: table.hasDecided(request.Release)}
	verdicts.Evaluated = table.listRangeVerdicts(request.Evaluated, committedReasonShift, false, traceblock.ReasonNone)
	if verdicts.IsReleased {
		verdicts.Released = table.listRangeVerdicts(request.Released, reasonShift, request.Release.IsUnconfirmed, table.defaultReason)
	}
	return verdicts
}

// listRangeVerdicts takes each reason from the bits of a verdict word at shift.
func (table *verdictTable) listRangeVerdicts(
	positions stream.Range, shift int, isUnconfirmed bool, defaultReason traceblock.Reason,
) (list VerdictList) {
	ranges := table.streams[positions.ID].held
	for _, held := range ranges[countRangesBefore(ranges, positions.Start):] {
		if held.Start >= positions.End || positions.Start >= positions.End {
			break
		}
		findSpan := func(position int64) int {
			return sort.Search(len(held.spans), func(index int) bool { return held.Start+int64(held.spans[index].recordOffset) >= position })
		}
		spans := held.spans[findSpan(positions.Start):findSpan(positions.End)]
		list.encoded = slices.Grow(list.encoded, len(spans))
		for _, span := range spans {
			word := atomic.LoadUint64(&table.verdictWords[span.traceAndDuplicate>>1])
			verdict := byte(VerdictDuplicate)
			if span.traceAndDuplicate&1 == 0 {
				if verdict &= byte(word >> shift); isUnconfirmed {
					verdict = withholdOpenSample(verdict, word)
				}
				verdict = cmp.Or(verdict, byte(defaultReason))
			}
			list.appendVerdict(held.Start+int64(span.recordOffset), uint32(word)>>traceTagShift, verdict)
			if shift == reasonShift && hasDetail(verdict) {
				list.appendDetail(VerdictDetail(word >> detailShift))
			}
		}
	}
	return list
}
