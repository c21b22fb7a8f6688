package state

import (
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/meta"
)

// ExportKinds lists the kinds of the exports' cursors, in the order of their deletion: DeferredRules must not outlast
// the cursor that says how far they are sent.
var ExportKinds = []Kind{KindForward, KindWrite, KindWritePartial, KindWriteLarge, KindWritePartialLarge, KindWriteCounters}

const (
	// KindWriteCounters is the remote write of cumulative series.
	KindWriteCounters Kind = "write_counters"
	// DefaultCounters stands for KindWriteCounters in Node.Exports until ResolveDefaultExports. It is never stored.
	DefaultCounters Kind = "default_counters"
)

// ResolveDefaultExports replaces DefaultCounters in the exports of a node that is about to register.
func (node *Node) ResolveDefaultExports(store meta.Store, isNewCluster bool) error {
	index := slices.Index(node.Exports, DefaultCounters)
	if index < 0 {
		return nil
	}
	hasDefaults, err := HasExportDefaults(store)
	if hasDefaults || isNewCluster {
		node.Exports[index] = KindWriteCounters
	} else if err == nil {
		node.Exports = slices.Delete(node.Exports, index, index+1)
	}
	return err
}

// ExportDefaultsKey holds an empty record in a cluster that a release after 0.4.0 has created. Such a cluster exports
// counters and its ID by default. An upgraded one keeps its series.
const ExportDefaultsKey = RootPrefix + "export-defaults"

// HasExportDefaults reports whether ExportDefaultsKey exists.
func HasExportDefaults(store meta.Store) (bool, error) {
	entries, _, err := store.Read(meta.SelectKey(ExportDefaultsKey))
	return len(entries) > 0, err
}

// ExportPosition is the progress of one partition of an export, which sends numbered units of items.
type ExportPosition struct {
	// Sequence is a lower bound of the numbers of the unsent units. The number of a trace block is the
	// revision in its name plus 1, or its ForwardSequence, and that of a window is its end.
	Sequence int64 `json:"sequence"`
	// LastItemID identifies the last item of the first unsent unit that has been sent, or is 0.
	LastItemID uint64 `json:"last_item,omitempty"`
	// Rejection counts the spans or samples that the destination has refused as invalid.
	Rejection ExportLoss `json:"rejection,omitzero"`
	// SkippedWindows counts the windows that reached their retention or maximum age unsent.
	SkippedWindows ExportLoss `json:"skipped_windows,omitzero"`
	// Incomplete is the newest window whose missing collectors this partition of KindWritePartial has recorded.
	Incomplete IncompleteWindow `json:"incomplete,omitzero"`
	// DeferredRules holds what this partition has left to KindWriteLarge or KindWritePartialLarge, sorted by name.
	// An entry may remain after it has been sent.
	DeferredRules []DeferredRule `json:"deferred_rules,omitempty"`
	// Recheck is zero unless this partition of KindForward may have sent a status that awaits a missing stream.
	Recheck StatusRecheck `json:"recheck,omitzero"`
	// Lanes holds the progress of each deferred rule in KindWriteLarge and KindWritePartialLarge. There, Sequence is a
	// lower bound for all lanes, which only releases up to 0.3.0 have raised.
	Lanes map[string]LanePosition `json:"lanes,omitempty"`
	// ExternalLabels holds the flags with which this partition of KindWrite has sent its latest window.
	ExternalLabels string `json:"external_labels,omitempty"`
	// Counters is the state of a partition of KindWriteCounters.
	Counters CounterPosition `json:"counters,omitzero"`
}

// CounterStage is what a partition of KindWriteCounters has committed for the window end Sequence.
type CounterStage int

// The stages, in their order.
const (
	CounterStageIdle      CounterStage = iota
	CounterStageCollected              // The increments of its merge partition are stored.
	CounterStageApplied                // Its totals include the increments of all partitions.
	CounterStageAnnounced              // The zeros of its new series are sent.
)

// CounterOrigin is the start of one run of KindWriteCounters. It is zero in a cursor whose run has ended.
type CounterOrigin struct {
	// Revision distinguishes the runs.
	Revision meta.Revision `json:"revision"`
	// FirstEnd is the time of the first samples, and SealedEnd the initial CounterPosition.SealedEnd.
	FirstEnd  int64 `json:"first_end"`
	SealedEnd int64 `json:"sealed_end"`
}

// CounterPosition describes the objects of one partition of CollectionCounters.
type CounterPosition struct {
	Origin CounterOrigin `json:"origin"`
	Stage  CounterStage  `json:"stage,omitempty"`
	// IsWithheld is true if the totals at Sequence may be too low to be sent: see Snapshot.IsWithheld.
	IsWithheld bool `json:"withheld,omitempty"`
	// SealedEnd is a window end: no window up to it adds further increments.
	SealedEnd int64 `json:"sealed_end"`
	// JoinedEnd is SealedEnd for the rules across spans, or 0 if it is that of Origin.
	JoinedEnd int64 `json:"joined_end,omitempty"`
	// OmittedUntil holds, by name, the rules with too many series, and the time of the first samples that may have them.
	OmittedUntil map[string]int64 `json:"omitted_until,omitempty"`
}

