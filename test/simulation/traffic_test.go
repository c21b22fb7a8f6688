package simulation_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/verify"
)

const clientTimeout = 5 * time.Second

type testSpan struct {
	traceID           pcommon.TraceID
	index             int
	endTime           time.Time
	duration          time.Duration
	customer, service int
	isError           bool
	payload           []byte
	// payloadCopyCount further attributes, from payload0 on, hold payload.
	payloadCopyCount int
}

func encodeRequest(spans []testSpan) []byte {
	traces := ptrace.NewTraces()
	for _, span := range spans {
		resource := traces.ResourceSpans().AppendEmpty()
		resource.Resource().Attributes().PutStr("service.name", fmt.Sprint("service-", span.service))
		encoded := resource.ScopeSpans().AppendEmpty().Spans().AppendEmpty()
		encoded.SetTraceID(span.traceID)
		encoded.SetSpanID(pcommon.SpanID{byte(span.index + 1)})
		encoded.SetParentSpanID(pcommon.SpanID{byte(span.index)})
		encoded.SetName("operation")
		encoded.SetStartTimestamp(pcommon.NewTimestampFromTime(span.endTime.Add(-span.duration)))
		encoded.SetEndTimestamp(pcommon.NewTimestampFromTime(span.endTime))
		encoded.Attributes().PutInt("customer", int64(span.customer))
		if span.payload != nil {
			encoded.Attributes().PutEmptyBytes("payload").FromRaw(span.payload)
		}
		for index := range span.payloadCopyCount {
			encoded.Attributes().PutEmptyBytes(fmt.Sprint("payload", index)).FromRaw(span.payload)
		}
		if span.isError {
			encoded.Status().SetCode(ptrace.StatusCodeError)
		}
	}
	request, err := (&ptrace.ProtoMarshaler{}).MarshalTraces(traces)
	if err != nil {
		panic(err)
	}
	return request
}

// exportSpans makes and records one attempt at target, and reports whether the reply was final.
func (cluster *cluster) exportSpans(target *machine, spans []testSpan) bool {
	if target.process == nil {
		return false
	}
	attempt := verify.Attempt{Request: encodeRequest(spans), SentAt: cluster.Now()}
	sink, answered := target.node.Sink(), cluster.driver.NewEvent()
	var outcome otlp.Outcome
	var err error
	process := target.process
	process.Go(func() {
		sink.Submit(attempt.Request, func(sinkOutcome otlp.Outcome, sinkErr error) {
			outcome, err = sinkOutcome, sinkErr
			answered.Set()
		})
		platform.Sleep(process, max(cluster.flushDelay, time.Millisecond)) // Other requests can join the group.
		sink.Flush()
	})
	switch {
	case !answered.Wait(clientTimeout):
	case errors.Is(err, otlp.ErrRejected):
		attempt.Outcome, attempt.Message = verify.OutcomeRejected, err.Error()
	case err == nil && outcome.RejectedSpanCount > 0:
		attempt.Outcome, attempt.RejectedSpanCount, attempt.Message = verify.OutcomePartialSuccess, outcome.RejectedSpanCount, outcome.Message
	case err == nil:
		attempt.Outcome = verify.OutcomeAcknowledged
	}
	attempt.RepliedAt = cluster.Now()
	cluster.history.RecordAttempt(attempt)
	return attempt.Outcome != verify.OutcomeInDoubt
}

// sendSpan retries span at random collectors. Some attempts also repeat spans that were sent before.
func (cluster *cluster) sendSpan(span testSpan, sent *[]testSpan) {
	for range drawElement(cluster, 1, 8, 8, 8, 8) {
		batch := []testSpan{span}
		for len(*sent) > 0 && cluster.DrawChance(0.3) {
			batch = append(batch, drawElement(cluster, (*sent)[max(len(*sent)-40, 0):]...))
		}
		if cluster.exportSpans(drawElement(cluster, cluster.listMachines(state.RoleCollector)...), batch) {
			break
		}
		cluster.sleep(cluster.DrawDuration(2 * time.Second))
	}
	*sent = append(*sent, span)
}

