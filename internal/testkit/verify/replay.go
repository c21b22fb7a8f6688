package verify

import (
	"context"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/testkit/reference"
)

// settleDelay is the time after a window's end until which settled results cover acknowledgments.
const settleDelay = 10 * time.Second

// disposition is what a reply tells the client about one copy of a span.
type disposition uint8

const (
	dispositionAcknowledged disposition = 1 << iota
	dispositionInDoubt
	dispositionOutOfWindow
)

// spanCopy is one occurrence of a valid span in an attempt that may have made it durable.
type spanCopy struct {
	reference.Span
	attempt     *recordedAttempt
	identity    spanIdentity
	disposition disposition
	matches     []reference.Match
	isInSample  bool
	contentHash uint64 // Set if isInSample.
}

// replayAttempts computes what the history implies. Attempts in doubt come last, so that only spans
// that were never acknowledged become inDoubtSpans.
func (run *checker) replayAttempts(ctx context.Context) error {
	run.history.mutex.Lock()
	attempts, spoolError := slices.Clone(run.history.attempts), run.history.spoolError
	run.history.mutex.Unlock()
	if spoolError != nil {
		return spoolError
	}
	parsedRules := listParsedRules(run.rules)
	run.hasJoins = slices.ContainsFunc(run.rules, func(rule *ruleVersion) bool { return rule.JoinWindows > 0 })
	run.hasPolicies = slices.ContainsFunc(run.rules, func(rule *ruleVersion) bool { return rule.SampleRatio != nil || rule.hasBounds() })
	for _, isInDoubt := range []bool{false, true} {
		err := run.runParallel(ctx, len(attempts), func(index int) error {
			if (attempts[index].Outcome == OutcomeInDoubt) != isInDoubt {
				return nil
			}
			return run.replayAttempt(index, attempts[index], reference.NewEvaluator(parsedRules))
		})
		if err != nil {
			return err
		}
	}
	run.evaluateJoins()
	for identity, window := range run.outOfWindow {
		if _, isAcknowledged := run.acknowledged[identity]; !isAcknowledged && run.inDoubt[identity] == nil {
			window.outOfWindowCount++
			run.report.OutOfWindowSpanCount++
		}
	}
	run.report.AcknowledgedSpanCount = uint64(len(run.acknowledged))
	run.report.InDoubtSpanCount = uint64(len(run.inDoubt))
	return nil
}

func listParsedRules(ruleList []*ruleVersion) []*reference.Rule {
	parsedRules := make([]*reference.Rule, len(ruleList))
	for index, rule := range ruleList {
		parsedRules[index] = rule.parsed
	}
	return parsedRules
}

func (run *checker) replayAttempt(attemptIndex int, attempt *recordedAttempt, evaluator *reference.Evaluator) error {
	if attempt.Outcome == OutcomeRejected && attempt.admissible == unboundedRange {
		return nil
	}
	request, err := run.history.loadRequest(attempt)
	if err != nil {
		return err
	}
	traces, decodeError := decodeRequest(request)
	var copies []spanCopy
	if decodeError == nil {
		var hasher contentHasher
		for span := range iterateValidSpans(traces) {
			sent := spanCopy{
				Span: span, attempt: attempt, identity: computeIdentity(span), disposition: classifyCopy(attempt, getEndSecond(span)),
				matches: evaluator.Evaluate(span), isInSample: run.isInSample(span.TraceID()),
			}
			if sent.isInSample {
				if sent.contentHash, err = hasher.hashSpan(span); err != nil {
					return err
				}
			}
			copies = append(copies, sent)
		}
	}

	run.mutex.Lock()
	defer run.mutex.Unlock()
	switch {
	case attempt.Outcome == OutcomeInDoubt:
	case decodeError != nil:
		run.addViolation(CheckReply, "attempt %d was not rejected as malformed: %v", attemptIndex, decodeError)
	default:
		run.checkReply(attemptIndex, attempt, traces.SpanCount(), copies)
	}
	for index := range copies {
		run.addCopy(attemptIndex, &copies[index])
	}
	return nil
}

