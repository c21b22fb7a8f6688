// Package ingest is step 1: it validates a request, admits its spans by end time, and appends it to a stream.
package ingest

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/rules/tracepolicy"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/stream"
	"github.com/spanfold/spanfold/internal/teams/quota"
)

// Ingester is the otlp.Sink of a collector.
type Ingester struct {
	Statistics Statistics
	Quotas     quota.Gate

	environment *state.Environment
	groups      grouper
	rollout     *ruleset.Rollout
	clock       clusterClock
	refusals    refusalLog
	activity    activityLog
	history     readinessHistory
	digesters   sync.Pool
	owners      atomic.Pointer[ownerCache]
}

// NewIngester returns an ingester that appends to appender, and leaves the parsed spans in chains.
func NewIngester(environment *state.Environment, appender *stream.Appender, chains *digest.ChainCache, rollout *ruleset.Rollout) *Ingester {
	ingester := &Ingester{environment: environment, rollout: rollout}
	ingester.groups = grouper{
		scheduler: environment.Scheduler, appender: appender, chains: chains, windowSeconds: environment.Settings.WindowSeconds(),
		maxParserCount: platform.CoreCount,
	}
	ingester.Statistics.setBounds()
	ingester.refusals.maxAge = max(environment.Settings.Lateness, minRefusalMemory)
	ingester.digesters.New = func() any { return &digester{windowSeconds: environment.Settings.WindowSeconds()} }
	return ingester
}

// admission is the result of checking the spans of one request.
type admission struct {
	// Spans that end in [minEndTime, maxEndTime), in Unix seconds, are admitted.
	minEndTime, maxEndTime                        int64
	admittedCount, outOfWindowCount, invalidCount int64
	lowestWindow, highestWindow                   int64
	firstDefect                                   string
	newestEndTime                                 int64
	firstRejectedEndTime                          int64
	rejections                                    requestRejections
	// delayedCount valid spans end at or before maxDelayedEndTime.
	delayedCount, maxDelayedEndTime int64
	// overQuotaCount spans were removed from the request, for quotaCause.
	overQuotaCount int64
	quotaCause     string
}

func (result *admission) buildOutcome() (otlp.Outcome, error) {
	var causes []string
	if result.invalidCount > 0 {
		causes = append(causes, fmt.Sprintf("%d spans are invalid (first: %s)", result.invalidCount, result.firstDefect))
	}
	if result.outOfWindowCount > 0 {
		causes = append(causes, fmt.Sprintf("%d spans are out of window (first: end time %d): admissible end times are [%d, %d) in Unix seconds",
			result.outOfWindowCount, result.firstRejectedEndTime, result.minEndTime, result.maxEndTime))
	}
	if result.overQuotaCount > 0 {
		causes = append(causes, fmt.Sprintf("%d spans are above a quota, in a request with other teams' spans: %s", result.overQuotaCount, result.quotaCause))
	}
	rejectedCount := result.invalidCount + result.outOfWindowCount + result.overQuotaCount
	outcome := otlp.Outcome{AcceptedSpanCount: result.admittedCount, RejectedSpanCount: rejectedCount, Message: strings.Join(causes, "; ")}
	if outcome.AcceptedSpanCount == 0 && outcome.RejectedSpanCount > 0 {
		return outcome, fmt.Errorf("%w: %s", otlp.ErrRejected, outcome.Message)
	}
	return outcome, nil
}

// digester is the reusable state of one pass over a request.
type digester struct {
	admission
	windowSeconds int64
	scanner       otlp.Scanner
	spans         *digest.Spans // Receives the valid spans.
	keepProgram   *tracepolicy.Program
	keepEvaluator *tracepolicy.Evaluator
	policy        []byte
}

func (digester *digester) addSpan(span *otlp.Span) error {
	if span.Defect != "" {
		digester.rejections.addSpan(span, rejectionInvalid)
		if digester.invalidCount++; digester.invalidCount == 1 {
			digester.firstDefect = span.Defect
		}
		return nil
	}
	if err := digester.spans.Batch.ValidateAndAppendSpan(span); err != nil {
		return err
	}
	endTime := int64(span.EndUnixNanos / 1e9)
	digester.newestEndTime = max(digester.newestEndTime, endTime)
	if endTime <= digester.maxDelayedEndTime {
		digester.delayedCount++
	}
	entry := digest.Admission{Window: endTime - endTime%digester.windowSeconds}
	if endTime >= digester.minEndTime && endTime < digester.maxEndTime {
		digester.admittedCount++
		digester.lowestWindow, digester.highestWindow = min(digester.lowestWindow, entry.Window), max(digester.highestWindow, entry.Window)
	} else {
		entry.Flags |= digest.FlagOutOfWindow
		digester.rejections.addSpan(span, rejectionOutOfWindow)
		if digester.outOfWindowCount++; digester.outOfWindowCount == 1 {
			digester.firstRejectedEndTime = endTime
		}
	}
	switch {
	case span.StatusCode == otlp.StatusCodeError:
		entry.Flags |= digest.FlagError
	case digester.keepProgram == nil:
		entry.Flags |= digest.FlagRulesUnavailable
	default:
		if effect := digester.keepEvaluator.Evaluate(span); effect.KeepsTrace || entry.Flags&digest.FlagOutOfWindow != 0 && effect.HasReachedBound() {
			entry.Flags |= digest.FlagKeepRule
		} else if entry.Flags&digest.FlagOutOfWindow == 0 {
			digester.policy = digest.AppendPolicy(digester.policy[:0], effect)
			entry.PolicyNumber = digester.spans.AddPolicy(digester.policy)
		}
	}
	digester.spans.Admissions = append(digester.spans.Admissions, entry)
	return nil
}

