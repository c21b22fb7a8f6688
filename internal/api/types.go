// Package api defines the messages of the native HTTP API, and a client for it.
package api

import "encoding/json"

// States of a window or a result.
const (
	StatePartial = "partial"
	StateSealed  = "sealed"
)

// Result is one line of GET /spanfold/v1/results: one rule version, window and group.
type Result struct {
	Rule        string            `json:"rule"`
	RuleVersion string            `json:"rule_version"`
	WindowStart int64             `json:"window_start"`
	State       string            `json:"state"`
	Settled     bool              `json:"settled,omitempty"` // Set on partial results only.
	Labels      map[string]string `json:"labels,omitempty"`
	Group       map[string]string `json:"group"`
	Count       uint64            `json:"count"`
	Value       string            `json:"value,omitempty"`
	Quantiles   map[string]string `json:"quantiles,omitempty"`
	// Buckets holds counts that are not cumulative. The last is the overflow bucket.
	Buckets []uint64 `json:"buckets,omitempty"`
	// NativeBuckets identifies each element of Buckets but the last, for a native histogram.
	NativeBuckets []NativeBucket `json:"native_buckets,omitempty"`
	// Sum is the sum of a histogram's values, in the form of Value. It is empty if a release up to 0.4.0 counted any of them.
	Sum string `json:"sum,omitempty"`
	// ExemplarTraceID names a stored trace with a span in this result.
	ExemplarTraceID string `json:"exemplar_trace_id,omitempty"`
	// Warnings says why spans may be missing from a partial result. A sealed result never changes, and so has none.
	Warnings []string `json:"warnings,omitempty"`
	// MissingCollectors is as in Window.
	MissingCollectors []string `json:"missing_collectors,omitempty"`
}

// NativeBucket is a bucket of a Prometheus native histogram of schema 3. It holds the values of the
// given sign whose magnitude is in (2^((Index-1)/8), 2^(Index/8)]. Sign 0 is the bucket of the value 0.
type NativeBucket struct {
	Sign  int `json:"sign"`
	Index int `json:"index"`
}

// Window is one line of GET /spanfold/v1/windows.
type Window struct {
	WindowStart       int64    `json:"window_start"`
	State             string   `json:"state"`
	Settled           bool     `json:"settled"`
	WaitingFor        []string `json:"waiting_for,omitempty"`
	RuleSet           int64    `json:"rule_set"`
	RejectedSpanCount uint64   `json:"rejected_span_count"`
	Audit             Audit    `json:"audit"`
	// MissingCollectors holds up to 8 collectors whose spans an unsealed window may lack, even if it is settled.
	MissingCollectors []string `json:"missing_collectors,omitempty"`
}

// Audit accounts for the spans of one window. In a sealed window, Unique = Folded + Raw.
type Audit struct {
	Unique      uint64            `json:"unique"`
	Folded      uint64            `json:"folded"`
	Raw         uint64            `json:"raw"`
	Duplicate   uint64            `json:"duplicate"`
	RawByReason map[string]uint64 `json:"raw_by_reason"`
}

// Statuses of a trace.
const (
	TraceComplete   = "complete"
	TracePending    = "pending"
	TraceIncomplete = "incomplete"
)

// Reasons why a trace is incomplete.
const (
	ReasonLateError   = "late_error"   // Spans were folded before the error span arrived.
	ReasonLateKeep    = "late_keep"    // Spans were folded before a span matched a keep rule.
	ReasonNotKept     = "not_kept"     // Only span-scoped keep-exceptions apply; other spans were folded.
	ReasonRootMissing = "root_missing" // No stored span lacks a parent.
	ReasonOldRoot     = "old_root"     // The root began more than trace_memory before the trace was first seen.
	ReasonExpired     = "expired"      // Retention has deleted spans.
	ReasonDataLoss    = "data_loss"    // An operator forced the close of a stream that had no copy left.
	ReasonTooLarge    = "too_large"    // Only in searches and forwarded spans: the trace is too large to verify.
	ReasonBackupGap   = "backup_gap"   // Spans may have been acknowledged too late for a restored backup.

	// ReasonFoldedEarlier says that the trace had spans, and was not kept, before it was idle for trace_memory.
	ReasonFoldedEarlier = "folded_earlier"
	// ReasonUnverified says that the evidence against folded or lost spans is unavailable.
	ReasonUnverified = "unverified"
)

