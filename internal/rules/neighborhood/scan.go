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

// chunk is a decoded chunk of an Input.
type chunk struct {
	tupleSet
	// planSlots holds the index in Plan.slots of each of slotNames, or -1.
	planSlots []int
	cells     [][roleCount]cell // By index in values.
	byteCount int
}

// groupReference is a group with its chunk.
type groupReference struct {
	*group
	chunk *chunk
}

// inputCursor is the next group of an Input.
type inputCursor struct {
	rows       sortedtable.Iterator
	window     int64
	chunk      *chunk
	groupIndex int
	high, low  uint64 // Of that group's trace ID.
}

// groupScan merges the groups of inputs in the order of their trace IDs. It implements heap.Interface.
type groupScan struct {
	plan    *Plan
	cursors []*inputCursor
	// The groups of finished are referenced until releaseChunks, which makes their memory that of later chunks.
	finished, unused []*chunk
	err              error
}

func (scan *groupScan) Len() int { return len(scan.cursors) }

func (scan *groupScan) Less(left, right int) bool {
	first, second := scan.cursors[left], scan.cursors[right]
	return first.high < second.high || first.high == second.high && first.low < second.low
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
func (plan *Plan) startScan(inputs []Input, firstID otlp.TraceID) *groupScan {
	scan := &groupScan{plan: plan}
	for _, input := range inputs {
		if cursor := (&inputCursor{rows: input.Table.Scan(firstID[:], nil), window: input.Window}); scan.advanceCursor(cursor) {
			heap.Push(scan, cursor)
		}
	}
	return scan
}

// advanceCursor reports false at the end of the input, and after an error.
func (scan *groupScan) advanceCursor(cursor *inputCursor) bool {
	if cursor.groupIndex++; cursor.chunk == nil || cursor.groupIndex == len(cursor.chunk.groups) {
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
	cursor.high, cursor.low = splitTraceID(&cursor.chunk.groups[cursor.groupIndex].traceID)
	return true
}

func (scan *groupScan) readChunk(cursor *inputCursor) (*chunk, error) {
	var decoded *chunk
	if last := len(scan.unused) - 1; last >= 0 {
		decoded, scan.unused = scan.unused[last], scan.unused[:last]
	} else {
		decoded = &chunk{}
	}
	if err := openChunk(&decoded.tupleSet, cursor.rows.Value()).appendGroups(&decoded.tupleSet, cursor.window); err != nil {
		return nil, err
	}
	decoded.planSlots = decoded.planSlots[:0]
	for _, name := range decoded.slotNames {
		index, isRead := scan.plan.slotsByName[name]
		if !isRead {
			index = -1
		}
		decoded.planSlots = append(decoded.planSlots, index)
	}
	decoded.cells = append(decoded.cells[:0], make([][roleCount]cell, len(decoded.values))...)
	decoded.byteCount = len(decoded.tuples)*tupleBytes + 4*len(decoded.valueIndexes)
	for _, current := range decoded.values {
		decoded.byteCount += valueBytes + len(current.data)
	}
	return decoded, nil
}

// peekTraceID returns the trace ID of the next group, or nil at the end and after an error.
func (scan *groupScan) peekTraceID() *otlp.TraceID {
	if len(scan.cursors) == 0 || scan.err != nil {
		return nil
	}
	return &scan.cursors[0].chunk.groups[scan.cursors[0].groupIndex].traceID
}

// readGroup returns the next group, which is valid until releaseChunks.
func (scan *groupScan) readGroup() groupReference {
	cursor := scan.cursors[0]
	next := groupReference{&cursor.chunk.groups[cursor.groupIndex], cursor.chunk}
	if scan.advanceCursor(cursor) {
		heap.Fix(scan, 0)
	} else {
		heap.Pop(scan)
	}
	return next
}

// measureFinishedBytes returns the memory that releaseChunks would free.
func (scan *groupScan) measureFinishedBytes() (byteCount int) {
	for _, finished := range scan.finished {
		byteCount += finished.byteCount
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
