package state

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spanfold/spanfold/internal/meta"
)

// streamIDShift is the number of bits that follow the revision in a StreamID.
const streamIDShift = 24

// BuildStreamID returns the ID of a stream that owner registers after it has read the metadata at revision.
// Each of its streams needs a higher revision than the previous one.
//
// Two recoveries from one log repeat the revisions and incarnations, and replicas may have the streams of both. So
// after a recovery the low bits are random. The registration fails if the ID is already listed.
func BuildStreamID(owner Process, revision meta.Revision, generateRandom func() uint64) StreamID {
	suffix := uint64(owner.Incarnation)
	if revision >= meta.LossRevisionStep {
		suffix = generateRandom()
	}
	return StreamID(revision<<streamIDShift) | StreamID(suffix&(1<<streamIDShift-1))
}

// GetRevision returns the revision in the ID. Up to release 0.4.0 that was the owner's incarnation.
func (id StreamID) GetRevision() meta.Revision { return meta.Revision(id >> streamIDShift) }

// MayHaveEnded reports whether the metadata may have listed the stream id with records, and deleted it since. If the
// result is false for an unlisted stream with records, its registration is among the writes that the metadata has lost.
//
// A stream is deleted only after the release of all its records, so it is older than the released cut. A stream from
// the lost writes is a hold younger than that cut, which does not advance during a salvage.
func (snapshot *Snapshot) MayHaveEnded(id StreamID) bool {
	hasStream := func(cut *Cut) bool { return cut.Positions[id] > 0 }
	released := snapshot.records[KindCut].find(snapshot.FindReleasedCut().Name().Key())
	return (released != nil && id.GetRevision() < released.Revision) || slices.ContainsFunc(snapshot.Cuts, hasStream)
}

// AwaitsStreamSalvage reports whether a salvage will replace the record of stream. An old record can also outlast a
// salvage of release 0.4.0, or belong to a stream that has been idle. It needs the cursors of compact.
func (snapshot *Snapshot) AwaitsStreamSalvage(stream *Stream) bool {
	return snapshot.MayLackWritesAfter(stream.Revision) && snapshot.IsSalvaging()
}

// FindStoredRevision returns a revision up to which store has consumed every output of reduce. Until then the stream
// records behind an output are the only form of its spans that a salvage can read. It is 0 during a salvage.
func (snapshot *Snapshot) FindStoredRevision() meta.Revision {
	if snapshot.IsSalvaging() {
		return 0
	}
	revision := snapshot.Revision
	for _, output := range snapshot.Outputs {
		if output.Revision <= revision && snapshot.AwaitsOutput(KindStore, output) {
			revision = output.Revision - 1
		}
	}
	return revision
}

// SelectParts returns the collection of the stream's parts.
func (id StreamID) SelectParts() Collection {
	return CollectionStreams + "." + Collection(KindStream.FormatName(id))
}

// AppendPartStart extends a name from FormatObjectName by the stream position at which the part starts.
func AppendPartStart(name string, start int64) string { return fmt.Sprintf("%s-%d", name, start) }

// ParsePartName returns the stream and the start of a part. The names of releases up to 0.4.0 lack the start.
func ParsePartName(name string) (id StreamID, start int64, ok bool) {
	suffix, isPart := strings.CutPrefix(name, string(CollectionStreams)+"."+string(KindStream)+"-")
	idText, _, _ := strings.Cut(suffix, ".")
	number, idErr := strconv.ParseInt(idText, 10, 64)
	start, startErr := strconv.ParseInt(suffix[strings.LastIndexByte(suffix, '-')+1:], 10, 64)
	return StreamID(number), start, isPart && idErr == nil && startErr == nil
}

// MaySalvagePart reports whether name is that of a stream's part that must outlive its catalog entry: during a salvage,
// and until store has consumed the outputs of that stream.
func (snapshot *Snapshot) MaySalvagePart(name string) bool {
	id, _, isPart := ParsePartName(name)
	if !isPart {
		return false
	}
	prefix := string(KindOutput.FormatName(KindStream.FormatName(id))) + "-"
	return snapshot.IsSalvaging() || slices.ContainsFunc(snapshot.Outputs, func(output *Output) bool {
		isOfStream := strings.HasPrefix(string(output.Name), prefix) || slices.Contains(output.PartStreams, id)
		return isOfStream && snapshot.AwaitsOutput(KindStore, output)
	})
}
