package scenario

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

const (
	routeCount           = 4
	regularCustomerCount = 5
)

// span describes a span, so that a retry can encode it again in another batch.
type span struct {
	traceID     pcommon.TraceID
	index       int // Within the trace. Span 0 is the parent of all others.
	end         time.Time
	duration    time.Duration
	orderAmount float64
	isError     bool
	customerID  string // Omitted if empty.
	payload     []byte // Omitted if empty.
}

// generateTrace returns the healthy spans of a new trace. They end now, and checkPromises expects all of them in the audits.
func (traffic *traffic) generateTrace(spanCount int) []span {
	var traceID pcommon.TraceID
	binary.BigEndian.PutUint64(traceID[:], rand.Uint64())
	binary.BigEndian.PutUint64(traceID[8:], traffic.generatedSpanCount.Add(uint64(spanCount)))
	spans, end := make([]span, spanCount), time.Now()
	for index := range spans {
		spans[index] = span{
			traceID: traceID, index: index, end: end, duration: rand.N(time.Second), orderAmount: 100 * rand.Float64(),
			customerID: fmt.Sprint("customer-", rand.N(regularCustomerCount)),
		}
		if traffic.hasUniqueCustomers {
			spans[index].customerID = fmt.Sprintf("customer-%s-%d", traceID, index)
		}
	}
	return spans
}

func makeSpanID(index int) (id pcommon.SpanID) {
	binary.BigEndian.PutUint64(id[:], uint64(index+1))
	return id
}

func encodeRequest(spans []span) ([]byte, error) {
	traces := ptrace.NewTraces()
	resourceSpans := traces.ResourceSpans().AppendEmpty()
	resourceSpans.Resource().Attributes().PutStr("service.name", "checkout")
	outputs := resourceSpans.ScopeSpans().AppendEmpty().Spans()
	for _, input := range spans {
		output := outputs.AppendEmpty()
		output.SetTraceID(input.traceID)
		output.SetSpanID(makeSpanID(input.index))
		if input.index > 0 {
			output.SetParentSpanID(makeSpanID(0))
		}
		output.SetName(fmt.Sprint("POST /checkout/", input.index%routeCount))
		output.SetKind(ptrace.SpanKindServer)
		output.SetStartTimestamp(pcommon.NewTimestampFromTime(input.end.Add(-input.duration)))
		output.SetEndTimestamp(pcommon.NewTimestampFromTime(input.end))
		output.Attributes().PutDouble("order.amount", input.orderAmount)
		if input.isError {
			output.Status().SetCode(ptrace.StatusCodeError)
		}
		if input.customerID != "" {
			output.Attributes().PutStr("customer.id", input.customerID)
		}
		if len(input.payload) > 0 {
			output.Attributes().PutEmptyBytes("request.body").FromRaw(input.payload)
		}
	}
	return new(ptrace.ProtoMarshaler).MarshalTraces(traces)
}

func computeWindowStart(moment time.Time) int64 { return moment.Truncate(window).Unix() }

func formatTime(unixSeconds int64) string { return time.Unix(unixSeconds, 0).Format(time.TimeOnly) }