// Trace is the response of GET /spanfold/v1/traces/{id}.
type Trace struct {
	Status          string   `json:"status"`
	Reasons         []string `json:"reasons"`
	KeepReason      string   `json:"keep_reason"`
	FoldedSpanCount uint64   `json:"folded_span_count"`
	// SampleRatio is the ratio with which the trace was sampled, or 0 if it is not in the sample.
	SampleRatio float32 `json:"sample_ratio,omitempty"`
	// PendingSpanCount is the number of spans at the end of Trace that are not stored yet, and may still be folded.
	PendingSpanCount int `json:"pending_span_count,omitempty"`
	// VerifiedSince is a Unix time in seconds. A complete trace has it if the cluster does not know which spans were
	// folded or lost before then, because of an upgrade, a restore or a loss within the trace retention.
	VerifiedSince int64 `json:"verified_since,omitempty"`
	// PrecedesGap says that AsOf is limited to the start of a restore's gap. It is not sent.
	PrecedesGap bool `json:"-"`
	// AsOf is a Unix time in seconds. Status covers every span acknowledged before it.
	AsOf  int64           `json:"as_of"`
	Trace json.RawMessage `json:"trace"` // OTLP/JSON.
}

// Status is the response of GET /spanfold/v1/status.
type Status struct {
	// Teams is present if the token reads only those teams. The status then has only the settings and the times.
	Teams []string `json:"teams,omitempty"`

	Coordinator         string `json:"coordinator"`
	ClusterTime         int64  `json:"cluster_time"`
	WindowSeconds       int64  `json:"window_seconds"`
	LatenessSeconds     int64  `json:"lateness_seconds"`
	HoldSeconds         int64  `json:"hold_seconds"`
	MaxClockSkewSeconds int64  `json:"max_clock_skew_seconds"`
	AdmissionFloor      int64  `json:"admission_floor"`

	SampleRatio    float64 `json:"sample_ratio"`
	PartitionCount int     `json:"partition_count"`
	// Windows that start before these times are closed, settled and sealed.
	ClosedBefore  int64 `json:"closed_before"`
	SettledBefore int64 `json:"settled_before"`
	SealedBefore  int64 `json:"sealed_before"`
	// These are SettledBefore and SealedBefore for the rules across spans.
	JoinSettledBefore int64 `json:"join_settled_before"`
	JoinSealedBefore  int64 `json:"join_sealed_before"`
	// Cuts maps each of cut, released, decided, reduced, stored and merged to the newest such cut.
	Cuts map[string]int64 `json:"cuts"`
	// WaitingFor says what the oldest unsealed window waits for.
	WaitingFor []string `json:"waiting_for"`
	// Warnings lists the risks in the cluster's configuration.
	Warnings []string `json:"warnings,omitempty"`
	// Consequences is the sentence on data safety and ingest with which each of Problems ends.
	Consequences string `json:"consequences,omitempty"`
	// Problems lists the conditions that an operator should know of.
	Problems               []string          `json:"problems"`
	RejectedSpansByService map[string]uint64 `json:"rejected_spans_by_service,omitempty"`
	MetadataKeyCount       int               `json:"metadata_key_count"`
	// Redundant is true when every node is live and has a writable disk, every copy is on a worker that has
	// verified it, no stream waits to be closed, and two or more meta nodes, if any, all vote.
	// If there are several hosts, none has both copies of any data.
	// Every node has also replied during the request. The cluster then tolerates the loss of another disk.
	Redundant bool `json:"redundant"`
	// CopiesVerifiedAt is the earliest CopiesVerifiedAt of the workers, or 0 if any of them has none.
	CopiesVerifiedAt int64 `json:"copies_verified_at,omitempty"`
	// Storage is nil while a worker has not reported its disk.
	Storage *Storage `json:"storage,omitempty"`
	Nodes   []Node   `json:"nodes"`
}

// Node is the status of one node.
type Node struct {
	ID          string   `json:"id"`
	Roles       []string `json:"roles"`
	Address     string   `json:"address"`
	Zone        string   `json:"zone,omitempty"`
	MetaAddress string   `json:"meta_address,omitempty"`
	PID         int      `json:"pid,omitempty"`
	Live        bool     `json:"live"`
	Draining    bool     `json:"draining,omitempty"`
	// Accepting is true for a collector that accepts spans now.
	Accepting      bool  `json:"accepting,omitempty"`
	RuleSet        int64 `json:"rule_set"`
	BacklogBytes   int64 `json:"backlog_bytes"` // Bytes of its streams that are not reduced yet.
	GoroutineCount int   `json:"goroutine_count"`
	// Partitions holds the indexes of the partitions that are assigned to a worker.
	Partitions []int `json:"partitions,omitempty"`
	// Disk is DiskFull, DiskFailing or empty.
	Disk          string `json:"disk,omitempty"`
	DiskFreeBytes int64  `json:"disk_free_bytes,omitempty"`
	// CopiesVerifiedAt is a Unix time since which a worker has written or read each of its copies,
	// or 0 if it has an unverified one. Later damage to a copy may be undetected.
	CopiesVerifiedAt int64 `json:"copies_verified_at,omitempty"`
}

// Error is the body of every response with a 4xx or 5xx status.
type Error struct {
	StatusCode int    `json:"-"`
	Message    string `json:"error"`
}

func (failure *Error) Error() string { return failure.Message }