// digestRequest validates request, appends its valid spans to pass.spans, and leaves its admission in pass.
func (ingester *Ingester) digestRequest(pass *digester, request []byte) error {
	environment, view := ingester.environment, ingester.environment.View.Get()
	if view.Floor == 0 {
		return errors.New("this collector has not received the admission floor yet")
	}
	if program := ingester.rollout.Current().KeepProgram; program != pass.keepProgram {
		pass.keepProgram, pass.keepEvaluator = program, ingester.newKeepEvaluator(program)
	}
	now := environment.Scheduler.Now().Unix()
	pass.admission = admission{
		minEndTime: view.Floor, maxEndTime: max(view.FindAdmissionTime(), now) + state.ToSeconds(environment.Settings.MaxClockSkew) + 1,
		lowestWindow: math.MaxInt64, maxDelayedEndTime: now - quota.MinDelaySeconds,
	}
	if err := pass.scanner.ValidateExceptAttributes(request, pass.addSpan); err != nil {
		return err
	}
	if pass.newestEndTime != 0 {
		ingester.clock.countRequest(pass.newestEndTime, view, environment.Settings)
	}
	if err := ingester.clock.checkWindow(pass.highestWindow, environment.Settings); err != nil {
		return err
	}
	return ingester.checkClockLead(pass.highestWindow)
}

// Submit implements otlp.Sink.
func (ingester *Ingester) Submit(request []byte, complete otlp.Completion) {
	var shares teamShares
	if set := ingester.rollout.Current().Teams; set != nil {
		var err error
		if request, shares, err = ingester.applyQuotas(set, request); err != nil {
			complete(otlp.Outcome{}, err) // Without RecordRefusal, because one team must not hold back the admission floor.
			return
		}
	}
	ingester.groups.addRequest(&submission{ingester: ingester, request: request, shares: shares, complete: complete})
}

// Flush implements otlp.Sink.
func (ingester *Ingester) Flush() { ingester.groups.closeOpenGroups() }

// submission is a request from Submit to its completion. It implements groupMember.
type submission struct {
	ingester  *Ingester
	request   []byte
	shares    teamShares
	complete  otlp.Completion
	admission admission
	isRetry   bool
}

func (submitted *submission) getByteCount() int { return len(submitted.request) }

func (submitted *submission) handleExclusion(err error) { submitted.finish(err) }

// appendSpans also appends the spans that are out of window, because clients never retry them.
func (submitted *submission) appendSpans(spans *digest.Spans) (lowestWindow int64, err error) {
	pass, _ := submitted.ingester.digesters.Get().(*digester)
	defer submitted.ingester.digesters.Put(pass)
	pass.spans = spans
	err = submitted.ingester.digestRequest(pass, submitted.request)
	pass.spans, submitted.admission = nil, pass.admission
	return pass.lowestWindow, err
}

func (submitted *submission) handleCommit(err error) {
	failpoint.Reach(failpoint.IngestBeforeReply)
	if errors.Is(err, stream.ErrFloorRose) && !submitted.isRetry {
		submitted.isRetry = true
		submitted.ingester.groups.addRequest(submitted) // The span below the floor may be in another request of the group.
		return
	}
	if err == nil {
		submitted.ingester.activity.addAcknowledgment(submitted.ingester.environment.Scheduler.Uptime())
	}
	submitted.finish(err)
}

func (submitted *submission) finish(err error) {
	ingester := submitted.ingester
	if err != nil {
		if !errors.Is(err, otlp.ErrMalformed) && !errors.Is(err, otlp.ErrRejected) {
			ingester.RecordRefusal(submitted.request)
		}
		submitted.complete(otlp.Outcome{}, err)
		return
	}
	ingester.chargeTeams(submitted.shares, &submitted.admission)
	ingester.Statistics.AcceptedSpanCount.Add(submitted.admission.admittedCount)
	ingester.Statistics.addRejections(ingester.environment.Scheduler, &submitted.admission.rejections)
	submitted.complete(submitted.admission.buildOutcome())
}
