package verify

import (
	"errors"
	"fmt"
	"strings"
)

// CheckName identifies a check. The package comment maps each one to its promise.
type CheckName string

// Names of the checks.
const (
	CheckReply         CheckName = "reply"
	CheckRuleSets      CheckName = "rule_sets"
	CheckSealed        CheckName = "sealed"
	CheckResult        CheckName = "result"
	CheckInDoubt       CheckName = "in_doubt"
	CheckAudit         CheckName = "audit"
	CheckKeptTrace     CheckName = "kept_trace"
	CheckTraceContent  CheckName = "trace_content"
	CheckTraceStatus   CheckName = "trace_status"
	CheckSampleRate    CheckName = "sample_rate"
	CheckExemplar      CheckName = "exemplar"
	CheckImmutable     CheckName = "immutable"
	CheckPartialResult CheckName = "partial_result"
)

// maxViolationsPerCheck bounds the violations of one check that a Report lists.
const maxViolationsPerCheck = 10

// Violation is one difference between a promise and the cluster's behavior.
type Violation struct {
	Check   CheckName
	Message string
}

// Report is the outcome of Check. The trace counts cover the traces selected by Options.TraceFraction.
type Report struct {
	Violations     []Violation // The first few of each check.
	ViolationCount int

	AcknowledgedSpanCount uint64 // Unique spans.
	DuplicateSpanCount    uint64 // Acknowledged copies after the first.
	InDoubtSpanCount      uint64 // Unique spans in doubt that were never acknowledged.
	OutOfWindowSpanCount  uint64 // Unique spans whose every copy was rejected for its end time.

	// Sums of the audits of the sealed windows.
	FoldedSpanCount, RawSpanCount uint64
	RawSpanCountByReason          map[string]uint64

	WindowCount int // Sealed windows checked.
	RuleCount   int // Recording rule versions checked.
	RowCount    int // Sealed rows checked.

	// Only CheckLarge sets these.
	Functions         []string // The functions of the rows that were compared with the reference.
	MaxGroupCount     uint64   // Of the high-cardinality rule, in one window.
	SampledGroupCount int      // Groups of that rule whose counts were compared.

	TraceCount             int
	ErrorTraceCount        int // Traces with a durable error span.
	CoveredErrorTraceCount int // Error traces that P2 requires to be whole.
	WholeErrorTraceCount   int // Error traces with every acknowledged span stored.
	IncompleteTraceCount   int
	HealthyTraceCount      int // Traces with no error span and no match of a keep rule.
	SampledTraceCount      int // Healthy traces stored with the reason "sample".
}

// Err returns nil if every promise held, and otherwise an error that lists Violations.
func (report *Report) Err() error {
	if report.ViolationCount == 0 {
		return nil
	}
	lines := []string{fmt.Sprintf("%d violations, of which %d follow:", report.ViolationCount, len(report.Violations))}
	for _, violation := range report.Violations {
		lines = append(lines, fmt.Sprintf("  %s: %s", violation.Check, violation.Message))
	}
	return errors.New(strings.Join(lines, "\n"))
}

// String summarizes what was checked, in one line.
func (report *Report) String() string {
	text := fmt.Sprintf("%d violations; %d acknowledged spans (%d folded, %d raw), %d duplicates, %d in doubt, %d out of window; "+
		"%d sealed rows of %d rule versions in %d windows; %d of %d error traces whole (P2 covers %d); %d of %d healthy traces sampled",
		report.ViolationCount, report.AcknowledgedSpanCount, report.FoldedSpanCount, report.RawSpanCount,
		report.DuplicateSpanCount, report.InDoubtSpanCount, report.OutOfWindowSpanCount,
		report.RowCount, report.RuleCount, report.WindowCount,
		report.WholeErrorTraceCount, report.ErrorTraceCount, report.CoveredErrorTraceCount,
		report.SampledTraceCount, report.HealthyTraceCount)
	if len(report.Functions) > 0 {
		text += fmt.Sprintf("; rows of %d functions", len(report.Functions))
	}
	if report.MaxGroupCount > 0 {
		text += fmt.Sprintf("; up to %d groups per window in the high-cardinality rule, %d compared", report.MaxGroupCount, report.SampledGroupCount)
	}
	return text
}
