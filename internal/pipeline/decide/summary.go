package decide

import (
	"cmp"
	"fmt"
	"math"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
	"github.com/spanfold/spanfold/internal/transport"
)

// Summary is what decide knows about a trace.
type Summary struct {
	// AsOf is a cluster time: the summary covers every span acknowledged before it.
	AsOf int64 `json:"as_of"`
	// DecidedCut is the newest cut of which the summary covers every stream.
	DecidedCut int64 `json:"decided_cut"`
	// LastCut holds all spans of the trace. It is 0 if the trace was never seen or is forgotten.
	LastCut   int64 `json:"last_cut"`
	FirstSeen int64 `json:"first_seen"`
	// SpanCount is the number of unique admitted spans since FirstSeen.
	SpanCount          uint64            `json:"span_count"`
	HasOutOfWindowSpan bool              `json:"has_out_of_window_span"`
	KeepReason         traceblock.Reason `json:"keep_reason"`
	// SampleRatio is the ratio with which the trace was sampled, or 0 if it is not in the sample.
	SampleRatio float32 `json:"sample_ratio,omitempty"`
	// WasPendingInBackup is true if SpanCount may include spans that a restored backup lacks.
	WasPendingInBackup bool `json:"was_pending_in_backup,omitempty"`
	// IndexedSince is the cluster time from which the partition has added to the folded index, or 0 if it does not.
	IndexedSince int64 `json:"indexed_since,omitempty"`
	// RestoreEndCut is 0 unless the trace is in a restored backup. Up to that cut, the trace may have left memory
	// without being kept, so it may have spans that LastCut and SpanCount omit.
	RestoreEndCut int64 `json:"restore_end_cut,omitempty"`
}

// FindLastSpanCut returns a cut that holds all spans of a kept trace, including those from before a restore.
func (summary *Summary) FindLastSpanCut() int64 { return max(summary.LastCut, summary.RestoreEndCut) }

type summaryRequest struct {
	TraceID   otlp.TraceID `json:"trace_id"`
	Partition int          `json:"partition"`
	MinCut    int64        `json:"min_cut"`
}

// FetchSummary returns the summary of a trace, from a partition that has decided the cut minCut.
func FetchSummary(environment *state.Environment, id otlp.TraceID, minCut int64) (Summary, error) {
	return callPartition[Summary](environment, transport.MethodGetTraceSummary, id, minCut)
}

// callPartition sends a summaryRequest to the partition of a trace.
func callPartition[Response any](
	environment *state.Environment, method transport.Method, id otlp.TraceID, minCut int64,
) (response Response, err error) {
	partition := digest.HashTrace(&id).SelectPartition(environment.GetLayout())
	target, err := environment.View.Get().FindPartitionTarget(partition)
	if err != nil {
		return response, err
	}
	request := summaryRequest{TraceID: id, Partition: partition, MinCut: minCut}
	return transport.CallJSON[Response](environment.Network, target, method, callTimeout, request)
}

func (service *Service) handleSummary(request summaryRequest) (Summary, error) {
	summaries, err := service.readSummaries(request.Partition, request.MinCut, []otlp.TraceID{request.TraceID})
	if err != nil {
		return Summary{}, err
	}
	return summaries[0], nil
}

// traceView is a copy of some traces of a memory, and of all else that their summaries need, at one time.
type traceView struct {
	memory        *memory
	traces        []traceState
	archive       archiveSearch
	watermark     state.Watermark
	hasRestore    bool
	restoreEndCut int64
}

// copyTraces returns the traces with the given IDs, from a partition that has decided the cut minCut.
func (service *Service) copyTraces(partition int, minCut int64, ids []otlp.TraceID) (traceView, error) {
	hasDecided := func(table *verdictTable) bool { return table.progressCut >= minCut }
	served, err := service.waitForPublication(partition, catchUpTimeout, hasDecided)
	if err != nil {
		return traceView{}, err
	}
	if !hasDecided(served.table) {
		return traceView{}, fmt.Errorf("partition %d has not decided cut %d", partition, minCut)
	}
	loaded := served.memory
	loaded.mutex.Lock()
	defer loaded.mutex.Unlock()
	view := traceView{
		memory: loaded, traces: make([]traceState, len(ids)), archive: loaded.archive, watermark: loaded.watermark,
		hasRestore: loaded.hasRestore, restoreEndCut: cmp.Or(loaded.restoreEndCut, loaded.watermark.Cut),
	}
	isServed := service.GetPartition(partition).published.Load().memory == loaded
	for position, id := range ids {
		trace := traceState{id: id, firstSeen: math.MaxUint32, isUnchecked: true}
		if index, exists := loaded.findTrace(id); exists {
			trace = loaded.traces[index]
			trace.sample = trace.getCommittedSample()
		}
		view.traces[position], isServed = trace, isServed && digest.HashTrace(&id).IsInRange(loaded.hashes)
	}
	if !isServed { // A replay may have advanced the watermark, but not yet the trace. After a fork, a child has it.
		return traceView{}, buildNotLoadedError(partition)
	}
	return view, nil
}

func (view *traceView) needsArchive(trace *traceState) bool {
	return trace.isUnchecked || trace.flags&flagRestored == 0 && view.hasRestore
}

func (view *traceView) buildSummary(trace *traceState) Summary {
	summary := Summary{
		AsOf: view.watermark.CoveredTime, DecidedCut: view.watermark.Cut,
		LastCut: int64(trace.lastCut), FirstSeen: int64(trace.firstSeen), SpanCount: uint64(trace.spanCount),
		HasOutOfWindowSpan: trace.flags&digest.FlagOutOfWindow != 0, KeepReason: findKeepReason(trace.flags, trace.sample),
		WasPendingInBackup: trace.flags&flagPendingInBackup != 0, IndexedSince: view.memory.indexedSince, SampleRatio: float32(trace.sample),
	}
	if trace.flags&flagRestored != 0 {
		summary.RestoreEndCut = view.restoreEndCut
	}
	return summary
}

// readSummaries returns the summary of each of ids, which must be distinct. It searches the archive at most once.
func (service *Service) readSummaries(partition int, minCut int64, ids []otlp.TraceID) ([]Summary, error) {
	view, err := service.copyTraces(partition, minCut, ids)
	if err != nil {
		return nil, err
	}
	summaries := make([]Summary, len(ids))
	var searched []traceState
	var positions []int
	for position := range view.traces {
		if trace := &view.traces[position]; view.needsArchive(trace) {
			searched, positions = append(searched, *trace), append(positions, position)
		} else {
			summaries[position] = view.buildSummary(trace)
		}
	}
	if err := view.archive.addArchivedStates(searched, view.memory.initialRatio, false); err != nil {
		view.memory.hasFailedSearch.Store(true)
		return nil, err
	}
	for index, position := range positions {
		summaries[position] = view.buildSummary(&searched[index])
	}
	return summaries, nil
}
