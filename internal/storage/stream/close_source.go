package stream

import (
	"fmt"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
)

// closeSource reads the final contents of a stream.
type closeSource struct {
	store  *Store
	stream *state.Stream
	local  *replica
	// end is the local durableEnd if this process is a registered replica, because no append beyond
	// it was acknowledged. A restarted process may have an old disk, and so knows no end
	// unless the stream is finalized.
	end int64
	// other is nil if an operator has removed the other replica's node.
	other *state.Node
}

// readRecords returns valid records at position from either copy, or nothing at the stream's end.
func (source *closeSource) readRecords(position int64) ([]byte, error) {
	positions := Range{ID: source.stream.ID, Start: position, End: source.end}
	data, localErr := source.local.readRecords(positions, nil)
	if len(data) > 0 || position >= source.end {
		return data, nil
	}
	if source.other != nil {
		data, err := source.store.callRead(source.other.Process, positions, source.stream.Revision)
		if len(data) > 0 || err != nil {
			return data, err
		}
	}
	return nil, localErr
}

// saveParts writes the records from start on as objects, and returns them with their end position. If start is the
// reduced position, and a record follows, they begin with the retained records.
func (source *closeSource) saveParts(attempt *task.Attempt, start int64) ([]state.StreamPart, int64, error) {
	stream := source.stream
	if start != stream.ReducedPosition || stream.RetainedBytes == 0 {
		return saveRecords(attempt, state.CollectionStreams, start, partBytes, source.readRecords)
	}
	if !stream.HasFinalPosition() {
		if data, err := source.readRecords(start); len(data) == 0 {
			return nil, start, err
		}
	}
	parts, end, err := saveRecords(attempt, state.CollectionStreams, stream.FindRetainedPosition(), partBytes, source.readRecords)
	if err == nil && end == start && !stream.HasFinalPosition() { // The stream's record would be deleted without parts.
		err = fmt.Errorf("the record at position %d was readable only once", start)
	}
	return parts, end, err
}

// saveRecords is saveParts for any source. A part ends once it has minPartBytes.
func saveRecords(
	attempt *task.Attempt, collection state.Collection, start int64, minPartBytes int,
	readRecords func(position int64) ([]byte, error),
) (parts []state.StreamPart, end int64, err error) {
	var part []byte
	for end = start; ; {
		data, err := readRecords(end)
		if err != nil {
			return nil, 0, err
		}
		part, end = append(part, data...), end+int64(len(data))
		if len(part) >= minPartBytes || (len(data) == 0 && len(part) > 0) {
			objectName, err := attempt.AddPart(collection, part, end-int64(len(part)))
			if err != nil {
				return nil, 0, err
			}
			parts = append(parts, state.StreamPart{Object: objectName, Start: end - int64(len(part)), End: end})
			part = nil // A write that timed out may still be reading it.
		}
		if len(data) == 0 {
			return parts, end, nil
		}
	}
}
