package state

import "encoding/json"

// StreamID is unique in the cluster's lifetime.
type StreamID int64

// SelectPartition returns the partition whose worker serves the digests of the stream once it is closed.
func (id StreamID) SelectPartition(partitionCount int) int {
	return int(uint64(id) * 0x9e3779b97f4a7c15 >> 32 % uint64(partitionCount))
}

// StreamState says where a stream's unreduced records are. A stream only moves down this list, and may skip a state.
type StreamState string

const (
	// StreamOpen means that the records are on both replicas, which may still accept appends.
	StreamOpen StreamState = ""
	// StreamFinalized means that the length is fixed. The records before the parts are only on the replicas.
	StreamFinalized StreamState = "finalized"
	// StreamClosed means that the parts hold all unreduced records, so nothing depends on the replicas.
	StreamClosed StreamState = "closed"
)

// Stream registers a stream, and is the cursor of its reduce task. A position is a byte offset at
// a record boundary. The record is deleted once the stream is reduced up to its final position.
type Stream struct {
	Versioned
	ID    StreamID `json:"id"`
	Owner Process  `json:"owner"`
	Peer  Process  `json:"peer"`
	// The rules have been evaluated over the records before EvaluatedPosition. Those before ReducedPosition have also
	// been stored or folded. Invariant: ReducedPosition <= EvaluatedPosition.
	EvaluatedPosition int64 `json:"evaluated,omitempty"`
	ReducedPosition   int64 `json:"reduced,omitempty"`
	// ReducedPartitionCount is the number of partitions whose spans in the record at ReducedPosition are already stored
	// or folded. Only a large record takes several commits.
	ReducedPartitionCount int `json:"reduced_partitions,omitempty"`
	// ReducedSplitCount selects the prefix of the Layout to which ReducedPartitionCount refers.
	ReducedSplitCount int `json:"reduced_splits,omitempty"`
	// RetainedBytes of the records before ReducedPosition must not be deleted, because later ones may extend their
	// dictionary. They begin with the first record of a chain.
	RetainedBytes int64 `json:"retained,omitempty"`
	// CountedFrom is the position from which rejected spans are counted at their evaluation. Earlier ones, which an
	// earlier release has evaluated, are counted when they are stored. It is nil until this release's first flush.
	CountedFrom *int64 `json:"counted_from,omitempty"`
	// Overflows holds the start of each evaluated, unreduced record with a span that has exceeded a cardinality budget.
	Overflows PositionRange `json:"overflows,omitzero"`
	State     StreamState   `json:"state,omitempty"`
	// Unrecoverable is set when a close has found that neither copy holds all the cut positions.
	Unrecoverable bool `json:"unrecoverable,omitempty"`
	// IsSalvaged is set if the stream was closed with the records that remained after the metadata had lost writes.
	IsSalvaged bool `json:"salvaged,omitempty"`
	// FinalPosition is the length of a finalized or closed stream.
	FinalPosition int64 `json:"final,omitempty"`
	// Parts hold consecutive records that end at FinalPosition.
	Parts []StreamPart `json:"parts,omitempty"`
}

// FindRetainedPosition returns the position before which records may be deleted. It never decreases.
func (stream *Stream) FindRetainedPosition() int64 {
	return stream.ReducedPosition - stream.RetainedBytes
}

// HasFinalPosition reports whether the stream's length is fixed.
func (stream *Stream) HasFinalPosition() bool { return stream.State != StreamOpen }

// IsClosed reports whether nothing depends on the stream's replicas.
func (stream *Stream) IsClosed() bool { return stream.State == StreamClosed }

// IsConsumed reports whether the stream is reduced up to its final position, and so needs no record.
func (stream *Stream) IsConsumed() bool {
	return stream.HasFinalPosition() && stream.ReducedPosition >= stream.FinalPosition
}

// RemoveReducedParts removes and returns the parts before the retained position. It does not modify the elements of Parts.
func (stream *Stream) RemoveReducedParts() (removed []StreamPart) {
	for len(stream.Parts) > 0 && stream.Parts[0].End <= stream.FindRetainedPosition() {
		removed, stream.Parts = append(removed, stream.Parts[0]), stream.Parts[1:]
	}
	return removed
}

// UnmarshalJSON also converts the two flags that releases up to 0.4.0 wrote in place of State.
func (stream *Stream) UnmarshalJSON(data []byte) error {
	type currentFields Stream
	record := struct {
		*currentFields
		IsFinalized bool `json:"finalized"`
		IsClosed    bool `json:"closed"`
	}{currentFields: (*currentFields)(stream)}
	err := json.Unmarshal(data, &record)
	if record.IsClosed {
		stream.State = StreamClosed
	} else if record.IsFinalized {
		stream.State = StreamFinalized
	}
	return err
}

// PositionRange holds the positions [Start, End) of a stream.
type PositionRange struct {
	Start int64 `json:"start"`
	End   int64 `json:"end"`
}

// Contains reports whether position is in the range.
func (positions PositionRange) Contains(position int64) bool {
	return positions.Start <= position && position < positions.End
}

// StreamPart is an object that holds the positions [Start, End) of a stream.
type StreamPart struct {
	Object string `json:"object"`
	Start  int64  `json:"start"`
	End    int64  `json:"end"`
}