// DeferRemainingItems defers the items of a rule that follow LastItemID in the window being sent.
func (position *ExportPosition) DeferRemainingItems(name string) {
	rules := slices.DeleteFunc(slices.Clone(position.DeferredRules), func(rule DeferredRule) bool {
		return rule.Name == name
	})
	rules = append(rules, DeferredRule{Name: name, FirstEnd: position.Sequence, LastEnd: position.Sequence, AfterItemID: position.LastItemID})
	slices.SortFunc(rules, func(left, right DeferredRule) int { return strings.Compare(left.Name, right.Name) })
	position.DeferredRules = rules
}

// StatusRecheck selects the forwarded traces whose status must be sent again once no stream is missing.
type StatusRecheck struct {
	// Sequence is a lower bound of the numbers of their blocks, and CatalogTime is where a read of those starts.
	Sequence    int64 `json:"sequence"`
	CatalogTime int64 `json:"catalog_time"`
	// FirstWindow is a lower bound of the window start of their last spans. A merged block also holds older traces.
	FirstWindow int64 `json:"first_window"`
}

// LanePosition has the fields of ExportPosition that each deferred rule has for itself.
type LanePosition struct {
	Sequence   int64  `json:"sequence"`
	LastItemID uint64 `json:"last_item,omitempty"`
	// Revision is that of the record which the lane's latest commit has replaced.
	Revision meta.Revision `json:"revision"`
}

// DeferredRule is the samples and stale markers of all versions of a rule at the window ends [FirstEnd, LastEnd].
type DeferredRule struct {
	Name     string `json:"name"`
	FirstEnd int64  `json:"first_end"`
	LastEnd  int64  `json:"last_end"`
	// AfterItemID, unless 0, is the last item of the rule at FirstEnd that is not deferred.
	AfterItemID uint64 `json:"after_item,omitempty"`
	// LastJoinEnd is the last of those ends at which it is a rule across spans, whose windows settle and seal later, or 0.
	LastJoinEnd int64 `json:"last_join_end,omitempty"`
}

// IncompleteWindow is a window that has settled without the spans of some collectors.
type IncompleteWindow struct {
	End                   int64 `json:"end"`
	MissingCollectorCount int   `json:"missing_collectors"`
	// WithheldIntervals holds the intervals, in seconds, of the rules whose windows with this end get no samples.
	WithheldIntervals []int64 `json:"withheld_intervals,omitempty"`
}

// Expiry is what retention has deleted in one partition, as far as it affects queries and exports.
type Expiry struct {
	// LastWindowEnd is the end of the newest window whose results have been deleted.
	LastWindowEnd int64       `json:"last_window_end,omitempty"`
	UnsentSpans   ExportLoss  `json:"unsent_spans,omitzero"`
	Traces        TraceExpiry `json:"traces,omitzero"`
}

// ExportLoss accounts for data that a destination will not receive.
type ExportLoss struct {
	TotalCount int64 `json:"total"`
	// LastTime is a cluster time.
	LastTime    int64  `json:"last_time"`
	LastMessage string `json:"last_message,omitempty"`
}

// AddCount records a loss at clusterTime, if count is positive.
func (loss *ExportLoss) AddCount(count, clusterTime int64) {
	if count > 0 {
		loss.TotalCount, loss.LastTime = loss.TotalCount+count, clusterTime
	}
}

// GetExportExpiry returns the spans, or for remote write the windows, that have expired before a partition sent them.
func (snapshot *Snapshot) GetExportExpiry(kind Kind, partition int) ExportLoss {
	if kind == KindForward {
		return snapshot.Cursors.Compact[partition].Expiry.UnsentSpans
	}
	return snapshot.Cursors.Exports[kind][partition].Export.SkippedWindows
}

// IsExportEnabled reports whether any worker has a destination for an export, so one wrongly
// configured worker does not end it.
func (snapshot *Snapshot) IsExportEnabled(kind Kind) bool {
	return slices.ContainsFunc(snapshot.Nodes, func(node *Node) bool { return snapshot.WorkerSettings.HasExport(node, kind) })
}

// FindExportWorker returns the ID of the worker that runs a partition of an export, or "" if no reachable one has the
// destination. It prefers the partition's own worker, and then those that the coordinator has given other partitions.
func (snapshot *Snapshot) FindExportWorker(kind Kind, partition int) string {
	assignments := snapshot.Coordinator.Assignments
	if partition >= len(assignments) {
		return ""
	}
	if own := snapshot.FindNode(assignments[partition]); own != nil && snapshot.WorkerSettings.HasExport(own, kind) {
		return own.ID
	}
	var assigned, unassigned []string
	for _, node := range snapshot.Nodes {
		switch {
		case !snapshot.WorkerSettings.HasExport(node, kind) || !snapshot.IsReachable(node.ID):
		case slices.Contains(assignments, node.ID):
			assigned = append(assigned, node.ID)
		default:
			unassigned = append(unassigned, node.ID)
		}
	}
	for _, candidates := range [][]string{assigned, unassigned} {
		if len(candidates) > 0 {
			return candidates[partition%len(candidates)]
		}
	}
	return ""
}
