package neighborhood

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"slices"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/otlp"
)

const (
	// defaultMaxTraceBytes holds about 300,000 spans.
	defaultMaxTraceBytes = 32 << 20
	kindServer           = 2
)

// Request selects the spans that Plan.Join visits.
type Request struct {
	// Inputs needs every table of one partition whose window is within Plan.FindMaxJoinWindows of a selected one.
	Inputs []Input
	// The windows that start in [Start, End) are selected.
	Start, End, WindowSeconds int64
	// SelectOutput returns the output that gets the joined spans of window. The spans of a trace are consecutive.
	SelectOutput func(window int64) *Output
	// Visit is called once that output has the span as its last row. It may reset the output.
	Visit func(window int64, isTraceKept bool) error
	// MaxTraceBytes, unless 0, replaces defaultMaxTraceBytes. A trace whose tuples take more memory is read again for
	// each part of that size. It affects no result.
	MaxTraceBytes int
}

func (request *Request) isSelected(window int64) bool {
	return request.Start <= window && window < request.End
}

// tupleReference is a tuple with its group. It is zero for no tuple.
type tupleReference struct {
	*tuple
	group *decodedGroup
}

// relatives holds what the spans of one trace and window can read within one reach.
type relatives struct {
	totals totals
	root   tupleReference
	// parents holds the two preferred spans with each ID, because a span is not its own parent.
	parents [][2]tupleReference
	// parentIndex has the index plus 1 in parents of each ID.
	parentIndex spanIndex
}

// joiner is one call of Plan.Join.
type joiner struct {
	Request
	plan      *Plan
	relatives []relatives // By index in plan.reaches.
	yielder   platform.Yielder

	// The current trace. groups is empty if it is too large, which makes partCount exceed 1.
	traceID    otlp.TraceID
	groups     []*decodedGroup
	tupleCount int
	windows    []int64 // The selected ones in which it has a span that a rule may match.
	partCount  uint64
	part       uint64
}

// Join calls request.Visit for each span of the selected windows that satisfies the local filter of some rule.
// The joined spans depend only on the set of spans in the inputs, and not on how they are divided or ordered.
func (plan *Plan) Join(request Request) error {
	request.MaxTraceBytes = cmp.Or(request.MaxTraceBytes, defaultMaxTraceBytes)
	current := &joiner{Request: request, plan: plan, relatives: make([]relatives, len(plan.reaches))}
	scan := plan.startScan(&request, otlp.TraceID{})
	for scan.peekTraceID() != nil {
		if current.readTrace(scan); scan.err != nil {
			break
		}
		for _, window := range current.windows {
			for current.part = 0; current.part < current.partCount; current.part++ {
				if err := current.joinWindow(window); err != nil {
					return err
				}
			}
		}
		scan.releaseChunks()
	}
	return scan.err
}

// readTrace makes the next trace the current one.
func (j *joiner) readTrace(scan *groupScan) {
	j.traceID, j.groups, j.windows = *scan.peekTraceID(), j.groups[:0], j.windows[:0]
	releasedBytes := 0
	j.tupleCount = 0
	for next := &j.traceID; next != nil && *next == j.traceID; next = scan.peekTraceID() {
		if !scan.cursors[0].isSelected && len(j.windows) == 0 {
			j.yielder.AddWork(tupleNanos)
			scan.skipGroup()
			scan.releaseChunks()
			continue
		}
		read := scan.readGroup()
		if read == nil {
			return
		}
		j.tupleCount += len(read.tuples)
		j.yielder.AddWork(tupleNanos * (1 + len(read.tuples)))
		isCandidate := func(span tuple) bool { return span.flags&flagCandidate != 0 }
		if j.isSelected(read.window) && !slices.Contains(j.windows, read.window) && slices.ContainsFunc(read.tuples, isCandidate) {
			j.windows = append(j.windows, read.window)
		}
		j.groups = append(j.groups, read)
		if finishedBytes := scan.measureFinishedBytes(); releasedBytes+finishedBytes > j.MaxTraceBytes {
			j.groups, releasedBytes = slices.Delete(j.groups, 0, len(j.groups)), releasedBytes+finishedBytes
			scan.releaseChunks()
		}
	}
	j.partCount = uint64(1 + releasedBytes/j.MaxTraceBytes)
}

// visitGroups visits all groups of the current trace. Those of a large one are valid only until visit returns.
func (j *joiner) visitGroups(visit func(*decodedGroup) error) error {
	if j.partCount == 1 {
		for _, current := range j.groups {
			if err := visit(current); err != nil {
				return err
			}
		}
		return nil
	}
	scan := j.plan.startScan(&j.Request, j.traceID)
	for next := scan.peekTraceID(); next != nil && bytes.Compare(next[:], j.traceID[:]) <= 0; next = scan.peekTraceID() {
		if *next != j.traceID {
			scan.skipGroup()
		} else if read := scan.readGroup(); read != nil {
			j.yielder.AddWork(tupleNanos * len(read.tuples))
			if err := visit(read); err != nil {
				return err
			}
		}
		scan.releaseChunks()
	}
	return scan.err
}

