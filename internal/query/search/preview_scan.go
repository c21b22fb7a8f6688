package search

import (
	"bytes"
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

// A stratum is a set of spans with one cause of being stored.
const (
	stratumKept    = iota // Stored for an error or a keep rule.
	stratumSampled        // Stored with the probability of its sample ratio.
	stratumCount
)

// observation describes one stored span.
type observation struct {
	stratum   int
	traceHash uint64
	weight    float64 // The inverse of the probability that it was stored.
}

// spanTally counts spans. Traces are sampled as a whole, so the variance needs the square of each trace's count.
type spanTally struct {
	Counts [stratumCount]uint64 `json:"counts"`
	// Over all traces, with n spans of weight w, these sum w·n, w·n² and w²·n².
	Sums [3]float64 `json:"sums"`

	latest      observation
	latestCount float64
}

// addSpan requires the spans of one trace to be consecutive.
func (tally *spanTally) addSpan(observed observation) {
	if observed != tally.latest {
		tally.latest, tally.latestCount = observed, 0
	}
	tally.Counts[observed.stratum]++
	tally.addToSums(observed.weight, 1, 2*tally.latestCount+1)
	tally.latestCount++
}

func (tally *spanTally) addToSums(weight, count, squareCount float64) {
	tally.Sums[0] += weight * count
	tally.Sums[1] += weight * squareCount
	tally.Sums[2] += weight * weight * squareCount
}

func (tally *spanTally) addTally(other spanTally) {
	for stratum, count := range other.Counts {
		tally.Counts[stratum] += count
	}
	for index, sum := range other.Sums {
		tally.Sums[index] += sum
	}
}

// sampledTrace is the spans of one trace in stratumSampled.
type sampledTrace struct {
	SpanCount uint64  `json:"n"`
	Weight    float64 `json:"w"`
}

type ruleTally struct {
	Matches spanTally   `json:"matches"`
	Groups  groupSample `json:"groups"` // Of a recording rule.
	// SampledTraces holds the hashes of the traces in stratumSampled that a keep or sample rule matches.
	SampledTraces map[uint64]bool `json:"sampled_traces"`
}

// previewTally is what a set of blocks contributes to a preview.
type previewTally struct {
	// ExceedsLabelBytes says that the scan has omitted a span above maxPreviewLabelBytes, and all later ones.
	ExceedsLabelBytes bool `json:"exceeds_label_bytes,omitempty"`

	Spans spanTally          `json:"spans"`
	Rules map[int]*ruleTally `json:"rules"` // By rule index. A rule without matches may be absent.
	// SampledTraces is by trace hash. It is empty unless there is a keep or sample rule.
	SampledTraces map[uint64]sampledTrace `json:"sampled_traces"`
}

func newPreviewTally() *previewTally {
	return &previewTally{Rules: map[int]*ruleTally{}, SampledTraces: map[uint64]sampledTrace{}}
}

func (tally *previewTally) getOrCreateRule(index int) *ruleTally {
	rule := tally.Rules[index]
	if rule == nil {
		rule = &ruleTally{Groups: groupSample{Groups: map[uint64]groupTraces{}}, SampledTraces: map[uint64]bool{}}
		tally.Rules[index] = rule
	}
	return rule
}

func (tally *previewTally) addSampledSpans(traceHash uint64, added sampledTrace) {
	added.SpanCount += tally.SampledTraces[traceHash].SpanCount
	tally.SampledTraces[traceHash] = added
}

func (tally *previewTally) addTally(other *previewTally) {
	tally.ExceedsLabelBytes = tally.ExceedsLabelBytes || other.ExceedsLabelBytes
	tally.Spans.addTally(other.Spans)
	for traceHash, trace := range other.SampledTraces {
		tally.addSampledSpans(traceHash, trace)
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

// traceBoundSeconds is the distance up to which the spans of a trace count for the bounds of a keep rule.
const traceBoundSeconds = 600

type compiledRules struct {
	encoded []byte
	// joins has the rules across spans, or is nil. program has the others.
	program     *match.Program
	joins       *neighborhood.Plan
	indexes     map[rules.Version]int // In the set.
	fields      []traceql.Field
	hasKeepRule bool
}

func compilePreviewRules(encoded []byte, windowSeconds int64) (*compiledRules, error) {
	ruleList, err := rules.DecodeSet(encoded)
	if err != nil {
		return nil, err
	}
	for _, rule := range ruleList {
		if rule.HasTraceBounds() { // Its trace fields are read like those of a recording rule.
			rule.JoinWindows = max(traceBoundSeconds/windowSeconds, 1)
		}
	}
	others, joins := rules.SeparateJoins(ruleList)
	compiled := &compiledRules{encoded: encoded, program: match.Compile(others), joins: neighborhood.Compile(joins), indexes: map[rules.Version]int{}}
	for index, rule := range ruleList {
		compiled.indexes[rule.Version], compiled.hasKeepRule = index, compiled.hasKeepRule || rule.Keep
		if rule.Ownership != nil {
			compiled.fields = append(compiled.fields, traceql.Field{Scope: traceql.ScopeResource})
		}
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
	initialRatio  float64 // The cluster's first sample ratio.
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

func (evaluation *previewEvaluation) addMatches(evaluator *match.Evaluator, span *otlp.Span, observed observation) {
	tally := evaluation.tally
	if tally.ExceedsLabelBytes {
		return
	}
	for _, found := range evaluator.Evaluate(span) {
		rule := evaluator.Program().Rules()[found.RuleIndex]
		target := tally.getOrCreateRule(evaluation.indexes[rule.Version])
		target.Matches.addSpan(observed)
		if !rule.Keep {
			target.Groups.addMatch(int64(span.EndUnixNanos/1e9)/rule.IntervalSeconds, found.GroupKey, observed.stratum, observed.traceHash)
		} else if observed.stratum == stratumSampled {
			target.SampledTraces[observed.traceHash] = true
		}
	}
	tally.ExceedsLabelBytes = evaluator.ExceedsMaxLabelBytes()
}

func (scanner *previewScanner) scanBlock(scan *blockScan, encodedRules []byte) (_ *previewTally, err error) {
	compiled := scanner.last.Load()
	if compiled == nil || !bytes.Equal(compiled.encoded, encodedRules) {
		if compiled, err = compilePreviewRules(encodedRules, scanner.windowSeconds); err != nil {
			return nil, err
		}
		scanner.last.Store(compiled)
	}
	tally := newPreviewTally()
	evaluation := &previewEvaluation{compiledRules: compiled, tally: tally, checkDeadline: scan.checkDeadline}
	evaluator := evaluation.newEvaluator(compiled.program)
	var join *previewJoin
	if compiled.joins != nil {
		join = &previewJoin{
			previewEvaluation: evaluation, spans: neighborhood.NewSpanSet(compiled.joins, scanner.windowSeconds),
			evaluator: evaluation.newEvaluator(compiled.joins.Program), windowSeconds: scanner.windowSeconds, weights: map[uint64]float64{},
		}
	}
	// A team's rules select their spans as they do in the pipeline, and a keep rule's cost includes all spans of a trace.
	scan.projection.SetReader(scan.reader.WithRuleMasking())
	scan.reader = nil
	scan.addFields(compiled.fields)
	err = scan.visitMatches(trueLiteral, func(cursor *traceblock.Cursor) error {
		if tally.ExceedsLabelBytes {
			return nil
		}
		span := cursor.LoadSpan()
		observed := observation{stratumKept, xxh3.Hash(span.TraceID[:]), cursor.Reason.ComputeWeight(cursor.SampleRatio, scanner.initialRatio)}
		if observed.weight == 0 {
			return nil
		}
		if cursor.Reason.HasSampleRatio() {
			if observed.stratum = stratumSampled; compiled.hasKeepRule {
				tally.addSampledSpans(observed.traceHash, sampledTrace{1, observed.weight})
			}
		}
		if !cursor.IsMasked() {
			tally.Spans.addSpan(observed)
		}
		if evaluation.addMatches(evaluator, span, observed); join == nil {
			return nil
		}
		return join.addSpan(span, observed)
	})
	if err == nil && join != nil {
		err = join.evaluateSpans()
	}
	return tally, err
}
