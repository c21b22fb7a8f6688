package search

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/neighborhood"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// A stratum is a set of spans with one probability of being stored.
const (
	stratumKept    = iota // Stored for an error or a keep rule.
	stratumSampled        // Stored with the probability Settings.SampleRatio.
	stratumCount
)

// spanTally counts spans of each stratum. SquareSums sums the square of each trace's count,
// because traces are sampled as a whole.
type spanTally struct {
	Counts     [stratumCount]uint64 `json:"counts"`
	SquareSums [stratumCount]uint64 `json:"square_sums"`

	traceHash   uint64
	traceCounts [stratumCount]uint64 // Of the trace with traceHash.
}

// addSpan requires the spans of one trace to be consecutive.
func (tally *spanTally) addSpan(stratum int, traceHash uint64) {
	if traceHash != tally.traceHash {
		tally.traceHash, tally.traceCounts = traceHash, [stratumCount]uint64{}
	}
	tally.Counts[stratum]++
	tally.SquareSums[stratum] += 2*tally.traceCounts[stratum] + 1
	tally.traceCounts[stratum]++
}

func (tally *spanTally) addTally(other spanTally) {
	for stratum := range stratumCount {
		tally.Counts[stratum] += other.Counts[stratum]
		tally.SquareSums[stratum] += other.SquareSums[stratum]
	}
}

type ruleTally struct {
	Matches spanTally   `json:"matches"`
	Groups  groupSample `json:"groups"` // Of a recording rule.
	// SampledTraces holds the hashes of the traces in stratumSampled that a keep rule matches.
	SampledTraces map[uint64]bool `json:"sampled_traces"`
}

// previewTally is what a set of blocks contributes to a preview.
type previewTally struct {
	// ExceedsLabelBytes says that the scan has omitted a span above maxPreviewLabelBytes, and all later ones.
	ExceedsLabelBytes bool `json:"exceeds_label_bytes,omitempty"`

	Spans spanTally          `json:"spans"`
	Rules map[int]*ruleTally `json:"rules"` // By rule index. A rule without matches may be absent.
	// SampledSpanCounts holds the spans in stratumSampled by trace hash, if there is a keep rule.
	SampledSpanCounts map[uint64]uint64 `json:"sampled_span_counts"`
}

func newPreviewTally() *previewTally {
	return &previewTally{Rules: map[int]*ruleTally{}, SampledSpanCounts: map[uint64]uint64{}}
}

func (tally *previewTally) getOrCreateRule(index int) *ruleTally {
	rule := tally.Rules[index]
	if rule == nil {
		rule = &ruleTally{Groups: groupSample{Groups: map[uint64]groupTraces{}}, SampledTraces: map[uint64]bool{}}
		tally.Rules[index] = rule
	}
	return rule
}

func (tally *previewTally) addTally(other *previewTally) {
	tally.ExceedsLabelBytes = tally.ExceedsLabelBytes || other.ExceedsLabelBytes
	tally.Spans.addTally(other.Spans)
	for traceHash, spanCount := range other.SampledSpanCounts {
		tally.SampledSpanCounts[traceHash] += spanCount
	}
	for index, source := range other.Rules {
		target := tally.getOrCreateRule(index)
		target.Matches.addTally(source.Matches)
		target.Groups.addSample(source.Groups)
		for traceHash := range source.SampledTraces {
			target.SampledTraces[traceHash] = true
		}
	}
}

// maxPreviewLabelBytes limits the label texts of one span under all rules.
const maxPreviewLabelBytes = 32 << 20

type compiledRules struct {
	encoded []byte
	// joins has the rules across spans, or is nil. program has the others.
	program *match.Program
	joins   *neighborhood.Plan
	indexes map[rules.Version]int // In the set.
	fields  []traceql.Field
}

func compilePreviewRules(encoded []byte) (*compiledRules, error) {
	ruleList, err := rules.DecodeSet(encoded)
	if err != nil {
		return nil, err
	}
	others, joins := rules.SeparateJoins(ruleList)
	compiled := &compiledRules{encoded: encoded, program: match.Compile(others), joins: neighborhood.Compile(joins), indexes: map[rules.Version]int{}}
	for index, rule := range ruleList {
		compiled.indexes[rule.Version] = index
		for _, field := range rule.Query.ListFields() {
			if field.IsJoined() {
				compiled.fields = append(compiled.fields, traceql.Field{Scope: traceql.ScopeSpan, Intrinsic: traceql.IntrinsicParentID})
			}
			if field.Scope != traceql.ScopeTrace {
				compiled.fields = append(compiled.fields, field.FindSource())
			}
		}
	}
	return compiled, nil
}