// startTraffic starts traces during duration. Their spans arrive just inside and outside the hold,
// and end near the admission floor and in the future.
func (cluster *cluster) startTraffic(duration time.Duration) {
	var sent []testSpan
	for range duration / time.Second {
		var traceID pcommon.TraceID
		binary.BigEndian.PutUint64(traceID[8:], cluster.Random.Uint64())
		traceStart := cluster.DrawDuration(duration)
		for index := range 1 + cluster.Random.IntN(5) {
			span := testSpan{
				traceID: traceID, index: index, duration: cluster.DrawDuration(time.Second),
				customer: cluster.Random.IntN(40), service: cluster.Random.IntN(3), isError: cluster.DrawChance(0.15),
			}
			var delay, clockError time.Duration
			if index > 0 {
				delay = drawElement(cluster, 0, cluster.DrawDuration(time.Second), cluster.settings.Hold-cluster.DrawDuration(time.Second), cluster.DrawDuration(duration))
			}
			if cluster.DrawChance(0.2) {
				clockError = drawElement(cluster, -cluster.settings.Lateness-cluster.DrawDuration(cluster.settings.Window+2*time.Second), cluster.DrawDuration(70*time.Second))
			}
			cluster.startActivity(traceStart+delay, func() {
				span.endTime = cluster.Now().Add(clockError)
				cluster.sendSpan(span, &sent)
			})
		}
		cluster.startActivity(traceStart+cluster.DrawDuration(duration), func() {
			if reply, err := cluster.getQueryService().GetTrace(context.Background(), traceID.String()); err == nil {
				cluster.history.ObserveTrace(traceID.String(), reply)
			}
		})
	}
	for range 4 {
		// A query may fail during a fault. Only the replies that it gets are checked.
		cluster.startActivity(cluster.DrawDuration(2*duration), func() { _ = cluster.history.Observe(context.Background(), cluster.getQueryService()) })
	}
}

// applyRandomRules applies a rule set that adds, edits and removes rules.
func (cluster *cluster) applyRandomRules() error {
	lines := []string{"groups:", "- name: base", "  rules:", "  - {record: total, expr: '{} | count_over_time()'}"}
	for _, optional := range []string{
		fmt.Sprintf("  - {record: latency, expr: '{} | quantile_over_time(duration, 0.%d) by (resource.service.name)'}", drawElement(cluster, 5, 9)),
		"  - {record: errors, expr: '{ status = error } | count_distinct_over_time(span.customer)'}\n" + computedLabelRule,
		"  - {record: customers, expr: '{} | sum_over_time(duration) by (span.customer)', max_groups: 4}",
		"  - {keep: slow, expr: '{ duration > 970ms }'}",
		fmt.Sprintf("- {name: long, interval: %s, rules: [{record: longest, expr: '{} | max_over_time(duration)'}]}", 3*cluster.settings.Window),
	} {
		if cluster.DrawChance(0.7) {
			lines = append(lines, optional)
		}
	}
	if cluster.drawExtraRules != nil {
		lines = append(lines, cluster.drawExtraRules()...)
	}
	_, err := cluster.getQueryService().ApplyRules(context.Background(), api.ApplyRequest{
		Files: []api.RuleFile{{Name: "rules.yaml", Content: strings.Join(lines, "\n")}}, Prune: true,
		RolloutSeconds: drawElement[int64](cluster, 0, 0, 40, 100), OverlapSeconds: drawElement[int64](cluster, 0, 20), ActivateAfterSeconds: drawElement(cluster, nil, new(int64(0))),
	})
	return err
}

// computedLabelRule has every function of a value, and a sum of floats.
const computedLabelRule = `  - {record: computed, max_groups: 6, expr: '{ coalesce(span.absent, span.customer) % 2 = 0 } | ` +
	`histogram_over_time(duration / 1e6, 100, 500) by (concat("STATUS_", upper(status)) as code, duration > 900ms as is_slow, ` +
	`lower(replace(resource.service.name, "^(.).*-", "${1}X")) as service)'}`