var partSeed = maphash.MakeSeed()

// isInPart reports whether the current part has the spans with an ID, and their children.
func (j *joiner) isInPart(spanID uint64) bool {
	return j.partCount == 1 || maphash.Comparable(partSeed, spanID)%j.partCount == j.part
}

// joinWindow visits the joined spans of the current trace and part in window.
func (j *joiner) joinWindow(window int64) error {
	for index := range j.relatives {
		found := &j.relatives[index]
		found.totals, found.root, found.parents = totals{}, tupleReference{}, slices.Delete(found.parents, 0, len(found.parents))
		found.parentIndex.reset(min(j.tupleCount, maxChunkTupleCount))
	}
	err := j.visitGroups(func(current *decodedGroup) error {
		for index, selected := range j.plan.reaches {
			if max(current.window-window, window-current.window) <= selected.windowCount*j.WindowSeconds {
				j.addRelatives(&j.relatives[index], selected, current)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	output := j.SelectOutput(window)
	output.beginTrace()
	return j.visitGroups(func(current *decodedGroup) error {
		if current.window != window {
			return nil
		}
		tuples := current.tuples
		for index := range tuples {
			if span := &tuples[index]; span.flags&flagCandidate != 0 && j.isInPart(span.parentID) {
				output.addRow(&j.traceID, tupleReference{span, current}, j.relatives)
				if err := j.Visit(window, span.flags&flagTraceKept != 0); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

func (j *joiner) addRelatives(target *relatives, selected *reach, current *decodedGroup) {
	target.totals.add(current.omitted)
	tuples := current.tuples
	for index := range tuples {
		span := tupleReference{&tuples[index], current}
		target.totals.add(span.summarize())
		if selected.readsRoot && span.flags&flagRoot != 0 && span.isPreferredTo(target.root.tuple) {
			target.root = j.retainTuple(span)
		}
		if !selected.readsParent || !j.isInPart(span.spanID) {
			continue
		}
		number := target.parentIndex.getOrAdd(span.spanID)
		if *number == 0 {
			target.parents = append(target.parents, [2]tupleReference{j.retainTuple(span)})
			*number = uint32(len(target.parents))
		} else if preferred := &target.parents[*number-1]; span.isPreferredTo(preferred[0].tuple) {
			*preferred = [2]tupleReference{j.retainTuple(span), preferred[0]}
		} else if span.isPreferredTo(preferred[1].tuple) {
			preferred[1] = j.retainTuple(span)
		}
	}
}

// retainTuple returns a reference that outlasts visitGroups. For a large trace it is a copy.
func (j *joiner) retainTuple(span tupleReference) tupleReference {
	if j.partCount == 1 {
		return span
	}
	copied, owner := *span.tuple, &decodedGroup{cells: make([]valueCells, span.valueCount)}
	copied.firstValue = 0
	for index, valueIndex := range span.group.getValueIndexes(span.tuple) {
		owner.values = append(owner.values, value{data: bytes.Clone(span.group.values[valueIndex].data)})
		owner.valueIndexes, owner.cells[index].slotIndex = append(owner.valueIndexes, uint32(index)), span.group.cells[valueIndex].slotIndex
	}
	return tupleReference{&copied, owner}
}

// compareIdentities is the order of preference among several parents or roots. It is 0 only for copies of one span.
func compareIdentities(left, right *tuple) int {
	comparePreference := func(isLeftPreferred, isRightPreferred bool) int {
		switch {
		case isLeftPreferred == isRightPreferred:
			return 0
		case isLeftPreferred:
			return -1
		default:
			return 1
		}
	}
	return cmp.Or(
		comparePreference(left.kind == kindServer, right.kind == kindServer),
		cmp.Compare(left.startNanos, right.startNanos), cmp.Compare(left.spanID, right.spanID),
		cmp.Compare(left.endNanos, right.endNanos), cmp.Compare(left.kind, right.kind),
		comparePreference(left.status == otlp.StatusCodeError, right.status == otlp.StatusCodeError))
}

// isPreferredTo is true if other is nil.
func (span *tuple) isPreferredTo(other *tuple) bool {
	return other == nil || compareIdentities(span, other) < 0
}

// findParent returns a zero reference if span has none.
func (found *relatives) findParent(span *tuple) tupleReference {
	if span.flags&flagHasParentID == 0 {
		return tupleReference{}
	}
	number := found.parentIndex.find(span.parentID)
	if number == 0 {
		return tupleReference{}
	}
	preferred := &found.parents[number-1]
	if span.parentID == span.spanID && compareIdentities(span, preferred[0].tuple) == 0 {
		return preferred[1]
	}
	return preferred[0]
}