// previewScanner caches the last rule set, because compiling it can cost more than scanning a small block.
type previewScanner struct {
	windowSeconds int64
	last          atomic.Pointer[compiledRules]
}

// previewJob adds up the tallies of one job.
type previewJob struct {
	scanner      *previewScanner
	encodedRules []byte
	mutex        sync.Mutex
	tally        *previewTally
}

func (scanner *previewScanner) beginJob(encodedRules []byte, _ TimeRange) (jobScanner[*previewTally], error) {
	return &previewJob{scanner: scanner, encodedRules: encodedRules, tally: newPreviewTally()}, nil
}

func (*previewJob) getCondition() *traceblock.Condition { return new(traceblock.Condition) }

func (*previewJob) getMinEnd() uint64 { return 0 }

func (current *previewJob) isFull() bool {
	current.mutex.Lock()
	defer current.mutex.Unlock()
	return current.tally.ExceedsLabelBytes
}

func (current *previewJob) getResult() *previewTally { return current.tally }

// scanBlock adds nothing after an error, because another worker then counts the block.
func (current *previewJob) scanBlock(scan *blockScan) error {
	tally, err := current.scanner.scanBlock(scan, current.encodedRules)
	if err == nil {
		current.mutex.Lock()
		defer current.mutex.Unlock()
		current.tally.addTally(tally)
	}
	return err
}

// previewEvaluation is the scan of one block.
type previewEvaluation struct {
	*compiledRules
	tally         *previewTally
	checkDeadline func() error
}

func (evaluation *previewEvaluation) newEvaluator(program *match.Program) *match.Evaluator {
	evaluator := match.NewEvaluator(program)
	evaluator.SetDeadlineCheck(evaluation.checkDeadline)
	evaluator.MaxLabelBytes = maxPreviewLabelBytes
	return evaluator
}

func (evaluation *previewEvaluation) addMatches(evaluator *match.Evaluator, span *otlp.Span, stratum int, traceHash uint64) {
	tally := evaluation.tally
	if tally.ExceedsLabelBytes {
		return
	}
	for _, found := range evaluator.Evaluate(span) {
		rule := evaluator.Program().Rules()[found.RuleIndex]
		target := tally.getOrCreateRule(evaluation.indexes[rule.Version])
		target.Matches.addSpan(stratum, traceHash)
		if !rule.Keep {
			target.Groups.addMatch(int64(span.EndUnixNanos/1e9)/rule.IntervalSeconds, found.GroupKey, stratum, traceHash)
		} else if stratum == stratumSampled {
			target.SampledTraces[traceHash] = true
		}
	}
	tally.ExceedsLabelBytes = evaluator.ExceedsMaxLabelBytes()
}

func (scanner *previewScanner) scanBlock(scan *blockScan, encodedRules []byte) (_ *previewTally, err error) {
	compiled := scanner.last.Load()
	if compiled == nil || !bytes.Equal(compiled.encoded, encodedRules) {
		if compiled, err = compilePreviewRules(encodedRules); err != nil {
			return nil, err
		}
		scanner.last.Store(compiled)
	}
	tally := newPreviewTally()
	evaluation := &previewEvaluation{compiledRules: compiled, tally: tally, checkDeadline: scan.checkDeadline}
	evaluator := evaluation.newEvaluator(compiled.program)
	hasKeepRule := slices.ContainsFunc(compiled.program.Rules(), func(rule *rules.Rule) bool { return rule.Keep })
	var join *previewJoin
	if compiled.joins != nil {
		join = &previewJoin{
			previewEvaluation: evaluation, spans: neighborhood.NewSpanSet(compiled.joins, scanner.windowSeconds),
			evaluator: evaluation.newEvaluator(compiled.joins.Program), windowSeconds: scanner.windowSeconds,
		}
	}
	scan.addFields(compiled.fields)
	err = scan.visitMatches(trueLiteral, func(cursor *traceblock.Cursor) error {
		if tally.ExceedsLabelBytes {
			return nil
		}
		span := cursor.LoadSpan()
		stratum, traceHash := stratumKept, xxh3.Hash(span.TraceID[:])
		switch cursor.Reason {
		case traceblock.ReasonError, traceblock.ReasonRule:
		case traceblock.ReasonSample:
			if stratum = stratumSampled; hasKeepRule {
				tally.SampledSpanCounts[traceHash]++
			}
		default: // A span-scoped keep-exception applies to unsampled spans, which the sample already represents.
			return nil
		}
		tally.Spans.addSpan(stratum, traceHash)
		if evaluation.addMatches(evaluator, span, stratum, traceHash); join == nil {
			return nil
		}
		return join.addSpan(span, stratum)
	})
	if err == nil && join != nil {
		err = join.evaluateSpans()
	}
	return tally, err
}