func classifyCopy(attempt *recordedAttempt, endSecond int64) disposition {
	switch {
	case attempt.Outcome == OutcomeInDoubt:
		return dispositionInDoubt
	case attempt.admissible.contains(endSecond):
		return dispositionAcknowledged
	default:
		return dispositionOutOfWindow
	}
}

func (run *checker) isInSample(traceID [16]byte) bool {
	return float64(xxh3.HashSeed(traceID[:], run.options.Seed^sampleSeedMask))/(1<<64) <= run.options.TraceFraction
}

// sampleSeedMask is arbitrary. It makes the trace sample independent of the cluster's own hashes for small seeds.
const sampleSeedMask = 0x7c3a_91e5_d02b_648f

// checkReply checks that a reply rejects exactly the spans that are invalid or outside its bounds.
func (run *checker) checkReply(attemptIndex int, attempt *recordedAttempt, spanCount int, copies []spanCopy) {
	actual, expected := attempt.RejectedSpanCount, int64(spanCount)
	if attempt.Outcome == OutcomeRejected {
		actual = int64(spanCount)
	}
	for index := range copies {
		if copies[index].disposition == dispositionAcknowledged {
			expected--
		}
	}
	if actual != expected {
		run.addViolation(CheckReply, "attempt %d: %d of %d spans were rejected, expected %d; message: %q",
			attemptIndex, actual, spanCount, expected, attempt.Message)
	}
}

func (run *checker) addCopy(attemptIndex int, sent *spanCopy) {
	window := run.getWindow(getEndSecond(sent.Span))
	switch sent.disposition {
	case dispositionAcknowledged:
		wasSettled, isDuplicate := run.acknowledged[sent.identity]
		deadline := time.Unix(window.start+run.status.WindowSeconds, 0).Add(settleDelay - run.options.ClockTolerance)
		isSettled := wasSettled || sent.attempt.RepliedAt.Before(deadline)
		run.acknowledged[sent.identity] = isSettled
		if isSettled && !wasSettled {
			window.settledCount++
		}
		if isDuplicate {
			window.duplicateCount++
			run.report.DuplicateSpanCount++
			break
		}
		window.acknowledgedCount++
		run.addJoinedCopy(sent)
		run.visitRows(sent, func(row *rowRecord, sample reference.Sample) { row.samples = append(row.samples, sample) })
	case dispositionInDoubt:
		window.mayHaveRejections = true
		if _, isAcknowledged := run.acknowledged[sent.identity]; !isAcknowledged {
			run.addInDoubtCopy(attemptIndex, sent, window)
		}
	case dispositionOutOfWindow:
		window.mayHaveRejections = true
		run.outOfWindow[sent.identity] = window
	}
	if sent.isInSample {
		run.addCopyToTrace(sent, window)
		run.addExemplarCandidate(sent)
	}
}

func (run *checker) addInDoubtCopy(attemptIndex int, sent *spanCopy, window *windowRecord) {
	span := run.inDoubt[sent.identity]
	if span == nil {
		span = &inDoubtSpan{windowStart: window.start}
		run.inDoubt[sent.identity], window.inDoubt = span, append(window.inDoubt, span)
		run.addJoinedCopy(sent)
		run.visitRows(sent, func(row *rowRecord, sample reference.Sample) {
			row.inDoubt, row.inDoubtSamples = append(row.inDoubt, span), append(row.inDoubtSamples, sample)
		})
	}
	span.attemptIndexes = append(span.attemptIndexes, attemptIndex)
}

// visitRows visits the row of each match whose rule version is active for the span's window, except for the
// rules across spans.
func (run *checker) visitRows(sent *spanCopy, visit func(*rowRecord, reference.Sample)) {
	for _, match := range sent.matches {
		rule := run.rules[match.RuleIndex]
		if rule.Keep || rule.JoinWindows > 0 {
			continue
		}
		if windowStart := alignDown(getEndSecond(sent.Span), rule.IntervalSeconds); rule.isActive(windowStart) {
			visit(run.getRow(rowKey{rule.Version, windowStart, match.Group}), match.Sample)
		}
	}
}
