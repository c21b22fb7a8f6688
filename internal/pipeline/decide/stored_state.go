package decide

import (
	"cmp"
	"fmt"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
)

// StoredState is the state of one trace in a log or archive object.
type StoredState struct {
	TraceID   string       `json:"trace_id"`
	Flags     digest.Flags `json:"flags"`
	SpanCount uint32       `json:"span_count"`
	FirstSeen uint32       `json:"first_seen"`
	LastCut   uint32       `json:"last_cut"`
	// SampleRatio is 0 for a trace that is not sampled, and in the objects of releases up to 0.4.0.
	SampleRatio float32 `json:"sample_ratio,omitempty"`
}

func (trace *traceState) formatState() StoredState {
	return StoredState{
		TraceID: trace.id.String(), Flags: trace.flags, SpanCount: trace.spanCount, FirstSeen: trace.firstSeen, LastCut: trace.lastCut,
		SampleRatio: float32(max(trace.sample, notSampled)),
	}
}

func scanArchiveTraces(encoded []byte, visit func(*traceState)) error {
	table, err := sortedtable.OpenBytes(encoded)
	if err != nil {
		return err
	}
	var trace traceState
	rows := table.Scan(nil, nil)
	for rows.Next() {
		decoder := codec.NewDecoder(rows.Value())
		if trace = decodeArchiveRow(rows.Key(), &decoder); decoder.Err() != nil {
			return fmt.Errorf("decode the state of trace %s: %w", trace.id, decoder.Err())
		}
		visit(&trace)
	}
	return rows.Err()
}

// ScanLog validates a log object, and calls visit for each of its traces.
func ScanLog(encoded []byte, visit func(StoredState)) error {
	traces, err := decodeLogTraces(encoded)
	for index := 0; err == nil && index < len(traces); index++ {
		visit(traces[index].formatState())
	}
	return err
}

// ScanArchive calls visit for each row of an archive object.
func ScanArchive(encoded []byte, visit func(StoredState)) error {
	return scanArchiveTraces(encoded, func(trace *traceState) { visit(trace.formatState()) })
}

// BuildExpiryContents describes an object of the archive, the folded index or its span counts that replaces log
// objects at decidedCut.
func BuildExpiryContents(collection state.Collection, coordinator *state.Coordinator, decidedCut int64) state.Contents {
	contents := state.Contents{MinTime: coordinator.ClusterTime, MaxTime: coordinator.FindStorageTime()}
	if collection != state.CollectionArchive {
		contents.PrecedingCut = decidedCut // A trace of the object can return only in a later cut.
		contents.HasSecondFingerprints = true
	}
	return contents
}

// ConvertedLogs holds the objects that would replace log objects at their expiry. One without traces is nil.
type ConvertedLogs struct{ Archive, Counts, Folded []byte }

// CountSelection selects the traces that ConvertLogs gives a row of the span counts. The zero value selects none.
type CountSelection struct {
	// FirstSeenBefore is an exclusive bound for the traces that may have single spans.
	FirstSeenBefore int64
	// StoredCut excludes the traces with spans in the hold, which a count would report as folded.
	StoredCut int64
}

// SelectCounts returns the selection for a partition of snapshot, which lists its blocks.
func SelectCounts(snapshot *state.Snapshot, partition int) CountSelection {
	var firstSeenBefore int64
	for _, ancestor := range snapshot.Settings.GetLayout().ListLineage(partition) {
		firstSeenBefore = max(firstSeenBefore, snapshot.Cursors.Compact[ancestor].Expiry.Traces.SingleSpansBefore)
		for _, block := range snapshot.ListObjects(state.CollectionBlocks.SelectPartition(ancestor)) {
			if !block.HasOnlyKeptTraces {
				firstSeenBefore = max(firstSeenBefore, block.FindMaxFirstSeen()+1)
			}
		}
	}
	if firstSeenBefore == 0 {
		return CountSelection{}
	}
	return CountSelection{firstSeenBefore, snapshot.FindWatermark(state.KindStore).Cut}
}

// ConvertLogs converts the traces in hashes of all log objects of one partition, which are in commit order.
// initialRatio is the sample ratio at the cluster's creation.
func ConvertLogs(
	logs []*state.Object, hashes state.HashRange, readObject func(*state.Object) ([]byte, error), initialRatio float64, counted CountSelection,
) (ConvertedLogs, error) {
	loaded := newMemory(&state.DecideCursor{})
	for _, log := range logs {
		encoded, readErr := readObject(log)
		traces, err := decodeLogTraces(encoded)
		if err := cmp.Or(readErr, err); err != nil {
			return ConvertedLogs{}, fmt.Errorf("replay object %s: %w", log.Name, err)
		}
		for _, trace := range traces {
			if !digest.HashTrace(&trace.id).IsInRange(hashes) {
				continue
			}
			trace.resolveDecision(initialRatio)
			index := loaded.allocateTrace(trace.id)
			loaded.traces[index] = trace // Its count includes the spans of the earlier log objects.
		}
	}
	plan := expiry{singleSpanTraces: map[uint32]bool{}}
	for index, trace := range loaded.traces {
		plan.traceIndexes = append(plan.traceIndexes, uint32(index))
		isSelected := int64(trace.firstSeen) < counted.FirstSeenBefore && int64(trace.lastCut) <= counted.StoredCut
		if isSelected && trace.belongsInFoldedIndex() {
			plan.singleSpanTraces[uint32(index)] = true
		}
	}
	return ConvertedLogs{
		Archive: loaded.encodeArchive(plan), Counts: loaded.encodeSpanCounts(plan),
		Folded: loaded.encodeFoldedObject(plan),
	}, nil
}
