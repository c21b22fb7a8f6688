package state

import "github.com/spanfold/spanfold/internal/meta"

// UnknownStreams is the Stream of a Loss of objects or metadata, which may have held the spans of any stream.
const UnknownStreams StreamID = -1

// Loss records that an operator discarded data. Spans of the windows in [Start, End) may be missing.
type Loss struct {
	Stream StreamID `json:"stream"`
	Start  int64    `json:"start"`
	End    int64    `json:"end"`
}

// BuildUnsealedLoss returns the loss of every unsealed window that may have admitted a span by clusterTime.
func (snapshot *Snapshot) BuildUnsealedLoss(stream StreamID, clusterTime int64) Loss {
	lastTime := max(clusterTime+ToSeconds(snapshot.Settings.MaxClockSkew), snapshot.FindLastDecidedWindow())
	return Loss{Stream: stream, Start: snapshot.FindSealedBoundary(), End: lastTime + 1}
}

// BuildDiscardWrite returns the write by which an operator accepts the loss of all data that no node has.
func BuildDiscardWrite() meta.Write {
	return meta.Write{Key: DiscardRecord.Key(), Value: Encode(Versioned{})}
}

// ListDeletions returns the writes that discard the stream and its parts, and the condition that it is unchanged.
func (stream *Stream) ListDeletions() (meta.Condition, []meta.Write) {
	key := KindStream.FormatName(stream.ID).Key()
	writes := []meta.Write{{Key: key}}
	for _, part := range stream.Parts {
		writes = append(writes, meta.Write{Key: ObjectPrefix + part.Object})
	}
	return meta.Condition{Key: key, Revision: stream.Revision}, writes
}
