package neighborhood

import (
	"container/heap"
	"slices"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
)

// Input is an opened Table.
type Input struct {
	Window int64
	Table  *sortedtable.Reader
}

// chunk is a chunk of an Input. Its trace IDs are distinct, so a join needs one of its groups at a time.
type chunk struct {
	decoder chunkDecoder
	decodedGroup
}

// decodedGroup is a group with the values of its chunk.
type decodedGroup struct {
	tupleSet
	window  int64
	omitted totals
	values  []value
	cells   []valueCells // By index in values.
}

func (current *chunk) measureBytes() int {
	return len(current.decoder.encoded) + len(current.decoder.decompressed) + len(current.values)*valueBytes + len(current.tuples)*tupleBytes + 4*len(current.valueIndexes)
}

// inputCursor is the next group of an Input.
type inputCursor struct {
	rows       sortedtable.Iterator
	window     int64
	isSelected bool // By the Request.
	chunk      *chunk
	groupIndex int
	high, low  uint64 // Of that group's trace ID.
}

// groupScan merges the groups of inputs in the order of their trace IDs. Those of selected windows come first in a trace.
// It implements heap.Interface.
type groupScan struct {
	plan    *Plan
	cursors []*inputCursor
	// The groups of finished are referenced until releaseChunks, which makes their memory that of later chunks.
	finished, unused []*chunk
	planSlots        []int32 // The buffer of openChunk.
	err              error
}

func (scan *groupScan) Len() int { return len(scan.cursors) }

func (scan *groupScan) Less(left, right int) bool {
	first, second := scan.cursors[left], scan.cursors[right]
	if first.high != second.high {
		return first.high < second.high
	}
	return first.low < second.low || first.low == second.low && first.isSelected && !second.isSelected
}

func (scan *groupScan) Swap(left, right int) {
	scan.cursors[left], scan.cursors[right] = scan.cursors[right], scan.cursors[left]
}

func (scan *groupScan) Push(cursor any) { scan.cursors = append(scan.cursors, cursor.(*inputCursor)) }

func (scan *groupScan) Pop() any {
	scan.cursors = scan.cursors[:len(scan.cursors)-1]
	return nil
}

// startScan starts at the chunks that may have the trace firstID, so it may begin with a few earlier traces.
func (plan *Plan) startScan(request *Request, firstID otlp.TraceID) *groupScan {
	scan := &groupScan{plan: plan}
	for _, input := range request.Inputs {
		cursor := &inputCursor{rows: input.Table.Scan(firstID[:], nil), window: input.Window, isSelected: request.isSelected(input.Window)}
		if scan.advanceCursor(cursor) {
			heap.Push(scan, cursor)
		}
	}
	return scan
}

// advanceCursor reports false at the end of the input, and after an error.
func (scan *groupScan) advanceCursor(cursor *inputCursor) bool {
	if cursor.groupIndex++; cursor.chunk == nil || cursor.groupIndex == cursor.chunk.decoder.countGroups() {
		if cursor.chunk != nil {
			scan.finished = append(scan.finished, cursor.chunk)
		}
		if scan.err != nil {
			return false
		}
		if !cursor.rows.Next() {
			scan.err = cursor.rows.Err()
			return false
		}
		cursor.groupIndex = 0
		if cursor.chunk, scan.err = scan.readChunk(cursor); scan.err != nil {
			return false
		}
	}
	cursor.high, cursor.low = splitTraceID(cursor.chunk.decoder.getTraceID(cursor.groupIndex))
	return true
}

func (scan *groupScan) readChunk(cursor *inputCursor) (*chunk, error) {
	var decoded *chunk
	if last := len(scan.unused) - 1; last >= 0 {
		decoded, scan.unused = scan.unused[last], scan.unused[:last]
	} else {
		decoded = &chunk{}
	}
	decoded.tuples, decoded.valueIndexes = decoded.tuples[:0], decoded.valueIndexes[:0]
	decoded.values, decoded.decoder.decompressed = decoded.values[:0], decoded.decoder.decompressed[:0]
	return decoded, decoded.decoder.load(cursor.rows.Value(), cursor.window)
}

func (scan *groupScan) openChunk(decoded *chunk) error {
	if err := decoded.decoder.open(); err != nil {
		return err
	}
	decoded.window, decoded.values, scan.planSlots = decoded.decoder.window, decoded.decoder.values, scan.planSlots[:0]
	for _, name := range decoded.decoder.slotNames {
		index, isRead := scan.plan.slotsByName[name]
		if !isRead {
			index = -1
		}
		scan.planSlots = append(scan.planSlots, int32(index))
	}
	decoded.cells = slices.Grow(decoded.cells[:0], len(decoded.values))
	for index := range decoded.values {
		decoded.cells = append(decoded.cells, valueCells{slotIndex: scan.planSlots[decoded.values[index].slotIndex]})
	}
	return nil
}

// peekTraceID returns the trace ID of the next group, or nil at the end and after an error.
func (scan *groupScan) peekTraceID() *otlp.TraceID {
	if len(scan.cursors) == 0 || scan.err != nil {
		return nil
	}
	return scan.cursors[0].chunk.decoder.getTraceID(scan.cursors[0].groupIndex)
}

// readGroup decodes the next group, and returns nil after an error. The group is valid until releaseChunks,
// or until one of another trace is read.
func (scan *groupScan) readGroup() *decodedGroup {
	cursor := scan.cursors[0]
	current := cursor.chunk
	if !current.decoder.isOpen() {
		if scan.err = scan.openChunk(current); scan.err != nil {
			return nil
		}
	}
	if current.omitted, scan.err = current.decoder.decodeGroup(cursor.groupIndex, &current.tupleSet); scan.err != nil {
		return nil
	}
	scan.skipGroup()
	return &current.decodedGroup
}

func (scan *groupScan) skipGroup() {
	if scan.advanceCursor(scan.cursors[0]) {
		heap.Fix(scan, 0)
	} else {
		heap.Pop(scan)
	}
}

// measureFinishedBytes returns the memory that releaseChunks would free.
func (scan *groupScan) measureFinishedBytes() (byteCount int) {
	for _, finished := range scan.finished {
		byteCount += finished.measureBytes()
	}
	return byteCount
}

func (scan *groupScan) releaseChunks() {
	const maxUnusedCount = 16
	if len(scan.finished) > 0 {
		scan.unused = append(scan.unused, scan.finished[:min(len(scan.finished), maxUnusedCount-len(scan.unused))]...)
		scan.finished = slices.Delete(scan.finished, 0, len(scan.finished))
	}
}
